// Each accusation is a set with a culprit in it, so the true culprits are a hitting set no larger
// than the budget. A group is under suspicion if every such hitting set has a member in it.
#include "rollcall/blame.h"

#include <map>
#include <set>

#include "torus/trees.h"

namespace toruscast::rollcall {
namespace {

// A node, or a controller's hand on one of its trees. A controller that crashes can leave an entry
// that is never chosen in one tree, so even the caller is not above suspicion there.
struct Culprit {
  NodeId node;
  std::optional<Tree> only_in;
  auto operator<=>(const Culprit&) const = default;
};
using Group = std::set<Culprit>;

struct Accusation {
  Group group;
  NodeId accuser;
  NodeId accused;
};
using Accusations = std::vector<const Accusation*>;

Group path_to(const Shape& shape, NodeId root, NodeId node, Port port) {
  const Tree tree = routes_at(shape, root, node).in[port.value];
  Group path{{node}, {root}, {root, tree}};
  for (NodeId at = shape.neighbour(node, port); at != root;
       at = shape.neighbour(at, parent_port(shape, root, at, tree))) {
    path.insert({at});
  }
  return path;
}

std::vector<Accusation> gather(const Shape& shape, NodeId caller, std::span<const Report> survey) {
  std::vector<Accusation> all;
  for (NodeId node; node.value < survey.size(); ++node) {
    const Report& report = survey[node.value];
    for (Port port; port.value < shape.links(); ++port) {
      const NodeId neighbour = shape.neighbour(node, port);
      const auto accuse = [&](Group group) {
        group.erase({caller});  // we have only its word for any of this
        all.push_back({std::move(group), node, neighbour});
      };
      if (has_port(report.bad_frames, port)) accuse({{node}, {neighbour}});
      // What is sent back to a controller comes by no one path, and is left out.
      if (has_port(report.forged, port) && node != caller) {
        accuse(path_to(shape, caller, node, port));
      }
      if (const NodeId root(report.other_root);
          has_port(report.other_forged, port) && node != root && root.value < shape.nodes()) {
        accuse(path_to(shape, root, node, port));
      }
    }
  }
  std::ranges::stable_sort(all, {}, [](const Accusation& one) { return one.group.size(); });
  return all;
}

// Whether `liars` culprits, none of them `innocent`, can account for all of `open`.
bool explicable(const Accusations& open, size_t liars, const Group& innocent) {
  if (open.empty() || liars == 0) return open.empty();
  return std::ranges::any_of(open.front()->group, [&](const Culprit& culprit) {
    if (innocent.contains(culprit)) return false;
    const auto is_left = [&](const Accusation* one) { return !one->group.contains(culprit); };
    if (liars == 1) return std::ranges::none_of(open, is_left);
    Accusations left;
    std::ranges::copy_if(open, std::back_inserter(left), is_left);
    return explicable(left, liars - 1, innocent);
  });
}

// Lets off as many of `group` as it can, those who are accused least first.
Group narrow(Group group, const Accusations& all, size_t budget) {
  std::multimap<size_t, Culprit> by_count;
  for (const Culprit& culprit : group) {
    if (!explicable(all, budget, {culprit})) return {culprit};
    const auto names_it = [&](const Accusation* one) { return one->group.contains(culprit); };
    by_count.emplace(std::ranges::count_if(all, names_it), culprit);
  }
  for (const auto& [count, culprit] : by_count) {
    group.erase(culprit);
    if (explicable(all, budget, group)) group.insert(culprit);
  }
  return group;
}

}  // namespace

Blame assign_blame(const Shape& shape, NodeId caller, size_t budget,
                   std::span<const Report> survey) {
  const std::vector<Accusation> gathered = gather(shape, caller, survey);
  Accusations all;
  for (const Accusation& one : gathered) all.push_back(&one);

  Blame blame{.beyond_budget = !explicable(all, budget, {})};
  std::set<NodeId> suspected;
  const auto is_suspected = [&](const Culprit& culprit) {
    return culprit.node != caller && suspected.contains(culprit.node);
  };
  for (const Accusation& one : gathered) {
    if (std::ranges::any_of(one.group, is_suspected)) continue;
    std::set<NodeId> nodes;
    for (const Culprit& culprit :
         blame.beyond_budget ? one.group : narrow(one.group, all, budget)) {
      nodes.insert(culprit.node);
    }
    suspected.insert(nodes.begin(), nodes.end());
    blame.suspicions.push_back({{nodes.begin(), nodes.end()}, one.accuser, one.accused});
  }
  return blame;
}

}  // namespace toruscast::rollcall
