// A model of who can decide one message of source 0 while some nodes are faulty. It knows the trees
// and the majority rule, and nothing of time, windows or disks. A paused node, a dead one and a
// liar are all the same to it: a vote that does not count for the truth.
#pragma once

#include <vector>

#include "torus/shape.h"

namespace toruscast::lab {

using NodeSet = std::vector<NodeId>;  // sorted

enum class Healing { kOff, kOn };

class StallModel {
 public:
  // A torus looks the same from every node, and so do the trees.
  static constexpr NodeId kRoot{0};

  explicit StallModel(const Shape& shape);

  const Shape& shape() const { return shape_; }
  NodeId parent(NodeId node, Tree tree) const { return parents_[node.value][tree.value]; }

  // The healthy nodes that get no majority. The source is neither faulty nor counted.
  NodeSet stalled(const NodeSet& faulty, Healing healing) const;

 private:
  struct Child {
    NodeId node;
    Tree tree;
  };

  Shape shape_;
  std::vector<std::array<NodeId, kMaxLinks>> parents_;
  std::vector<std::vector<Child>> children_;
};

}  // namespace toruscast::lab
