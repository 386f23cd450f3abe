#include "lab/cli/scenario_command.h"
#include "lab/fleet/merger.h"
#include "lab/host/parallel.h"

namespace toruscast::lab {
namespace {

// Summaries are read this many at a time, which bounds the memory. They are added in the order
// given, so that a disagreement is always charged to the same host.
constexpr size_t kBatch = 16;

struct MergeArguments {
  ScenarioOptions scenario;
  ReportOptions report;
  std::vector<std::string> summaries;
};

Result<> merge(const MergeArguments& options) {
  const Result<Scenario> scenario = options.scenario.load();
  TRY(scenario);
  const RunTime from = from_seconds(options.scenario.from_s);
  Merger merger(*scenario, from);
  for (std::span files(options.summaries); !files.empty();) {
    std::vector<Summary> batch(std::min(files.size(), kBatch));
    TRY(in_parallel(batch.size(), [&](size_t i) {
      return load_summary(files[i], *scenario).map([&](Summary read) {
        batch[i] = std::move(read);
      });
    }));
    for (size_t i = 0; i < batch.size(); ++i) {
      if (const Result<> added = merger.add(batch[i]); !added) {
        return fail("{}: {}", files[i], added.error());
      }
    }
    files = files.subspan(batch.size());
  }
  return options.report.give(merger.finish(), *scenario, from);
}

}  // namespace

Action define_merge(CLI::App& command) {
  auto options = std::make_shared<MergeArguments>();
  options->scenario.add_to(command);
  options->report.add_to(command);
  command.add_option("summaries", options->summaries, "One from each host")->required();
  return [options] { return merge(*options); };
}

}  // namespace toruscast::lab
