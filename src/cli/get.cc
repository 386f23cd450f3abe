#include <cstdio>

#include "cli/commands.h"
#include "cli/json.h"
#include "cli/output.h"

namespace toruscast::cli {

Result<> get(const GetOptions& options) {
  auto newest = client::get(options.socket, options.topic, options.key, options.source);
  if (newest) newest->kind = {};  // it goes without saying, so the JSON leaves it out
  if (options.json) print_line(newest ? to_json(*newest) : R"({"found":false})");
  if (!newest) return fail("that key has not been published");
  const std::string& data = newest->message.data;
  if (!options.json) std::fwrite(data.data(), 1, data.size(), stdout);
  return {};
}

}  // namespace toruscast::cli
