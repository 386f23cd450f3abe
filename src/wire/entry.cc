#include "wire/entry.h"

#include <sodium.h>

#include "base/limits.h"
#include "base/parse_number.h"
#include "base/prefetch.h"
#include "wire/closing_entry.h"
#include "wire/codec.h"
#include "wire/forced_jump.h"
#include "wire/targets.h"

namespace toruscast {
namespace {

constexpr size_t kMaxNoteBytes =
    SettleNote::kPlainBytes + sizeof(uint32_t) + SettleNote::kMaxSpansBytes;
constexpr size_t kHeaderBytes = 137 + sizeof(ManifestVersion) + kMaxNoteBytes;  // at most

constexpr size_t kMaxStretchBytes = (1 + kMaxStretchEntries) * sizeof(Digest);
constexpr size_t kMaxSealBytes =
    3 * sizeof(uint32_t) + kMaxStretchBytes + kMaxCountersignatureBytes + kMaxSignatureBytes;

// The targets of a message with the most data. That is enough for any set of 4,096 nodes. Those of
// a shorter message may also take the room that its data leaves.
constexpr size_t kTargetsRoomBytes = 12 + 4096 / 8;

// The attributes of a stored message, in the order in which they follow its data. A tag is a bit of
// the word that holds the data's size, so a message without attributes has the bytes that it had
// in log format 14. A reader that does not know a tag sees an impossible size, and refuses the
// entry rather than misread it. So a new tag needs a new level. Bits 17 to 25 are free.
void for_each_attribute(auto& message, const auto& visit) {
  visit(uint32_t{1} << 31, message.targets);
  visit(uint32_t{1} << 30, message.content_hash);
  visit(uint32_t{1} << 29, message.blob);
  visit(uint32_t{1} << 28, message.change);
  visit(uint32_t{1} << 26, message.after);
}
constexpr uint32_t kLowestSecondLevelTag = uint32_t{1} << 28;
// This tag has no attribute after it.
constexpr uint32_t kZstdTag = uint32_t{1} << 27;

// A message with an origin has this bit in its first byte, which no topic's length has. Its three
// lengths are then no wider than they need be, and that pays for all but two bytes of the origin.
// So the largest message still fits into an entry. See journal/who-and-when.md.
constexpr uint8_t kHasOrigin = 0x80;
static_assert(kMaxTopicBytes < kHasOrigin && kMaxKeyBytes <= UINT16_MAX &&
              kMaxPublishIdBytes <= UINT8_MAX);

// All that comes before the expiry.
void write_names(auto&& out, const StoredMessage& message) {
  const auto& [uid, unix_ms] = message.origin;
  if (!message.origin) return out(message.topic, message.key, message.publish_id);
  out(uint8_t(kHasOrigin | message.topic.size()), Verbatim{as_bytes(message.topic)},
      uint16_t(message.key.size()), Verbatim{as_bytes(message.key)},
      uint8_t(message.publish_id.size()), Verbatim{as_bytes(message.publish_id)}, uid,
      uint32_t(unix_ms), uint16_t(unix_ms >> 32));
}

bool begins_with_origin(const Reader& in) {
  return !in.rest().empty() && (in.rest().front() & kHasOrigin) != 0;
}

template <class Length>
std::string_view read_name(Reader& in, Length mark = 0) {
  Length length = 0;
  in(length);
  return as_text(in.raw(length - mark));
}

void read_names(Reader& in, StoredMessage& message) {
  if (!begins_with_origin(in)) return in(message.topic, message.key, message.publish_id);
  message.topic = read_name(in, kHasOrigin);
  message.key = read_name<uint16_t>(in);
  message.publish_id = read_name<uint8_t>(in);
  uint32_t low = 0;
  uint16_t high = 0;
  in(message.origin.uid, low, high);
  message.origin.unix_ms = uint64_t{high} << 32 | low;
  // Without a time it would be a second form of the message that has no origin.
  if (!message.origin) message.topic = {};
}

bool is_present(ByteSpan attribute) { return !attribute.empty(); }
bool is_present(Change attribute) { return attribute != Change(); }
bool is_present(uint64_t attribute) { return attribute != 0; }

// Each kind of hash input begins with a byte of its own, so that none can pass for another.
enum class Domain : uint8_t { kContent = 1, kSeal, kEntry };

template <class... Fields>
Digest hash_fields(Domain domain, const Fields&... fields) {
  return sha256(FixedBuffer<1 + kMaxSealBytes>(static_cast<uint8_t>(domain), fields...).bytes());
}

// Leaves out `previous`, which depends on the signature if the entry before shares it.
Digest content_hash(Header header) {
  header.previous = {};
  FixedBuffer<1 + kHeaderBytes> buffer(static_cast<uint8_t>(Domain::kContent));
  BasicWriter out(buffer);
  header_fields(out, header);
  return sha256(buffer.bytes());
}

Digest entry_digest(const Digest& content, const Digest& previous, const Digest& seal) {
  return hash_fields(Domain::kEntry, content, previous, seal);
}

// What a controller signs. The cluster is in it, so that a signature is worthless in another.
// A stretch of one may not be spelt out, or its entry would have a second form.
bool is_well_formed_stretch(ByteSpan stretch) {
  // planted: a-stretch-of-one-may-be-spelt-out
  return stretch.empty() ||
         (stretch.size() % sizeof(Digest) == 0 && stretch.size() > 2 * sizeof(Digest) &&
          stretch.size() <= kMaxStretchBytes);
}

// What a message waits for shares the room of the key, the data and the targets.
Result<> check_room_for_attributes(const auto& message, size_t data_bytes) {
  size_t bytes = message.after.empty() ? 0 : encoded_bytes(message.after);
  bytes += message.key.size() + data_bytes + message.targets.size();
  constexpr size_t kMostBytes = kMaxKeyBytes + kMaxDataBytes + kTargetsRoomBytes;
  if (bytes <= kMostBytes) return {};
  return fail(
      "with its key, its nodes and the messages that it comes after, the message "
      "has "
      "{} bytes; shorten it to at most {}",
      bytes, kMostBytes);
}

}  // namespace

ClusterId cluster_id(std::string_view name) { return sha256(as_bytes(name)); }

StoredMessage uncompressed(const MessageView& message) {
  return {message.topic,
          message.key,
          message.publish_id,
          message.expires_unix_ms,
          StoredData::uncompressed(message.data),
          message.targets,
          /*content_hash=*/0,
          message.blob,
          message.change,
          message.after,
          message.origin};
}

StoredMessage compress(const MessageView& message, Bytes& scratch, Compressor compressor) {
  StoredMessage stored = uncompressed(message);
  stored.data = compress(message.data, scratch, compressor);
  return stored;
}

MessageView decompress(const StoredMessage& message, Bytes& scratch) {
  return {message.topic,
          message.key,
          message.publish_id,
          message.expires_unix_ms,
          decompress(message.data, scratch),
          message.targets,
          message.blob,
          message.change,
          /*transaction=*/{},
          message.after,
          /*approvals=*/{},
          message.origin};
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
  TRY(at_most("message", message.data.size(), kMaxDataBytes));
  TRY(check_room_for_attributes(message, message.data.size()));
  if (message.targets.empty()) return {};
  if (!Targets::decode(message.targets)) return fail("the message's targets are malformed");
  if (message.data.size() + message.targets.size() <= kMaxDataBytes + kTargetsRoomBytes) return {};
  return fail(
      "the ids of its nodes lie so far apart that they take {} bytes, and with the data that may "
      "come to {}; shorten the message, or send it to the nodes in groups",
      message.targets.size(), kMaxDataBytes + kTargetsRoomBytes);
}

bool is_within_limits(const StoredMessage& message) {
  return check_limits({message.topic, message.key, message.publish_id, 0, {}, message.targets}) &&
         (message.data.is_compressed() || !message.data.is_zstd) &&
         message.data.stored.size() <= message.data.size && message.data.size <= kMaxDataBytes &&
         message.data.size + message.targets.size() <= kMaxDataBytes + kTargetsRoomBytes &&
         check_room_for_attributes(message, message.data.size) &&
         (!message.change.is_deletion || (message.data.size == 0 && message.blob.empty())) &&
         (message.blob.empty() || (message.data.size == 0 && BlobRef::decode(message.blob)));
}

bool needs_third_level(const StoredMessage& message) {
  bool has_new_tag = message.data.is_zstd || message.origin;
  for_each_attribute(message, [&](uint32_t tag, const auto& attribute) {
    has_new_tag |= tag < kLowestSecondLevelTag && is_present(attribute);
  });
  return has_new_tag;
}

size_t encoded_size(const StoredMessage& message) {
  size_t size = encoded_bytes(message.expires_unix_ms, message.data.size, message.data.stored);
  write_names([&](const auto&... fields) { size += encoded_bytes(fields...); }, message);
  for_each_attribute(message, [&](uint32_t, const auto& attribute) {
    if (is_present(attribute)) size += encoded_bytes(attribute);
  });
  return size;
}

void append_stored(Bytes& body, const StoredMessage& message) {
  uint32_t size_and_tags = message.data.size | (message.data.is_zstd ? kZstdTag : 0);
  for_each_attribute(message, [&](uint32_t tag, const auto& attribute) {
    if (is_present(attribute)) size_and_tags |= tag;
  });
  Writer out(body);
  write_names(out, message);
  out(message.expires_unix_ms, size_and_tags, message.data.stored);
  for_each_attribute(message, [&](uint32_t, const auto& attribute) {
    if (is_present(attribute)) out(attribute);
  });
}

[[gnu::flatten]] StoredMessage read_stored(Reader& in) {
  StoredMessage message;
  read_names(in, message);
  in(message.expires_unix_ms, message.data.size, message.data.stored);
  for_each_attribute(message, [&](uint32_t tag, auto& attribute) {
    if ((message.data.size & tag) == 0) return;
    in(attribute);
    // The tag of an empty attribute stays in the size, so that no message has a second form.
    if (is_present(attribute)) message.data.size &= ~tag;
  });
  message.data.is_zstd = (message.data.size & kZstdTag) != 0;
  message.data.size &= ~kZstdTag;
  return message;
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
          .ids = previous->ids_after(),
          .manifest = previous->header().manifest};
}

