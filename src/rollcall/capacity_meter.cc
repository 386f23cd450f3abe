#include "rollcall/capacity_meter.h"

#include <algorithm>

namespace toruscast::rollcall {
namespace {

// The cluster must be the limit for this long to be measured.
constexpr Duration kSample = 1s;
// What it takes during a hiccup is no measure, so the start of an overload does not count.
constexpr Duration kLongestHiccup = 3s;
// Waits that are closer together than this are one.
constexpr Duration kLongestGap = 250ms;
// A slow node loses ground during each sample, and must regain it before the next.
constexpr Duration kLongestLifetime = 16 * kSample;
// A measurement is put off for other controllers' by at most this many lifetimes.
constexpr int kMostLifetimes = 3;
// A rate this far above the measurement shows that it was made in worse times.
constexpr double kOutdatedAbove = 1.5;
// A rate this near to it shows that another controller is measuring.
constexpr double kFullAbove = 0.85;

}  // namespace

void CapacityMeter::step(Time now, double taken_bytes, double own_bytes) {
  const bool is_full = now < full_at_ + kLongestGap && now >= backstop_at_ + kLongestGap;
  if (is_full == is_full_) {
    if (now < sample_began_ + kSample) return;
    const double bytes = std::max(1.0, taken_bytes - taken_before_sample_);
    const double seconds = (now - sample_began_) / 1.0s;
    if (is_full_) own_bytes_per_s_ = std::max(0.0, own_bytes - own_before_sample_) / seconds;
    end_sample(now, bytes / seconds);
  }
  is_full_ = is_full;
  sample_began_ = now;
  taken_before_sample_ = taken_bytes;
  own_before_sample_ = own_bytes;
}

void CapacityMeter::end_sample(Time now, double bytes_per_s) {
  const bool is_outdated = bytes_per_s > kOutdatedAbove * bytes_per_s_;
  if (is_full_) {
    if (is_outdated || sample_began_ > expires_at_ + lifetime() + kSample)
      overload_began_ = sample_began_;
    bytes_per_s_ = bytes_per_s;
    measured_at_ = now;
    expires_at_ = now + lifetime();
  } else if (is_outdated) {
    expires_at_ = std::min(expires_at_, now);
  } else if (now < expires_at_ && backstop_at_ >= sample_began_ &&
             bytes_per_s > kFullAbove * bytes_per_s_) {
    // A controller that measures takes all the room that the others leave. If they took turns at
    // that, a slow node would never have a rest. This makes them all measure together next time.
    expires_at_ = std::min(now + lifetime(), measured_at_ + kMostLifetimes * lifetime());
  }
}

// A measurement stands for as long as the overload has lasted, so a short one is soon forgotten.
Duration CapacityMeter::lifetime() const {
  return std::clamp(measured_at_ - overload_began_ - kLongestHiccup, Duration(), kLongestLifetime);
}

}  // namespace toruscast::rollcall
