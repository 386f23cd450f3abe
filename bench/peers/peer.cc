#include "bench/peers/peer.h"

#include <csignal>

#include "lab/host/parallel.h"
#include "lab/host/resources.h"
#include "lab/run/cpu_meter.h"

namespace toruscast::lab {
namespace {

constexpr RunTime kPatience = 5s;
constexpr RunTime kCaughtUp = 100ms;

bool is_paused(const Scenario& scenario, NodeId node, RunTime at) {
  return std::ranges::any_of(scenario.faults_on(node),
                             [&](const Fault* fault) { return fault->during.contains(at); });
}

void inject_pauses(const Peer& peer, const Scenario& scenario, const RunClock& clock) {
  std::multimap<RunTime, NodeId> changes;
  for (const Fault& fault : scenario.faults) {
    for (NodeId node : fault.nodes) {
      changes.emplace(fault.during.from, node);
      if (fault.during.until != kNever) changes.emplace(fault.during.until, node);
    }
  }
  for (const auto& [at, node] : changes) {
    std::this_thread::sleep_until(clock.steady(at));
    ::kill(peer.pid(node), is_paused(scenario, node, at) ? SIGSTOP : SIGCONT);
  }
}

// Ends when all is delivered, when nothing has moved for a while, or when its time is up.
void drain(const Peer& peer, const Scenario& scenario, const RunClock& clock) {
  RunTime last_moved = clock.now();
  size_t last_owed = 0;
  const auto is_over = [&] {
    size_t owed = 0;
    for (NodeId node : all_nodes(scenario.shape)) {
      if (!is_paused(scenario, node, clock.now()))
        owed += scenario.messages.size() - peer.held(node);
    }
    if (std::exchange(last_owed, owed) != owed) last_moved = clock.now();
    return owed == 0 || clock.now() - last_moved > kPatience;
  };
  poll_until(is_over, scenario.longest_drain);
}

// A node has caught up when a message again takes it less than 100 ms, or when it has them all.
Outage outage_of(const Fault& fault, const Scenario& scenario, const Arrivals& arrivals) {
  Outage outage{fault.during.from, fault.during.until, fault.during.until};
  for (size_t i = 0; i < scenario.messages.size(); ++i) {
    if (arrivals.at(i) < outage.fault_ended) continue;
    outage.caught_up = arrivals.at(i);
    if (outage.caught_up == kNever) break;
    ++outage.messages_caught_up;
    if (outage.caught_up - scenario.messages[i].due < kCaughtUp) break;
  }
  return outage;
}

void tally_waits(const Peer& peer, const Scenario& scenario, RunTime ended, Report& report) {
  for (const Fault& fault : scenario.faults) {
    for (NodeId node : fault.nodes) {
      report.outages[node].push_back(outage_of(fault, scenario, peer.arrivals(node)));
      std::ranges::sort(report.outages[node], {}, &Outage::from);
    }
  }
  Waits waits(scenario.messages, report.outages, ended);
  for (NodeId node : all_nodes(scenario.shape)) waits.add(node, peer.arrivals(node));
  report.set_waits(waits);
}

// A message counts as acknowledged once some node has it on disk.
Result<> check_logs(const Peer& peer, const Scenario& scenario, RunTime ended, Report& report) {
  for (NodeId node : all_nodes(scenario.shape)) {
    report.acknowledged = std::max(report.acknowledged, peer.held(node));
  }
  std::mutex mutex;
  TRY(in_parallel(report.nodes, [&](size_t i) -> Result<> {
    const NodeId node(i);
    const Result<FloorLog::Found> found = peer.read_back(node);
    TRY(found);
    std::lock_guard lock(mutex);
    ++report.logs_checked;
    report.wrong.counts[size_t(Wrong::kOtherBytes)] += found->wrong;
    const size_t owed = is_paused(scenario, node, ended) ? peer.held(node) : report.acknowledged;
    report.missing += owed - std::min(owed, found->exact);
    return {};
  }));
  if (report.wrong.total() > 0) report.problems.push_back("a log holds what was not sent");
  if (report.missing > 0 || report.acknowledged < scenario.messages.size()) {
    report.problems.push_back("not every healthy node had every message when the run ended");
  }
  return {};
}

}  // namespace

bool poll_until(const std::function<bool()>& done, Duration limit) {
  const Time deadline = std::chrono::steady_clock::now() + limit;
  for (; !done(); std::this_thread::sleep_for(10ms)) {
    if (std::chrono::steady_clock::now() > deadline) return false;
  }
  return true;
}

Result<Report> run_peer(Peer& peer, const Scenario& scenario, const Folder& folder,
                        const RunOptions& options) {
  for (const Fault& fault : scenario.faults) {
    if (fault.kind == Fault::kPause) continue;
    return fail("a peer can be paused, and no more; take out the {} fault", fault.name());
  }
  const Result<Fd> lock = folder.lock();
  TRY(lock);
  TRY(folder.clear());
  const std::vector<NodeId> nodes = all_nodes(scenario.shape);
  TRY(check_resources({.descriptors = 2 * nodes.size() + 64,
                       .threads = 8 * nodes.size(),
                       .memory_bytes = nodes.size() * 32 * MiB,
                       .disk_bytes = nodes.size() * FloorLog::bytes_for(scenario.messages,
                                                                        scenario.log.retain_bytes)},
                      folder.root()));
  for (NodeId node : nodes) {
    std::error_code shown_by_start;
    std::filesystem::create_directories(folder.data(node), shown_by_start);
  }
  options.say(fmt::format("starting {} nodes", nodes.size()));
  TRY(peer.start());
  settle_disk(folder.root());

  options.say(fmt::format("sending for {:.1f} s", to_seconds(scenario.duration)));
  Report report{.nodes = nodes.size()};
  RunClock clock;
  clock.start_in(300ms);
  peer.play(clock);
  CpuMeter meter(scenario, nodes, options.from, clock,
                 [&](NodeId node) { return cpu_time(peer.pid(node)); });
  inject_pauses(peer, scenario, clock);
  std::this_thread::sleep_until(clock.steady(scenario.last_event()));
  report.cpu_cores = meter.cores();
  drain(peer, scenario, clock);
  const RunTime ended = clock.now();
  report.drain = ended - scenario.last_event();
  for (NodeId node : nodes) {
    report.max_rss_bytes = std::max(report.max_rss_bytes, peak_rss_bytes(peer.pid(node)));
    report.max_pss_bytes = std::max(report.max_pss_bytes, pss_bytes(peer.pid(node)));
  }

  options.say(fmt::format("checking {} logs against what was sent", nodes.size()));
  TRY(peer.stop());
  tally_waits(peer, scenario, ended, report);
  TRY(check_logs(peer, scenario, ended, report));
  TRY(folder.clear());
  return report;
}

}  // namespace toruscast::lab
