#include "lab/sim/replay.h"

#include "lab/check/waits.h"
#include "lab/cli/scenario_command.h"

namespace toruscast::lab {
namespace {

struct Options {
  ScenarioOptions scenario;
  uint32_t hop_us = 500;
  uint32_t sync_us = 500;
};

void print_times(std::string_view whose, std::vector<RunTime> times) {
  if (times.empty()) return;
  const size_t count = times.size();
  const auto [p50, p99, max] = percentiles(std::move(times));
  fmt::print("{} {} messages: p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n", whose, count,
             1e3 * to_seconds(p50), 1e3 * to_seconds(p99), 1e3 * to_seconds(max));
}

Result<> run_replay(const Options& options) {
  const Result<Scenario> scenario = options.scenario.load();
  TRY(scenario);
  if (!scenario->faults.empty()) return fail("a replay has no faults; add --without-faults");
  Replay plan{.shape = scenario->shape,
              .controllers = scenario->controllers,
              .pace = scenario->pace.value_or(0us),
              .hop = RunTime(options.hop_us),
              .sync = RunTime(options.sync_us)};
  for (const Planned& message : scenario->messages) {
    plan.messages.push_back({message.due, message.source, message.bytes});
  }
  const Result<ReplayOutcome> outcome = replay(plan);
  TRY(outcome);

  std::vector<RunTime> first;
  std::vector<RunTime> others;
  for (size_t i = 0; i < plan.messages.size(); ++i) {
    if (plan.messages[i].due < from_seconds(options.scenario.from_s)) continue;
    (plan.messages[i].source.value == plan.controllers.front().value ? first : others)
        .push_back(std::chrono::ceil<RunTime>(outcome->times[i]));
  }
  fmt::print("simulated, to the last of {} nodes; {} copies, {} Window frames\n",
             plan.shape.nodes(), outcome->copies, outcome->windows);
  print_times("the first controller's", std::move(first));
  print_times("the others'", std::move(others));
  return {};
}

}  // namespace

Action define_replay(CLI::App& command) {
  auto options = std::make_shared<Options>();
  options->scenario.add_to(command);
  command.add_option("--hop-us", options->hop_us, "A turn and a link")->capture_default_str();
  command.add_option("--sync-us", options->sync_us, "One commit")->capture_default_str();
  return [options] { return run_replay(*options); };
}

}  // namespace toruscast::lab
