#include "wire/entry.h"

#include <sodium.h>

#include "base/limits.h"
#include "base/parse_number.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

constexpr size_t kHeaderBytes = 128;

// What a controller signs. The cluster is in it, so that a signature is worthless in another.
Bytes statement(const ClusterId& cluster, const Header& header) {
  Bytes bytes;
  bytes.reserve(2 * kHeaderBytes);
  Writer out(bytes);
  out.raw(as_bytes("toruscast entry 2"));
  out(cluster);
  header_fields(out, header);
  return bytes;
}

// Adds what compression has saved to `size`.
bool holds_messages(ByteSpan body, uint32_t count, ByteSpan& stamp, size_t& size) {
  Reader in(body);
  for (; count > 0; --count) {
    StoredMessage message;
    stored_message_fields(in, message);
    if (!in.ok() || !is_within_limits(message)) return false;
    size += message.data.size - message.data.stored.size();
  }
  if (in.done()) return true;
  in(stamp);
  return in.done() && !stamp.empty() && stamp.size() <= kMaxStampBytes;
}

}  // namespace

ClusterId cluster_id(std::string_view name) { return sha256(as_bytes(name)); }

StoredMessage uncompressed(const MessageView& message) {
  return {message.topic, message.key, message.publish_id, message.expires_unix_ms,
          StoredData::uncompressed(message.data)};
}

StoredMessage compress(const MessageView& message, Bytes& scratch) {
  return {message.topic, message.key, message.publish_id, message.expires_unix_ms,
          compress(message.data, scratch)};
}

MessageView decompress(const StoredMessage& message, Bytes& scratch) {
  return {message.topic, message.key, message.publish_id, message.expires_unix_ms,
          decompress(message.data, scratch)};
}

Result<> check_limits(const MessageView& message) {
  const auto at_most = [](std::string_view field, size_t size, size_t limit) -> Result<> {
    if (size <= limit) return {};
    return fail("the {} has {} bytes; shorten it to at most {}", field, size, limit);
  };
  if (message.topic.empty()) return fail("the message has no topic; give it one");
  TRY(at_most("topic", message.topic.size(), kMaxTopicBytes));
  TRY(at_most("key", message.key.size(), kMaxKeyBytes));
  TRY(at_most("publish id", message.publish_id.size(), kMaxPublishIdBytes));
  return at_most("message", message.data.size(), kMaxDataBytes);
}

bool is_within_limits(const StoredMessage& message) {
  return check_limits({message.topic, message.key, message.publish_id}) &&
         message.data.stored.size() <= message.data.size && message.data.size <= kMaxDataBytes;
}

size_t encoded_size(const StoredMessage& message) {
  return 5 * sizeof(uint32_t) + sizeof message.expires_unix_ms + message.topic.size() +
         message.key.size() + message.publish_id.size() + message.data.stored.size();
}

void append_stored(Bytes& body, const StoredMessage& message) {
  Writer out(body);
  stored_message_fields(out, message);
}

void append_message(Bytes& body, const MessageView& message) {
  append_stored(body, uncompressed(message));
}

void append_stamp(Bytes& body, ByteSpan stamp) {
  if (!stamp.empty()) Writer{body}(stamp);
}

std::string to_string(const EntryId& id) {
  return fmt::format("{}:{}", id.index, to_hex(id.digest));
}

std::optional<EntryId> parse_entry_id(std::string_view text) {
  EntryId id;
  const size_t colon = text.find(':');
  if (colon == text.npos || !parse_number(text.substr(0, colon), id.index.value)) return {};
  const std::string_view hex = text.substr(colon + 1);
  size_t bytes = 0;
  const int failed = sodium_hex2bin(id.digest.data(), id.digest.size(), hex.data(), hex.size(),
                                    nullptr, &bytes, nullptr);
  return !failed && bytes == id.digest.size() ? std::optional(id) : std::nullopt;
}

