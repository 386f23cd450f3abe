#include "lab/cli/scenario_command.h"

#include "lab/host/process.h"

namespace toruscast::lab {

void ScenarioOptions::add_to(CLI::App& command) {
  const CLI::Range seconds(0.0, to_seconds(kLongestRun));
  command.add_option("scenario", file, "A scenario file")->required();
  command.add_option("--from-s", from_s, "Measure latency and CPU from this second on")
      ->check(seconds);
  command.add_option("--rate-scale", overrides.rate_scale, "Multiply the rate of messages")
      ->check(CLI::Range(1e-4, 1e3));
  command.add_option("--mean-kb", overrides.mean_kb, "Another mean size")
      ->check(CLI::Range(2.0, 64.0));
  command.add_option("--duration-s", overrides.duration_s, "Another length of load")
      ->check(seconds);
  command.add_option("--seed", overrides.seed, "Other arrival times and sizes");
  command.add_option("--pace-us", overrides.pace_us, "Another pace_us for the nodes");
  command.add_option("--disk-mib", overrides.disk_mib, "Give each node a tmpfs of this size")
      ->check(CLI::Range(kLeastDiskMib, kMostDiskMib));
  command.add_option("--retain-mib", overrides.retain_mib, "Another retain_mib for the logs");
  command.add_flag("--early-answers", overrides.early_answers,
                   "Have orders acknowledged before they are settled");
  command.add_flag("--as-orders", overrides.as_orders,
                   "Send routes and policy as plain orders, and not as state");
  command.add_flag("--prefer-pull", overrides.prefer_pull,
                   "Pull entries even while the links have room");
  command.add_flag("--without-readers", overrides.without_readers, "Leave out `get` and `apply`");
  command.add_flag("--without-faults", overrides.without_faults, "Leave out every fault");
}

RunOptions ScenarioOptions::for_run() const {
  return {from_seconds(from_s),
          [](const std::string& line) { std::fputs((line + "\n").c_str(), stderr); }};
}

void ReportOptions::add_to(CLI::App& command) {
  command.add_flag("--json", json, "Print the report as one JSON object");
  command.add_option("--timeline", timeline, "Write the latency of each 100 ms to this CSV");
}

Result<> ReportOptions::give(const Report& report, const Scenario& scenario, RunTime from) const {
  fmt::print("{}", json ? to_json(report, scenario, from) + "\n" : to_text(report, scenario, from));
  std::fflush(stdout);
  if (!timeline.empty()) TRY(replace_file(timeline, timeline_csv(report, scenario)));
  if (!report.ok()) return fail("{}", fmt::join(report.problems, "\n  "));
  return {};
}

Action define_scenario_command(CLI::App& command, Runner runner,
                               std::function<Result<>(const Scenario&)> prepare) {
  auto what = std::make_shared<ScenarioOptions>();
  auto how = std::make_shared<ReportOptions>();
  auto dir = std::make_shared<std::string>();
  what->add_to(command);
  how->add_to(command);
  command.add_option("--dir", *dir, "For the nodes; an earlier lab cluster there is removed")
      ->required();
  return [=]() -> Result<> {
    const Result<Scenario> scenario = what->load();
    TRY(scenario);
    if (prepare) TRY(prepare(*scenario));
    take_children_along_when_interrupted();
    const Result<Report> report = runner(*scenario, Folder(*dir), what->for_run());
    TRY(report);
    return how->give(*report, *scenario, from_seconds(what->from_s));
  };
}

}  // namespace toruscast::lab
