// Plays a scenario's faults on the nodes. Those on cables are the proxies' business.
#pragma once

#include <thread>

#include "lab/cluster/cluster.h"
#include "lab/faults/health.h"
#include "lab/faults/tamperer.h"
#include "lab/scenario/scenario.h"

namespace toruscast::lab {

// Each struck node has a thread, so that copying one node's disk delays no other's fault.
class Injector {
 public:
  Injector(const Scenario&, Cluster&, Health&, Bites&, const RunClock&);

  // Before the cluster starts: the nodes that will misbehave run as rogues, honest for now.
  Result<> recruit_rogues();
  // Once the clock has started.
  Result<> start();
  void stop() { threads_.clear(); }

  // Every fault has begun, and has ended if it ever will.
  bool finished() const { return playing_ == 0; }
  // An error if a fault could not be played.
  Result<> outcome() const;

 private:
  struct Step {
    // The order for steps at one instant. A fault that follows another leaves no gap.
    enum Kind { kSnapshot, kBegin, kEnd };
    RunTime at;
    Kind kind;
    const Fault* fault;
  };
  // How many active faults keep the node in each state.
  struct Holds {
    int dead = 0;
    int paused = 0;
  };

  std::vector<Step> steps_of(NodeId node) const;
  Result<> play(NodeId node, std::stop_token stop);
  Result<> snapshot(NodeId node, const Fault& fault);
  Result<> begin(NodeId node, const Fault& fault, Holds& holds);
  Result<> damage(NodeId node, const Fault& fault);
  Path plan_file(NodeId node) const;
  Path snapshot_folder(NodeId node, const Fault& fault) const;

  const Scenario& scenario_;
  Cluster& cluster_;
  Health& health_;
  Bites& bites_;
  const RunClock& clock_;
  std::vector<NodeId> rogues_;
  std::atomic<size_t> playing_ = 0;
  mutable std::mutex mutex_;
  Result<> outcome_;
  std::vector<std::jthread> threads_;
};

}  // namespace toruscast::lab
