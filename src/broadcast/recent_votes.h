// What a node must know of its latest entries of one source in order to vote for them.
#pragma once

#include <vector>

#include "wire/entry.h"

namespace toruscast {

// The log's cache holds about half a second of the peak, and writes bypass the kernel's. Without
// this, each parent of a node that lags would read every entry from its disk only to vote on it.
// Where the nodes lag because they share a slow disk, those reads would slow it further.
class RecentVotes {
 public:
  struct Vote {
    Digest digest;
    uint32_t entry_bytes;
  };
  static constexpr size_t kEntries = 128;
  static constexpr size_t kMostBytes = kEntries * sizeof(Vote);

  void add(const Entry& entry) {
    if (entry.index() != end_) first_ = entry.index();
    votes_.resize(kEntries);
    votes_[entry.index().value % kEntries] = {entry.digest(),
                                              static_cast<uint32_t>(entry.bytes().size())};
    end_ = entry.index() + 1;
  }

  // Null if the entry is not among them.
  const Vote* find(Index index) const {
    const bool is_kept = index >= first_ && index < end_ && end_ - index <= kEntries;
    return is_kept ? &votes_[index.value % kEntries] : nullptr;
  }

 private:
  std::vector<Vote> votes_;  // by index, modulo kEntries
  Index first_;
  Index end_;
};

}  // namespace toruscast
