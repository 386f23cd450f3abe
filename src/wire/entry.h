// The entry: a batch of one source's messages, signed and chained to the one before. It is what
// the trees vote on and what the log stores.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <ranges>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "wire/blob_ref.h"
#include "wire/compression.h"
#include "wire/hash.h"
#include "wire/id_chain.h"
#include "wire/origin.h"
#include "wire/settle_note.h"
#include "wire/signing.h"
#include "wire/term_claims.h"

namespace toruscast {

// The hash of the cluster's name. Signatures and logs are bound to it.
using ClusterId = Digest;
ClusterId cluster_id(std::string_view name);

// Every running controller may publish a change of the manifest in this topic.
constexpr std::string_view kManifestTopic = "toruscast.manifest";

// What a message of a state topic does, if that is more than to give its key a value by itself.
struct Change {
  bool is_deletion = false;
  // How many other messages of its transaction come right before it, and right after it.
  uint8_t before = 0;
  uint8_t after = 0;

  bool operator==(const Change&) const = default;
  auto fields() { return std::tie(is_deletion, before, after); }
};

// A message as clients see it, pointing into memory that somebody else owns.
struct MessageView {
  std::string_view topic;
  std::string_view key;
  std::string_view publish_id;  // chosen by the client, so that a retry is not sent twice; or empty
  uint64_t expires_unix_ms = 0;  // 0: never
  ByteSpan data;
  ByteSpan targets;  // encoded Targets, or empty if the message is for every node
  ByteSpan blob{};   // an encoded BlobRef in place of the data, if that is large; or empty
  Change change{};
  ByteSpan transaction{};  // only in a publish: an encoded Transaction in place of the key and data
  // These two take level 3. Each is empty, or in an encoding that its own feature defines.
  ByteSpan after{};      // the messages that must be applied before this one
  ByteSpan approvals{};  // only in a publish: signatures of those who have approved it
  Origin origin{};       // below level 3, the controller leaves it out
};

// A message as entries and the state's values hold it.
struct StoredMessage {
  std::string_view topic;
  std::string_view key;
  std::string_view publish_id;
  uint64_t expires_unix_ms = 0;
  StoredData data;
  // The attributes. One that is empty or zero takes no bytes.
  ByteSpan targets;
  uint64_t content_hash = 0;  // tells a retry from another message with the same publish id
  ByteSpan blob{};
  Change change{};
  ByteSpan after{};
  Origin origin{};  // no attribute: a message that has one begins in another form
};

// The result points into the reader's input, and is well formed only if is_within_limits().
StoredMessage read_stored(Reader& in);

// Each result points into the message's memory, or into `scratch`.
StoredMessage uncompressed(const MessageView& message);
StoredMessage compress(const MessageView& message, Bytes& scratch, Compressor compressor);
MessageView decompress(const StoredMessage& message, Bytes& scratch);

Result<> check_limits(const MessageView& message);
bool is_within_limits(const StoredMessage& message);
// Whether it has an origin, an attribute or a block that level 2 does not know.
bool needs_third_level(const StoredMessage& message);
size_t encoded_size(const StoredMessage& message);
void append_stored(Bytes& body, const StoredMessage& message);
// Appends it uncompressed.
void append_message(Bytes& body, const MessageView& message);
// A body may end in a stamp, which sums up the controller's current state. An empty one adds
// nothing.
void append_stamp(Bytes& body, ByteSpan stamp);

// Parses the messages of a well-formed body as it goes.
class MessageIterator {
 public:
  using value_type = StoredMessage;
  using difference_type = std::ptrdiff_t;

  MessageIterator(ByteSpan body, uint32_t count) : rest_(body), left_(count + 1) { ++*this; }

  const StoredMessage& operator*() const { return message_; }
  MessageIterator& operator++();
  void operator++(int) { ++*this; }
  bool operator==(std::default_sentinel_t) const { return left_ == 0; }

 private:
  ByteSpan rest_;
  uint32_t left_;  // with message_
  StoredMessage message_;
};

struct Header {
  Source source;
  Index index;
  Incarnation incarnation;
  Seq first_seq;
  uint32_t count = 0;  // of messages; may be 0, as in the entry that closes a recovery
  Digest previous{};   // the digest of entry index - 1; zeros for the first
  Digest body{};
  IdChain ids;        // the publish ids of the entries before this one
  uint8_t marks = 0;  // any of the six below
  // The version under which the entry was sealed, and by which it is judged for ever.
  ManifestVersion manifest = kFirstManifest;
  SettleNote note{};  // only from level 2 on

