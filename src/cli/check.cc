#include <set>

#include "base/force_advice.h"
#include "cli/commands.h"
#include "cli/quorum_status.h"
#include "cli/survey.h"
#include "command/output.h"
#include "torus/sentinels.h"
#include "toruscast/client.h"

namespace toruscast::cli {
namespace {

using rollcall::Condition;

// The worst of what has been found; of equals, the first.
struct Judgement {
  enum Level { kOk, kWarning, kCritical, kUnknown = kCheckUnknown };

  void worsen(Level found, std::string why) {
    if (found > level) *this = {found, std::move(why)};
  }

  Level level;
  std::string reason;
};
using enum Judgement::Level;

void judge_sources(const NodeStatus& node, const CheckOptions& options, Judgement& judgement) {
  for (const Json& source : node.json.at("sources")) {
    const std::string name = "source " + text(source, "source");
    if (source.at("alarm") != "") judgement.worsen(kCritical, name + ": " + text(source, "alarm"));
    if (source.at("stall") != "" && node.is_controller_of(source)) {
      judgement.worsen(kCritical, text(source, "stall"));
    }
    // A node that is ready on a stuck stream has all of it that has settled. So has one that waits
    // for a stranded entry, though it cannot know that.
    const bool is_excused = options.ignore_stalled_streams &&
                            (source.at("state") == "ready" || source.value("stranded", false));
    if (source.at("stuck_ms") > 0 && !is_excused) {
      const Json& awaited = source.at("waiting_for");
      judgement.worsen(kCritical, fmt::format("{} has been stuck for {}: {}", name,
                                              roughly(source.at("stuck_ms")),
                                              awaited.is_null() ? "no tree brings its next entry"
                                                                : text(awaited, "reason")));
    }
    if (!source.at("outvoted_lately").empty()) {
      judgement.worsen(kWarning, fmt::format("forged copies of {} were outvoted; `toruscast torus` "
                                             "on a controller traces them",
                                             name));
    }
  }
}

// A failure may be the order's own fault, and then every node has it, so it is only a warning.
void judge_appliers(const NodeStatus& node, Judgement& judgement) {
  for (const Json& applier : node.json.at("appliers")) {
    const std::string state = text(applier, "state");
    if (state == "well" || state == "starting") continue;
    judgement.worsen(
        state == "failing" ? kWarning : kCritical,
        fmt::format("the apply of {} with the cursor {} is {}: {}", text(applier, "topic"),
                    text(applier, "name"), state, text(applier, "detail")));
  }
}

std::string name_of_link(const NodeStatus& node, const Json& link) {
  return fmt::format("link {} to {}", text(link, "port"), node.name(link, "neighbour"));
}

std::string describe_damage(const NodeStatus& node, const Json& link) {
  return fmt::format("{} corrupts, and has brought {} damaged records", name_of_link(node, link),
                     text(link, "damaged_records"));
}

std::vector<std::string> faulty_links(const NodeStatus& node) {
  std::vector<std::string> phrases;
  for (const Json& link : node.json.at("links")) {
    if (link.value("damaged_lately", false)) {
      phrases.push_back(describe_damage(node, link));
    } else if (link.at("up") == false) {
      phrases.push_back(name_of_link(node, link) + " is down: " + text(link, "problem"));
    }
  }
  return phrases;
}

// It tells of what is wrong nearby, which is no reason to take this node out of service.
std::string describe_fit_node(const NodeStatus& node) {
  std::vector<std::string> notes = faulty_links(node);
  for (const Json& source : node.json.at("sources")) {
    if (source.at("stall") != "") notes.push_back(text(source, "stall"));
  }
  // Nothing is left to repair after a gap that `apply` was told to accept, so it is no warning.
  std::map<std::string, uint64_t> skipped;
  for (const Json& applier : node.json.at("appliers"))
    skipped[text(applier, "topic")] = applier.value("topic_skipped", uint64_t{0});
  for (const auto& [topic, count] : skipped) {
    if (count > 0)
      notes.push_back(
          fmt::format("the apply of {} has passed over {} messages in gaps", topic, count));
  }
  if (!notes.empty()) return fmt::format("ready, though {}", fmt::join(notes, "; "));
  return fmt::format("ready, with all {} links up", node.json.at("links").size());
}

Judgement judge_node(const NodeStatus& node, const CheckOptions& options) {
  const Json& status = node.json;
  Judgement judgement{kOk, describe_fit_node(node)};
  const std::string state = text(status, "state") + ": " + text(status, "reason");
  if (status.at("state") != "ready" && status.at("state") != "catching-up") {
    judgement.worsen(kCritical, state);
  }
  if (const Json& log = status.at("log"); log.value("disk_full", false)) {
    judgement.worsen(kCritical, "the disk is full: free some space");
  } else if (log.at("disk_hangs") == true) {
    judgement.worsen(kCritical, "the disk has hung for " + roughly(log.at("disk_wait_ms")));
  }
  const QuorumStatus quorum(node);
  if (quorum.is_forced()) judgement.worsen(kWarning, quorum.advice());
  if (const std::string left = node.time_left(); !left.empty()) {
    judgement.worsen(kWarning, left + "; " + state);
  }
  const std::vector<std::string> faulty = faulty_links(node);
  if (!faulty.empty() && (options.links || status.at("budget_left_after_lies") < 0))
    judgement.worsen(kWarning, faulty.front());
  judge_sources(node, options, judgement);
  std::vector<std::string> to_mend;
  for (const Json& link : status.at("links")) {
    if (link.at("up") == true && link.at("bad_frames_lately") == true) {
      const std::string what =
          name_of_link(node, link) + " brings frames that no healthy node sends";
      judgement.worsen(kWarning, what);
      to_mend.push_back(what);
    }
    if (link.value("damaged_lately", false)) to_mend.push_back(describe_damage(node, link));
  }
  if (status.at("budget_left_after_lies") < 0) {
    judgement.worsen(kCritical, "more faults than the budget; " + judgement.reason);
  }
  if (status.at("state") != "ready") judgement.worsen(kWarning, state);
  // A thin quorum is the whole torus's trouble, and no reason to take this node out of service.
  if (quorum.is_lost()) {
    judgement.worsen(kWarning, quorum.advice());
  } else if (quorum.is_thin()) {
    warn(quorum.summary());
  }
  judge_appliers(node, judgement);
  if (const std::string crawl = node.crawl(); !crawl.empty()) judgement.worsen(kWarning, crawl);
  if (const std::string how = node.held_back(); !how.empty()) {
    // A burst may wait for a moment although nothing is wrong.
    if (status.at("back_pressure").at("held_back_by").empty()) {
      judgement.reason += "; publishers are held back " + how;
    } else {
      judgement.worsen(kWarning, "publishers are held back " + how);
    }
  }
  if (const std::string slow = node.slow_nodes(); !slow.empty()) judgement.worsen(kWarning, slow);
  if (status.at("log").at("has_holes") == true) {
    judgement.worsen(kWarning, "the log is damaged, and not yet repaired");
  }
  // A log that lacks only a stream's beginning is like any that has been trimmed.
  for (const Json& loss : status.at("log").at("lost")) {
    if (loss.at("first_seq") > 1) judgement.worsen(kWarning, node.lost_messages());
  }
  // The node is well again, so these do not take it out of service.
  if (const std::string gaps = node.gaps(); !gaps.empty()) judgement.reason += "; " + gaps;
  if (const std::string missing = node.missing_state(); !missing.empty()) {
    judgement.worsen(kWarning, missing);
  }
  if (const std::string withheld = node.withheld_state(); !withheld.empty()) {
    judgement.worsen(kWarning, withheld);
  }
  for (const Json& owner : status.value("owners", Json::array())) {
    if (owner.at("source").is_null())
      judgement.worsen(kWarning,
                       text(owner, "topic") + " has no owner: " + text(owner, "obstacle"));
  }
  if (const std::string problem = text(status.at("large_values"), "problem"); !problem.empty()) {
    judgement.worsen(kWarning, problem);
  }
  if (const std::string problem = text(status.at("manifest"), "problem"); !problem.empty()) {
    judgement.worsen(kWarning, problem);
  }
  if (status.at("log").at("limited_by_disk") == true) judgement.worsen(kWarning, kLimitedByDisk);
  // Another trouble may last, and must not hide a link that somebody has to look at.
  for (const std::string& link : to_mend) {
    if (judgement.reason.find(link) == std::string::npos) judgement.reason += "; " + link;
  }
  return judgement;
}

// A roll call does not tell why a stream has stalled, so the advice has a condition.
void advise_on_stalls(const NodeStatus& node, const rollcall::Findings& findings,
                      std::vector<std::string>& phrases) {
  for (const Json& source : node.json.at("sources")) {
    const NodeId root(source.at("node").get<uint32_t>());
    if (source.at("removed") == true || std::ranges::count(findings.stalled_streams, root) == 0)
      continue;
    bool has_sound_neighbours = true;
    for (Port port; port.value < node.shape.links(); ++port) {
      has_sound_neighbours &=
          findings.conditions[node.shape.neighbour(root, port).value] == Condition::kHealthy;
    }
    if (has_sound_neighbours && findings.conditions[root.value] == Condition::kLagging) {
      phrases.push_back(
          fmt::format("the status of {} says what it waits for", node.hosts.name(root)));
      continue;
    }
    phrases.push_back(fmt::format("if the neighbours of {} cannot all be brought up, see {}",
                                  node.hosts.name(root),
                                  force_advice(Source(source.at("source").get<uint32_t>()))));
  }
}

Judgement judge_torus(const NodeStatus& node, const rollcall::Findings& findings) {
  std::vector<std::string> phrases = describe(findings, node.hosts);
  advise_on_stalls(node, findings, phrases);
  const QuorumStatus quorum(node);
  if (quorum.is_thin()) phrases.push_back(quorum.advice());
  if (const std::string change = quorum.unfinished_change(); !change.empty())
    phrases.push_back(change);
  bool is_an_owner_down = false;
  for (const auto& [topic, is_down] : find_owners_down(node, findings)) {
    if (is_down) phrases.push_back(printable(topic) + " cannot be changed, for its owner is down");
    is_an_owner_down |= is_down;
  }
  if (phrases.empty()) return {kOk, fmt::format("all {} nodes are well", node.shape.nodes())};
  // A controller that is cut off hears of nobody who is stuck, so its own links count too.
  const bool grave = (quorum.is_lost() && !quorum.is_forced()) || !findings.alarms.empty() ||
                     findings.blame.beyond_budget || is_an_owner_down ||
                     !findings.nodes_that_are(Condition::kStuck).empty() ||
                     findings.outage.usable_links(node.shape, node.self) < node.shape.majority();
  return {grave ? kCritical : kWarning, fmt::format("{}", fmt::join(phrases, "; "))};
}

// Whether too few sentinels would be left for any node to be ready. A sentinel that is stuck counts
// as working for some seconds, until it has fallen behind.
bool loses_quorum(const NodeStatus& node, const rollcall::Findings& findings,
                  const std::vector<NodeId>& leaving) {
  const QuorumStatus quorum(node);
  const size_t left = std::ranges::count_if(sentinels_of(node.shape), [&](NodeId sentinel) {
    return quorum.works(sentinel) && findings.conditions[sentinel.value] < Condition::kStuck &&
           !std::ranges::binary_search(leaving, sentinel);
  });
  return left < sentinel_quorum(node.shape);
}

// On top of what is wrong already.
Judgement judge_without(const NodeStatus& node, const rollcall::Findings& findings,
                        const std::vector<NodeId>& leaving) {
  rollcall::Outage outage = findings.outage;
  for (const NodeId gone : leaving) outage.gone[gone.value] = true;
  const std::string without = "without " + node.hosts.fold(leaving);
  Judgement judgement{kOk, without + " no other node would stall"};
  const std::string all_clear = judgement.reason;
  if (loses_quorum(node, findings, leaving)) {
    judgement.worsen(kWarning, all_clear +
                                   ", but too few sentinels would be left for a quorum. No node "
                                   "would be ready, and no publish would be acknowledged");
  }

  std::set<NodeId> stalled;
  for (const Json& source : node.json.at("sources")) {
    if (source.at("removed") == true) continue;
    const NodeId root(source.at("node").get<uint32_t>());
    const std::string but =
        fmt::format("{}, but the controller {}", all_clear, node.hosts.name(root));
    if (std::ranges::binary_search(leaving, root)) {
      judgement.worsen(kWarning, but + " is among them");
      continue;
    }
    stalled.merge(findings.stalled_without(node.shape, root, leaving));
    const Condition condition = findings.conditions[root.value];
    if (condition == Condition::kDead || condition == Condition::kSilent) continue;
    if (outage.usable_links(node.shape, root) <
        node.shape.restart_quorum(node.json.at("fault_budget"))) {
      judgement.worsen(kWarning, but + " might not recover from a restart");
    }
  }
  if (!findings.nodes_that_are(Condition::kSuspect).empty()) {
    judgement.worsen(kWarning, all_clear + ", leaving aside a liar that is not yet traced");
  }
  std::vector<NodeId> silent = findings.nodes_that_are(Condition::kSilent);
  std::erase_if(silent, [&](NodeId one) { return std::ranges::binary_search(leaving, one); });
  if (!silent.empty()) {
    judgement.worsen(kWarning, fmt::format("{}, leaving aside {}, which cannot be heard", all_clear,
                                           node.hosts.fold(silent)));
  }
  if (stalled.empty()) return judgement;
  const std::vector<std::string> already = describe(findings, node.hosts);
  return {kCritical, fmt::format("{}, {} would stall{}{}", without,
                                 node.hosts.fold({stalled.begin(), stalled.end()}),
                                 already.empty() ? "" : "; already ", fmt::join(already, "; "))};
}

// It is a risk of the config and not a fault, so it leaves the verdict as it is.
void warn_of_short_retention(const NodeStatus& node) {
  constexpr uint64_t kRebootMs = 60'000;
  const uint64_t least_ms = node.json.at("log").at("least_retention_ms");
  if (least_ms >= kRebootMs) return;
  warn(
      fmt::format("at the controllers' full rates the log may keep only {} of history, and a node "
                  "that is away for longer misses messages. Lower the rates; see rate-limits.md",
                  roughly(least_ms)));
}

Judgement judge(const CheckOptions& options) {
  const bool only_this_node = !options.torus && !options.without;
  try {
    const NodeStatus node(options.socket);
    warn_of_short_retention(node);
    if (node.json.at("log").at("volatile") == true) warn(kVolatileLog);
    if (only_this_node) return judge_node(node, options);
    if (options.torus) return judge_torus(node, survey(options.socket, node, options.timeout_s));
    const auto leaving = node.hosts.resolve(*options.without);
    if (!leaving) return {kUnknown, leaving.error()};
    return judge_without(node, survey(options.socket, node, options.timeout_s), *leaving);
  } catch (const client::Error& error) {
    return {only_this_node ? kCritical : kUnknown, error.what()};
  } catch (const Json::out_of_range&) {
    return {kUnknown, kOtherRelease};
  } catch (const std::exception& error) {
    return {kUnknown, error.what()};
  }
}

}  // namespace

Result<> check(const CheckOptions& options) {
  constexpr std::array kNames{"OK", "WARNING", "CRITICAL", "UNKNOWN"};
  auto [level, reason] = judge(options);
  std::ranges::replace(reason, '|', '/');  // Nagios would take the rest for performance data
  print_line(fmt::format("TORUSCAST {}: {}", kNames[level], printable(reason)));
  std::exit(flush_output() ? level : kUnknown);
}

}  // namespace toruscast::cli
