#include <cstdio>

#include "cli/commands.h"
#include "cli/keys.h"
#include "command/json.h"
#include "command/output.h"

namespace toruscast::cli {

Result<> get(const GetOptions& options) {
  if (options.keys.size() != 1 || options.jsonl) return get_many(options);
  auto newest = client::get_in_file(options.socket, options.topic, options.keys[0], options.source);
  if (newest) newest->kind = {};  // it goes without saying, so the JSON leaves it out
  if (options.json) newest ? print_json(*newest) : print_line(R"({"found":false})");
  if (!newest) return fail("that key has not been published, or has been deleted");
  if (options.json) return {};
  const client::Message& message = newest->message;
  if (message.file) message.file->write_to(STDOUT_FILENO);
  std::fwrite(message.data.data(), 1, message.data.size(), stdout);
  return {};
}

}  // namespace toruscast::cli
