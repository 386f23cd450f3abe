// Dates one sentinel's news on this node's clock, and decides when that takes a new challenge.
#pragma once

#include "quorum/remote_clock.h"

namespace toruscast::quorum {

// A node challenges a sentinel when either has started, on a fixed timer for drift, and when the
// news comes from the future. News that stays late may be due to a clock too. But it is more often
// due to a slow node, so the challenges that it causes are rationed.
class SentinelDating {
 public:
  explicit SentinelDating(const Settings& settings);

  void note_reading(const Reading& reading) { unused_ = reading; }
  // The reading that is noted next answers this node's own challenge.
  void note_own_response() { has_asked_ = true; }

  // Call it after each reading and with all news. At the result, the sentinel had made no later
  // statement than this one. It is Time::min() if the statement cannot be dated.
  Time date(const Version& version, uint64_t time_us, Time now);
  // For news that has just been given this date. If it returns true, the caller must challenge.
  bool calls_for_challenge(const Version& version, Time date, Time now);
  // The response to this node's challenge has named an interim statement that has not come.
  bool awaits_interim() const {
    return has_asked_ && unused_ && unused_->number != series_of(unused_->number);
  }

 private:
  RemoteClock clock_;
  // A reading dates no earlier statement than the one that it names. So it waits here for that one,
  // and the last reading dates those that are still on their way.
  std::optional<Reading> unused_;
  bool has_asked_ = false;
  Duration redate_interval_;
  Time read_at_ = Time::min();
  Time timely_at_ = Time::min();  // when news last came in time, or the clock was read
  RateLimit ration_{kFruitlessChallengeInterval, kFruitlessChallengeBurst};
};

}  // namespace toruscast::quorum
