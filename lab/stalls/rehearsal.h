// Puts the model's question to the simulator, which runs the daemon's own code.
#pragma once

#include "lab/sim/world.h"
#include "lab/stalls/model.h"

namespace toruscast::lab {

struct Faults {
  NodeSet paused;
  NodeSet dead;
  NodeSet cut_off;  // they run, but every cable from them to another node is cut
  NodeSet liars;    // they collude, and have the source's key

  NodeSet all() const;
};

class Rehearsal {
 public:
  explicit Rehearsal(const StallModel& model, bool prefer_pull = false);

  // Publishes a few entries under these faults. It is an error if:
  // - other nodes stall than the model says, or any delivers a wrong message;
  // - a node that does not stall takes longer than it may within the fault budget;
  // - a node delivers everything but does not call itself ready;
  // - a node still lacks a message once the faults have ended.
  Result<> confirm(const Faults& faults);
  // The same with enough entries to fill the windows of the stalled nodes, if the model says that
  // more stall then.
  Result<> confirm_long_run(const Faults& faults);

  // The longest that the first message of an outage has taken to reach all who could have it.
  Duration slowest() const { return slowest_; }
  uint64_t pulls() { return world_.network().sent<Pull>(); }

 private:
  Result<> play(const Faults& faults, const NodeSet& expected, size_t entries);
  void impose(const Faults& faults);
  void publish();
  Result<> publish_first(const Faults& faults);
  // The healthy nodes, the source aside, that have not delivered this much.
  NodeSet lacking(const Faults& faults, Seq seq);
  Result<> settle();

  const StallModel& model_;
  World world_;
  Duration slowest_{};
};

}  // namespace toruscast::lab
