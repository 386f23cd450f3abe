// The cables of a torus. Like TCP, a connection keeps order and loses only its last frames, when it
// breaks; and its two ends learn of that at different times.
#pragma once

#include <list>

#include "broadcast/links.h"
#include "lab/sim/clock.h"
#include "lab/sim/random.h"
#include "torus/shape.h"

namespace toruscast::lab {

class Host : public LinkListener {
 public:
  // A link that had no room has some again.
  virtual void drained() = 0;
};

struct NetworkOptions {
  Duration delay = 50us;
  Duration jitter = 50us;
  Duration notice = 2ms;           // the longest that an end takes to see a break, or to dial again
  size_t queue_bytes = 256 * KiB;  // of frames that are under way
};

class Network {
 public:
  Network(const Shape& shape, NetworkOptions options, Clock& clock, uint64_t seed);

  // A process has started or, with null, died.
  void attach(NodeId node, Host* host);
  // Frames for a paused node wait, and fill its neighbours' queues.
  void set_paused(NodeId node, bool paused);

  void send(NodeId from, Port port, const Frame& frame);
  void send_bytes(NodeId from, Port port, Bytes bytes);
  bool has_room(NodeId from, Port port) const;
  bool is_up(NodeId node, Port port) const { return end(node, port).up; }
  size_t queued_bytes(NodeId from, Port port) const { return end(from, port).peer->inbox_bytes; }

  void reset(NodeId node, Port port);
  void set_cut(NodeId node, Port port, bool cut);
  // One way only: added to what `from` sends.
  void set_extra_delay(NodeId from, Port port, Duration delay) { end(from, port).extra = delay; }
  // The connection hangs, one way, at the first Accept frame after this many. Null lifts the limit.
  void ration_stages(NodeId from, Port port, std::optional<size_t> stages) {
    end(from, port).stages_left = stages;
  }
  // Ends all cuts and extra delays, also for the frames that are under way.
  void repair();

  uint64_t frames() const { return frames_; }
  template <class Kind>
  uint64_t sent() const {
    return sent_[Frame(Kind{}).index()];
  }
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
    std::optional<size_t> stages_left;
    bool hung = false;
    uint64_t connection = 0;  // the cable's; 0 while it has none
    uint64_t believed = 0;    // the last that this end has heard of
    bool up = false;
    std::list<Arrival> inbox;
    size_t inbox_bytes = 0;
    Time sent_at{};
  };

  End& end(NodeId node, Port port) { return ends_[node.value * links_ + port.value]; }
  const End& end(NodeId node, Port port) const { return ends_[node.value * links_ + port.value]; }

  void post(End& to, Arrival arrival);
  void hand_over(End& to);
  void dial(End& from);
  void hang_up(End& from);

  const size_t links_;
  const NetworkOptions options_;
  Clock& clock_;
  Random random_;
  std::vector<End> ends_;
  std::vector<Host*> hosts_;
  std::vector<bool> paused_;
  uint64_t connections_ = 0;
  uint64_t frames_ = 0;
  std::array<uint64_t, std::variant_size_v<Frame>> sent_{};  // by kind
  uint64_t fingerprint_ = 0;
};

}  // namespace toruscast::lab
