// For one controller: which message is the newest for each key.
#pragma once

#include <set>

#include "base/limits.h"
#include "state/stamp.h"
#include "state/value.h"

namespace toruscast::state {

struct Row {
  std::string topic;
  Index index;
  Seq seq;
  Digest hash{};        // of the encoded value
  bool logged = false;  // this node's log has the message. No part of the fingerprint
};
using Rows = std::map<Slot, Row>;

// The higher seq wins, and no key is ever taken out. So entries and rows may be put in any order,
// and twice: from the log, from files, from a neighbour. What proves that nothing is missing is the
// fingerprint in the newest entry.
class Table {
 public:
  explicit Table(size_t max_keys = kDefaultStateKeys) : max_keys_(max_keys) {}

  // A decided entry.
  void apply(const Entry& entry);
  // Does nothing if the row is of a topic or a time that is not kept, or the table is full.
  void put(const Slot& slot, Row row);
  void put(const Value& value, bool logged);
  void note_unreadable(const Slot& slot);
  // Drops the rows of other topics.
  void keep_only(Topics topics);

  // The newest entry applied.
  Index at() const { return at_; }
  // Whether the row names a message up to that entry.
  bool has_reached(const Row& row) const { return row.index <= at_ && row.seq <= last_seq_; }
  const Topics& topics() const { return stamp_.topics; }
  const Rows& rows() const { return rows_; }
  // If so, no value can be lacking, and there is no need to look through the rows for one.
  bool is_all_logged() const { return unlogged_ == 0; }
  // Up to `count` keys of the topic whose newest seq is above `after`, with the lowest seq first.
  std::vector<std::pair<Seq, Slot>> changed_after(std::string_view topic, Seq after,
                                                  size_t count) const;
  Digest fingerprint() const { return subtree_digest(0, 0); }
  // Whether these are exactly the rows that the controller had at().
  bool is_proven() const { return topics().empty() || fingerprint() == stamp_.fingerprint; }

 private:
  bool keeps(std::string_view topic, Index index) const;
  Digest subtree_digest(uint32_t depth, uint32_t prefix) const;

  size_t max_keys_;
  Index at_;
  Seq last_seq_;
  Stamp stamp_;
  Rows rows_;
  // The same rows again, for each topic in the order of their seqs.
  std::map<std::string, std::set<std::pair<Seq, Slot>>, std::less<>> by_seq_;
  size_t unlogged_ = 0;
  // The nodes of the fingerprint's Merkle tree that are up to date, by depth and prefix.
  mutable std::map<std::pair<uint32_t, uint32_t>, Digest> digests_;
};

void append_row(Bytes& out, const Slot& slot, const Row& row);
// Any bytes at all are safe.
std::optional<Rows> decode_rows(ByteSpan bytes);

}  // namespace toruscast::state
