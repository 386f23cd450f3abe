// Carries the sentinels' acks up each controller's own trees.
#pragma once

#include "base/source_map.h"
#include "broadcast/service.h"
#include "ports/store.h"
#include "quorum/ack.h"
#include "torus/sentinels.h"

namespace toruscast::quorum {

// A sentinel's paths to a controller share no node, so a relay lies on at most one of them. It
// takes that sentinel's acks only from the child on that path, and checks and repeats nothing. A
// liar can therefore spoil one path of each sentinel, and no other.
//
// An ack that has yet to be sent is replaced by the next. To keep the one with the highest index
// would let a single lie block the path. A sentinel makes at most one for each entry, and a relay
// passes on no more than that, or a liar could keep all the nodes above it awake.
class AckRelay final : public Service {
 public:
  // `on_arrival` is shown the acks for this node's own controller, unchecked.
  AckRelay(const Settings& settings, const Store& store, Links& links,
           std::function<void(const Ack&)> on_arrival)
      : settings_(settings), store_(store), links_(links), on_arrival_(std::move(on_arrival)) {}

  // For this node's own ack, if it is a sentinel.
  void send(const Ack& ack);

  // What is sent on this link waits about so long in a queue, or 0 if it does not.
  void note_queueing(Port port, Duration wait) { queueing_[port.value] = wait; }

  FrameRange frames() const override { return AckFrames::kRange; }
  bool receive(Port port, ByteSpan frame) override;
  void link_up(Port port) override { up_.set(port.value); }
  void link_down(Port port) override;
  Time step(Time now) override;

 private:
  // This node's part in one sentinel's paths to one controller.
  struct Hop {
    uint8_t from = 0;  // a bit for each port
    uint8_t to = 0;
    uint32_t place = 0;  // Its last ack may still be at this place in `waiting_`.
    Index paid_until{};  // Each ack is charged to one entry of this node's log, up to this one.
  };
  struct Paths {
    NodeId root;
    std::array<Hop, kMaxSentinels> hops{};  // by sentinel
  };
  struct Waiting {
    Ack ack;
    uint8_t to = 0;  // the ports on which it has yet to be sent
  };

  // Null if the settings have no such source.
  Paths* paths_of(Source source);
  bool may_pass(Hop& hop, Source source) const;
  void pass_on(const Ack& ack, Paths& paths);

  const Settings& settings_;
  const Store& store_;
  Links& links_;
  const std::function<void(const Ack&)> on_arrival_;
  PortSet up_;
  std::array<Duration, kMaxLinks> queueing_{};  // by port
  std::array<Time, kMaxLinks> sent_at_{};       // by port
  SourceMap<Paths> paths_;                      // worked out at a source's first ack
  std::vector<Waiting> waiting_;                // at most one for each source and sentinel
  uint8_t due_ = 0;                             // the ports of all those
};

}  // namespace toruscast::quorum
