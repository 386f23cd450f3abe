// How long a hop takes around this node, and the timeouts that follow from it.
#pragma once

#include <array>
#include <optional>

#include "base/time.h"
#include "wire/frames.h"

namespace toruscast {

struct Context;

// While entries flow, a node pings its neighbours. A ping waits in the same queues as a copy and
// for the same turns, so its round trip grows with whatever is overloaded: a link, or the cores.
//
// The figures are those of the link that is slowest once the fault budget's worth have been set
// aside, so liars cannot raise them. A neighbour's own figure counts for its link too, somewhat
// lessened. So a node with few slow links still learns that the hops around it are slow.
class RoundTrips {
 public:
  explicit RoundTrips(Context& context) : context_(context) {}

  void receive(Port port, const Ping& ping);
  void receive(Port port, const Pong& pong);
  void link_down(Port port) { links_[port.value] = {}; }
  void note_entry() { ++entries_; }
  // Answers pings, and sends its own when they are due.
  void step();

  Duration round_trip() const { return slowest_.round_trip; }
  // To the far side of the torus and back.
  Duration across() const { return across_; }
  // The part of a round trip that is spent in queues.
  Duration queueing() const { return slowest_.queueing; }
  // How long an entry that has its majority waits for shards, before the node asks for parity.
  Duration parity_timeout() const;
  // The least that a copy waits for its majority, before the node opens the spare trees.
  Duration spare_timeout() const;

 private:
  struct Figures {
    Duration round_trip{};
    Duration queueing{};
  };
  struct Link {
    std::optional<Time> pinged_at;  // until it is answered
    bool answered = false;          // it is timed at the next step, which knows the time
    std::optional<uint32_t> to_answer;
    uint32_t number = 0;  // of the last ping
    Duration smoothed{};
    Duration least = Duration::max();
    Figures told;
    Time told_at;
  };

  void sum_up();

  Context& context_;
  std::array<Link, kMaxLinks> links_;
  size_t entries_ = 0;  // since the last pings
  Time last_pings_;
  int64_t falling_ = 2;  // a quicker round trip moves the estimate by one part in so many
  Figures slowest_;
  Duration across_{};
};

}  // namespace toruscast
