// The nodes that an order is for. See docs/reference/wire-format.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

namespace toruscast {

// A set of node ids that is not empty, with the epoch in which they were given. A renumbering hands
// the ids to other hosts, so they name nobody in any other epoch. A Targets points into the bytes
// that it was decoded from.
class Targets {
 public:
  // `nodes` is sorted and not empty. Equal sets give equal bytes.
  static Bytes encode(uint64_t epoch, std::span<const NodeId> nodes);
  // Nothing unless encode() could have made the bytes. No bytes at all stand for every node.
  static std::optional<Targets> decode(ByteSpan bytes);

  uint64_t epoch() const { return epoch_; }
  bool contains(NodeId node) const;
  std::vector<NodeId> nodes() const;  // sorted

 private:
  uint64_t epoch_ = 0;
  NodeId first_;
  ByteSpan bitmap_;  // bit i stands for first_ + i
};

enum class Addressee {
  kThisNode,  // also if the message names no nodes
  kOtherNodes,
  kUnknown,  // it names nodes by the ids of another epoch
};

// Whom a message with these encoded targets is for, as seen by node `self` in `epoch`.
Addressee addressee(ByteSpan targets, uint64_t epoch, NodeId self);

}  // namespace toruscast
