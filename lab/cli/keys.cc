#include "lab/cli/commands.h"
#include "lab/fleet/key_file.h"
#include "lab/scenario/scenario.h"

namespace toruscast::lab {

Action define_keys(CLI::App& command) {
  struct Options {
    std::string scenario;
    std::string out;
    bool rsa = false;
  };
  auto options = std::make_shared<Options>();
  command.add_option("scenario", options->scenario, "For its shape and controllers")->required();
  command.add_option("--out", options->out, "The file to copy to every host")->required();
  command.add_flag("--rsa", options->rsa, "Controllers sign with RSA");
  return [options]() -> Result<> {
    const Result<Scenario> scenario = load_scenario(options->scenario, {});
    TRY(scenario);
    const Algorithm algorithm = options->rsa ? Algorithm::kRsa : kDefaultAlgorithm;
    return save_keys(generate_keys(scenario->shape, scenario->controllers, algorithm),
                     options->out);
  };
}

}  // namespace toruscast::lab
