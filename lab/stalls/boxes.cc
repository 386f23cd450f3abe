#include "lab/stalls/boxes.h"

#include <set>
#include <span>

#include "base/parallel.h"
#include "lab/stalls/disjoint_paths.h"
#include "lab/stalls/liar_pairs.h"

namespace toruscast::lab {
namespace {

NodeSet box_at(const Shape& shape, NodeId corner, const Coordinates& extents) {
  NodeSet box{corner};
  for (size_t axis = 0; axis < shape.axes(); ++axis) {
    for (const NodeId start : NodeSet(box)) {
      Coordinates at = shape.coordinates(start);
      for (uint32_t step = 1; step < std::min(extents[axis], shape.side(axis)); ++step) {
        at[axis] = (at[axis] + 1) % shape.side(axis);
        box.push_back(shape.node_at(at));
      }
    }
  }
  std::ranges::sort(box);
  return box;
}

NodeSet rotated(const Shape& shape, NodeSet nodes) {
  for (NodeId& node : nodes) {
    Coordinates at = shape.coordinates(node);
    std::rotate(at.begin(), at.begin() + 1, at.begin() + shape.axes());
    node = shape.node_at(at);
  }
  std::ranges::sort(nodes);
  return nodes;
}

// The tree rule takes the axes in cyclic order. So turning x into y, y into z and z into x changes
// nothing, if the sides are equal and the roots only change places. A mirror image is different.
std::set<NodeSet> placements_like(const StallModel& model, NodeSet box) {
  const Shape& shape = model.shape();
  std::set<NodeSet> alike{box};
  for (size_t axis = 1; axis < shape.axes(); ++axis) {
    if (shape.side(axis) != shape.side(0)) return alike;
  }
  if (!std::ranges::is_permutation(rotated(shape, model.roots()), model.roots())) return alike;
  do {
    box = rotated(shape, box);
  } while (alike.insert(box).second);
  return alike;
}

bool has_majority(const StallModel& model, const Outage& outage, NodeId node) {
  return outage.usable_links(model.shape(), node) >= model.shape().majority();
}

Cause cause_of(const StallModel& model, Outage outage, NodeSet stalled, NodeSet victims) {
  for (Cause cause = Cause::kTooFewPaths;; cause = Cause::kStalledRelays) {
    const NodeSet hopeless = lacking_disjoint_paths(model, outage, stalled);
    if (hopeless.empty()) return Cause::kTrees;
    for (const NodeId node : hopeless) outage.gone[node.value] = true;
    const auto is_gone = [&](NodeId node) -> bool { return outage.gone[node.value]; };
    std::erase_if(stalled, is_gone);
    std::erase_if(victims, is_gone);
    if (victims.empty()) return cause;
  }
}

uint64_t choose(uint64_t from, uint64_t count) {
  return count == 0 ? 1 : from * choose(from - 1, count - 1) / count;
}

// The choices of liars that leave the source a majority.
uint64_t count_choices(const StallModel& model, const Outage& outage, size_t liars) {
  const size_t near = outage.usable_links(model.shape(), model.source());
  const size_t far = std::ranges::count(outage.gone, false) - 1 - near;
  uint64_t choices = 0;
  for (size_t some = 0; some <= liars && some + model.shape().majority() <= near; ++some) {
    choices += choose(near, some) * choose(far, liars - some);
  }
  return choices;
}

std::vector<NodeSet> choices_to_run(const StallModel& model, const Outage& outage, size_t liars) {
  std::vector<NodeSet> choices;
  if (liars == 1) {
    for (NodeId node; node.value < outage.gone.size(); ++node) {
      if (node != model.source() && !outage.gone[node.value]) choices.push_back({node});
    }
    return choices;
  }
  for (const auto& [low, high] : suspect_pairs(model, outage)) choices.push_back({low, high});
  return choices;
}

// The placement stands for `weight` that are alike.
BoxCensus count_placement(const StallModel& model, const NodeSet& box, size_t liars,
                          uint64_t weight) {
  const Outage box_alone = outage_of(model.shape(), box);
  BoxCensus census{.cases = weight * count_choices(model, box_alone, liars)};
  const std::vector<NodeSet> choices = choices_to_run(model, box_alone, liars);
  const std::vector<Forecast> forecasts = model.long_run_each(box_alone, choices);
  for (size_t i = 0; i < choices.size(); ++i) {
    const auto [choice, forecast] = std::tie(choices[i], forecasts[i]);
    Outage outage = box_alone;
    for (const NodeId liar : choice) outage.gone[liar.value] = true;
    if (!has_majority(model, outage, model.source())) continue;
    ++census.runs;
    const NodeSet victims = victims_among(model, outage, forecast.stalled);
    BoxCases& alike =
        victims.empty()
            ? census.by_levels[forecast.levels]
            : census.stalls[cause_of(model, outage, forecast.stalled, victims)][victims.size()];
    alike.add(weight, {box, choice});
  }
  return census;
}

void merge(std::map<size_t, BoxCases>& into, const std::map<size_t, BoxCases>& from) {
  for (const auto& [key, alike] : from) into[key].add(alike.count, alike.first);
}

}  // namespace

std::vector<NodeSet> placements_of(const Box& box, const Shape& shape) {
  std::set<NodeSet> placements;
  Coordinates extents = box.extents;
  const std::span turned(extents.data(), shape.axes());
  std::ranges::sort(turned);
  do {
    for (NodeId corner; corner.value < shape.nodes(); ++corner) {
      NodeSet nodes = box_at(shape, corner, extents);
      if (!std::ranges::binary_search(nodes, kModelSource)) placements.insert(std::move(nodes));
    }
  } while (std::ranges::next_permutation(turned).found);
  return {placements.begin(), placements.end()};
}

NodeSet victims_among(const StallModel& model, const Outage& outage, NodeSet stalled) {
  if (!has_majority(model, outage, model.source())) return {};
  std::erase_if(stalled, [&](NodeId node) { return !has_majority(model, outage, node); });
  return stalled;
}

void BoxCases::add(uint64_t more, const BoxCase& example) {
  if (count == 0 || example < first) first = example;
  count += more;
}

BoxCensus count_boxes(const StallModel& model, const std::vector<NodeSet>& placements, size_t liars,
                      size_t jobs) {
  INVARIANT((liars == 1 || liars == 2) && model.source() == kModelSource);
  BoxCensus all;
  std::mutex mutex;
  toruscast::in_parallel(placements.size(), jobs, [&](size_t i) -> Result<> {
    const std::set<NodeSet> alike = placements_like(model, placements[i]);
    if (placements[i] != *alike.begin()) return {};
    const BoxCensus some = count_placement(model, placements[i], liars, alike.size());
    const std::lock_guard lock(mutex);
    all.cases += some.cases;
    all.runs += some.runs;
    for (const auto& [cause, by_victims] : some.stalls) merge(all.stalls[cause], by_victims);
    merge(all.by_levels, some.by_levels);
    return {};
  });
  return all;
}

}  // namespace toruscast::lab
