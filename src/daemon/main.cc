#include "base/fd.h"
#include "daemon/daemon.h"

namespace {

constexpr std::string_view kUsage = "usage: toruscastd --config FILE";

toruscast::Result<> run(const std::vector<std::string_view>& arguments) {
  if (arguments.size() == 1 && (arguments[0] == "--help" || arguments[0] == "-h")) {
    fmt::print("{}\nRuns one node until SIGTERM or SIGINT. SIGHUP reloads the config.\n", kUsage);
    return {};
  }
  if (arguments.size() == 1 && arguments[0] == "--version") {
    fmt::print("toruscastd {}\n", TORUSCAST_VERSION);
    return {};
  }
  if (arguments.size() != 2 || arguments[0] != "--config") return toruscast::fail("{}", kUsage);
  const auto config = toruscast::load_config(arguments[1]);
  TRY(config);
  return toruscast::run_daemon(std::move(*config), arguments[1]);
}

}  // namespace

int main(int argc, char** argv) {
  toruscast::occupy_standard_descriptors();
  const toruscast::Result<> outcome = run({argv + 1, argv + argc});
  if (!outcome) std::fprintf(stderr, "toruscastd: %s\n", outcome.error().c_str());
  return outcome ? 0 : 1;
}
