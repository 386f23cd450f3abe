#include "lab/cli/scenario_command.h"

namespace toruscast::lab {

Action define_run(CLI::App& command) { return define_scenario_command(command, run_scenario); }

}  // namespace toruscast::lab
