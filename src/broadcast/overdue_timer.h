// Tells when an entry has taken unusually long to be decided.
#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace toruscast {

// Like TCP's retransmission timer, it times one entry at a time, learns its timeout from those that
// are decided in time, and backs off when it fires. So neither a slow machine nor a liar that names
// entries which do not exist can make it fire much more often than once in kLongestTimeout.
class OverdueTimer {
 public:
  static constexpr Duration kLongestTimeout = 2s;

  // Starts timing this undecided entry, unless it is timing another or has fired.
  void watch(Index index, Duration shortest_timeout, Time now) {
    watch(index, shortest_timeout, shortest_timeout, now);
  }
  // The same, but the timeout falls from `usual` to `shortest` while entries are decided in time.
  void watch(Index index, Duration usual, Duration shortest, Time now);
  // The stream has moved on to `next`. If what the timer set off `was_needed` for that, it takes
  // its backing off back.
  void advance(Index next, bool was_needed, Time now);
  // It may start again, although the stream has not moved since it fired.
  void rearm() { has_fired_ = false; }
  // The wait has ended, or tells nothing of the trees.
  void stop() { watched_.reset(); }

  // Cuts the present wait short, if it is to be longer than this.
  void hasten(Duration at_most) { deadline_ = std::min(deadline_, since_ + at_most); }
  // The opposite.
  void prolong(Duration at_least) { deadline_ = std::max(deadline_, since_ + at_least); }

  Time watched_since() const { return since_; }
  std::optional<Index> watched() const { return watched_; }
  Time deadline() const { return watched_ ? deadline_ : Time::max(); }
  // The entry that is overdue, or will be within `early`, once.
  std::optional<Index> fire(Time now, Duration early = {});

 private:
  Duration timeout_{};  // as of since_
  Time since_;
  Time deadline_;
  std::optional<Index> watched_;
  bool has_fired_ = false;
};

}  // namespace toruscast
