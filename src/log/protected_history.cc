#include "log/protected_history.h"

namespace toruscast {
namespace {

constexpr auto kMarkGap = std::chrono::seconds(ProtectedHistory::kTime) / 8;

}  // namespace

void ProtectedHistory::note_entry(Source source, Index index, size_t bytes) {
  Track& track = tracks_[source];
  if (track.marks.empty()) track.marks.push_back({now_, {index}});
  track.end = {index + 1, track.end.bytes + bytes};
}

void ProtectedHistory::mark(WallTime now) {
  now_ = now;
  for (auto& [source, track] : tracks_) {
    auto& marks = track.marks;
    if (now >= marks.back().first + kMarkGap) marks.emplace_back(now, track.end);
    while (marks.size() > 1 && now >= marks[1].first + kTime) marks.pop_front();
  }
}

std::optional<Index> ProtectedHistory::first(Source source, uint64_t share_bytes) const {
  const auto track = tracks_.find(source);
  if (track == tracks_.end()) return std::nullopt;
  for (const auto& [time, point] : track->second.marks) {
    if (track->second.end.bytes - point.bytes <= share_bytes) return point.next;
  }
  return std::nullopt;
}

}  // namespace toruscast
