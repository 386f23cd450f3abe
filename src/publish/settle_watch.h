// Tells a controller when to stop waiting for its own messages to settle.
#pragma once

#include <deque>

#include "publish/parts.h"

namespace toruscast::publish {

// Answers come in order, so a publish that cannot settle must not hold up those behind it for ever.
// This is long enough for the sentinels to come back from a restart.
constexpr Duration kQuorumPatience = 10s;

class SettleWatch {
 public:
  explicit SettleWatch(const Parts& parts) : parts_(parts) {}

  void step(Time now);
  void note_admitted(Seq seq) { admitted_ = std::max(admitted_, seq); }

  // Why a message that the neighbours have is not worth waiting for any longer, if it is not. That
  // is so once no quorum has been heard for `patience`, or the stream has stopped settling, or
  // settles far behind. Sentinels that are back from an outage first get `patience` to catch up.
  std::optional<std::string_view> obstacle(Duration patience, Time now) const;
  // When this node last went by a forced quorum, or Time::min().
  Time forced_at() const { return forced_at_; }
  // When that last began or ended.
  Time force_changed_at() const { return force_changed_at_; }
  // Whether a true quorum has confirmed since the force that it lacks nothing of any stream.
  bool is_fresh_since_force() const { return is_fresh_since_force_; }
  // The messages up to this seq had settled by that time.
  Seq settled_before(Time time) const;

 private:
  struct Sample {
    Time at = Time::min();
    Seq committed;
    Seq settled;
  };

  void watch_force(Time now);
  void watch_outages(Time now);
  std::optional<std::string_view> diagnose(Duration patience, Time now) const;

  const Parts& parts_;
  Seq admitted_;
  Seq committed_;
  Time committed_at_;          // when that last rose, or nothing was left to commit
  std::deque<Sample> recent_;  // one a second, oldest first
  Sample overdue_;             // the one before those
  Time stepped_at_;
  // When this controller was last paused or cut off from its neighbours. The sentinels' silence
  // counts only from then.
  Time away_at_;
  std::optional<Time> silent_since_;  // while no quorum is heard
  Time quorum_back_at_ = Time::min();
  std::optional<Seq> settled_when_back_;
  bool is_fresh_since_force_ = true;
  bool is_forced_ = false;
  Time forced_at_ = Time::min();
  Time force_changed_at_ = Time::min();
};

}  // namespace toruscast::publish
