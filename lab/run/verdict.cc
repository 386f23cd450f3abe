#include "lab/run/verdict.h"

#include <set>

#include "lab/check/read_log.h"
#include "lab/cluster/status.h"
#include "lab/host/parallel.h"
#include "lab/rogue/forger.h"

namespace toruscast::lab {
namespace {

// A controller that floods as well may have signed anything.
auto rivals_of_equivocators(const Scenario& scenario) {
  decltype(LogCheck::Leeway::rivals) rivals;
  for (NodeId node : scenario.controllers) {
    for (const Fault* fault : scenario.faults_on(node)) {
      if (!fault->equivocates() || scenario.strikes(node, &Fault::floods)) continue;
      rivals[Source(node.value)].insert(forged_order(scenario.gang(*fault)));
    }
  }
  return rivals;
}

}  // namespace

Result<> await_links(const Scenario& scenario, const Cluster& cluster, const Health& health) {
  std::set<Cable> still_faulty;
  std::set<NodeId> still_struck;  // on any machine
  for (const Fault& fault : scenario.faults) {
    if (fault.during.until != kNever) continue;
    still_faulty.insert(fault.cables.begin(), fault.cables.end());
    still_struck.insert(fault.nodes.begin(), fault.nodes.end());
  }
  const Time deadline = std::chrono::steady_clock::now() + 15s;
  return in_parallel(cluster.nodes().size(), [&](size_t i) -> Result<> {
    const NodeId node = cluster.nodes()[i];
    for (; cluster.can_answer(node) && !health.under_fault(node);
         std::this_thread::sleep_for(50ms)) {
      Result<NodeStatus> status = ask_status(cluster.folder().socket(node), 15s);
      if (!status) return fail("node {} does not answer: {}", node, status.error());
      std::erase_if(status->links_down, [&](NodeId other) {
        return still_struck.contains(other) || still_faulty.contains(cable_between(node, other));
      });
      if (status->links_down.empty()) break;
      if (std::chrono::steady_clock::now() > deadline) {
        return fail("link {}-{} is under no fault, and stays down", node, status->links_down[0]);
      }
    }
    return {};
  });
}

uint64_t sample_memory(const Scenario& scenario, const Cluster& cluster,
                       uint64_t (*measure)(pid_t)) {
  uint64_t most = 0;
  for (size_t i = 0; i < cluster.nodes().size(); i += 1 + (cluster.nodes().size() - 1) / 64) {
    const NodeId node = cluster.nodes()[i];
    if (!scenario.strikes(node, &Fault::is_rogue))
      most = std::max(most, measure(cluster.pid(node)));
  }
  return most;
}

size_t count_nodes_on_spares(const Scenario& scenario, const Cluster& cluster, const Health& health,
                             const RunClock& clock, std::stop_token stop) {
  std::set<NodeId> seen;
  for (const auto& [what, during, has_faults, fault_begins] : scenario.phases()) {
    if (!fault_begins || !clock.sleep_until((during.from + during.until) / 2, stop)) continue;
    for (NodeId node : cluster.nodes()) {
      if (stop.stop_requested() || health.under_fault(node)) continue;
      const Result<NodeStatus> status = ask_status(cluster.folder().socket(node), 200ms);
      if (status && status->on_spares) seen.insert(node);
    }
  }
  return seen.size();
}

bool may_skip(const Scenario& scenario, const Report& report, NodeId node) {
  return scenario.allows_skips || (scenario.may_trim_logs && report.emptied.contains(node));
}

void survey_nodes(const Scenario& scenario, const Cluster& cluster, const Bites& bites,
                  Report& report) {
  report.evidence = {
      {"chunks_dropped", bites.chunks_dropped}, {"chunks_corrupted", bites.chunks_corrupted},
      {"chunks_delayed", bites.chunks_delayed}, {"chunks_forged", bites.chunks_forged},
      {"cables_cut", bites.cables_cut},         {"bits_rotted", bites.bits_rotted}};
  std::mutex mutex;
  in_parallel(cluster.nodes().size(), [&](size_t i) -> Result<> {
    const NodeId node = cluster.nodes()[i];
    if (!cluster.can_answer(node) || scenario.strikes(node, &Fault::is_rogue)) return {};
    const NodeStatus status = ask_status(cluster.folder().socket(node), 5s).value_or(NodeStatus{});
    const uint64_t rss = peak_rss_bytes(cluster.pid(node));
    const uint64_t pss = pss_bytes(cluster.pid(node));

    std::lock_guard lock(mutex);
    report.max_rss_bytes = std::max(report.max_rss_bytes, rss);
    report.max_pss_bytes = std::max(report.max_pss_bytes, pss);
    report.link_bytes += status.bytes_received;
    report.log_bytes += status.log_bytes_committed;
    report.payload_bytes += status.payload_bytes_delivered;
    report.evidence["signature_checks"] += status.signature_checks;
    report.evidence["statements_checked"] += status.statements_checked;
    report.evidence["challenges"] += status.challenges;
    report.evidence["spare_copies"] += status.spare_copies;
    report.evidence["bad_copies"] += status.bad_copies;
    report.evidence["bad_frames"] += status.bad_frames;
    report.evidence["overdrafts"] += status.overdrafts;
    report.evidence["reconnects"] += status.reconnects;
    report.evidence["log_findings"] += status.log_findings;
    report.evidence["skips"] += status.skips;
    if (status.skips > 0 && !may_skip(scenario, report, node))
      report.evidence["skips_not_allowed"] += status.skips;
    report.evidence["links_down"] += status.links_down.size();
    report.evidence["held_back_ms"] += status.held_back_ms;
    report.evidence["undecided"] += status.undecided;
    return {};
  });
}

void check_logs(const Scenario& scenario, const Cluster& cluster, const Watcher& watcher,
                const Health& health, Ledger& ledger, const Payloads& payloads, Report& report) {
  std::mutex mutex;
  in_parallel(cluster.nodes().size(), [&](size_t i) -> Result<> {
    const NodeId node = cluster.nodes()[i];
    const bool healthy = !health.under_fault(node);
    const bool recovered = healthy && !health.catching_up().contains(node);
    const Watcher::Gaps& gaps = watcher.gaps(node);
    const LogCheck::Leeway leeway{
        .trimmed = scenario.may_trim_logs,
        .damaged = !recovered && scenario.strikes(node, &Fault::damages_disk),
        .rivals = rivals_of_equivocators(scenario),
        .skipped = may_skip(scenario, report, node) ? gaps.each : std::vector<Gap>()};
    LogCheck check(node, leeway, ledger, payloads);
    const Result<> read = read_log(cluster.folder().data(node), check);
    check.compare_with_shown(watcher.heads(node), gaps.each, watcher.first_heads(node));
    const std::map<Source, uint64_t> missing = check.missing();

    std::lock_guard lock(mutex);
    report.logs_checked += read.has_value();
    if (!read && !leeway.damaged) {
      report.problems.push_back(fmt::format("node {}'s log is unreadable: {}", node, read.error()));
    }
    if (scenario.strikes(node, &Fault::floods)) {
      report.evidence["flood_entries"] += check.own().entries;
      report.evidence["flood_bytes"] += check.own().bytes;
    }
    if (!healthy) return {};
    const bool is_emptied = report.emptied.contains(node);
    if (const uint64_t unshown = gaps.messages) {
      ++report.evidence["nodes_with_gaps"];
      report.evidence["gaps"] += gaps.each.size();
      report.evidence["messages_in_gaps"] += unshown;
      if (!report.outages.contains(node)) {
        report.evidence["gaps_without_a_fault"] += unshown;
      } else if (is_emptied) {
        report.youngest_skipped = std::min(gaps.youngest, report.youngest_skipped.value_or(kNever));
      }
    }
    if (const std::optional<RunTime> due = check.newest_trimmed(); due && !is_emptied) {
      const RunTime kept = scenario.duration - *due;
      report.least_retention = std::min(kept, report.least_retention.value_or(kept));
    }
    ++report.endings[check.unbroken_heads()];
    for (const auto& [source, count] : missing) {
      if (!health.under_fault(NodeId(source.value))) report.missing += count;
    }
    return {};
  });
  report.distinct_logs = report.endings.size();
  report.evidence["deliveries_compared"] = watcher.deliveries_compared();
}

void judge(const Scenario& scenario, const Ledger& ledger, const Health& health, const Waits& waits,
           Report& report) {
  report.set_waits(waits);
  report.acknowledged = ledger.acknowledged();
  report.wrong = ledger.charges();
  size_t turned_away = 0;
  for (size_t i = 0; i < scenario.messages.size(); ++i) {
    report.unsent += !ledger.was_sent(i);
    report.acknowledged_at.push_back(ledger.acknowledged_at(i));
    if (scenario.abandons_backlog && !ledger.was_sent(i)) continue;
    turned_away += ledger.owns(i) && !ledger.is_acknowledged(i) &&
                   !health.under_fault(NodeId(scenario.messages[i].source.value));
  }

  std::vector<std::string>& problems = report.problems;
  problems.insert(problems.end(), report.wrong.examples.begin(), report.wrong.examples.end());
  if (scenario.safe_only) return;
  if (report.missing > 0) {
    problems.push_back(fmt::format(
        "an acknowledged message is missing from a healthy node's log {} times", report.missing));
  }
  // Otherwise a trimmed log would hide that a node was passed over.
  const auto unshown = report.evidence.find("gaps_without_a_fault");
  if (unshown != report.evidence.end()) {
    problems.push_back(fmt::format(
        "nodes that had no fault gave their subscribers gaps of {} messages", unshown->second));
  }
  if (const auto skips = report.evidence.find("skips_not_allowed");
      skips != report.evidence.end()) {
    problems.push_back(
        fmt::format("nodes fell past retention, and skipped {} times", skips->second));
  }
  // What a log keeps varies by a segment or two, and is measured only at the end of the run.
  const RunTime kept = report.least_retention.value_or(scenario.duration);
  if (report.youngest_skipped && *report.youngest_skipped < kept * 2 / 3) {
    problems.push_back(fmt::format(
        "an emptied node gave up a message that was {:.1f} s old, though the logs keep {:.1f} s",
        to_seconds(*report.youngest_skipped), to_seconds(kept)));
  }
  if (turned_away > 0) {
    problems.push_back(
        fmt::format("healthy controllers left {} messages unacknowledged", turned_away));
  }
}

}  // namespace toruscast::lab
