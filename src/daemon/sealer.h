#pragma once

#include "daemon/worker.h"
#include "node/node.h"

namespace toruscast {

// Runs a controller's SealJobs on a thread of their own, so that no turn waits for a signature.
// The thread starts with the first job, so the other nodes have none.
class Sealer {
 public:
  explicit Sealer(EventLoop& loop) : loop_(loop) {}

  // Gives the node the job that has run, if there is one, and starts its next. Every entry costs
  // every node a signature check, so jobs begin at least `spacing` apart. Returns when to call it
  // again.
  Time step(Node& node, Duration spacing, Time now);
  // Waits for the job that is running, and drops it. For a node that is about to be replaced.
  void abandon();

 private:
  std::unique_ptr<SealJob> collect();

  EventLoop& loop_;
  std::unique_ptr<SealJob> job_;  // before the worker, which may be running it
  std::optional<Worker> worker_;
  Time last_begun_;
};

}  // namespace toruscast
