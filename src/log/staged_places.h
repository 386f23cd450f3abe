// The staged records of one segment that a later record of it may refer to.
#pragma once

#include <map>

#include "log/entry_index.h"

namespace toruscast {

class StagedPlaces {
 public:
  struct Place {
    EntryPtr entry;
    Location location;
  };

  void note(const EntryPtr& entry, Location location) {
    places_[{entry->source(), entry->index()}] = {entry, location};
  }
  // The last record that staged this index. An index is decided once, so it is then forgotten.
  std::optional<Place> take(Source source, Index index) {
    auto node = places_.extract({source, index});
    if (!node) return {};
    return std::move(node.mapped());
  }
  // Forgets the entries that have been dropped from the chain, which would else stay in memory.
  void keep_only(Source source, const std::deque<StagedEntry>& chain) {
    const auto from = [&](Index index) { return places_.lower_bound({source, index}); };
    const auto end = places_.upper_bound({source, Index(UINT64_MAX)});
    places_.erase(from(chain.empty() ? Index() : chain.back().entry->index() + 1), end);
    if (!chain.empty()) places_.erase(from(Index()), from(chain.front().entry->index()));
  }
  // A reference never leaves its segment, so that each can be trimmed or lost by itself.
  void clear() { places_.clear(); }

 private:
  std::map<std::pair<Source, Index>, Place> places_;
};

}  // namespace toruscast
