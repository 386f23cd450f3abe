#include "lab/stalls/model.h"

#include <bitset>

#include "torus/trees.h"

namespace toruscast::lab {

StallModel::StallModel(const Shape& shape)
    : shape_(shape), parents_(shape.nodes()), children_(shape.nodes()) {
  for (NodeId node(1); node.value < shape.nodes(); ++node) {
    for (Tree tree; tree.value < shape.links(); ++tree) {
      const NodeId parent = shape.neighbour(node, parent_port(shape, kRoot, node, tree));
      parents_[node.value][tree.value] = parent;
      children_[parent.value].push_back({node, tree});
    }
  }
}

NodeSet StallModel::stalled(const NodeSet& faulty, Healing healing) const {
  using Trees = std::bitset<kMaxLinks>;
  const size_t majority = shape_.majority();
  std::vector<bool> is_faulty(shape_.nodes());
  for (NodeId node : faulty) is_faulty[node.value] = true;

  std::vector<Trees> heard(shape_.nodes());
  std::vector<Child> under_way = children_[kRoot.value];
  while (!under_way.empty()) {
    const auto [node, tree] = under_way.back();
    under_way.pop_back();
    if (is_faulty[node.value] || heard[node.value][tree.value]) continue;
    const bool heals =
        heard[node.value].set(tree.value).count() == majority && healing == Healing::kOn;
    for (const Child& child : children_[node.value]) {
      if (heals || child.tree == tree) under_way.push_back(child);
    }
  }

  NodeSet stalled;
  for (NodeId node(1); node.value < shape_.nodes(); ++node) {
    if (!is_faulty[node.value] && heard[node.value].count() < majority) stalled.push_back(node);
  }
  return stalled;
}

}  // namespace toruscast::lab
