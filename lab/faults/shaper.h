// Plays the `cap` faults with the kernel's traffic control, in a private network namespace.
//
// Each cable is dialled at an address of its own, so a packet's source or destination says which
// cable it is on and which way it goes, however often the cable reconnects. All packets towards one
// capped node pass through one queue, which never drops any. The daemons talk TCP to each other
// directly, so their socket buffers and congestion control behave as behind a real bottleneck.
#pragma once

#include "lab/scenario/scenario.h"

namespace toruscast::lab {

// Moves this process, and all that it will start, into a network that has only a loopback device.
// It needs no privileges, but must be called before the process starts a thread.
Result<> enter_private_network();

// In the private network: where a node listens, and where it dials its neighbour on a port.
std::string shaped_listen_address(NodeId node);
std::string shaped_dial_address(const Shape& shape, NodeId node, Port port);

// It does nothing for a scenario that has no cap.
class Shaper {
 public:
  explicit Shaper(const Scenario& scenario);

  // Sets up the queues, with no limit yet.
  Result<> install();
  // Gives each queue the rate that it should have at this time. Call it often.
  Result<> follow(RunTime now);

 private:
  // What a capped node receives, or one direction of a capped cable.
  struct Bottleneck {
    std::vector<const Fault*> caps;
    std::vector<std::pair<NodeId, Port>> inlets;  // the receiving ends of the cables that share it
    double mbit = 0;                              // its present rate
  };

  std::string filter(NodeId node, Port port, size_t bottleneck) const;

  const Shape shape_;
  std::vector<Bottleneck> bottlenecks_;
};

}  // namespace toruscast::lab