Seq seq_after(const Entry* previous) { return previous ? previous->header().next_seq() : Seq(1); }

const size_t Entry::kMaxOverheadBytes = kHeaderBytes + kMaxSealBytes;
const size_t Entry::kMaxBodyBytes =
    kMaxEntryBytes - (kMaxOverheadBytes - kMaxNoteBytes) - sizeof(uint32_t) - kMaxStampBytes;

std::vector<EntryPtr> Entry::seal_stretch(std::vector<Draft> drafts, const ClusterId& cluster,
                                          const Signer& signer) {
  INVARIANT(!drafts.empty() && drafts.size() <= kMaxStretchEntries);
  std::vector<Header> headers;
  Bytes digests;
  Writer{digests}(drafts.front().header.previous);
  for (const Draft& draft : drafts) {
    Header& header = headers.emplace_back(draft.header);
    header.body = sha256(draft.body);
    header.marks &= ~(Header::kNamesManifest | Header::kHasNote | Header::kHasSpans);
    if (header.note != SettleNote()) header.marks |= Header::kHasNote;
    if (!header.note.spans.empty()) header.marks |= Header::kHasSpans;
    if (header.manifest > kFirstManifest) header.marks |= Header::kNamesManifest;
    Writer{digests}(content_hash(header));
  }
  const auto [countersignature, signature] = signer.seal(cluster, digests);
  const ByteSpan stretch = drafts.size() > 1 ? ByteSpan(digests) : ByteSpan();

  std::vector<EntryPtr> entries;
  for (Header& header : headers) {
    const Bytes body = std::move(drafts[entries.size()].body);
    if (!entries.empty()) header.previous = entries.back()->digest();
    Bytes bytes;
    bytes.reserve(kHeaderBytes + 3 * sizeof(uint32_t) + stretch.size() + countersignature.size() +
                  signature.size() + body.size());
    Writer out(bytes);
    header_fields(out, header);
    out(stretch, ByteSpan(countersignature), ByteSpan(signature));
    out.raw(body);
    entries.push_back(decode(std::move(bytes)));
    INVARIANT(entries.back() != nullptr);
  }
  return entries;
}

