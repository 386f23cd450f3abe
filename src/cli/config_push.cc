#include <thread>

#include "broadcast/quorum.h"
#include "cli/config_commands.h"
#include "cli/output.h"
#include "cli/survey.h"
#include "client/connection.h"
#include "config/files.h"
#include "manifest/encoding.h"

namespace toruscast::cli {
namespace {

using std::chrono::steady_clock;

constexpr Duration kAskEvery = 10ms;
// A certificate reaches every node about as soon as the sentinels, so only its disk makes one late.
// After this long a controller that lacks the version admits no more messages.
constexpr Duration kLateNodesPatience = kFreshFor + 250ms;

// Returns whether the change was in force before this command asked.
Result<bool> bring_into_force(client::Connection& connection, const ManifestChange& change,
                              Time deadline) {
  const Bytes bytes = encode_change(change);
  if (bytes.size() > kMaxDataBytes) TRY(check_pushable(change));
  for (bool is_first = true;; is_first = false) {
    const Reply reply = connection.ask(request::PushChange{bytes}, 5s);
    if (const auto* refused = std::get_if<reply::Refused>(&reply))
      return fail("the change is refused: {}", printable(refused->reason));
    const auto& progress = client::expect<reply::ChangeProgress>(connection, reply);
    if (is_first && progress.version > change.last_version()) {
      return fail(
          "the change is refused: it is old. It made version {}, and version {} is in force",
          change.last_version(), progress.version);
    }
    if (progress.is_in_force) return is_first;
    if (steady_clock::now() >= deadline) {
      return fail("version {} is not in force yet: {}. It {}, and it is safe to push it again",
                  change.last_version(), printable(progress.obstacle),
                  progress.is_certified ? "can no longer fail" : "may still come into force");
    }
    std::this_thread::sleep_for(kAskEvery);
  }
}

// The next command may go to any node, so this waits for all that answer the roll. It also waits
// for the controllers that the change concerns, even if they are silent. It returns those that may
// still lack the version.
std::vector<NodeId> await_nodes(client::Connection& connection, const NodeStatus& node,
                                const ManifestChange& change, Time deadline) {
  std::vector<NodeId> late;
  do {
    const std::vector<rollcall::Report> reports = call_roll(connection, node);
    late.clear();
    for (NodeId id; id.value < reports.size(); ++id) {
      const rollcall::Report& report = reports[id.value];
      if (report.answered ? report.lacks_manifest(change.last_version())
                          : std::ranges::count(change.controllers, id, &ControllerPolicy::node) > 0)
        late.push_back(id);
    }
  } while (!late.empty() && steady_clock::now() < deadline);
  return late;
}

}  // namespace

Result<> config_push(const ConfigPushOptions& options) {
  const Time deadline = after_seconds(options.timeout_s);
  const Result<std::string> file = read_small_file(options.file);
  TRY(file);
  const Result<ManifestChange> change = change_from_text(*file);
  if (!change) return fail("{}: {}", options.file, change.error());

  client::Connection connection(options.socket);
  const Result<bool> was_in_force = bring_into_force(connection, *change, deadline);
  TRY(was_in_force);
  const ManifestVersion version = change->last_version();

  // The change may have removed this very controller, which then cannot call the roll.
  const NodeStatus node(options.socket);
  const Time patience = std::min(deadline, steady_clock::now() + kLateNodesPatience);
  const std::string late = node.json.at("controller") == true
                               ? node.hosts.fold(await_nodes(connection, node, *change, patience))
                               : "";
  if (!late.empty()) warn(fmt::format("{} have yet to adopt it; see their status", late));
  print_line(
      options.json
          ? Json{{"version", version.value}, {"changed", !*was_in_force}, {"late", late}}.dump()
          : fmt::format("version {} {} in force", version, *was_in_force ? "was already" : "is"));
  return {};
}

}  // namespace toruscast::cli
