#pragma once

#include "quorum/challenge_relay.h"

namespace toruscast::quorum {

// Turns one sentinel's time into the earliest moment that it can have been on this node's clock.
class RemoteClock {
 public:
  // A slow response gives a looser bound than the last reading does. That one is then carried over,
  // unless it runs ahead of the present, which shows that the sentinel's clock has been fast.
  // Returns by how much the reading has made the dates of a known run later.
  Duration adopt(Reading reading, Time now) {
    const Time carried = earliest(reading.run, reading.number, reading.time_us);
    if (carried <= now) reading.nonce_at = std::max(reading.nonce_at, carried);
    reading_ = reading;
    return carried == Time::min() ? Duration() : reading.nonce_at - carried;
  }

  // At the result, the sentinel had made no later statement than this one. Time::min() unless the
  // statement was its newest at the reading, or was made after it.
  Time earliest(uint64_t run, uint64_t number, uint64_t time_us) const {
    // planted: an-earlier-run-is-dated
    if (!reading_ || run != reading_->run || number < reading_->number) return Time::min();
    // The cap keeps a liar's time from overflowing.
    constexpr uint64_t kMostUs = 365 * 24h / 1us;
    const Duration since = std::chrono::microseconds(
        std::min(time_us - std::min(time_us, reading_->time_us), kMostUs));
    return reading_->nonce_at + since - since / kDriftDivisor;
  }

  bool knows_run(uint64_t run) const { return reading_ && reading_->run == run; }

 private:
  std::optional<Reading> reading_;
};

}  // namespace toruscast::quorum