  // A publisher has had to wait for the cluster since the entry before. See
  // docs/design/flow-control.md.
  static constexpr uint8_t kBacklogged = 1;
  // A publisher waits for this entry to settle. See docs/design/quorum.md.
  static constexpr uint8_t kAwaited = 2;
  // Sealing sets this unless `manifest` is the first version, which then takes no bytes. So the
  // entries from before there was a manifest belong to the first version.
  static constexpr uint8_t kNamesManifest = 4;
  // Sealing sets this unless `note` is empty, which then takes no bytes.
  static constexpr uint8_t kHasNote = 8;
  // It leaves out seqs after a forced start, which takes level 3. See forced_jump.h.
  static constexpr uint8_t kJumps = 16;
  // Sealing sets this unless the note's spans are empty. It takes level 3.
  static constexpr uint8_t kHasSpans = 32;

  Seq next_seq() const { return first_seq + count; }
  Seq last_seq() const { return next_seq() - 1; }
};

// Lists the fields once, for a Reader and for a Writer.
void header_fields(auto& io, auto& header) {
  io(header.source, header.index, header.incarnation, header.first_seq, header.count,
     header.previous, header.body, header.ids.count, header.ids.last, header.ids.begins_after,
     header.marks);
  if (header.marks & Header::kNamesManifest) io(header.manifest);
  if (header.marks & Header::kHasNote)
    io(header.note.first_unsettled, header.note.first_trimmed, header.note.last_trimmed);
  if (header.marks & Header::kHasSpans) io(header.note.spans);
}

// Names one entry of a source and, through the hash chain, all before it.
struct EntryId {
  Index index;
  Digest digest{};
  bool operator==(const EntryId&) const = default;
};

// For operators: the index, a colon, and the digest in hex.
std::string to_string(const EntryId& id);
std::optional<EntryId> parse_entry_id(std::string_view text);

class Entry;
using EntryPtr = std::shared_ptr<const Entry>;

// For an entry without messages that follows `previous`, or is the first if that is null.
Header header_after(Source source, const Entry* previous, Incarnation incarnation);

// The first seq that neither `previous` nor an entry before it has used. It may be null.
Seq seq_after(const Entry* previous);

// Whether this header's entry comes right after `previous`, or is the first if that is null.
bool follows(const Header& header, const Entry* previous);

// An entry that is yet to be sealed. `body` is header.count appended messages, and perhaps a stamp.
struct Draft {
  Header header;
  Bytes body;
};

// Immutable and well formed, but not by that authentic: see body_matches() and signed_by().
//
// A controller signs a stretch of consecutive entries at once. Each of them carries the same seal:
// the digest of the entry before the stretch, a hash of each header, and two signatures over those.
// So each can be checked alone. See docs/reference/wire-format.md.
class Entry {
  struct Key {
    explicit Key() = default;
  };

 public:
  explicit Entry(Key) {}  // for decode() alone

  // The most that a body may hold besides a stamp. With the largest stamp as well, it leaves no
  // room for a note.
  static const size_t kMaxBodyBytes;
  // The most that sealing adds to a body.
  static const size_t kMaxOverheadBytes;

  // Signs 1 to kMaxStretchEntries drafts at once. It fills in header.body, and header.previous in
  // all but the first. Each body is freed as soon as its entry exists.
  static std::vector<EntryPtr> seal_stretch(std::vector<Draft> drafts, const ClusterId&,
                                            const Signer&);
  // A stretch of one.
  static EntryPtr seal(Header header, ByteSpan body, const ClusterId&, const Signer&);
  // Null unless the bytes are a well-formed entry.
  static EntryPtr decode(Bytes bytes);
  static EntryPtr decode_copy(ByteSpan bytes) { return decode({bytes.begin(), bytes.end()}); }

