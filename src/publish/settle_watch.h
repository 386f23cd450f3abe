// Tells a controller when to stop waiting for its own messages to settle.
#pragma once

#include <deque>

#include "publish/parts.h"

namespace toruscast::publish {

class SettleWatch {
 public:
  explicit SettleWatch(const Parts& parts) : parts_(parts) {}

  void step(Time now);
  void note_admitted(Seq seq) { admitted_ = std::max(admitted_, seq); }

  // Why a message that the neighbours have is not worth waiting for any longer, if it is not. That
  // is so once no quorum has been heard for `patience`, or the stream has stopped settling, or
  // settles far behind.
  std::optional<std::string_view> obstacle(Duration patience, Time now) const;
  // The messages up to this seq had settled by that time.
  Seq settled_before(Time time) const;

 private:
  struct Sample {
    Time at = Time::min();
    Seq committed;
    Seq settled;
  };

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
};

}  // namespace toruscast::publish
