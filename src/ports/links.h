#pragma once

#include <bitset>

#include "base/ids.h"
#include "wire/frames.h"

namespace toruscast {

using PortSet = std::bitset<kMaxLinks>;

// A busy node reads and writes its links in turns. This is what should not wait for one.
struct Urgency {
  PortSet to_write;
  PortSet to_read;    // an answer is due on these
  bool disk = false;  // an answer waits for the disk
};

// The protocol's way out to its neighbours. While a link is up it is authenticated, and loses,
// alters and reorders nothing. What was under way when it went down is gone.
class Links {
 public:
  virtual ~Links() = default;

  // Queues a frame on a link that is up. Never blocks, and never calls back.
  virtual void send(Port port, const Frame& frame) = 0;
  // False while the link's queue is full. The protocol then sends nothing, and keeps its place.
  virtual bool has_room(Port port) const = 0;
  // The same for a large answer about old history, state or publish ids, which may also have to
  // wait for the link's credit. A step follows when that returns.
  virtual bool has_room_for_repair(Port port) { return has_room(port); }
  // The least time that a packet has taken to the neighbour's host and back, or 0 if not known.
  virtual Duration path_round_trip(Port) const { return {}; }
};

// The way in.
class LinkListener {
 public:
  virtual ~LinkListener() = default;

  virtual void link_up(Port port) = 0;
  virtual void link_down(Port port) = 0;
  // The neighbour has refused the link, because another process has it under this node's name.
  virtual void link_held_by_twin(Port) {}
  // A record has failed its check, and the link is about to go down for that.
  virtual void link_damaged(Port) {}
  // Any bytes at all: what is not a frame is counted against the link and dropped.
  virtual void receive(Port port, ByteSpan frame) = 0;
};

}  // namespace toruscast
