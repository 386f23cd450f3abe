#include "replica/retention_holds.h"

#include <algorithm>

namespace toruscast {
namespace {

constexpr Index kNothingHeld(UINT64_MAX);
constexpr Duration kHoldsUpdateGap = 500ms;
// After a start nothing expires for this long, so that the neighbours can say what they lack.
constexpr Duration kTimeToHearNeighbours = 3s;

// No hold helps a reader whose next entry this log has trimmed.
RetentionHolds::Need need_from(const Log& log, Source source, Index index, uint64_t progress) {
  const double age = log.retention_used_since(source, index);
  return {source, age > 0 || index >= log.next(source) ? index : kNothingHeld, progress, age};
}

}  // namespace

void RetentionHolds::step(const Parts& parts, Time now) {
  if (now < updated_at_ + kHoldsUpdateGap) return;
  for (Port port; port.value < parts.settings.shape.links(); ++port) {
    std::vector<Need> needs;
    for (const Controller& each : parts.settings.controllers) {
      if (const std::optional<Index> next = parts.node.neighbours_next(port, each.source))
        needs.push_back(need_from(parts.log, each.source, *next, next->value));
    }
    update(port.value, needs, now);
  }
  if (parts.large_values) follow_large_values(parts, now);
}

// A neighbour does not say which values it lacks, so each is held for as long as it is asked for.
void RetentionHolds::follow_large_values(const Parts& parts, Time now) {
  std::map<Source, Index> first_served;
  for (const auto& [id, blob] : parts.large_values->store().blobs()) {
    if (!blob.is_named() || now >= blob.served_at + retain_age_ ||
        blob.first_index < parts.log.floor(id.source))
      continue;
    Index& first = first_served.try_emplace(id.source, blob.first_index).first->second;
    first = std::min(first, blob.first_index);
  }
  std::vector<Need> of_neighbours;
  std::vector<Need> own;
  for (const Controller& each : parts.settings.controllers) {
    const Source source = each.source;
    of_neighbours.push_back({source, first_served.try_emplace(source, kNothingHeld).first->second});
    own.push_back(need_from(parts.log, source,
                            parts.large_values->first_lacking(source).value_or(kNothingHeld),
                            parts.large_values->service().fetched_chunks(source)));
  }
  update(holds_.size() - 2, of_neighbours, now);
  update(holds_.size() - 1, own, now);
}

// A reader takes the oldest things first. So progress on one source renews the holds of all that
// are younger, but not that of an older one, which is stuck.
void RetentionHolds::update(size_t reader, std::span<const Need> needs, Time now) {
  started_at_ = started_at_.value_or(now);
  updated_at_ = now;
  std::map<Source, Hold>& holds = holds_[reader];
  double oldest_in_work = 0;
  for (const Need& need : needs) {
    Hold& hold = holds.try_emplace(need.source, Hold{need, now}).first->second;
    if (std::exchange(hold.need, need).progress == need.progress) continue;
    hold.renewed_at = now;
    oldest_in_work = std::max(oldest_in_work, need.age);
  }
  for (const Need& need : needs) {
    if (need.age <= oldest_in_work) holds.at(need.source).renewed_at = now;
  }
}

Index RetentionHolds::first_held(Source source) const {
  if (!started_at_ || updated_at_ < *started_at_ + kTimeToHearNeighbours) return Index(1);
  Index first = kNothingHeld;
  for (const std::map<Source, Hold>& holds : holds_) {
    const auto hold = holds.find(source);
    if (hold != holds.end() && updated_at_ < hold->second.renewed_at + retain_age_)
      first = std::min(first, hold->second.need.index);
  }
  return first;
}

}  // namespace toruscast