EntryPtr Entry::seal(Header header, ByteSpan body, const ClusterId& cluster, const Signer& signer) {
  std::vector<Draft> alone;
  alone.push_back({header, {body.begin(), body.end()}});
  return seal_stretch(std::move(alone), cluster, signer).front();
}

EntryPtr Entry::decode(Bytes bytes) {
  if (bytes.size() > kMaxEntryBytes) return nullptr;
  const auto entry = std::make_shared<Entry>(Key());
  entry->bytes_ = std::move(bytes);
  entry->uncompressed_size_ = entry->bytes_.size();

  Reader in(entry->bytes_);
  header_fields(in, entry->header_);
  ByteSpan countersignature;
  ByteSpan signature;
  in(entry->stretch_, countersignature, signature);
  entry->body_bytes_ = in.rest().size();
  entry->ids_after_ = entry->header_.ids;

  // No counter may come near wrapping around.
  constexpr uint64_t kMaxCounter = uint64_t{1} << 62;
  const Header& header = entry->header_;
  constexpr uint8_t kAllMarks = Header::kBacklogged | Header::kAwaited | Header::kNamesManifest |
                                Header::kHasNote | Header::kJumps | Header::kHasSpans;
  const bool has_spans = header.marks & Header::kHasSpans;
  const bool names_manifest = header.marks & Header::kNamesManifest;
  // planted: an-entry-expands-without-a-bound
  if (!in.ok() || header.marks > kAllMarks ||
      (names_manifest && header.manifest <= kFirstManifest) ||
      ((header.marks & Header::kHasNote) && header.note == SettleNote()) ||
      (has_spans && (header.note.spans.empty() || header.note.last_trimmed == Seq())) ||
      header.note.spans.size() > SettleNote::kMaxSpansBytes ||
      header.index.value - 1 >= kMaxCounter || header.first_seq.value - 1 >= kMaxCounter ||
      signature.size() > kMaxSignatureBytes ||
      countersignature.size() > kMaxCountersignatureBytes ||
      !is_well_formed_stretch(entry->stretch_) || !entry->scan_body() ||
      entry->uncompressed_size_ > kMaxCountedEntryBytes) {
    return nullptr;
  }
  entry->needs_third_level_ |=
      (header.marks & Header::kJumps) || has_spans || entry->uncompressed_size_ > kMaxEntryBytes;
  entry->countersignature_bytes_ = countersignature.size();
  entry->signature_bytes_ = signature.size();
  const Digest content = content_hash(header);
  copy_bytes(content, copy_bytes(header.previous, entry->alone_.data()));
  entry->seal_digest_ =
      hash_fields(Domain::kSeal, entry->signed_digests(), countersignature, signature);
  entry->digest_ = entry_digest(content, header.previous, entry->seal_digest_);
  return entry;
}

