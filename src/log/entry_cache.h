// The entries that were appended last, and all that are not yet on disk.
#pragma once

#include <algorithm>
#include <map>

#include "base/limits.h"
#include "broadcast/store.h"

namespace toruscast {

class EntryCache {
 public:
  // A source's entries come in rising order of index.
  void add(EntryPtr entry, Lsn written) {
    Recent& recent = by_source_[entry->source()];
    bytes_ += cost(*entry);
    order_.push_back({&recent, written});
    recent.push_back(std::move(entry));
  }

  void evict(Lsn durable) {
    while (bytes_ > kLogCacheBytes && order_.front().written <= durable) {
      Recent& recent = *order_.front().recent;
      bytes_ -= cost(*recent.front());
      recent.pop_front();
      order_.pop_front();
    }
  }

  EntryPtr find(Source source, Index index) const {
    const auto found = by_source_.find(source);
    if (found == by_source_.end() || found->second.empty()) return nullptr;
    const Recent& recent = found->second;
    const Index last = recent.back()->index();
    if (index > last || index < recent.front()->index()) return nullptr;
    if (last - recent.front()->index() < recent.size()) return *(recent.rbegin() + (last - index));
    const EntryPtr& entry = *std::ranges::lower_bound(recent, index, {}, &Entry::index);
    return entry->index() == index ? entry : nullptr;
  }

 private:
  using Recent = std::deque<EntryPtr>;
  struct Arrival {
    Recent* recent;
    Lsn written;
  };

  static size_t cost(const Entry& entry) { return entry.bytes().size() + sizeof entry; }

  std::map<Source, Recent> by_source_;
  std::deque<Arrival> order_;
  size_t bytes_ = 0;
};

}  // namespace toruscast
