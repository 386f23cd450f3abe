// Keeps a node that cannot keep up about equally far behind on all sources, in time.
#pragma once

#include "broadcast/arrival_times.h"
#include "broadcast/context.h"

namespace toruscast {

// Retention trims all sources at the same age, so a node loses messages as soon as its worst source
// is that far behind. Equal shares of its links would leave the busiest source far behind the
// others. So while the links are full, a source waits for the one that is furthest behind, which is
// the one whose next entry the neighbours will trim first.
//
// No source waits for one that has stalled, nor for one of a lower weight until half of that one's
// retention has passed. Each may always use a quarter of its guaranteed rate, so a quiet one stays
// up to date at little cost.
class LagBalancer {
 public:
  // The neighbours' word waits for a tick, and then in the queues of the full links. So it does not
  // count for a shorter lag than this.
  static constexpr Duration kAdvertTolerance = 1s;

  LagBalancer(Context& context, const Controller& controller);

  // The controller's guaranteed rate may have changed.
  void adopt();

  // At each step. `head` is the newest entry that the stream is known to have.
  // `retention_used` is the neighbours' word on the entry at `next`, or 0 if there is none.
  void track(Index next, Index head, double retention_used);
  // `is_outpaced` says that this node, and not the stream, is what is slow.
  void note_decided(const Entry& entry, bool is_outpaced);
  // The stream could decide an entry, but the log takes none just now.
  void note_wait_for_disk();
  // The lag before a gap says nothing of the lag after it.
  void note_gap() { behind_since_.reset(); }
  // If so, the stream should decide nothing for now, and there will be another step soon.
  bool must_wait();
  // About how long ago this node first heard of the entry that it needs next.
  Duration lag() const;

 private:
  Context& context_;
  const Controller& controller_;
  std::optional<Time> behind_since_;  // it has lacked some entry ever since
  ArrivalTimes arrivals_;
  Index next_;
  Index head_;
  double retention_used_ = 0;
  RateLimit allowance_;
};

}  // namespace toruscast
