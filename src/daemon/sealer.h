#pragma once

#include "daemon/worker.h"
#include "node/node.h"

namespace toruscast {

// Runs a controller's SealJobs on a thread of their own, so that no turn waits for a signature.
// The thread starts with the first job, so the other nodes have none.
class Sealer {
 public:
  explicit Sealer(EventLoop& loop) : loop_(loop) {}

  // Gives the node the job that has run, if there is one, and starts its next.
  void step(Node& node, Time now);
  // Waits for the job that is running, and drops it. For a node that is about to be replaced.
  void abandon();

  // A job has run, and has woken the loop.
  bool done() const { return worker_ && worker_->done(); }
  // Null until the first job.
  const Worker* worker() const { return worker_ ? &*worker_ : nullptr; }

 private:
  EventLoop& loop_;
  std::optional<Worker> worker_;
};

}  // namespace toruscast
