#include "rollcall/outage.h"

#include <algorithm>
#include <bit>

#include "torus/trees.h"

namespace toruscast::rollcall {
namespace {

constexpr size_t kCasesAtOnce = 64;

template <class Visit>
void for_each_bit(uint64_t bits, Visit visit) {
  for (; bits != 0; bits &= bits - 1) visit(std::countr_zero(bits));
}

// The cases in which at least `wanted` of a family's trees reach the node.
uint64_t reached_by(size_t wanted, const std::vector<std::vector<uint64_t>>& heard, size_t node) {
  std::array<uint64_t, kMaxLinks + 1> at_least{~uint64_t{0}};
  for (const std::vector<uint64_t>& tree : heard) {
    for (size_t count = wanted; count > 0; --count) {
      at_least[count] |= at_least[count - 1] & tree[node];
    }
  }
  return at_least[wanted];
}

}  // namespace

bool Outage::is_usable(const Shape& shape, NodeId node, Port port) const {
  const NodeId neighbour = shape.neighbour(node, port);
  return !gone[neighbour.value] && !has_port(cut[node.value], port) &&
         !has_port(cut[neighbour.value], shape.opposite(port));
}

size_t Outage::usable_links(const Shape& shape, NodeId node) const {
  size_t usable = 0;
  for (Port port; port.value < shape.links(); ++port) usable += is_usable(shape, node, port);
  return usable;
}

StallModel::StallModel(const Shape& shape, NodeId source)
    : shape_(shape), roots_(family_roots(shape, source)), trees_(roots_.size()) {
  for (Family family; family.value < roots_.size(); ++family) {
    for (Tree tree; tree.value < shape.links(); ++tree) {
      trees_[family.value].push_back(grow(family, tree));
    }
  }
}

StallModel::SpanningTree StallModel::grow(Family family, Tree tree) const {
  const NodeId root = roots_[family.value];
  SpanningTree grown;
  for (NodeId node; node.value < shape_.nodes(); ++node) {
    const Port up = node == root ? Port(tree.value) : parent_port(shape_, root, node, tree);
    grown.parents.push_back(shape_.neighbour(node, up));
  }

  // A spare's root lies on all of a node's paths, so its children ignore it.
  std::vector<bool> is_placed(shape_.nodes());
  is_placed[root.value] = true;
  is_placed[grown.parents[root.value].value] = family != kOwnFamily;
  for (NodeId node; node.value < shape_.nodes(); ++node) {
    const size_t placed = grown.listeners.size();
    for (NodeId at = node; !is_placed[at.value]; at = grown.parents[at.value]) {
      is_placed[at.value] = true;
      grown.listeners.push_back(at);
    }
    std::reverse(grown.listeners.begin() + placed, grown.listeners.end());
  }
  if (family != kOwnFamily) grown.listeners.push_back(root);
  return grown;
}

// By node, the cases in which this tree brings it the word of a node that has decided.
std::vector<StallModel::Cases> StallModel::carry(const SpanningTree& tree, const Outage& outage,
                                                 const std::vector<Cases>& up,
                                                 const std::vector<Cases>& decided) const {
  std::vector<Cases> heard(up.size());
  for (const NodeId node : tree.listeners) {
    const NodeId parent = tree.parents[node.value];
    const bool is_near_a_cut = (outage.cut[node.value] | outage.cut[parent.value]) != 0;
    if (is_near_a_cut && !outage.is_usable(shape_, node, *shape_.port_to(node, parent))) continue;
    heard[node.value] = up[node.value] & (decided[parent.value] | heard[parent.value]);
  }
  return heard;
}

// A node needs a majority in one family. It also needs one copy in the source's own trees, because
// without that it might never open a spare.
StallModel::Spread StallModel::spread(const Outage& outage, const std::vector<Cases>& up,
                                      Rule rule) const {
  const size_t families = rule == Rule::kSpares ? roots_.size() : 1;
  const size_t majority = shape_.majority();
  Spread spread{.decided = std::vector<Cases>(up.size())};
  spread.decided[source().value] = up[source().value];
  std::vector<Cases> has_own_copy(up.size());
  do {
    const std::vector<Cases> speakers = spread.decided;
    Cases progress = 0;
    for (size_t family = 0; family < families && spread.decided != up; ++family) {
      std::vector<std::vector<Cases>> heard;
      for (const SpanningTree& tree : trees_[family]) {
        heard.push_back(carry(tree, outage, up, speakers));
      }
      for (size_t node = 0; node < up.size(); ++node) {
        if (spread.decided[node] == up[node]) continue;
        if (family == 0) has_own_copy[node] = reached_by(1, heard, node);
        const Cases decides = has_own_copy[node] & reached_by(majority, heard, node);
        progress |= decides & ~spread.decided[node];
        spread.decided[node] |= decides;
      }
    }
    spread.progress.push_back(progress);
  } while (spread.progress.back() != 0 && rule != Rule::kNoHealing);
  return spread;
}

std::vector<Forecast> StallModel::forecast(const Outage& outage, std::span<const Nodes> also_gone,
                                           Rule rule, size_t most_windows) const {
  INVARIANT(!also_gone.empty() && also_gone.size() <= kCasesAtOnce);
  const Cases all = ~Cases{0} >> (kCasesAtOnce - also_gone.size());
  std::vector<Cases> healthy;
  for (const bool gone : outage.gone) healthy.push_back(gone ? 0 : all);
  for (size_t i = 0; i < also_gone.size(); ++i) {
    for (const NodeId node : also_gone[i]) healthy[node.value] &= ~(Cases{1} << i);
  }
  healthy[source().value] = all;

  std::vector<Forecast> forecasts(also_gone.size());
  std::vector<Cases> up = healthy;
  for (size_t windows = 0; windows <= most_windows; ++windows) {
    const Spread latest = spread(outage, up, rule);
    for (size_t level = 0; level < latest.progress.size(); ++level) {
      for_each_bit(latest.progress[level], [&](int i) { forecasts[i].levels = level; });
    }
    Cases more_stall = 0;
    for (size_t node = 0; node < up.size(); ++node) more_stall |= up[node] & ~latest.decided[node];
    if (more_stall == 0) break;
    for_each_bit(more_stall, [&](int i) { forecasts[i].windows = windows; });
    up = latest.decided;
  }
  for (NodeId node; node.value < up.size(); ++node) {
    for_each_bit(healthy[node.value] & ~up[node.value],
                 [&](int i) { forecasts[i].stalled.push_back(node); });
  }
  return forecasts;
}

Forecast StallModel::first_entry(const Outage& outage, Rule rule) const {
  return forecast(outage, std::array{Nodes()}, rule, 0).front();
}

Forecast StallModel::long_run(const Outage& outage, Rule rule) const {
  return forecast(outage, std::array{Nodes()}, rule, SIZE_MAX).front();
}

std::vector<Forecast> StallModel::long_run_each(const Outage& outage,
                                                std::span<const Nodes> also_gone, Rule rule) const {
  std::vector<Forecast> forecasts;
  while (!also_gone.empty()) {
    const size_t count = std::min(also_gone.size(), kCasesAtOnce);
    std::ranges::move(forecast(outage, also_gone.first(count), rule, SIZE_MAX),
                      std::back_inserter(forecasts));
    also_gone = also_gone.subspan(count);
  }
  return forecasts;
}

std::vector<NodeId> would_stall(const Shape& shape, NodeId root, const Outage& outage) {
  return StallModel(shape, root).long_run(outage).stalled;
}

}  // namespace toruscast::rollcall
