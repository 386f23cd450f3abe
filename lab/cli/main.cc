#include <csignal>
#include <cstdlib>
#include <vector>

#include "base/parse_number.h"
#include "lab/cli/commands.h"

namespace toruscast::lab {
namespace {

const std::vector<Command> kCommands = {
    // Real clusters.
    {"up", "Start a cluster on this machine, and wait until every node is ready", define_up},
    {"down", "Stop a cluster, and keep its data", define_down},
    {"run", "Play a scenario on a fresh cluster, and check every log", define_run},
    {"floor", "Write a scenario's traffic to the same disk, with no network", define_floor},
    {"demo", "Show a liar outvoted and a killed node caught up", define_demo},

    // Real clusters on several machines.
    {"keys", "Make the keys for a scenario that several machines will play", define_keys},
    {"host", "Play this machine's block of a scenario, and write a summary", define_host},
    {"merge", "Make one report of the machines' summaries", define_merge},

    // The simulator and the rogue nodes.
    {"sim", "Run the protocol and the log on a simulated network, clock and disk", define_sim},
    {"stalls", "Model how many nodes stall past the budget, and simulate the worst", define_stalls},
    {"project", "Estimate a busy torus's latency on the simulator", define_project},
    {"replay", "Play a scenario's traffic on the simulator, to test the windows", define_replay},
    {"rogue", "Run one node that lies, sprays or goes mute, as a plan says", define_rogue},
};

// CLI11 would read 021 as seventeen, and nodes are often numbered with leading zeros.
void read_integers_as_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (!type.starts_with("INT") && !type.starts_with("UINT")) continue;
    option->transform([](const std::string& text) {
      uint64_t number = 0;
      return parse_number(text, number) ? std::to_string(number) : text;
    });
  }
}

int dispatch(int argc, char** argv) {
  CLI::App app("Test clusters, faults and benchmarks for toruscast.", "toruscast-lab");
  app.require_subcommand(1);
  Action chosen;
  for (const Command& command : kCommands) {
    CLI::App* options = app.add_subcommand(command.name, command.summary);
    options->callback([&chosen, action = command.define(*options)] { chosen = action; });
    read_integers_as_decimal(*options);
  }
  CLI11_PARSE(app, argc, argv);

  const Result<> outcome = chosen();
  if (!outcome) fmt::print(stderr, "toruscast-lab: {}\n", outcome.error());
  return outcome ? 0 : 1;
}

}  // namespace
}  // namespace toruscast::lab

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  // The nodes inherit this, as they would from packaging/systemd/toruscastd.service.
  ::setenv("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1", /*overwrite=*/0);
  return toruscast::lab::dispatch(argc, argv);
}
