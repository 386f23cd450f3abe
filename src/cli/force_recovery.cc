#include <thread>

#include "base/force_advice.h"
#include "cli/commands.h"
#include "cli/remote_shell.h"
#include "command/node_status.h"
#include "command/output.h"
#include "toruscast/client.h"

namespace toruscast::cli {
namespace {

// Nothing is forwarded, or a compromised neighbour could use the operator's agent on the others.
constexpr const char* kDefaultRemoteShell = "ssh -a -x -o BatchMode=yes -o ConnectTimeout=5 --";
constexpr auto kStatusPollInterval = 50ms;
// Neighbours that have just been forced may be about to answer, so that no more consent is needed.
constexpr auto kPatienceBeforeForcing = 1s;
constexpr auto kTimeForLogin = 10s;

const Json* find_source(const NodeStatus& node, uint32_t source) {
  for (const Json& each : node.json.at("sources")) {
    if (each.at("source") == source) return &each;
  }
  return nullptr;
}

// Why this node's part in the stream's restart is not over, or nothing if it is.
std::optional<std::string> obstacle_to_restart(const NodeStatus& node, const Json& source) {
  if (source.at("abstains") == true) return text(source, "stall");
  const bool is_restarting =
      node.is_controller_of(source) &&
      (node.json.at("state") == "recovering" || node.json.at("state") == "forked");
  return is_restarting ? std::optional(text(node.json, "reason")) : std::nullopt;
}

// Returns whether it had to force the node. It gives no consent to do without the sentinels or to
// trust a receipt, since those are other risks.
Result<bool> force_if_stalled(const ForceRecoveryOptions& options) {
  const Time deadline = after_seconds(options.timeout_s);
  const std::string advice = force_advice(Source(*options.source));
  std::optional<Time> advised_since;
  std::optional<std::string> refusal;
  for (bool forced = false;; std::this_thread::sleep_for(kStatusPollInterval)) {
    const NodeStatus node(options.socket);
    const Json* source = find_source(node, *options.source);
    if (!source) return fail("this node's config has no source {}", *options.source);
    const std::optional<std::string> obstacle = obstacle_to_restart(node, *source);
    if (!obstacle) return forced;
    const Time now = std::chrono::steady_clock::now();
    if (now >= deadline) {
      return forced ? fail("forced, but still waits: {}", *obstacle)
                    : fail("not forced: {}", refusal.value_or(*obstacle));
    }
    if (forced || obstacle->find(advice) == std::string::npos) continue;
    advised_since = advised_since.value_or(now);
    if (now < *advised_since + kPatienceBeforeForcing) continue;
    try {
      client::force_recovery_of(options.socket, *options.source);
      forced = true;
    } catch (const client::Error& error) {
      refusal = error.what();  // It may pass, as it does between two rounds of a recovery.
    }
  }
}

// Each host takes the consent from its own socket, so no node can give it in another's name.
Result<> force_everywhere(const ForceRecoveryOptions& options) {
  const NodeStatus node(options.socket);
  const Json* source = find_source(node, *options.source);
  if (!source) return fail("this node's config has no source {}", *options.source);
  if (!options.remote_shell && node.json.value("hosts", "").empty())
    return fail("this cluster has no host names; give --rsh a command that takes a node's id");

  const NodeId controller(source->at("node").get<uint32_t>());
  std::vector<std::string> hosts;
  for (Port port; port.value < node.shape.links(); ++port)
    hosts.push_back(node.hosts.name(node.shape.neighbour(controller, port)));
  hosts.push_back(node.hosts.name(controller));
  const auto outcomes =
      run_on_hosts(options.remote_shell.value_or(kDefaultRemoteShell), hosts,
                   {"toruscast", "force-recovery", "--socket", options.socket, "--source",
                    std::to_string(*options.source), "--if-stalled", "--timeout",
                    std::to_string(options.timeout_s), "--accept-risk"},
                   std::chrono::seconds(std::lround(options.timeout_s)) + kTimeForLogin);
  TRY(outcomes);

  for (size_t i = 0; i < hosts.size(); ++i) {
    const auto& [succeeded, line] = (*outcomes)[i];
    print_line(options.json
                   ? Json{{"host", hosts[i]}, {"recovered", succeeded}, {"detail", line}}.dump(
                         -1, ' ', false, Json::error_handler_t::replace)
                   : fmt::format("{}: {}", hosts[i], line));
  }
  if (!outcomes->back().succeeded) return fail("the controller {} has not recovered", hosts.back());
  const size_t voting = std::ranges::count_if(*outcomes, &RemoteOutcome::succeeded) - 1;
  if (voting < node.shape.majority())
    return fail("only {} neighbours of {} are known to have recovered", voting, hosts.back());
  return {};
}

}  // namespace

Result<> force_recovery(const ForceRecoveryOptions& options) {
  if (!options.accept_risk) {
    return fail("nothing was done. {}\nTo go ahead, add --accept-risk.", kForceRecoveryRisk);
  }
  if (options.everywhere) return force_everywhere(options);
  if (options.if_stalled) {
    const Result<bool> forced = force_if_stalled(options);
    TRY(forced);
    print_line(options.json ? Json{{"forced", *forced}}.dump()
               : *forced    ? "forced, for this start only, and recovered"
                            : "needed no force");
    return {};
  }
  options.source ? client::force_recovery_of(options.socket, *options.source)
                 : client::force_recovery(options.socket);
  print_line(options.json ? R"({"forced":true})"
                          : "recovering with the nodes that have answered, for this start only");
  return {};
}

}  // namespace toruscast::cli