Header header_after(Source source, const Entry* previous, Incarnation incarnation) {
  if (previous == nullptr) return {source, Index(1), incarnation, Seq(1)};
  return {.source = source,
          .index = previous->index() + 1,
          .incarnation = incarnation,
          .first_seq = previous->header().next_seq(),
          .previous = previous->digest(),
          .ids = previous->ids_after()};
}

const size_t Entry::kMaxBodyBytes =
    kMaxEntryBytes - kHeaderBytes - 2 * sizeof(uint32_t) - kMaxSignatureBytes - kMaxStampBytes;

EntryPtr Entry::seal(Header header, ByteSpan body, const ClusterId& cluster, const Signer& signer) {
  header.body = sha256(body);
  const Bytes signature = signer.sign(statement(cluster, header));

  Bytes bytes;
  bytes.reserve(kHeaderBytes + sizeof(uint32_t) + signature.size() + body.size());
  Writer out(bytes);
  header_fields(out, header);
  out(ByteSpan(signature));
  out.raw(body);

  EntryPtr entry = decode(std::move(bytes));
  INVARIANT(entry != nullptr);
  return entry;
}

EntryPtr Entry::decode(Bytes bytes) {
  if (bytes.size() > kMaxEntryBytes) return nullptr;
  std::shared_ptr<Entry> entry(new Entry);
  entry->bytes_ = std::move(bytes);
  entry->uncompressed_size_ = entry->bytes_.size();

  Reader in(entry->bytes_);
  header_fields(in, entry->header_);
  in(entry->signature_);
  entry->body_ = in.rest();

  // No counter may come near wrapping around.
  constexpr uint64_t kMaxCounter = uint64_t{1} << 62;
  const Header& header = entry->header_;
  if (!in.ok() || header.index.value - 1 >= kMaxCounter ||
      header.first_seq.value - 1 >= kMaxCounter || entry->signature_.size() > kMaxSignatureBytes ||
      !holds_messages(entry->body_, header.count, entry->stamp_, entry->uncompressed_size_) ||
      entry->uncompressed_size_ > kMaxEntryBytes) {
    return nullptr;
  }
  entry->digest_ = sha256(entry->bytes().first(entry->bytes_.size() - entry->body_.size()));
  return entry;
}

std::vector<StoredMessage> Entry::messages() const {
  std::vector<StoredMessage> messages(header_.count);
  Reader in(body_);
  for (StoredMessage& message : messages) stored_message_fields(in, message);
  return messages;
}

std::vector<IdRecord> Entry::id_records() const {
  std::vector<IdRecord> records;
  IdChain chain = header_.ids;
  Seq seq = header_.first_seq;
  for (const StoredMessage& message : messages()) {
    if (!message.publish_id.empty()) {
      records.push_back(chain.extend(seq, hash_publish_id(message.topic, message.publish_id)));
    }
    ++seq;
  }
  ids_after_ = chain;
  return records;
}

const IdChain& Entry::ids_after() const {
  if (!ids_after_) id_records();
  return *ids_after_;
}

bool Entry::body_matches() const { return sha256(body_) == header_.body; }

bool Entry::signed_by(const ClusterId& cluster, const Verifier& verifier) const {
  return verifier.verify(statement(cluster, header_), signature_);
}

bool Entry::follows(const Entry* previous) const {
  // A controller may begin a new chain of ids. It may not name ids that it never sent, which its
  // successor would wait for in vain.
  const bool begins_ids = header_.ids.count == 0 && header_.ids.begins_after < header_.first_seq;
  if (previous == nullptr) {
    return index() == Index{1} && header_.first_seq == Seq{1} && header_.previous == Digest{} &&
           begins_ids;
  }
  const Header& before = previous->header_;
  return source() == before.source && index() == before.index + 1 &&
         header_.first_seq == before.next_seq() && header_.incarnation >= before.incarnation &&
         header_.previous == previous->digest_ &&
         (begins_ids || header_.ids == previous->ids_after());
}

}  // namespace toruscast
