// For one controller: which message is the newest for each key.
#pragma once

#include <functional>
#include <set>

#include "base/limits.h"
#include "state/approval_index.h"
#include "state/iterator_cache.h"
#include "state/merkle_cache.h"
#include "state/tombstones.h"
#include "wire/stamp.h"

namespace toruscast::state {

// A row has its key in memory if that is no longer, so that a listing seldom reads a value.
constexpr size_t kMaxCachedKeyBytes = 128;

struct Row {
  std::string topic;
  Index index;
  Seq seq;
  Digest hash{};        // of the encoded value
  bool logged = false;  // this node's log has the message. No part of the fingerprint
  // Only among the rows that a neighbour's answer yields: the table is to lose this row.
  bool is_removal = false;
  uint8_t followers = 0;             // Change::after, if the node has seen the value
  std::optional<std::string> key{};  // if it is short, and the node has seen the value

  bool is_same_message(const Row& other) const {
    return hash == other.hash && index == other.index && seq == other.seq && topic == other.topic &&
           is_removal == other.is_removal;
  }
};

// The order of the bytes. Slots are hashes, so the first two nearly always settle it without a
// call.
struct SlotOrder {
  bool operator()(const Slot& a, const Slot& b) const {
    const int difference = (a[0] << 8 | a[1]) - (b[0] << 8 | b[1]);
    return difference != 0 ? difference < 0 : a < b;
  }
};
using Rows = std::map<Slot, Row, SlotOrder>;

// The higher seq wins, whether of a value or of a deletion. So entries and rows may be put in any
// order, and twice: from the log, from files, from a neighbour. What proves that nothing is
// missing, and that no deleted key is left, is the fingerprint in the newest entry.
class Table {
 public:
  // Told of each row that comes, goes or changes. `before` or `after` is null if there is none.
  using OnChange = std::function<void(const Slot&, const Row* before, const Row* after)>;
  // Is handed the encoding of each value that gets a row, after that change.
  using OnValue = std::function<void(const Slot&, Seq, Bytes value)>;

  explicit Table(size_t max_keys = kDefaultStateKeys) : max_keys_(max_keys) {}
  void set_max_keys(size_t max_keys) { max_keys_ = max_keys; }

  // A decided entry.
  void apply(const Entry& entry, const OnChange& on_change = {}, const OnValue& on_value = {});
  // False if the row is of a topic or a time that is not kept, if the table has as new a row or
  // tombstone for its slot, or if the table is full. Then put() leaves the fingerprint as it is.
  bool would_take(const Slot& slot, const Row& row) const;
  // The same, but for whether the table is full.
  bool is_news(const Slot& slot, const Row& row) const;
  // True if the slot has got that row by this call.
  bool put(const Slot& slot, Row row, const OnChange& on_change = {});
  void put(const Value& value, bool logged, const OnChange& on_change = {},
           const OnValue& on_value = {});
  // For the value of the row in that slot, if it has not come by put().
  void note_value(const Slot& slot, const StoredMessage& message);
  // The same, for a value that was read earlier.
  void note_followers(const Slot& slot, uint8_t followers) { rows_.at(slot).followers = followers; }
  void note_approval(const Slot& slot, IndexedApproval approval) {
    approvals_.add(slot, rows_.at(slot).topic, std::move(approval));
  }
  // Call it only while is_proven(). From now on, no earlier message brings back a key that it
  // lacks.
  void note_proven() { proven_at_ = at_; }
  // Whether the table has been proven without this key, at or after that entry.
  bool was_deleted_since(const Slot& slot, Index index) const {
    return index <= proven_at_ && !rows_.contains(slot);
  }
  // If that entry is the newest, now or later, this counts in place of its stamp's fingerprint.
  void correct_stamp(Index entry, const Digest& fingerprint);
  void note_unreadable(const Slot& slot, const OnChange& on_change);
  // Drops the rows of other topics and times. Its cost does not depend on the rows that stay.
  void keep_only(Topics topics, const OnChange& on_change = {});

