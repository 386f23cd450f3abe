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
// A cluster that takes this multiple of what was measured is no longer overloaded.
constexpr double kOutdatedAbove = 4;

}  // namespace

void OverloadFloor::note_round(Time now, Duration interval, uint64_t taken_bytes, Load load) {
  const double seconds = std::max(interval, Duration(1ms)) / 1.0s;
  const auto follow = [&](double& mean) {
    mean += (double(taken_bytes) / seconds - mean) * std::min(1.0, seconds);
  };
  follow(recent_bytes_per_s_);
  if (load != Load::kFull) {
    if (!is_in_force_ || recent_bytes_per_s_ > kOutdatedAbove * bytes_per_s_) {
      is_in_force_ = false;
      overload_began_.reset();
      earlier_bytes_per_s_ = recent_bytes_per_s_;
    }
    if (load == Load::kBusy) bytes_per_s_ = std::max(bytes_per_s_, recent_bytes_per_s_);
    return;
  }
  if (now < overload_began_.emplace(overload_began_.value_or(now)) + kLongestHiccup) return;
  follow(bytes_per_s_);
  if (!std::exchange(is_in_force_, true)) {
    bytes_per_s_ = recent_bytes_per_s_;
    stand_ = kFirstStand;
  } else if (now >= rises_at_) {
    stand_ = std::min(kStandGrowth * stand_, kLongestStand);
  }
  rises_at_ = now + stand_;
}

void OverloadFloor::step(Time now, Duration passed) {
  if (!is_in_force_) return;
  // The cluster may be full again only once the other controllers' floors have risen too.
  if (now >= rises_at_ + std::max(stand_, kStandGrowth * kFirstStand)) {
    is_in_force_ = false;
    overload_began_.reset();
    return;
  }
  const double doublings = std::max(now - rises_at_, Duration()) / 1.0s;
  // The first rise begins at the load from before, since a stall measures next to nothing.
  const double least = doublings > 0 && stand_ == kFirstStand ? earlier_bytes_per_s_ : 0;
  bucket_.set_rate(std::max({1.0, least, bytes_per_s_ / 2}) * std::exp2(doublings));
  bucket_.refill(passed);
}

}  // namespace toruscast::rollcall
