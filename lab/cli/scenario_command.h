// What `run` and `floor` share: their options, and how the report is given.
#pragma once

#include "lab/cli/commands.h"
#include "lab/run/run.h"

namespace toruscast::lab {

using Runner = Result<Report> (*)(const Scenario&, const Folder&, const RunOptions&);

Action define_scenario_command(CLI::App& command, Runner runner);

}  // namespace toruscast::lab
