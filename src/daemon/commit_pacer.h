#pragma once

#include "base/time.h"

namespace toruscast {

// Says when the next commit may begin. Commits that follow each other without a break keep a shared
// device's queue full, and the ones that a controller waits for then stand in that queue too. So,
// as in delay-based congestion control, whatever commits take beyond the quickest recent one counts
// as queueing, and they are spaced by a multiple of it. A disk that is only slow gets no spacing.
class CommitPacer {
 public:
  void note_begin(Time now);
  void note_duration(Duration took);

  // Never more than 3 ms after the last one began. A commit that is urgent does not wait for this.
  Time next() const { return next_; }
  // The recent mean of their durations.
  Duration typical() const { return typical_; }
  // False if they are so quick that the log must be in memory, or as good as.
  bool waits_for_device() const;

 private:
  Duration typical_{};
  Duration least_ = Duration::max();
  Time next_;
};

}  // namespace toruscast
