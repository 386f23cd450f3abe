// The subcommands of toruscast-lab, one file each.
#pragma once

#include <CLI/CLI.hpp>

#include <functional>

#include "base/result.h"

namespace toruscast::lab {

// Runs once the options are parsed. An error goes to standard error, and the exit status is 1.
using Action = std::function<Result<>()>;

Action define_up(CLI::App& command);
Action define_down(CLI::App& command);
Action define_run(CLI::App& command);
Action define_floor(CLI::App& command);
Action define_demo(CLI::App& command);
Action define_keys(CLI::App& command);
Action define_host(CLI::App& command);
Action define_merge(CLI::App& command);

struct Command {
  const char* name;
  const char* summary;
  // Adds the subcommand's options, and returns what to do with them.
  Action (*define)(CLI::App& command);
};

Action define_sim(CLI::App& command);
Action define_stalls(CLI::App& command);
Action define_project(CLI::App& command);
Action define_replay(CLI::App& command);
Action define_rogue(CLI::App& command);

}  // namespace toruscast::lab
