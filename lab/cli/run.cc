#include "lab/cli/scenario_command.h"
#include "lab/cluster/small_disk.h"
#include "lab/faults/shaper.h"

namespace toruscast::lab {

Action define_run(CLI::App& command) {
  auto stages = std::make_shared<bool>();
  command.add_flag("--stages", *stages, "Trace the nodes, and report each stage of the wait");
  auto before_start = std::make_shared<std::string>();
  command.add_option("--before-start", *before_start,
                     "A shell command to run in each process that is about to become node $0");
  auto changes = std::make_shared<uint16_t>();
  command.add_option("--changes", *changes, "Allow so many changes of the manifest during the run");
  return define_scenario_command(
      command,
      [=](const Scenario& scenario, const Folder& folder, RunOptions options) {
        options.stages = *stages;
        options.before_start = *before_start;
        options.changes = *changes;
        return run_scenario(scenario, folder, options);
      },
      [](const Scenario& scenario) -> Result<> {
        if (scenario.disk_bytes != 0) TRY(enter_private_mounts());
        return scenario.has_caps() ? enter_private_network() : Result<>();
      });
}

}  // namespace toruscast::lab
