#include "lab/cli/scenario_command.h"
#include "lab/fleet/host_run.h"
#include "lab/fleet/key_file.h"
#include "lab/host/process.h"

namespace toruscast::lab {
namespace {

struct HostArguments {
  ScenarioOptions scenario;
  std::vector<std::string> hosts;
  size_t index = 0;
  std::string keys;
  std::string dir;
  std::string summary;
  std::string checkpoint;
  bool excuse_silence = false;
  bool floor = false;
};

Result<> host(const HostArguments& options) {
  take_children_along_when_interrupted();
  const Result<Scenario> scenario = options.scenario.load();
  TRY(scenario);
  const Result<Roster> roster = Roster::make(scenario->shape, options.hosts, options.index);
  TRY(roster);
  const Result<ClusterKeys> keys =
      load_keys(options.keys, {scenario->shape, scenario->controllers});
  TRY(keys);
  const Membership membership{*roster, *keys, options.excuse_silence, options.floor,
                              options.checkpoint};
  const Result<Summary> summary =
      run_host(*scenario, membership, Folder(options.dir), options.scenario.for_run());
  TRY(summary);
  return save_summary(*summary, *scenario, options.summary);
}

}  // namespace

Action define_host(CLI::App& command) {
  auto options = std::make_shared<HostArguments>();
  options->scenario.add_to(command);
  command.add_option("--hosts", options->hosts, "All of them, as NAME or NAME:PORT, with commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  command.add_option("--index", options->index, "This machine's place among them, from 0")
      ->required();
  command.add_option("--keys", options->keys, "The file from `keys`")->required();
  command.add_option("--dir", options->dir, "For this machine's nodes")->required();
  command.add_option("--summary", options->summary, "The file to write, for `merge`")->required();
  command.add_option("--checkpoint", options->checkpoint,
                     "A file of this machine, with which the run outlasts the loss of all");
  command.add_flag("--excuse-silence", options->excuse_silence,
                   "Count this machine as partitioned while it cannot hear the first");
  command
      .add_flag("--floor", options->floor,
                "Play the floor: one copy down one tree, with no cryptography or vote")
      ->excludes("--excuse-silence");
  return [options] { return host(*options); };
}

}  // namespace toruscast::lab
