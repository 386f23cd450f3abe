#include <cstdio>

#include "cli/commands.h"
#include "cli/json.h"
#include "cli/output.h"

namespace toruscast::cli {

Result<> get(const GetOptions& options) {
  auto newest = client::get_in_file(options.socket, options.topic, options.key, options.source);
  if (newest) newest->kind = {};  // it goes without saying, so the JSON leaves it out
  if (options.json) newest ? print_json(*newest) : print_line(R"({"found":false})");
  if (!newest) return fail("that key has not been published");
  if (options.json) return {};
  const client::Message& message = newest->message;
  if (message.file) message.file->write_to(::fileno(stdout));
  std::fwrite(message.data.data(), 1, message.data.size(), stdout);
  return {};
}

}  // namespace toruscast::cli
