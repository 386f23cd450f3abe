#include <thread>

#include "base/parallel.h"
#include "lab/cli/commands.h"
#include "lab/stalls/tables.h"

namespace toruscast::lab {
namespace {

constexpr uint32_t kMaxNodesSearched = 8192;

const std::map<std::string, decltype(&print_triples)> kTables{
    {"triples", print_triples},
    {"scattered", print_scattered},
    {"boxes", print_boxes},
    {"liars", print_boxes_with_liars},
};

struct StallsArguments {
  std::string shape = "16x16x16";
  std::vector<std::string> names{"triples", "scattered", "boxes"};
  TableOptions tables{.jobs = std::min(4u, std::thread::hardware_concurrency())};
  bool long_run = false;
};

// Each simulated cluster goes through one case after another, always the same ones.
Result<> confirm(const StallModel& model, const std::vector<Faults>& cases,
                 const StallsArguments& options) {
  const size_t jobs = options.tables.jobs;
  std::atomic<size_t> with_stalls = 0;
  std::vector<Duration> slowest(jobs);
  TRY(toruscast::in_parallel(jobs, jobs, [&](size_t job) -> Result<> {
    Rehearsal rehearsal(model);
    for (size_t i = job; i < cases.size(); i += jobs) {
      with_stalls += !stalled_by(model, cases[i].all(), Rule::kSpares).empty();
      TRY(rehearsal.confirm(cases[i]));
      if (options.long_run) TRY(rehearsal.confirm_long_run(cases[i]));
    }
    slowest[job] = rehearsal.slowest();
    return {};
  }));
  fmt::print(
      "Simulator: the same nodes as the model in all {} cases, {} of which stall any. The first "
      "message of an outage took at most {} ms.\n\n",
      cases.size(), with_stalls.load(), std::ranges::max(slowest) / 1ms + 1);
  return {};
}

Result<> stalls(const StallsArguments& options) {
  const Result<Shape> shape = Shape::parse(options.shape);
  TRY(shape);
  if (shape->links() == 0 || shape->nodes() > kMaxNodesSearched) {
    return fail("give a shape with 2 to {} nodes", kMaxNodesSearched);
  }
  if (shape->links() != 6 && std::ranges::count(options.names, "triples") > 0) {
    return fail("the table of triples is for six links; choose others with --tables");
  }
  const StallModel model(*shape, kModelSource);
  for (const std::string& name : options.names) {
    const std::vector<Faults> to_confirm = kTables.at(name)(model, options.tables);
    fmt::print("\n");
    std::fflush(stdout);
    if (options.tables.sample > 0) TRY(confirm(model, to_confirm, options));
  }
  return {};
}

}  // namespace

Action define_stalls(CLI::App& command) {
  auto options = std::make_shared<StallsArguments>();
  command.add_option("--shape", options->shape, "The torus (16x16x16)");
  command.add_option("--tables", options->names, "Which to print (all but liars)")
      ->delimiter(',')
      ->check(CLI::IsMember(kTables));
  command
      .add_option("--trials", options->tables.trials, "For each row of scattered faults (20000)")
      ->check(CLI::PositiveNumber);
  command.add_option("--confirm", options->tables.sample,
                     "Simulate this many of each row (5), and the worst; 0 simulates nothing");
  command.add_flag("--long-run", options->long_run,
                   "Also simulate until the stalled nodes' windows are full, where that matters");
  command.add_option("--seed", options->tables.seed, "For the random placements (1)");
  command
      .add_option("--jobs", options->tables.jobs, "Threads, or simulated clusters at a time (4)")
      ->check(CLI::PositiveNumber);
  return [=] { return stalls(*options); };
}

}  // namespace toruscast::lab
