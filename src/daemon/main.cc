#include "base/fd.h"
#include "daemon/daemon.h"
#include "daemon/logging.h"
#include "wire/release.h"

namespace {

constexpr std::string_view kUsage = "usage: toruscastd --config FILE";

toruscast::Result<> run(std::vector<std::string_view> arguments) {
  constexpr std::string_view kJoined = "--config=";
  if (arguments.size() == 1 && arguments[0].starts_with(kJoined)) {
    arguments = {"--config", arguments[0].substr(kJoined.size())};
  }
  if (arguments.size() == 1 && (arguments[0] == "--help" || arguments[0] == "-h")) {
    fmt::print("{}\nRuns one node until SIGTERM or SIGINT. SIGHUP reloads its grants.\n", kUsage);
    return {};
  }
  if (arguments.size() == 1 && arguments[0] == "--version") {
    fmt::print("toruscastd {}\n", toruscast::release());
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
  if (!outcome) toruscast::standard_error().write(fmt::format("toruscastd: {}\n", outcome.error()));
  return outcome ? 0 : 1;
}
