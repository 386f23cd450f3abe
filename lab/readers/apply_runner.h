// Runs `toruscast apply` on one node, for a few keys, with a program that says when it started.
#pragma once

#include "lab/readers/readings.h"
#include "lab/readers/run_parts.h"

namespace toruscast::lab {

// Keys of all topics which together have about `readers.applies_per_s` messages a second. Half of
// those are launch orders, and each node has other keys.
std::set<std::string> keys_to_apply(const Scenario&, NodeId node);

class ApplyRunner {
 public:
  ApplyRunner(NodeId node, const RunParts& run);
  ApplyRunner(const ApplyRunner&) = delete;
  ~ApplyRunner();

  Result<> start();
  // Waits until it has acted on all that its node has delivered, or until `give_up_at`, and adds
  // the waits. It is an error if some message was left. Call it after the watcher has stopped.
  Result<> finish(RunTime give_up_at, Readings& readings);

 private:
  Path output() const { return run_.cluster.folder().home(node_) / "apply.log"; }
  Readings waits() const;
  void charge_repeated_orders() const;

  const NodeId node_;
  const RunParts run_;
  const std::set<std::string> keys_;
  RunTime started_{};
  pid_t pid_ = 0;
};

}  // namespace toruscast::lab
