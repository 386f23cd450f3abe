#include "cli/commands.h"
#include "cli/quorum_status.h"
#include "command/node_status.h"
#include "command/output.h"
#include "toruscast/client.h"

namespace toruscast::cli {
namespace {

std::string mebibytes(const Json& object, const char* name) {
  return fmt::format("{:.1f} MiB", object.at(name).get<double>() / MiB);
}

std::string meaning_of_budget(const Json& status) {
  const int left = status.at("budget_left_after_lies");
  const std::string lies =
      left == status.at("budget_left") ? "" : fmt::format(", and {} after recent lies", left);
  if (left < 0) return lies + ": this node may stall";
  const bool spent = left == 0 && status.at("fault_budget") > 0;
  return spent ? lies + ": one more fault may stall this node" : lies;
}

void print_summary(const NodeStatus& node) {
  const Json& status = node.json;
  const std::string reason = text(status, "reason");
  fmt::print("node {} of {} ({}, epoch {}){}: {}{}{}\n", node.name(status, "node"),
             text(status, "cluster"), text(status, "shape"), text(status, "epoch"),
             status.at("controller") == true ? ", a controller" : "", text(status, "state"),
             reason.empty() ? "" : ": ", reason);
  if (const std::string left = node.time_left(); !left.empty()) fmt::print("  {}\n", left);
  const Json& manifest = status.at("manifest");
  fmt::print("release {}, manifest version {}, level {} of {}\n", text(status, "release"),
             text(manifest, "version"), text(manifest, "level"), text(status, "highest_level"));
  if (manifest.at("problem") != "") fmt::print("  {}\n", text(manifest, "problem"));
  fmt::print("{} trees, majority {}, fault budget {} with {} left here{}\n", text(status, "trees"),
             text(status, "majority"), text(status, "fault_budget"), text(status, "budget_left"),
             meaning_of_budget(status));
  fmt::print("{}\n", QuorumStatus(node).advice());
  const Json& log = status.at("log");
  fmt::print("log {}{}, tallies {}\n", mebibytes(log, "disk_bytes"),
             log.at("has_holes") == true ? " and under repair" : "",
             mebibytes(status, "tally_bytes"));
  fmt::print("  keeps at least {} of history, whatever the controllers send\n",
             roughly(log.at("least_retention_ms")));
  if (log.value("protected_share_bytes", uint64_t{0}) > 0) {
    fmt::print("  and ten minutes of each controller that has sent under {} in them\n",
               mebibytes(log, "protected_share_bytes"));
  }
  if (log.at("limited_by_disk") == true) fmt::print("  but {}\n", kLimitedByDisk);
  if (const std::string missing = node.missing_state(); !missing.empty())
    fmt::print("  {}\n", missing);
  if (const std::string withheld = node.withheld_state(); !withheld.empty())
    fmt::print("  {}\n", withheld);
  if (log.at("volatile") == true) fmt::print("  {}\n", kVolatileLog);
  fmt::print("  scrub: {} read, {} passes complete; {} damaged entries found, {} damaged files\n",
             mebibytes(log, "scrubbed_bytes"), text(log, "scrub_passes"),
             text(log, "damaged_entries"), text(log, "damaged_segments"));
  if (const std::string lost = node.lost_messages(); !lost.empty()) fmt::print("  {}\n", lost);
  if (const std::string gaps = node.gaps(); !gaps.empty()) fmt::print("  {}\n", gaps);
  for (const Json& finding : log.at("findings")) {
    fmt::print("  found: {}\n", printable(finding.get<std::string>()));
  }
}

void print_back_pressure(const NodeStatus& node) {
  const Json pressure = node.json.value("back_pressure", Json());
  if (pressure.is_null()) return;
  if (const std::string crawl = node.crawl(); !crawl.empty()) {
    fmt::print("CRAWLING: {}\n", crawl);
  } else if (const Json slow = node.json.value("slow_neighbours", Json()); !slow.empty()) {
    fmt::print("slow neighbours: {}\n", node.names(slow));
  }
  if (const std::string how = node.held_back(); !how.empty()) {
    fmt::print("publishers are HELD BACK, {}; for {} since the start\n", how,
               roughly(pressure.at("held_back_ms")));
    if (const Json& away = pressure.at("left_out"); !away.empty())
      fmt::print("  not waiting for {}, which are away or catching up\n", node.names(away));
  }
  if (const std::string slow = node.slow_nodes(); !slow.empty()) fmt::print("{}\n", slow);
  if (const Json slow = pressure.value("falling_behind", Json()); !slow.empty()) {
    fmt::print("not waiting for {}, which cannot take the load and may fall past retention\n",
               node.names(slow));
  }
}

std::string link_state(const Json& link, const Json& sources) {
  const bool corrupts = link.value("damaged_lately", false);
  if (link.at("up") == false)
    return (corrupts ? "down, and the cable corrupts: " : "down: ") + text(link, "problem");
  if (corrupts) return "up, but the cable corrupts";
  if (link.at("bad_frames_lately") == true) return "up, but the neighbour breaks the protocol";
  for (const Json& source : sources) {
    for (const Json& port : source.at("outvoted_lately")) {
      if (port == link.at("port")) return "up, with forgeries from somewhere upstream";
    }
  }
  return "up";
}

void print_links(const NodeStatus& node) {
  constexpr std::string_view kRow = "{:<4} {:>12} {:>12} {:>10} {:>9} {:>10} {:>8}  {}\n";
  fmt::print("\n");
  fmt::print(kRow, "link", "neighbour", "received", "copies", "outvoted", "bad frames", "damaged",
             "state");
  for (const Json& link : node.json.at("links")) {
    fmt::print(kRow, text(link, "port"), node.name(link, "neighbour"),
               mebibytes(link, "bytes_received"), text(link, "copies"), text(link, "bad_copies"),
               text(link, "bad_frames"), link.value("damaged_records", uint64_t{0}),
               link_state(link, node.json.at("sources")));
  }
}

std::string activity(const Json& source) {
  const std::string word = text(source, "activity");
  if (source.at("state") == "behind-retention") return "STUCK behind the neighbours' retention";
  if (source.at("state") == "forked") return "FORKED: it has delivered past a revocation";
  if (word == "stuck") return "STUCK for " + roughly(source.at("stuck_ms"));
  if (word == "unheard") return "too few sentinels confirm where it ends";
  if (word != "idle") return word;
  return source.at("idle_ms").is_null() ? "idle since this node started"
                                        : "idle for " + roughly(source.at("idle_ms"));
}

void print_undecided(const Json& undecided, const Json& links) {
  fmt::print("  seq {} undecided for {} ms: {}\n", text(undecided, "seq"),
             text(undecided, "age_ms"), text(undecided, "reason"));
  for (const Json& tree : undecided.at("trees")) {
    const bool is_down = std::any_of(links.begin(), links.end(), [&](const Json& link) {
      return link.at("port") == tree.at("port") && link.at("up") == false;
    });
    fmt::print("    tree {} by {} said {}{}\n", text(tree, "tree"), text(tree, "port"),
               tree.at("said").is_null() ? "nothing" : text(tree, "said").substr(0, 12),
               is_down ? "; the link is down" : "");
  }
}

void print_sources(const NodeStatus& node) {
  constexpr std::string_view kRow = "{:<6} {:>10} {:>12} {:>12} {:>10} {:>6}  {}\n";
  constexpr int kWorthTellingMs = 500;  // under load, something is always undecided for a moment
  fmt::print("\n");
  fmt::print(kRow, "source", "controller", "delivered", "settled", "undecided", "lag", "activity");
  for (const Json& source : node.json.at("sources")) {
    fmt::print(kRow, text(source, "source"), node.name(source, "node"), text(source, "delivered"),
               text(source, "settled"), text(source, "undecided"), text(source, "lag_entries"),
               activity(source));
    if (source.at("on_spares") == true) {
      fmt::print("  on spare trees: too many of its own paths to this node are cut or slow\n");
    }
    if (source.at("forgot") == true) {
      fmt::print(
          "  forgot: this node lost its promises to that controller with its disk, and counts as a "
          "fault until it has caught up with the other neighbours\n");
    }
    if (source.at("stall") != "") fmt::print("  STALLED: {}\n", text(source, "stall"));
    if (source.at("alarm") != "") fmt::print("  ALARM: {}\n", text(source, "alarm"));
    const Json& undecided = source.at("waiting_for");
    if (undecided.is_null() || undecided.at("age_ms") < kWorthTellingMs) continue;
    if (undecided.at("credible") == true) {
      print_undecided(undecided, node.json.at("links"));
    } else {
      fmt::print("  too few trees speak of seq {} to tell it from a liar's invention\n",
                 text(undecided, "seq"));
    }
  }
}

void print_owners(const NodeStatus& node) {
  const Json owners = node.json.value("owners", Json::array());
  if (!owners.empty()) fmt::print("\n{:<12} owner\n", "topic");
  for (const Json& owner : owners) {
    fmt::print("{:<12} {}\n", text(owner, "topic"),
               owner.at("source").is_null() ? "NONE: " + text(owner, "obstacle")
                                            : "source " + text(owner, "source"));
  }
}

void print_appliers(const NodeStatus& node) {
  constexpr std::string_view kRow = "{:<12} {:>9} {:>7} {:>8}  {:<8}  {}\n";
  if (node.json.at("appliers").empty()) return;
  fmt::print("\n");
  fmt::print(kRow, "apply of", "succeeded", "failed", "running", "state", "cursor");
  for (const Json& applier : node.json.at("appliers")) {
    fmt::print(kRow, text(applier, "topic"), text(applier, "succeeded"), text(applier, "failed"),
               text(applier, "running"), text(applier, "state"), text(applier, "name"));
    if (applier.at("detail") != "") fmt::print("  {}\n", text(applier, "detail"));
    if (applier.at("state") != "dead") continue;
    fmt::print("  start it again; if it is gone for good, run `toruscast forget-apply {}`\n",
               text(applier, "name"));
  }
}

}  // namespace

Result<> status(const StatusOptions& options) {
  if (options.json) {
    print_line(client::status(options.socket));
    return {};
  }
  const NodeStatus node(options.socket);
  print_summary(node);
  print_back_pressure(node);
  print_links(node);
  print_sources(node);
  print_owners(node);
  print_appliers(node);
  return {};
}

}  // namespace toruscast::cli
