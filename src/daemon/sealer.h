#pragma once

#include "daemon/worker.h"
#include "node/node.h"
#include "replica/pacer.h"
#include "replica/seal_pacer.h"

namespace toruscast {

// Runs a controller's SealJobs. Slow ones get a thread of their own, so that no turn waits for
// them. That thread starts when it is first needed.
class Sealer {
 public:
  explicit Sealer(EventLoop& loop) : loop_(loop) {}

  // Gives the node the job that has run, if there is one, and starts its next. Jobs are spaced as
  // `turns` says. Returns when to call it again.
  Time step(Node& node, const Pacer& turns, Time now);

 private:
  std::unique_ptr<SealJob> collect();

  EventLoop& loop_;
  std::unique_ptr<SealJob> job_;  // before the worker, which may be running it
  std::optional<Worker> worker_;
  SealPacer pacer_;
};

}  // namespace toruscast
