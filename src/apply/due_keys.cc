#include "apply/due_keys.h"

#include <utility>

namespace toruscast::cli {

void DueKeys::note_change(const Digest& slot, Time now) {
  const auto known = places_.find(slot);
  if (known == places_.end() || known->second.by_time->first > now) put_off(slot, now);
  by_change_.erase(std::exchange(places_.at(slot).change, ++changes_));
  by_change_.emplace_hint(by_change_.end(), changes_, slot);
}

void DueKeys::put_off(const Digest& slot, Time at) {
  remove(slot);
  places_[slot] = {by_time_.emplace(at, slot)};
}

Digest DueKeys::take_next() {
  took_newest_ = !took_newest_ && by_change_.size() > kFew;
  const Digest slot = took_newest_ ? by_change_.rbegin()->second : by_time_.begin()->second;
  remove(slot);
  return slot;
}

std::vector<Digest> DueKeys::upcoming(size_t count, Time now) const {
  std::vector<Digest> slots;
  auto oldest = by_time_.begin();
  auto newest = by_change_.rbegin();
  bool takes_newest = took_newest_;
  while (slots.size() < count && oldest != by_time_.end() && oldest->first <= now) {
    takes_newest = !takes_newest && by_change_.size() > kFew + slots.size();
    slots.push_back(takes_newest ? (newest++)->second : (oldest++)->second);
  }
  return slots;
}

void DueKeys::remove(const Digest& slot) {
  if (const auto place = places_.extract(slot)) {
    by_time_.erase(place.mapped().by_time);
    by_change_.erase(place.mapped().change);
  }
}

}  // namespace toruscast::cli
