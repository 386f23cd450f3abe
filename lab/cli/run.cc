#include "lab/cli/scenario_command.h"

namespace toruscast::lab {

Action define_run(CLI::App& command) {
  auto stages = std::make_shared<bool>();
  command.add_flag("--stages", *stages, "Trace the nodes, and report each stage of the wait");
  return define_scenario_command(
      command, [=](const Scenario& scenario, const Folder& folder, RunOptions options) {
        options.stages = *stages;
        return run_scenario(scenario, folder, options);
      });
}

}  // namespace toruscast::lab
