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
  // What this node's pings tell its neighbours.
  Ping figures() const;
  void link_down(Port port) { links_[port.value] = {}; }
  // So much time has passed that the clock did not count.
  void note_suspension(Duration length);
  void note_entry() { ++entries_; }
  // Answers pings, and sends its own when they are due.
  void step();
  // When to step again, so that delay() notices an answer that does not come.
  Time wake_at() const { return wake_at_; }

  // How long a frame may now take to come in on this link: the last round trip, or the wait for the
  // next if that is longer. An idle link is measured once a second. Only that
  // neighbour and that cable have a say in it. A link is slow until it has answered a ping, and
  // again if this node has been kept from sending the next one.
  Duration delay(Port port) const { return links_[port.value].delay; }
  // All that the neighbour had sent by this time has come.
  std::optional<Time> confirmed_at(Port port) const { return links_[port.value].confirmed_at; }

  Duration round_trip() const { return slowest_.round_trip; }
  // To the far side of the torus and back.
  Duration across() const { return across_; }
  // The part of a round trip that is spent waiting for the nodes, and not for a full link.
  Duration queueing() const { return slowest_.queueing; }
  // The least that a copy waits for its majority, before the node opens the spare trees.
  Duration spare_timeout() const;

 private:
  struct Figures {
    Duration round_trip{};
    Duration queueing{};
  };
  struct Link {
    std::optional<Time> pinged_at;  // until it is answered
    std::optional<uint32_t> to_answer;
    uint32_t number = 0;  // of the last ping
    Duration smoothed{};
    Duration least = Duration::max();
    Figures told;
    Time told_at;

    Duration delay{};
    Duration last_round_trip{};
    Duration confirmed_round_trip{};  // the shorter of the last two, so that a pause does not count
    // When the last answered ping was sent. All that the neighbour had sent by then has come.
    std::optional<Time> confirmed_at;
    Time probe_at;          // from then on it may be pinged for the sake of delay()
    bool is_probe = false;  // the last ping was for delay() alone, and does not move the estimate
    uint64_t copies_at_ping = 0;
  };

  void sum_up();
  void note_round_trip(Link& link, Duration took);
  void ping(Port port, bool is_probe);
  void smooth(Link& link, Duration took) const;
  bool update_delay(Port port);

  Context& context_;
  std::array<Link, kMaxLinks> links_;
  size_t entries_ = 0;  // since the last pings
  Time last_pings_;
  Time wake_at_ = Time::max();
  int64_t falling_ = 2;  // a quicker round trip moves the estimate by one part in so many
  Figures slowest_;
  Duration across_{};
  Duration confirmed_across_{};  // by the last pings of any kind, so a lull does not erase it
};

}  // namespace toruscast
