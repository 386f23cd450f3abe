#include "cli/commands.h"
#include "command/node_status.h"
#include "command/output.h"
#include "log/log.h"

namespace toruscast::cli {
namespace {

Result<std::string> ask_node(const std::string& socket, Source source) {
  const NodeStatus node(socket);
  for (const Json& each : node.json.at("sources")) {
    if (each.at("source") == source.value) return text(each, "last_entry");
  }
  return fail("this node has no source {}; `toruscast status` lists them", source);
}

// A log does not know the config, so an unknown source looks like one that has sent nothing.
Result<std::string> read_log(const std::string& data, Source source) {
  const auto disk = open_log_directory(data);
  TRY(disk);
  const auto log = Log::inspect(**disk);
  if (!log) return fail("{}: {}", data, log.error());
  for (const std::string& finding : (*log)->findings()) warn(finding);
  const EntryPtr newest = (*log)->newest(source);
  return to_string(newest ? newest->id() : EntryId{});
}

}  // namespace

Result<> last_entry(const LastEntryOptions& options) {
  const Source source(options.source);
  const Result<std::string> entry =
      options.data.empty() ? ask_node(options.socket, source) : read_log(options.data, source);
  TRY(entry);
  print_line(*entry);
  return {};
}

}  // namespace toruscast::cli
