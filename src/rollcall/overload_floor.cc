#include "rollcall/overload_floor.h"

#include <cmath>
#include <utility>

namespace toruscast::rollcall {
namespace {

// What a cluster takes during a hiccup is no measure of what it can take.
constexpr Duration kLongestHiccup = 2s;
// A slow node loses ground whenever the floor rises, and must regain that in between. So the floor
// stands longer each time that a rise has found the cluster full again.
constexpr Duration kFirstStand = 2s;
constexpr int kStandGrowth = 4;
constexpr Duration kLongestStand = 30s;

}  // namespace

void OverloadFloor::note_round(Time now, const Sample& sample) {
  const double seconds = std::max(sample.interval, Duration(1ms)) / 1.0s;
  // Positions move in jumps, so a shorter mean could put the floor above what the slowest take.
  const auto follow = [&](double& mean) {
    mean += (double(sample.taken_bytes) / seconds - mean) *
            std::min(1.0, seconds * 1s / kLongestHiccup);
  };
  follow(recent_bytes_per_s_);
  if (!sample.is_full) {
    overload_began_.reset();
    // The first rise begins at the load from before, since a stall measures next to nothing. A
    // later one begins at the pace that the slowest have set.
    if (!is_in_force_ || (stand_ > kFirstStand && now < rises_at_))
      rises_from_ = recent_bytes_per_s_;
    return;
  }
  if (is_in_force_) {
    follow(bytes_per_s_);
    if (now >= rises_at_) stand_ = std::min(kStandGrowth * stand_, kLongestStand);
  } else {
    overload_began_ = overload_began_.value_or(now);
    if (now < *overload_began_ + kLongestHiccup || !sample.is_any_at_backstop) return;
    is_in_force_ = true;
    bytes_per_s_ = recent_bytes_per_s_;
    stand_ = kFirstStand;
  }
  rises_at_ = now + stand_;
}

void OverloadFloor::resume(Time now) {
  is_in_force_ = true;
  stand_ = kStandGrowth * kFirstStand;
  rises_at_ = now + stand_;
}

void OverloadFloor::step(Time now, Duration passed, double own_part) {
  if (!is_in_force_) return;
  // The cluster may be full again only once the other controllers' floors have risen too.
  if (now >= rises_at_ + std::max(stand_, kStandGrowth * kFirstStand)) {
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
