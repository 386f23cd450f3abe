#include "rollcall/overload_floor.h"

#include <cmath>
#include <utility>

namespace toruscast::rollcall {
namespace {

// What a cluster takes during a hiccup is no measure of what it can take.
constexpr Duration kLongestHiccup = 2s;
// The floor stands for this multiple of the time that the overload has lasted, so a short one is
// soon forgotten. A slow node loses ground whenever it rises, and must regain that in between.
constexpr int kStandsTimesOverload = 4;
constexpr Duration kLongestStand = 30s;

}  // namespace

void OverloadFloor::note_round(Time now, Duration interval, uint64_t taken_bytes, bool was_full) {
  const double seconds = std::max(interval, Duration(1ms)) / 1.0s;
  const double sample = double(taken_bytes) / seconds;
  // The round in which a cluster catches up after a hiccup shows that it can take more.
  const bool has_caught_up = std::exchange(was_full_, was_full) && sample > bytes_per_s_;
  if (was_full || !is_in_force_ || has_caught_up)
    bytes_per_s_ += (sample - bytes_per_s_) * std::min(1.0, seconds);
  if (!was_full) {
    if (!is_in_force_) overload_began_.reset();
    return;
  }
  const Duration lasted = now - overload_began_.emplace(overload_began_.value_or(now));
  if (lasted < kLongestHiccup) return;
  is_in_force_ = true;
  const Duration stand = std::min(kStandsTimesOverload * lasted, kLongestStand);
  rises_at_ = now + stand;
  // The cluster may be full again only once the other controllers' floors have risen too.
  ends_at_ = rises_at_ + stand;
}

void OverloadFloor::step(Time now, Duration passed) {
  if (!is_in_force_) return;
  if (now >= ends_at_) {
    is_in_force_ = false;
    overload_began_.reset();
    return;
  }
  const double doublings = std::max(now - rises_at_, Duration()) / 1.0s;
  bucket_.set_rate(std::max(1.0, bytes_per_s_ / 2 * std::exp2(doublings)));
  bucket_.refill(passed);
}

}  // namespace toruscast::rollcall
