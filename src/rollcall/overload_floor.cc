#include "rollcall/overload_floor.h"

#include <cmath>
#include <utility>

namespace toruscast::rollcall {
namespace {

// What a cluster takes during a hiccup is no measure of what it can take.
constexpr Duration kLongestHiccup = 2s;
// Of a long overload, about this much counts, since the capacity may change.
constexpr Duration kLongestMeasurement = 10s;
// A slow node loses ground whenever the floor rises, and must regain that in between. So the floor
// stands long once the cluster has been full again, whichever controller's rise has found that.
constexpr Duration kFirstStand = 2s;
constexpr Duration kResumedStand = 8s;
constexpr Duration kLongestStand = 30s;
// A rise that has not filled the cluster in this time, or in that of its stand, ends the overload.
constexpr Duration kLeastRise = 8s;
// A controller that is catching up takes what it fetches for new bytes, and measures far too much.
// So after a restart the mean begins with this much time in which nothing was taken.
constexpr Duration kEmptyAfterResuming = 4s;

}  // namespace

void OverloadFloor::note_round(Time now, const Sample& sample) {
  const Duration interval = std::max(sample.interval, Duration(1ms));
  const double seconds = interval / 1.0s;
  const auto follow = [&](double& mean, Duration span) {
    mean += (double(sample.taken_bytes) / seconds - mean) * std::min(1.0, seconds * 1s / span);
  };
  follow(recent_bytes_per_s_, kLongestHiccup);
  if (!sample.is_full) {
    overload_began_.reset();
    // The first rise begins at the load from before, since a stall measures next to nothing. A
    // later one begins at the pace that the slowest have set.
    if (!is_in_force_ || (stand_ > kFirstStand && now < rises_at_))
      rises_from_ = recent_bytes_per_s_;
    return;
  }
  // Positions stand still when the cluster fills, and jump when it catches up. So a mean that
  // favoured the last rounds could put the floor above what the slowest take.
  if (is_in_force_ ? now >= rises_at_ : !overload_began_) measured_for_ = {};
  measured_for_ = std::min(measured_for_ + interval, kLongestMeasurement);
  follow(bytes_per_s_, measured_for_);
  if (is_in_force_) {
    const Time last_full = rises_at_ - stand_;
    if (now >= last_full + kFirstStand) stand_ = kLongestStand;
  } else {
    overload_began_ = overload_began_.value_or(now);
    if (now < *overload_began_ + kLongestHiccup || !sample.is_any_window_full) return;
    is_in_force_ = true;
    stand_ = kFirstStand;
  }
  rises_at_ = now + stand_;
}

void OverloadFloor::resume(Time now) {
  is_in_force_ = true;
  measured_for_ = kEmptyAfterResuming;
  stand_ = kResumedStand;
  rises_at_ = now + stand_;
}

void OverloadFloor::join_others(Time now) {
  if (now >= others_held_at_ + kResumedStand) return;
  if (is_in_force_ && now < rises_at_) return;
  resume(now);
  bytes_per_s_ = recent_bytes_per_s_;
}

void OverloadFloor::step(Time now, Duration passed, double own_part) {
  if (!is_in_force_) return;
  // The cluster may be full again only once the other controllers' floors have risen too.
  if (now >= rises_at_ + std::max(stand_, kLeastRise)) {
    is_in_force_ = false;
    overload_began_.reset();
    return;
  }
  const double doublings = std::max(now - rises_at_, Duration()) / 1.0s;
  const double least = doublings > 0 ? rises_from_ : 0;
  floor_.set_own_part(own_part);
  floor_.set_rate(std::max({1.0, least, bytes_per_s_ / 2}) * std::exp2(doublings));
  floor_.refill(passed);
}

}  // namespace toruscast::rollcall
