// Another broadcast system, put through a lab scenario and measured as `toruscast-lab run` would.
#pragma once

#include "lab/run/floor_log.h"
#include "lab/run/run.h"

namespace toruscast::lab {

// Every node gets the messages in the scenario's order. No process outlives the object.
class Peer {
 public:
  virtual ~Peer() = default;

  // Returns when every node is ready.
  virtual Result<> start() = 0;
  // Starts the load, open loop, and returns.
  virtual void play(const RunClock& clock) = 0;
  virtual pid_t pid(NodeId node) const = 0;
  // How many messages the node has on its disk so far.
  virtual size_t held(NodeId node) const = 0;
  // However far behind it is.
  virtual Result<> stop() = 0;

  // After stop().
  virtual Arrivals arrivals(NodeId node) const = 0;
  virtual Result<FloorLog::Found> read_back(NodeId node) const = 0;
};

Result<Report> run_peer(Peer& peer, const Scenario&, const Folder&, const RunOptions&);

Result<Report> run_redis(const Scenario&, const Folder&, const RunOptions&);
Result<Report> run_mpi(const Scenario&, const Folder&, const RunOptions&);

// False if `done` is still false after `limit`.
bool poll_until(const std::function<bool()>& done, Duration limit);

}  // namespace toruscast::lab
