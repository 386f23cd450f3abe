// Who would stall if some nodes and cables were gone?
#pragma once

#include <span>

#include "rollcall/report.h"
#include "torus/shape.h"

namespace toruscast::rollcall {

// A node that is dead, paused, cut off or lying is gone: its vote does not count for the truth.
struct Outage {
  std::vector<bool> gone;  // by node
  std::vector<Ports> cut;  // by node; either end's word is enough

  bool is_usable(const Shape& shape, NodeId node, Port port) const;
  size_t usable_links(const Shape& shape, NodeId node) const;
};

// The daemon follows the last of these. The others are for comparison.
enum class Rule {
  kNoHealing,  // a node only passes each tree's copy on
  kOwnTrees,   // a node that has decided speaks in all the source's own trees
  kSpares,     // and in those of every spare family
};

struct Forecast {
  std::vector<NodeId> stalled;  // sorted, and without the nodes that are gone
  // The longest chain of nodes in which each can decide only once the one before it has. It is 0 if
  // the source's word is enough for all who decide.
  size_t levels = 0;
  // How many times the windows of stalled nodes must fill before the last of them stalls.
  size_t windows = 0;
};

// A model of who can decide one source's entries. It knows the trees and the majority rule, and
// nothing of time or disks.
class StallModel {
 public:
  using Nodes = std::vector<NodeId>;

  StallModel(const Shape& shape, NodeId source);

  const Shape& shape() const { return shape_; }
  NodeId source() const { return roots_.front(); }
  const Nodes& roots() const { return roots_; }  // by family
  // A root's parent is the neighbour by which that tree leaves it.
  NodeId parent(NodeId node, Family family, Tree tree) const {
    return trees_[family.value][tree.value].parents[node.value];
  }

  Forecast first_entry(const Outage& outage, Rule rule = Rule::kSpares) const;
  // A node that is stalled passes on nothing beyond its window, so in the long run it is gone too.
  Forecast long_run(const Outage& outage, Rule rule = Rule::kSpares) const;
  // The same for many cases, in each of which some more nodes are gone. It runs 64 of them at once.
  std::vector<Forecast> long_run_each(const Outage& outage, std::span<const Nodes> also_gone,
                                      Rule rule = Rule::kSpares) const;

 private:
  using Cases = uint64_t;  // a bit for each

  struct SpanningTree {
    Nodes parents;    // by node
    Nodes listeners;  // the nodes that believe their parents, each after its parent
  };

  struct Spread {
    std::vector<Cases> decided;   // by node
    std::vector<Cases> progress;  // by level: the cases in which some node decided
  };

  SpanningTree grow(Family family, Tree tree) const;
  std::vector<Cases> carry(const SpanningTree& tree, const Outage& outage,
                           const std::vector<Cases>& up, const std::vector<Cases>& decided) const;
  Spread spread(const Outage& outage, const std::vector<Cases>& up, Rule rule) const;
  std::vector<Forecast> forecast(const Outage& outage, std::span<const Nodes> also_gone, Rule rule,
                                 size_t most_windows) const;

  Shape shape_;
  Nodes roots_;
  std::vector<std::vector<SpanningTree>> trees_;  // by family, then tree
};

// The nodes that remain, but could not go on deciding what the controller at `root` sends.
std::vector<NodeId> would_stall(const Shape& shape, NodeId root, const Outage& outage);

}  // namespace toruscast::rollcall