bool Entry::scan_body() {
  if (header_.count == 0 && (read_closing_body(body(), stamp_) || read_offers_body(body(), stamp_)))
    return true;
  Reader in(body());
  for (uint32_t left = header_.count; left > 0; --left) {
    const size_t place = body().size() - in.rest().size();
    const StoredMessage message = read_stored(in);
    if (!in.ok() || !is_within_limits(message)) return false;
    const size_t saved = message.data.size - message.data.stored.size();
    uncompressed_size_ += saved;
    padding_ += kLeastMessageBytes - std::min(kLeastMessageBytes, encoded_size(message) + saved);
    data_bytes_ += message.data.size;
    note_topic(message.topic, place);
    names_blobs_ |= !message.blob.empty();
    has_deletions_ |= message.change.is_deletion;
    has_unhashed_ids_ |= !message.publish_id.empty();
    needs_third_level_ |= toruscast::needs_third_level(message);
  }
  if (in.done()) return true;
  in(stamp_);
  return in.done() && !stamp_.empty() && stamp_.size() <= kMaxStampBytes;
}

void Entry::note_topic(std::string_view topic, size_t place) {
  if (topic_count_ > topic_places_.size() ||
      has_topic([&](std::string_view known) { return known == topic; })) {
    return;
  }
  if (topic_count_ < topic_places_.size()) topic_places_[topic_count_] = place;
  ++topic_count_;
}

std::string_view Entry::topic_at(uint32_t place) const {
  Reader in(body().subspan(place));
  return begins_with_origin(in) ? read_name(in, kHasOrigin) : read_name<uint32_t>(in);
}

bool Entry::is_within_room(bool is_at_third_level) const {
  return header_.count <= kMaxEntryMessages &&
         counted_size() <= (is_at_third_level ? kMaxCountedEntryBytes : kMaxEntryBytes);
}

MessageIterator& MessageIterator::operator++() {
  if (--left_ == 0) return *this;
  Reader in(rest_);
  message_ = read_stored(in);
  rest_ = in.rest();
  return *this;
}