  const Header& header() const { return header_; }
  Source source() const { return header_.source; }
  Index index() const { return header_.index; }
  // Of the header and the seal, and through them of the body and the whole stream before.
  const Digest& digest() const { return digest_; }
  EntryId id() const { return {index(), digest_}; }
  // Whether the sentinels should state it at once. An entry with neither messages nor offers ends a
  // recovery.
  bool is_awaited() const {
    return (header_.marks & Header::kAwaited) != 0 || (header_.count == 0 && !offers());
  }
  ByteSpan bytes() const { return bytes_; }
  // What bytes() would come to without compression: at most kMaxCountedEntryBytes.
  size_t uncompressed_size() const { return uncompressed_size_; }
  // The same, with each message as at least kLeastMessageBytes. Rates count this, so that a small
  // entry cannot buy a large amount of work.
  size_t counted_size() const { return uncompressed_size_ + padding_; }
  // Whether an acceptor may stage an entry of this size, at level 2 or at level 3.
  bool is_within_room(bool is_at_third_level) const;
  // Whether level 2 would take it for malformed.
  bool needs_third_level() const { return needs_third_level_; }
  auto messages() const {
    return std::ranges::subrange(MessageIterator(body(), header_.count), std::default_sentinel);
  }
  // Decoding has noted the answers to these, so a relay that passes orders on parses them only
  // once.
  size_t data_bytes() const { return data_bytes_; }
  bool has_deletions() const { return has_deletions_; }
  // Whether `test` holds for the topic of any message.
  bool has_topic(const auto& test) const {
    if (topic_count_ > topic_places_.size())
      return std::ranges::any_of(messages(), test, &StoredMessage::topic);
    return std::ranges::any_of(std::span(topic_places_).first(topic_count_),
                               [&](uint32_t place) { return test(topic_at(place)); });
  }
  ByteSpan body() const { return bytes().last(body_bytes_); }
  ByteSpan stamp() const { return stamp_; }
  TermClaims term_claims() const;
  // Nothing unless the entry replaces its controller's offers.
  std::optional<BlobOffers> offers() const;
  bool names_blobs() const { return names_blobs_; }
  // What its messages add to header().ids, and where that chain then ends.
  // The records can be larger than the entry, so they are hashed anew at each call.
  std::vector<IdRecord> id_records() const;
  const IdChain& ids_after() const;
  bool has_ids() const { return ids_after() != header_.ids; }

  // The same for all entries of a stretch. It covers the signature and all that is signed.
  const Digest& seal_digest() const { return seal_digest_; }
  size_t stretch_entries() const;

  // Asks for all that a node reads when it decides the entry.
  void prefetch() const;

  bool body_matches() const;
  // Whether its seal names this very header, with this predecessor. If so, the entry is signed by
  // whoever has signed another entry with the same seal_digest().
  bool is_named_by_seal() const;
  // Whether it is named by its seal, and the seal's signature is good.
  bool signed_by(const ClusterId&, const Verifier&) const;
  // Whether it is signed by the first key, and the second has countersigned that very signature.
  bool countersigned_by(const ClusterId&, const Verifier& signing_key,
                        const Verifier& node_key) const;
  // Whether its header follows, and it lowers none of the terms that were claimed before.
  bool follows(const Entry* previous) const;

 private:
  // False if the body is malformed. Otherwise it has noted all that a relay asks about the body.
  bool scan_body();
  void note_topic(std::string_view topic, size_t place);
  std::string_view topic_at(uint32_t place) const;
  // Sets ids_after_.
  void chain_ids(std::vector<IdRecord>* records) const;

  // What the signature is over: the digest before the stretch, and then each entry's content hash.
  ByteSpan signed_digests() const { return stretch_.empty() ? ByteSpan(alone_) : stretch_; }
  // These two come right before the body. Only their sizes are kept, since the cache counts on the
  // size of an Entry.
  ByteSpan signature() const {
    return bytes().last(signature_bytes_ + body_bytes_).first(signature_bytes_);
  }
  ByteSpan countersignature() const {
    return {signature().data() - sizeof(uint32_t) - countersignature_bytes_,
            countersignature_bytes_};
  }

  Bytes bytes_;
  uint32_t body_bytes_ = 0;
  uint32_t uncompressed_size_ = 0;
  uint32_t padding_ = 0;  // what the small messages lack of kLeastMessageBytes
  uint32_t data_bytes_ = 0;
  // Where in the body each topic first occurs. The count stops at one more than there are places.
  std::array<uint32_t, 4> topic_places_{};
  uint16_t countersignature_bytes_ = 0;
  uint16_t signature_bytes_ = 0;
  uint8_t topic_count_ = 0;
  bool names_blobs_ = false;
  bool needs_third_level_ = false;
  bool has_deletions_ = false;
  // The ids are hashed on first use, so that decoding a forgery is cheap.
  mutable bool has_unhashed_ids_ = false;
  Header header_;
  Digest digest_{};
  Digest seal_digest_{};
  std::array<uint8_t, 2 * sizeof(Digest)> alone_{};  // header_.previous, and the content hash
  ByteSpan stretch_;  // empty in a stretch of one, whose header says it all
  ByteSpan stamp_;
  mutable IdChain ids_after_;
};

}  // namespace toruscast
