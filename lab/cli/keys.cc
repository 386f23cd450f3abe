#include "lab/cli/commands.h"
#include "lab/fleet/key_file.h"
#include "lab/scenario/scenario.h"

namespace toruscast::lab {

Action define_keys(CLI::App& command) {
  struct Options {
    std::string scenario;
    std::string out;
  };
  auto options = std::make_shared<Options>();
  command.add_option("scenario", options->scenario, "For its shape and controllers")->required();
  command.add_option("--out", options->out, "The file to copy to every host")->required();
  return [options]() -> Result<> {
    const Result<Scenario> scenario = load_scenario(options->scenario, {});
    TRY(scenario);
    return save_keys(generate_keys(scenario->shape, scenario->controllers), options->out);
  };
}

}  // namespace toruscast::lab
