#pragma once

#include "base/time.h"
#include "ports/links.h"

namespace toruscast {

// A feature that talks to the neighbours beside the broadcast protocol, in frames of its own. Like
// the protocol it has no sockets, threads or clock. It sends through Node::links().
class Service {
 public:
  virtual ~Service() = default;

  // Every frame whose type is in this range is handed to receive().
  virtual FrameRange frames() const = 0;
  // Any bytes at all may follow the type, so decode them with FrameSet::dispatch(). Returns false
  // if no healthy neighbour would have sent the frame, which is then counted against its link.
  virtual bool receive(Port port, ByteSpan frame) = 0;

  virtual void link_up(Port port) = 0;
  virtual void link_down(Port port) = 0;
  // Called in every step of the node, which follows any of the above, a commit, and the draining of
  // a link that had no room. Returns when it must be called again at the latest.
  virtual Time step(Time now) = 0;
};

}  // namespace toruscast
