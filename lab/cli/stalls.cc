#include <fmt/ranges.h>

#include <thread>

#include "lab/cli/commands.h"
#include "lab/cluster/folder.h"
#include "lab/host/parallel.h"
#include "lab/stalls/rehearsal.h"
#include "lab/stalls/triples.h"

namespace toruscast::lab {
namespace {

constexpr uint32_t kMaxNodesSearched = 8192;

struct Options {
  std::string shape = "16x16x16";
  size_t trials = 20'000;
  size_t confirm = 5;
  uint64_t seed = 1;
  unsigned jobs = std::min(4u, std::thread::hardware_concurrency());
};

struct Row {
  size_t dead;
  size_t liars = 0;
};
constexpr Row kRows[] = {{3}, {4}, {6}, {10}, {16}, {29}, {27, 2}, {48}, {64}, {96}, {128}};

// The nodes that stall, over the trials of one row.
struct Figures {
  uint64_t sum = 0;
  uint64_t trials_with_any = 0;
  size_t most = 0;
  Faults worst;

  void add(const Faults& faults, size_t stalled) {
    sum += stalled;
    trials_with_any += stalled > 0;
    if (stalled > most) std::tie(most, worst) = std::tie(stalled, faults);
  }
  std::string cells(double trials) const {
    return fmt::format("{:.4g} | {:.3g}% | {}", sum / trials, 100 * trials_with_any / trials, most);
  }
};

uint64_t stalling_at_least(const Census& census, size_t nodes) {
  uint64_t count = 0;
  for (auto found = census.lower_bound(nodes); found != census.end(); ++found) {
    count += found->second.count;
  }
  return count;
}

void print_triples(const StallModel& model, std::vector<Faults>& to_confirm) {
  const auto [plain, healed] = count_triples(model);
  const uint64_t nodes = model.shape().nodes() - 1;
  fmt::print("Model: all {} ways to pause three nodes.\n\n", nodes * (nodes - 1) * (nodes - 2) / 6);
  fmt::print("| placements that stall at least | without healing | with |\n|---|---|---|\n");
  for (size_t least = 1; least < nodes; least *= 10) {
    fmt::print("| {} | {} | {} |\n", least, stalling_at_least(plain, least),
               stalling_at_least(healed, least));
  }
  fmt::print("\n| stalled, with healing | placements | for example | which stalls without |\n");
  fmt::print("|---|---|---|---|\n");
  for (const auto& [stalled, found] : healed) {
    fmt::print("| {} | {} | {} | {} |\n", stalled, found.count, fmt::join(found.first, ", "),
               model.stalled(found.first, Healing::kOff).size());
    to_confirm.push_back({.paused = found.first});
  }
}

void print_scattered(const StallModel& model, const Options& options,
                     std::vector<Faults>& to_confirm) {
  fmt::print("\nModel: healthy nodes stalled by scattered faults, {} trials each.\n\n",
             options.trials);
  fmt::print("| faults | without healing: mean | any | most | with healing: mean | any | most |\n");
  fmt::print("|---|---|---|---|---|---|---|\n");
  NodeSet candidates = all_nodes(model.shape());
  std::erase(candidates, model.kRoot);
  Random random(options.seed);
  for (const auto [dead, liars] : kRows) {
    if (dead + liars > candidates.size()) break;
    Figures plain;
    Figures healed;
    for (size_t trial = 0; trial < options.trials; ++trial) {
      const NodeSet drawn = random.sample(candidates, dead + liars);
      const Faults faults{.dead = {drawn.begin(), drawn.begin() + dead},
                          .liars = {drawn.begin() + dead, drawn.end()}};
      plain.add(faults, model.stalled(faults.all(), Healing::kOff).size());
      healed.add(faults, model.stalled(faults.all(), Healing::kOn).size());
      if (trial < options.confirm) to_confirm.push_back(faults);
    }
    if (healed.most > 0) to_confirm.push_back(healed.worst);
    fmt::print("| {} dead{} | {} | {} |\n", dead, liars ? fmt::format(", {} liars", liars) : "",
               plain.cells(options.trials), healed.cells(options.trials));
  }
}

Result<> confirm(const StallModel& model, const std::vector<Faults>& cases, unsigned jobs) {
  std::atomic<size_t> next = 0;
  std::atomic<size_t> with_stalls = 0;
  TRY(in_parallel(jobs, [&](size_t) -> Result<> {
    Rehearsal rehearsal(model.shape());
    for (size_t i = next++; i < cases.size(); i = next++) {
      const NodeSet modelled = model.stalled(cases[i].all(), Healing::kOn);
      const Result<NodeSet> simulated = rehearsal.stalled(cases[i]);
      with_stalls += !modelled.empty();
      if (simulated == modelled) continue;
      next = cases.size();
      return fail("with faults at {}, the model stalls {} nodes; the simulator: {}",
                  fmt::join(cases[i].all(), ", "), modelled.size(),
                  simulated ? fmt::format("{}", fmt::join(*simulated, ", ")) : simulated.error());
    }
    return {};
  }));
  fmt::print(
      "\nSimulator: the same nodes as the model in all {} placements, {} of which stall any.\n",
      cases.size(), with_stalls.load());
  return {};
}

Result<> stalls(const Options& options) {
  const Result<Shape> shape = Shape::parse(options.shape);
  TRY(shape);
  if (shape->links() != 6 || shape->nodes() > kMaxNodesSearched) {
    return fail("give a shape with six links and at most {} nodes", kMaxNodesSearched);
  }
  const StallModel model(*shape);
  std::vector<Faults> to_confirm;
  print_triples(model, to_confirm);
  print_scattered(model, options, to_confirm);
  std::fflush(stdout);
  return options.confirm > 0 ? confirm(model, to_confirm, options.jobs) : Result<>();
}

}  // namespace

Action define_stalls(CLI::App& command) {
  auto options = std::make_shared<Options>();
  command.add_option("--shape", options->shape, "The torus (16x16x16)");
  command.add_option("--trials", options->trials, "Random placements for each row (20000)")
      ->check(CLI::PositiveNumber);
  command.add_option("--confirm", options->confirm,
                     "Simulate this many of each row (5), and the worst; 0 simulates nothing");
  command.add_option("--seed", options->seed, "For the random placements (1)");
  command.add_option("--jobs", options->jobs, "Simulated clusters at a time (4)")
      ->check(CLI::PositiveNumber);
  return [=] { return stalls(*options); };
}

}  // namespace toruscast::lab
