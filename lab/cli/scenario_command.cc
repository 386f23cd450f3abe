#include "lab/cli/scenario_command.h"

#include "lab/host/process.h"

namespace toruscast::lab {
namespace {

struct Options {
  std::string scenario;
  std::string dir;
  Overrides overrides;
  double from_s = 0;
  std::string timeline;
  bool json = false;
};

Result<> execute(const Options& options, Runner runner) {
  take_children_along_when_interrupted();
  const Result<Scenario> scenario = load_scenario(options.scenario, options.overrides);
  TRY(scenario);
  const RunTime from = from_seconds(options.from_s);
  const auto say = [](const std::string& line) { std::fputs((line + "\n").c_str(), stderr); };
  const Result<Report> report = runner(*scenario, Folder(options.dir), {from, say});
  TRY(report);

  fmt::print("{}", options.json ? to_json(*report, *scenario, from) + "\n"
                                : to_text(*report, *scenario, from));
  std::fflush(stdout);
  if (!options.timeline.empty())
    TRY(replace_file(options.timeline, timeline_csv(*report, *scenario)));
  if (!report->ok()) return fail("{}", fmt::join(report->problems, "\n  "));
  return {};
}

}  // namespace

Action define_scenario_command(CLI::App& command, Runner runner) {
  auto options = std::make_shared<Options>();
  Overrides& overrides = options->overrides;
  const CLI::Range seconds(0.0, to_seconds(kLongestRun));
  command.add_option("scenario", options->scenario, "A scenario file")->required();
  command
      .add_option("--dir", options->dir, "For the nodes; an earlier lab cluster there is removed")
      ->required();
  command.add_flag("--json", options->json, "Print the report as one JSON object");
  command.add_option("--from-s", options->from_s, "Measure latency and CPU from this second on")
      ->check(seconds);
  command.add_option("--rate-scale", overrides.rate_scale, "Multiply the rate of messages")
      ->check(CLI::Range(1e-4, 1e3));
  command.add_option("--mean-kb", overrides.mean_kb, "Another mean size")
      ->check(CLI::Range(2.0, 64.0));
  command.add_option("--duration-s", overrides.duration_s, "Another length of load")
      ->check(seconds);
  command.add_option("--seed", overrides.seed, "Other arrival times and sizes");
  command.add_option("--pace-us", overrides.pace_us, "Another pace_us for the daemons");
  command.add_option("--timeline", options->timeline,
                     "Write the latency of each 100 ms to this CSV");
  return [options, runner] { return execute(*options, runner); };
}

}  // namespace toruscast::lab