void Entry::chain_ids(std::vector<IdRecord>* records) const {
  IdChain chain = header_.ids;
  Seq seq = header_.first_seq;
  for (const StoredMessage& message : messages()) {
    if (!message.publish_id.empty()) {
      const IdRecord record = chain.extend(seq, hash_publish_id(message.topic, message.publish_id),
                                           message.content_hash);
      if (records) records->push_back(record);
    }
    ++seq;
  }
  ids_after_ = chain;
  has_unhashed_ids_ = false;
}

std::vector<IdRecord> Entry::id_records() const {
  std::vector<IdRecord> records;
  chain_ids(&records);
  return records;
}

const IdChain& Entry::ids_after() const {
  if (has_unhashed_ids_) chain_ids(nullptr);
  return ids_after_;
}

std::optional<BlobOffers> Entry::offers() const {
  ByteSpan stamp;
  return header_.count == 0 ? read_offers_body(body(), stamp) : std::nullopt;
}

void Entry::prefetch() const {
  toruscast::prefetch(*this);
  for (const uint32_t place : topic_places_)
    prefetch_line(reinterpret_cast<uintptr_t>(body().data() + place));
}

bool Entry::body_matches() const { return sha256(body()) == header_.body; }

size_t Entry::stretch_entries() const { return signed_digests().size() / sizeof(Digest) - 1; }

// The seal determines the digest of every entry in its stretch, and this must be one of them.
bool Entry::is_named_by_seal() const {
  if (stretch_.empty()) return true;
  Reader in(stretch_);
  Digest named;
  for (in(named); !in.done();) {
    Digest content;
    in(content);
    named = entry_digest(content, named, seal_digest_);
    if (named == digest_) return true;
  }
  return false;
}

bool Entry::signed_by(const ClusterId& cluster, const Verifier& verifier) const {
  return is_named_by_seal() &&
         verifier.verify(seal_statement(cluster, signed_digests(), countersignature()),
                         signature());
}

// Entries that were sealed for log format 14 are countersigned without a commitment.
bool Entry::countersigned_by(const ClusterId& cluster, const Verifier& signing_key,
                             const Verifier& node_key) const {
  const auto covers = [&](ByteSpan commitment) {
    return node_key.verify(seal_statement(cluster, signed_digests(), commitment),
                           countersignature());
  };
  return signed_by(cluster, signing_key) &&
         (covers(signing_key.commitment_of(signature())) || covers({}));
}

TermClaims Entry::term_claims() const {
  return read_term_claims(stamp_, generation_of(header_.incarnation));
}

bool Entry::follows(const Entry* previous) const {
  return toruscast::follows(header_, previous) &&
         (!previous || keeps_term_claims(term_claims(), previous->term_claims()));
}

bool follows(const Header& header, const Entry* previous) {
  // A controller may begin a new chain of ids. It may not name ids that it never sent, which its
  // successor would wait for in vain.
  const bool begins_ids = header.ids.count == 0 && header.ids.begins_after < header.first_seq;
  // After a fence it may leave out seqs that some node has delivered from the revoked controller.
  const auto continues = [&](Seq next, Incarnation before) {
    const bool is_fence = generation_of(header.incarnation) > generation_of(before);
    if (header.first_seq < next) return false;
    const uint64_t for_fence = (header.first_seq - next) % kJumpUnitSeqs;
    const uint64_t jump = header.first_seq - next - for_fence;
    const bool is_valid_jump =
        jump >= kLeastJumpSeqs && jump <= kMostJumpSeqs && header.first_seq <= kLastJumpTarget;
    return for_fence <= (is_fence ? kMostUnusedSeqs : 0) &&
           ((header.marks & Header::kJumps) ? is_valid_jump : jump == 0);
  };
  if (previous == nullptr) {
    return header.index == Index{1} && continues(Seq{1}, Incarnation()) &&
           header.previous == Digest{} && begins_ids;
  }
  const Header& before = previous->header();
  return header.source == before.source && header.index == before.index + 1 &&
         continues(before.next_seq(), before.incarnation) &&
         header.incarnation >= before.incarnation && header.manifest >= before.manifest &&
         header.previous == previous->digest() &&
         (begins_ids || header.ids == previous->ids_after());
}

}  // namespace toruscast
