// Traffic at its full rate on a simulated torus, to see what the windows, the links and the cores
// allow.
#pragma once

#include "lab/sim/world.h"

namespace toruscast::lab {

// By default cores and links are infinitely fast, so that only a window, an allowance or a delay
// holds a message back.
struct Replay {
  struct Message {
    Duration due;
    Source source;
    size_t bytes;
  };

  Shape shape;
  std::vector<NodeId> controllers;
  std::vector<Message> messages;  // sorted by due time
  Duration pace{};
  Duration hop{};   // the mean time from the start of a turn until a neighbour can read its frames
  Duration sync{};  // the mean time of a commit
  uint64_t seed = 1;
  bool early_answers = false;
  LogLimits log{.segment_bytes = 32 * MiB, .retain_bytes = 0};

  // What a controller has not taken by then is never sent.
  std::optional<Duration> load_ends;
  Duration longest_drain = 60s;

  // What each node may receive, or with `per_link` what each link carries each way. 0 is no limit.
  uint64_t bytes_per_s = 0;
  bool per_link = false;
  size_t socket_bytes = kLinuxSocketBytes;
  // These have a rate of their own. The replay does not wait for them.
  std::vector<NodeId> slow_nodes;
  uint64_t slow_bytes_per_s = 0;
  std::vector<NodeId> dead_nodes;  // from the start of the load

  // If set, work costs kDaemonCosts, and so many nodes share this many cores.
  std::optional<double> cores;
  size_t nodes_per_computer = 1;

  // Is called once all nodes are ready, before the first message. It may schedule faults.
  std::function<void(World&)> prepare;
};

// Times count from the start of the load.
struct ReplayOutcome {
  struct Fate {
    bool sent = true;
    std::optional<Duration> acknowledged;
    std::optional<Duration> everywhere;  // on the disk of the last node that is not slow
  };

  std::vector<Fate> fates;       // by message
  size_t missing = 0;            // messages that were sent, and were not everywhere after the drain
  Duration elapsed{};            // until the last message was everywhere, or the drain had run out
  uint64_t goodput_bytes = 0;    // of the messages that were everywhere by then
  uint64_t slow_node_bytes = 0;  // the mean of what the slow nodes had by then
  uint64_t delivered_bytes = 0;  // summed over all nodes
  WireBytes wire;
  uint64_t copies = 0;  // frames, on all links
  uint64_t windows = 0;
  Duration cpu_time{};   // of all nodes
  Duration held_back{};  // of all controllers, by back-pressure
};

// Fails if the cluster does not start, or breaks a promise other than that of time.
Result<ReplayOutcome> replay(const Replay&);

}  // namespace toruscast::lab
