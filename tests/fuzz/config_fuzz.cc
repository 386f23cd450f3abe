// config.toml. An error says something, and what parses survives being written and read again.
#include "config/config.h"
#include "tests/fuzz/choices.h"

using namespace toruscast;

FUZZ(input) {
  const Result<Config> config = parse_config(as_text(input), "/etc/toruscast");
  if (!config) return INVARIANT(!config.error().empty());
  const std::string written = to_toml(*config);
  const Result<Config> again = parse_config(written, "/etc/toruscast");
  INVARIANT(again && to_toml(*again) == written);
}
