// The entries that were appended last, and all that cannot yet be read from the disk.
#pragma once

#include <algorithm>

#include "base/source_map.h"
#include "log/entry_index.h"

namespace toruscast {

// What an entry or a record takes in memory beside its bytes, with its places in the log's queues.
constexpr size_t kRecordOverheadBytes = 640;
static_assert(sizeof(Entry) + sizeof(Record) + 128 <= kRecordOverheadBytes);

// The newest entries stay, whoever needs them. Past those, the room goes first to entries that are
// wanted. A neighbour takes only some sources from this node, so it may lag several times as far
// as the whole cache reaches, and still cause no read from the disk.
class EntryCache {
 public:
  // Wanted entries never take this much from the newest, which subscribers are about to read.
  static constexpr size_t kNewestBytes = kLogMemoryBytes - kLogBacklogBytes;

  // A source's entries come in rising order of index. `location` is where this one's bytes go.
  void add(EntryPtr entry, Location location) {
    Recent& recent = by_source_[entry->source()];
    // They leave in that order too, so none may count as durable before the one ahead of it.
    recent.last_location = std::max(recent.last_location, location);
    sort_in({&recent, recent.last_location, static_cast<uint32_t>(cost(*entry))});
    recent.entries.push_back({entry->index(), std::move(entry)});
  }

  // All that lies before `end` can now be read from the disk.
  void set_durable(Location end) {
    durable_end_ = end;
    sorting_.swap(unsynced_);
    for (const Arrival& arrival : sorting_) sort_in(arrival);
    sorting_.clear();
  }

  // The source's entries from this one on are wanted, and no others.
  void want_from(Source source, std::optional<Index> from) {
    Recent& recent = by_source_[source];
    recent.wanted_from = from.value_or(kNone);
    while (recent.spared > 0 && recent.entries.front().index < recent.wanted_from)
      drop_spared(recent);
  }

  // Drops durable entries, until the rest of them take at most `bytes`.
  void shrink_to(size_t bytes) {
    while (durable_bytes_ + spared_bytes_ > bytes) {
      if (spared_bytes_ > 0 && durable_bytes_ <= kNewestBytes) {
        // The source with the most goes first, so a neighbour that has stopped harms no other.
        const auto spared_bytes = [](const auto& each) { return each.second.spared_bytes; };
        drop_spared(std::ranges::max_element(by_source_, {}, spared_bytes)->second);
        continue;
      }
      const auto [recent, location, size] = durable_.front();
      durable_.pop_front();
      durable_bytes_ -= size;
      if (recent->spared == 0 && recent->entries.front().index < recent->wanted_from) {
        recent->entries.pop_front();
        continue;
      }
      ++recent->spared;
      recent->spared_bytes += size;
      spared_bytes_ += size;
    }
  }

  EntryPtr find(Source source, Index index) const {
    const Recent* recent = by_source_.find(source);
    if (!recent || recent->entries.empty() || index > recent->entries.back().index) return nullptr;
    const std::deque<Cached>& entries = recent->entries;
    // It is this far from the end, unless the stream has leapt since.
    const uint64_t back = entries.back().index - index;
    if (back < entries.size() && entries.rbegin()[back].index == index) {
      return entries.rbegin()[back].entry;
    }
    const Cached& cached = *std::ranges::lower_bound(entries, index, {}, &Cached::index);
    return cached.index == index ? cached.entry : nullptr;
  }

  void prefetch(Source source) const { by_source_.prefetch(source); }
  void add_to(WorkingSet& set) const { by_source_.add_to(set); }

  static size_t cost(const Entry& entry) { return entry.bytes().size() + kRecordOverheadBytes; }

 private:
  static constexpr Index kNone{UINT64_MAX};

  struct Cached {
    Index index;
    EntryPtr entry;
  };
  struct Recent {
    std::deque<Cached> entries;
    Location last_location;
    Index wanted_from = kNone;
    // So many of the first entries stay only because they are wanted.
    size_t spared = 0;
    size_t spared_bytes = 0;
  };
  struct Arrival {
    Recent* recent;
    Location location;
    uint32_t bytes;
  };

  void sort_in(const Arrival& arrival) {
    if (arrival.location >= durable_end_) return unsynced_.push_back(arrival);
    durable_.push_back(arrival);
    durable_bytes_ += arrival.bytes;
  }

  void drop_spared(Recent& recent) {
    const size_t size = cost(*recent.entries.front().entry);
    recent.entries.pop_front();
    --recent.spared;
    recent.spared_bytes -= size;
    spared_bytes_ -= size;
  }

  SourceMap<Recent> by_source_;
  std::deque<Arrival> durable_;  // oldest first
  std::deque<Arrival> unsynced_;
  std::deque<Arrival> sorting_;  // kept, so that a commit allocates nothing
  Location durable_end_;
  size_t durable_bytes_ = 0;  // of those in `durable_`
  size_t spared_bytes_ = 0;
};

}  // namespace toruscast
