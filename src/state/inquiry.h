// Getting back the rows of a table that does not have its controller's fingerprint.
#pragma once

#include "state/witnesses.h"

namespace toruscast::state {

// Asks one neighbour for one table, page by page, offers what is new, and goes on to the next
// table. Each neighbour has an inquiry of its own, and the first true answers count. So one that
// lies or is slow delays nothing, and costs at most one table's worth of memory.
class Inquiry {
 public:
  Inquiry(const Keeper& keeper, Witnesses& witnesses, Port port)
      : keeper_(keeper), witnesses_(witnesses), port_(port) {}

  // Call it only while the link is up. Returns the next question for the neighbour, if one is due.
  std::optional<RowsWanted> step(Time now);
  Time wake_at() const { return wake_at_; }

  void receive(const RowsSent& page);
  // A table may have become unproven, so it need not wait for its next look.
  void look_again() {
    if (phase_ == Phase::kIdle) wake_at_ = Time::min();
  }
  void link_down() { end(Time::min()); }

 private:
  enum class Phase { kIdle, kAsked, kMoreToAsk, kAllReceived, kLingering, kFailed };

  bool offer(Time now) {
    return witnesses_.offer(source_, port_, heard_on_, offered_, began_at_, now);
  }
  void note_removals(const Rows& page, Seq complete_until);
  bool choose_table(Time now);
  RowsWanted ask(Time now);
  void end(Time begin_again_at);

  const Keeper& keeper_;
  Witnesses& witnesses_;
  const Port port_;
  Phase phase_ = Phase::kIdle;
  Source source_;
  Time began_at_;
  // Of the answer so far: how many rows it has, its last slot, and the rows that this node lacks or
  // must lose.
  size_t received_ = 0;
  Slot last_slot_{};
  Rows offered_;
  uint8_t heard_on_ = 0;  // of all its pages
  std::map<Source, Time> retry_at_;
  Time wake_at_ = Time::min();
};

}  // namespace toruscast::state
