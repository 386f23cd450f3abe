#include "lab/cli/scenario_command.h"
#include "lab/fleet/merger.h"

namespace toruscast::lab {
namespace {

struct Options {
  ScenarioOptions scenario;
  ReportOptions report;
  std::vector<std::string> summaries;
};

Result<> merge(const Options& options) {
  const Result<Scenario> scenario = options.scenario.load();
  TRY(scenario);
  Merger merger(*scenario);
  for (const std::string& file : options.summaries) {
    const Result<Summary> summary = load_summary(file, *scenario);
    TRY(summary);
    if (const Result<> added = merger.add(*summary); !added) {
      return fail("{}: {}", file, added.error());
    }
  }
  return options.report.give(merger.finish(), *scenario, from_seconds(options.scenario.from_s));
}

}  // namespace

Action define_merge(CLI::App& command) {
  auto options = std::make_shared<Options>();
  options->scenario.add_to(command);
  options->report.add_to(command);
  command.add_option("summaries", options->summaries, "One from each host")->required();
  return [options] { return merge(*options); };
}

}  // namespace toruscast::lab
