#include "lab/stalls/tables.h"

#include <fmt/ranges.h>

#include "lab/stalls/boxes.h"
#include "lab/stalls/triples.h"

namespace toruscast::lab {
namespace {

struct Row {
  size_t dead;
  size_t liars = 0;
};
constexpr Row kRows[] = {{3}, {4}, {6}, {10}, {16}, {29}, {27, 2}, {48}, {64}, {96}, {128}, {205}};

// The nodes that stall under one rule, over the trials of one row.
struct Figures {
  Rule rule;
  uint64_t trials = 0;
  uint64_t sum = 0;
  uint64_t trials_with_any = 0;
  size_t most = 0;
  Faults worst;

  void add(const Faults& faults, size_t stalled) {
    ++trials;
    sum += stalled;
    trials_with_any += stalled > 0;
    if (stalled > most) std::tie(most, worst) = std::tie(stalled, faults);
  }
};

using Comparison = std::array<Figures, 3>;
const Comparison kEmptyComparison{{{Rule::kNoHealing}, {Rule::kOwnTrees}, {Rule::kSpares}}};
constexpr std::string_view kComparisonHeader =
    "| faults | without healing: mean | any | most | own trees: mean | any | most "
    "| with spares: mean | any | most |\n|---|---|---|---|---|---|---|---|---|---|\n";

void print_row(std::string_view name, const Comparison& comparison) {
  fmt::print("| {} |", name);
  for (const Figures& figures : comparison) {
    const double trials = figures.trials;
    fmt::print(" {:.4g} | {:.3g}% | {} |", figures.sum / trials,
               100 * figures.trials_with_any / trials, figures.most);
  }
  fmt::print("\n");
}

uint64_t stalling_at_least(const Census& census, size_t nodes) {
  uint64_t count = 0;
  for (auto found = census.lower_bound(nodes); found != census.end(); ++found) {
    count += found->second.count;
  }
  return count;
}

NodeSet nodes_outside(const Shape& shape, const NodeSet& box) {
  NodeSet nodes;
  for (NodeId node; node.value < shape.nodes(); ++node) {
    if (node != kModelSource && !std::ranges::binary_search(box, node)) nodes.push_back(node);
  }
  return nodes;
}

// The three ways in which a box can fail are the same to the model, but not to the daemon.
void add_each_failure(const BoxCase& which, std::vector<Faults>& cases) {
  cases.push_back({.dead = which.box, .liars = which.liars});
  cases.push_back({.paused = which.box, .liars = which.liars});
  cases.push_back({.cut_off = which.box, .liars = which.liars});
}

// As in "x 15-2, y 4, z 0-15". A range may wrap round.
std::string describe_box(const Shape& shape, const NodeSet& box) {
  std::vector<std::string> ranges;
  for (size_t axis = 0; axis < shape.axes(); ++axis) {
    const uint32_t side = shape.side(axis);
    std::vector<bool> covers(side);
    for (const NodeId node : box) covers[shape.coordinates(node)[axis]] = true;
    uint32_t first = 0;
    uint32_t last = side - 1;
    for (uint32_t at = 0; at < side; ++at) {
      if (covers[at] && !covers[(at + side - 1) % side]) first = at;
      if (covers[at] && !covers[(at + 1) % side]) last = at;
    }
    ranges.push_back(fmt::format("{} {}", "xyzw"[axis], first));
    if (last != first) ranges.back() += fmt::format("-{}", last);
  }
  return fmt::format("{}", fmt::join(ranges, ", "));
}

std::string describe(const Shape& shape, const BoxCase& which) {
  return fmt::format("{}; liars {}", describe_box(shape, which.box), fmt::join(which.liars, ", "));
}

std::string_view describe(Cause cause) {
  if (cause == Cause::kTooFewPaths) return "too few paths";
  return cause == Cause::kStalledRelays ? "stalled relays" : "the trees";
}

// Returns rows of the second table.
std::string list_stalls(const Shape& shape, const Box& box, const BoxCensus& census,
                        std::vector<Faults>& to_confirm) {
  std::string rows;
  for (const auto& [cause, by_victims] : census.stalls) {
    // Pockets are listed by their size. The rest share a row, whose example is the worst.
    constexpr size_t kLargestListed = 4;
    for (auto from = by_victims.begin(); from != by_victims.end();) {
      const auto to = from->first <= kLargestListed ? std::next(from) : by_victims.end();
      const auto& [most, worst] = *std::prev(to);
      const std::string range =
          from->first == most ? fmt::to_string(most) : fmt::format("{} to {}", from->first, most);
      uint64_t count = 0;
      for (; from != to; ++from) count += from->second.count;
      rows += fmt::format("| {} | {} | {} | {} | {} |\n", box.name, describe(cause), range, count,
                          describe(shape, worst.first));
    }
    add_each_failure(by_victims.rbegin()->second.first, to_confirm);
  }
  return rows;
}

uint64_t count_stalls(const BoxCensus& census) {
  uint64_t count = 0;
  for (const auto& [cause, by_victims] : census.stalls) {
    for (const auto& [victims, alike] : by_victims) count += alike.count;
  }
  return count;
}

}  // namespace

std::vector<Faults> print_triples(const StallModel& model, const TableOptions& options) {
  const TripleCensus triples = count_triples(model, options.jobs);
  const Census healed = count_among(model, triples.stalling, Rule::kOwnTrees, options.jobs);
  const Census spared = count_among(model, triples.stalling, Rule::kSpares, options.jobs);
  const uint64_t nodes = model.shape().nodes() - 1;
  fmt::print("Model: all {} ways to pause three nodes.\n\n", nodes * (nodes - 1) * (nodes - 2) / 6);
  fmt::print("| placements that stall at least | without healing | own trees | with spares |\n");
  fmt::print("|---|---|---|---|\n");
  for (const size_t least : {1, 2, 10, 100, 1000}) {
    fmt::print("| {} | {} | {} | {} |\n", least, stalling_at_least(triples.plain, least),
               stalling_at_least(healed, least), stalling_at_least(spared, least));
  }
  fmt::print("\n| stalled, with spares | placements | for example |\n|---|---|---|\n");
  std::vector<Faults> to_confirm;
  for (const auto& [stalled, found] : spared) {
    fmt::print("| {} | {} | {} |\n", stalled, found.count, fmt::join(found.first, ", "));
    to_confirm.push_back({.paused = found.first});
  }
  return to_confirm;
}

std::vector<Faults> print_scattered(const StallModel& model, const TableOptions& options) {
  fmt::print("Model: healthy nodes stalled by scattered faults, {} trials each.\n\n{}",
             options.trials, kComparisonHeader);
  const NodeSet candidates = nodes_outside(model.shape(), {});
  Random random(options.seed);
  std::vector<Faults> to_confirm;
  for (const auto [dead, liars] : kRows) {
    if (dead + liars > candidates.size()) break;
    Comparison row = kEmptyComparison;
    for (size_t trial = 0; trial < options.trials; ++trial) {
      const NodeSet drawn = random.sample(candidates, dead + liars);
      const Faults faults{.dead = {drawn.begin(), drawn.begin() + dead},
                          .liars = {drawn.begin() + dead, drawn.end()}};
      for (Figures& figures : row) {
        figures.add(faults, stalled_by(model, faults.all(), figures.rule).size());
      }
      if (trial < options.sample) to_confirm.push_back(faults);
    }
    if (row.back().most > 0) to_confirm.push_back(row.back().worst);
    print_row(fmt::format("{} dead{}", dead, liars ? fmt::format(", {} liars", liars) : ""), row);
  }
  return to_confirm;
}

std::vector<Faults> print_boxes(const StallModel& model, const TableOptions& options) {
  fmt::print("Model: nodes with enough neighbours that a box stalls, in all its placements.\n\n{}",
             kComparisonHeader);
  Random random(options.seed);
  std::vector<Faults> to_confirm;
  for (const Box& box : kBoxes) {
    const std::vector<NodeSet> placements = placements_of(box, model.shape());
    if (placements.empty()) continue;
    Comparison row = kEmptyComparison;
    for (const NodeSet& dead : placements) {
      const Outage outage = outage_of(model.shape(), dead);
      for (Figures& figures : row) {
        figures.add({.dead = dead},
                    victims_among(model, outage, stalled_by(model, dead, figures.rule)).size());
      }
    }
    print_row(fmt::format("{}, {} placements", box.name, placements.size()), row);
    for (const NodeSet& drawn : random.sample(placements, options.sample)) {
      add_each_failure({drawn}, to_confirm);
    }
    // The worst for the own trees is where the spares have the most to do.
    for (const Figures& figures : {row[1], row[2]}) {
      if (figures.most > 0) add_each_failure({figures.worst.dead}, to_confirm);
    }
  }
  return to_confirm;
}

std::vector<Faults> print_boxes_with_liars(const StallModel& model, const TableOptions& options) {
  const Shape& shape = model.shape();
  const size_t liars = std::clamp<size_t>(shape.max_fault_budget(), 1, 2);
  fmt::print("Model: every placement of a box, with every choice of {} liars.\n\n", liars);
  fmt::print("| box | cases | runs | cases that stall | most levels in a run | for example |\n");
  fmt::print("|---|---|---|---|---|---|\n");
  Random random(options.seed);
  std::vector<Faults> to_confirm;
  std::string stalls;
  for (const Box& box : kBoxes) {
    const std::vector<NodeSet> placements = placements_of(box, shape);
    const BoxCensus census = count_boxes(model, placements, liars, options.jobs);
    if (census.cases == 0) continue;
    fmt::print("| {} | {} | {} | {} ", box.name, census.cases, census.runs, count_stalls(census));
    if (census.by_levels.empty()) {
      fmt::print("| | |\n");
    } else {
      const auto& [levels, deepest] = *census.by_levels.rbegin();
      fmt::print("| {} | {} |\n", levels, describe(shape, deepest.first));
      add_each_failure(deepest.first, to_confirm);
      // A liar still tells its children where the stream ends, which helps them to be ready.
      to_confirm.push_back({.dead = to_confirm.back().all()});
    }
    std::fflush(stdout);
    stalls += list_stalls(shape, box, census, to_confirm);
    for (const NodeSet& drawn : random.sample(placements, options.sample)) {
      add_each_failure({drawn, random.sample(nodes_outside(shape, drawn), liars)}, to_confirm);
    }
  }
  fmt::print("\n| box | cause | nodes stalled | cases | for example |\n|---|---|---|---|---|\n{}",
             stalls);
  return to_confirm;
}

}  // namespace toruscast::lab
