// Who would stall if some nodes and cables were gone?
#pragma once

#include "rollcall/report.h"
#include "torus/shape.h"

namespace toruscast::rollcall {

struct Outage {
  std::vector<bool> gone;  // by node
  std::vector<Ports> cut;  // by node; either end's word is enough

  bool is_usable(const Shape& shape, NodeId node, Port port) const;
  size_t usable_links(const Shape& shape, NodeId node) const;
};

// The nodes that remain, but could not go on deciding what the controller at `root` sends.
std::vector<NodeId> would_stall(const Shape& shape, NodeId root, Outage outage);

}  // namespace toruscast::rollcall
