// The entries that were appended last, and all that are not yet on disk.
#pragma once

#include <algorithm>

#include "base/limits.h"
#include "base/source_map.h"
#include "broadcast/store.h"

namespace toruscast {

// While the disk and all readers keep up, it holds little. A new entry then reuses memory that is
// still in the processor's caches. It may grow to kLogCacheBytes as soon as either falls behind.
class EntryCache {
 public:
  static constexpr size_t kCalmBytes = 1 * MiB;
  // It is calm again once this much has been added with nothing falling behind.
  static constexpr size_t kCalmAfterBytes = 16 * kLogCacheBytes;

  // A source's entries come in rising order of index.
  void add(EntryPtr entry, Lsn written) {
    Recent& recent = by_source_[entry->source()];
    bytes_ += cost(*entry);
    bytes_until_calm_ -= std::min(bytes_until_calm_, cost(*entry));
    order_.push_back({&recent, written});
    recent.push_back({entry->index(), std::move(entry)});
  }

  void note_falling_behind() { bytes_until_calm_ = kCalmAfterBytes; }

  void evict(Lsn durable) {
    const size_t limit = bytes_until_calm_ > 0 ? kLogCacheBytes : kCalmBytes;
    while (bytes_ > limit && order_.front().written <= durable) {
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
  size_t bytes_until_calm_ = 0;
};

}  // namespace toruscast
