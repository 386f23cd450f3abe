// When a stream goes past entries that some of its trees no longer keep. See "Gaps" in
// docs/design/protocol.md.
#pragma once

#include "broadcast/head_tracker.h"
#include "broadcast/tree_family.h"

namespace toruscast {

// There are two ways past them. A skip gives them up, so it takes consent, the word of so many
// trees that the others are no majority, and that they have settled. A leap leaves a hole for the
// backfill, and so gives up nothing by itself.
class GapPolicy {
 public:
  // `trees` are the source's own.
  GapPolicy(Context& context, const Controller& controller, const TreeFamily& trees,
            const HeadTracker& heads)
      : context_(context), controller_(controller), trees_(trees), heads_(heads) {}

  struct Outcome {
    bool has_moved = false;  // it has made the store skip or leap
    Time wake_at = Time::max();
  };
  // The stream has waited for its next entry since that time, and some tree has trimmed it.
  Outcome step(Time now, Time waiting_since, bool is_after_gap);
  // In place of step(), while that is not so.
  void rest() { is_behind_retention_ = false; }

  bool is_behind_retention() const { return is_behind_retention_; }
  // False if it is not behind retention.
  bool consent();
  // The log has reached the head. The consent lasts until then, since the floors may move on.
  // Returns when to call it again.
  Time note_level(Time now);
  void note_decided() { undecided_since_.reset(); }
  void note_pause(Time now, Duration pause);

 private:
  Index next() const { return trees_.tally().next(); }
  bool is_short_leap(Index to) const;
  bool has_room_for_leap(bool is_after_gap) const;
  bool is_left_behind() const;
  bool is_in_touch() const;

  Context& context_;
  const Controller& controller_;
  const TreeFamily& trees_;
  const HeadTracker& heads_;
  // Since when it has decided nothing while a tree lacked next(), however often it has skipped.
  std::optional<Time> undecided_since_;
  Time leap_wait_began_;      // at the last leap, or the first of several skips in a row
  Time keeps_consent_until_;  // whatever the heads say
  bool is_behind_retention_ = false;
  bool may_skip_ = false;
};

}  // namespace toruscast