  // The newest entry applied.
  Index at() const { return at_; }
  Seq last_seq() const { return last_seq_; }
  ManifestVersion version() const { return version_at_; }
  // Whether the row names a message up to that entry.
  bool has_reached(const Row& row) const { return row.index <= at_ && row.seq <= last_seq_; }
  const Topics& topics() const { return stamp_.topics; }
  // Whether the newest stamp differs from this one in no more than its fingerprint, and keeps
  // topics.
  bool has_stamp_like(ByteSpan stamp) const;
  const DroppedTopics& dropped_topics() const { return stamp_.dropped; }
  // The version of the manifest under which the controller chose those topics.
  ManifestVersion manifest() const { return manifest_; }
  const Rows& rows() const { return rows_; }
  // Those of its rows whose values it has seen.
  const ApprovalIndex& approvals() const { return approvals_; }
  ApprovalIndex& approvals() { return approvals_; }
  // The root of that tree in the newest stamp. Zeros if the tree is empty.
  Digest approval_root(std::string_view topic, ManifestVersion since) const;
  const ApprovalRoots& approval_roots() const { return stamp_.approval_roots; }
  std::optional<uint64_t> dropped_rank(std::string_view topic) const {
    return dropped_rank_in(stamp_.approval_roots, topic);
  }
  const Tombstones& tombstones() const { return tombstones_; }
  // Up to `count` keys of the topic whose newest seq is above `after`, with the lowest seq first.
  std::vector<std::pair<Seq, Slot>> changed_after(std::string_view topic, Seq after,
                                                  size_t count) const;
  // No later entry has changed the topic's rows.
  Index last_change(std::string_view topic) const;
  // It hashes only the paths to the rows that have changed since the last call.
  Digest fingerprint() const;
  // Whether these are exactly the rows that the controller had at().
  bool is_proven() const;
  // Whether it was proven when that was last checked, and has since taken only a few changes, from
  // the very next entries. It then lacks nothing, and only a false stamp can leave it unproven.
  // This hashes nothing, and no answer to a reader may rest on it.
  bool follows_proof() const {
    return follows_proof_ && digests_.changed_leaves() < kMostUnhashedLeaves;
  }
  // For those who only look for something to fetch. A false stamp shows at the next is_proven().
  bool may_lack_rows() const { return !follows_proof() && !is_proven(); }
  // Whether it would be proven after putting these rows, each of which is news. The cost
  // depends on them, and not on the size of the table.
  bool would_be_proven_by(const Rows& news) const;

 private:
  // This bounds the work of one check, and lets busy keys and the top of the tree share a hash.
  static constexpr size_t kMostUnhashedLeaves = 48;

  using KeysBySeq = std::set<std::pair<Seq, Slot>>;
  struct Iterators {
    Rows::iterator row;
    KeysBySeq::iterator by_seq;
  };

  bool take_stamp(const Entry& entry, const OnChange& on_change);
  bool keeps(std::string_view topic, Index index) const;
  void note_restored_topics(bool has_new_seqs);
  void erase(Rows::iterator row, const OnChange& on_change);
  const Iterators* find_cached(const Slot& slot) const;
  KeysBySeq::node_type unlist(const Slot& slot, const Row& row);
  void forget_digests(const Slot& slot);
  Digest subtree_digest(uint32_t depth, uint32_t prefix, const Rows& news) const;

  size_t max_keys_;
  Index at_;
  Index proven_at_;
  Index last_missed_;  // The end of the latest gap in the entries that were applied.
  Seq last_seq_;
  ManifestVersion manifest_ = kFirstManifest;
  ManifestVersion version_at_;  // that of the newest entry
  mutable bool follows_proof_ = false;
  Stamp stamp_;
  std::pair<Index, Digest> correction_;
  Bytes stamp_tail_;  // What follows the fingerprint in its encoding. Empty if that is not known.
  ApprovalIndex approvals_;
  Rows rows_;
  Tombstones tombstones_;
  Topics last_cut_;  // For each topic, the index of the last row that a stamp has taken from it.
  bool has_loss_without_seq_ = false;  // See note_restored_topics().
  // The same rows again, for each topic in the order of their seqs.
  std::map<std::string, KeysBySeq, std::less<>> by_seq_;
  IteratorCache<Iterators> iterators_;
  mutable MerkleCache digests_;
};

void append_row(Bytes& out, const Slot& slot, const Row& row);
// Any bytes at all are safe.
std::optional<Rows> decode_rows(ByteSpan bytes);

}  // namespace toruscast::state
