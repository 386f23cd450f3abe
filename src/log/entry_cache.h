// The entries that were appended last, and all that are not yet on disk.
#pragma once

#include <algorithm>

#include "base/limits.h"
#include "base/source_map.h"
#include "broadcast/store.h"

namespace toruscast {

class EntryCache {
 public:
  // A source's entries come in rising order of index.
  void add(EntryPtr entry, Lsn written) {
    Recent& recent = by_source_[entry->source()];
    bytes_ += cost(*entry);
    order_.push_back({&recent, written});
    recent.push_back({entry->index(), std::move(entry)});
  }

  void evict(Lsn durable) {
    while (bytes_ > XV("X_CACHE", 9000) * KiB && order_.front().written <= durable) {
      Recent& recent = *order_.front().recent;
      bytes_ -= cost(*recent.front().entry);
      recent.pop_front();
      order_.pop_front();
    }
  }

  EntryPtr find(Source source, Index index) const {
    const Recent* recent = by_source_.find(source);
    if (!recent || recent->empty() || index > recent->back().index) return nullptr;
    // It is this far from the end, unless the stream has leapt since.
    const uint64_t back = recent->back().index - index;
    if (back < recent->size() && recent->rbegin()[back].index == index) {
      return recent->rbegin()[back].entry;
    }
    const Cached& cached = *std::ranges::lower_bound(*recent, index, {}, &Cached::index);
    return cached.index == index ? cached.entry : nullptr;
  }

 private:
  struct Cached {
    Index index;
    EntryPtr entry;
  };
  using Recent = std::deque<Cached>;
  struct Arrival {
    Recent* recent;
    Lsn written;
  };

  static size_t cost(const Entry& entry) { return entry.bytes().size() + sizeof entry; }

  SourceMap<Recent> by_source_;
  std::deque<Arrival> order_;
  size_t bytes_ = 0;
};

}  // namespace toruscast
