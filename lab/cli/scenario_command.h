// What the commands that play a scenario share: their options, and how the report is given.
#pragma once

#include "lab/cli/commands.h"
#include "lab/run/run.h"

namespace toruscast::lab {

struct ScenarioOptions {
  std::string file;
  Overrides overrides;
  double from_s = 0;

  void add_to(CLI::App& command);
  Result<Scenario> load() const { return load_scenario(file, overrides); }
  RunOptions for_run() const;
};

struct ReportOptions {
  bool json = false;
  std::string timeline;

  void add_to(CLI::App& command);
  // Prints it. An error if a promise was broken.
  Result<> give(const Report&, const Scenario&, RunTime from) const;
};

using Runner = std::function<Result<Report>(const Scenario&, const Folder&, const RunOptions&)>;

// `prepare` is called while the process still has only one thread.
Action define_scenario_command(CLI::App& command, Runner runner,
                               std::function<Result<>(const Scenario&)> prepare = {});

}  // namespace toruscast::lab
