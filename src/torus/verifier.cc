#include "torus/verifier.h"

#include <algorithm>

#include "torus/trees.h"

namespace toruscast {
namespace {

// Two paths with no inner node in common can share a cable only if both are that one cable, so
// distinct parents are all that the cables need.
Result<> check_parents(const Shape& shape, NodeId node, const std::vector<NodeId>& parents) {
  const size_t links = shape.links();
  if (parents.size() != links) {
    return fail("node {} has {} parents and {} links", node, parents.size(), links);
  }
  std::array<NodeId, kMaxLinks> neighbours;
  for (Port port; port.value < links; ++port) neighbours[port.value] = shape.neighbour(node, port);
  for (NodeId parent : parents) {
    if (std::count(neighbours.begin(), neighbours.begin() + links, parent) == 0) {
      return fail("node {} has no cable to its parent {}", node, parent);
    }
    if (std::ranges::count(parents, parent) > 1) {
      return fail("two paths from node {} share the cable to node {}", node, parent);
    }
  }
  return {};
}

// Walks receivers' paths to the root, leaving a mark on each node. A mark names its receiver, so
// the marks never need clearing.
class PathWalker {
 public:
  PathWalker(NodeId root, const ParentTable& parents)
      : root_(root), parents_(parents), marks_(parents.size(), {root, Tree()}) {}

  Result<uint32_t> depth(NodeId receiver, Tree tree) {
    uint32_t hops = 1;
    for (NodeId at = parent(receiver, tree); at != root_; at = parent(at, tree), ++hops) {
      Mark& mark = marks_[at.value];
      if (at == receiver || (mark.receiver == receiver && mark.tree == tree)) {
        return fail("tree {} has a cycle through node {}", tree, at);
      }
      if (mark.receiver == receiver) {
        return fail("the paths from node {} in trees {} and {} share node {}", receiver, mark.tree,
                    tree, at);
      }
      mark = {receiver, tree};
    }
    return hops;
  }

 private:
  struct Mark {
    NodeId receiver;
    Tree tree;
  };

  NodeId parent(NodeId node, Tree tree) const { return parents_[node.value][tree.value]; }

  NodeId root_;
  const ParentTable& parents_;
  std::vector<Mark> marks_;
};

}  // namespace

ParentTable parent_table(const Shape& shape, NodeId root) {
  const size_t trees = shape.links();
  ParentTable table(shape.nodes());
  for (NodeId node; node.value < table.size(); ++node) {
    if (node == root) continue;
    table[node.value].reserve(trees);
    for (Tree tree; tree.value < trees; ++tree) {
      table[node.value].push_back(shape.neighbour(node, parent_port(shape, root, node, tree)));
    }
  }
  return table;
}

Result<uint32_t> verify_trees(const Shape& shape, NodeId root, const ParentTable& parents) {
  if (parents.size() != shape.nodes()) {
    return fail("the table has {} nodes and the shape {}", parents.size(), shape.nodes());
  }
  if (root.value >= parents.size()) return fail("the root, {}, is not in the torus", root);
  if (!parents[root.value].empty()) return fail("the root, {}, has parents", root);
  for (NodeId node; node.value < parents.size(); ++node) {
    if (node != root) TRY(check_parents(shape, node, parents[node.value]));
  }

  PathWalker walker(root, parents);
  uint32_t height = 0;
  for (NodeId node; node.value < parents.size(); ++node) {
    for (Tree tree; tree.value < parents[node.value].size(); ++tree) {
      const Result<uint32_t> depth = walker.depth(node, tree);
      TRY(depth);
      height = std::max(height, *depth);
    }
  }
  return height;
}

Result<> verify_families(const Shape& shape, NodeId source, const std::vector<NodeId>& roots,
                         const std::function<ParentTable(const Shape&, NodeId root)>& trees_of) {
  if (roots.empty() || roots.front() != source) {
    return fail("family 0 is not rooted at the source, {}", source);
  }
  for (size_t family = 0; family < roots.size(); ++family) {
    const NodeId root = roots[family];
    if (root.value >= shape.nodes()) return fail("the root, {}, is not in the torus", root);
    if (const size_t first = std::ranges::find(roots, root) - roots.begin(); first != family) {
      return fail("families {} and {} are both rooted at node {}", first, family, root);
    }
    if (const auto height = verify_trees(shape, root, trees_of(shape, root)); !height) {
      return fail("in family {}, {}", family, height.error());
    }
  }
  return {};
}

}  // namespace toruscast
