// The cables of a torus. Like TCP, a connection keeps order and loses only its last frames, when it
// breaks; and its two ends learn of that at different times.
//
// A frame waits for its link's rate, then for the receiving node's rate, then for the delay, and
// then until the node reads it. All that time it takes up room in the sender's socket buffer.
#pragma once

#include <deque>
#include <list>

#include "lab/sim/bottleneck.h"
#include "lab/sim/cpu.h"
#include "lab/sim/random.h"
#include "ports/links.h"
#include "torus/shape.h"
#include "wire/node_key.h"

namespace toruscast::lab {

class Host : public LinkListener {
 public:
  // A link that had no room has some again.
  virtual void drained() = 0;
  // Frames have arrived for a node that reads them itself. See Network::set_polled().
  virtual void readable() = 0;
  // A link comes up only if each end admits the other.
  virtual NodeKeyBytes node_key() const { return {}; }
  virtual bool admits(const Host& /*peer*/) const { return true; }
};

// What Linux lets a connection's send buffer grow to, unless it is told otherwise.
constexpr size_t kLinuxSocketBytes = 4 * MiB;

// What the nodes have sent, in bytes.
struct WireBytes {
  std::array<uint64_t, std::variant_size_v<Frame>> by_kind{};
  uint64_t spare_copies = 0;  // the part of the copies that went down spare trees
  uint64_t overhead = 0;      // length prefixes, and the headers of TLS records and of packets
};

struct NetworkOptions {
  Duration delay = 50us;
  Duration jitter = 50us;
  Duration notice = 2ms;           // the longest that an end takes to see a break, or to dial again
  size_t queue_bytes = 256 * KiB;  // the socket buffer: a link has room while less is under way
  uint64_t link_bytes_per_s = 0;   // for each direction of each link; 0 is no limit
  uint64_t receive_bytes_per_s = 0;  // for all that one node receives; 0 is no limit
};

class Network {
 public:
  Network(const Shape& shape, NetworkOptions options, Clock& clock, uint64_t seed);

  // A process has started or, with null, died.
  void attach(NodeId node, Host* host);
  // Frames for a paused node wait, and fill its neighbours' queues.
  void set_paused(NodeId node, bool paused);
  // Frames for a polled node wait until it calls read().
  void set_polled(NodeId node, bool polled);
  // What had arrived by then, but no more from one link than the daemon reads in one turn.
  FrameCount unread(NodeId node, Time arrived_by, PortSet ports) const;
  // The ports on which a proposal waits to be read. In a daemon, it has rung the doorbell.
  PortSet with_proposals(NodeId node, Time arrived_by) const;
  void read(NodeId node, Time arrived_by, PortSet ports);

  void send(NodeId from, Port port, const Frame& frame);
  void send_bytes(NodeId from, Port port, Bytes bytes);
  bool has_room(NodeId from, Port port) const;
  Duration path_round_trip(NodeId from, Port port) const {
    return 2 * options_.delay + end(from, port).extra + end(from, port).peer->extra;
  }
  bool is_up(NodeId node, Port port) const { return end(node, port).up; }
  size_t queued_bytes(NodeId from, Port port) const {
    return end(from, port).peer->bytes_under_way();
  }

  void reset(NodeId node, Port port);
  void set_cut(NodeId node, Port port, bool cut);
  // One way only: added to what `from` sends.
  void set_extra_delay(NodeId from, Port port, Duration delay) { end(from, port).extra = delay; }
  // The node hears this much later that the connection has broken, as when its neighbour loses
  // power and no reset comes.
  void set_extra_notice(NodeId node, Port port, Duration delay) {
    end(node, port).extra_notice = delay;
  }
  // One way too: frames queue up behind each other. 0 is no limit.
  void set_rate(NodeId from, Port port, uint64_t bytes_per_s);
  // All the links into the node share this rate, in one queue, as they would a network card.
  void set_receive_rate(NodeId node, uint64_t bytes_per_s);
  // The connection hangs, one way, at the first Accept frame after this many. Null lifts the limit.
  void ration_stages(NodeId from, Port port, std::optional<size_t> stages) {
    end(from, port).stages_left = stages;
  }
  // Ends all cuts and extra delays, and goes back to the options' rates, also for the frames that
  // are under way.
  void repair();

  uint64_t frames() const { return frames_; }
  template <class Kind>
  uint64_t sent() const {
    return sent_[Frame(Kind{}).index()];
  }
  const WireBytes& wire_bytes() const { return wire_bytes_; }
  // Begins the counts by kind anew.
  void reset_counts() { sent_ = {}, wire_bytes_ = {}; }
  FrameCount sent_by(NodeId node) const { return sent_by_[node.value]; }
  // Of every frame's time, place and size. Two runs of a seed agree on it.
  uint64_t fingerprint() const { return fingerprint_; }

 private:
  struct Arrival {
    enum Kind { kFrame, kUp, kDown } kind;
    Time when;
    uint64_t connection = 0;
    Bytes frame;
  };

  // One end of a cable.
  struct End {
    NodeId node;
    Port port;
    End* peer = nullptr;
    bool cut = false;
    Duration extra{};
    Duration extra_notice{};
    std::optional<size_t> stages_left;
    bool hung = false;
    uint64_t connection = 0;  // the cable's; 0 while it has none
    uint64_t believed = 0;    // the last that this end has heard of
    bool up = false;
    std::list<Arrival> inbox;
    size_t inbox_bytes = 0;
    size_t shaped_bytes = 0;  // of the frames for this end that still wait for a rate
    Time sent_at{};

    size_t bytes_under_way() const { return inbox_bytes + shaped_bytes; }
  };

  struct Packet {
    End* to;
    Duration delay;
    size_t wire_bytes;
    Bytes frame;
  };

  End& end(NodeId node, Port port) { return ends_[node.value * links_ + port.value]; }
  const End& end(NodeId node, Port port) const { return ends_[node.value * links_ + port.value]; }

  Bottleneck<Packet>& cable_from(const End& from) { return cables_[&from - ends_.data()]; }

  void arrive(Packet packet);
  void post(End& to, Arrival arrival);
  void hand_over(End& to);
  void deliver(End& to, Time arrived_by, size_t most_bytes);
  void dial(End& from);
  void hang_up(End& from);

  const size_t links_;
  const NetworkOptions options_;
  Clock& clock_;
  Random random_;
  std::vector<End> ends_;
  std::vector<Host*> hosts_;
  std::deque<Bottleneck<Packet>> cables_;  // like `ends_`, by the sending end
  std::deque<Bottleneck<Packet>> cards_;   // by the receiving node
  std::vector<bool> paused_;
  std::vector<bool> polled_;
  std::vector<FrameCount> sent_by_;
  WireBytes wire_bytes_;
  uint64_t connections_ = 0;
  uint64_t frames_ = 0;
  std::array<uint64_t, std::variant_size_v<Frame>> sent_{};  // by kind
  uint64_t fingerprint_ = 0;
};

}  // namespace toruscast::lab
