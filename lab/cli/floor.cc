#include "lab/cli/scenario_command.h"

namespace toruscast::lab {

Action define_floor(CLI::App& command) { return define_scenario_command(command, run_floor); }

}  // namespace toruscast::lab
