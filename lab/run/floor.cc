#include <pthread.h>
#include <sys/prctl.h>

#include <deque>
#include <latch>

#include "lab/host/parallel.h"
#include "lab/host/resources.h"
#include "lab/load/payloads.h"
#include "lab/run/cpu_meter.h"
#include "lab/run/floor_log.h"
#include "lab/run/run.h"

namespace toruscast::lab {
namespace {

// One node, which has each message in hand the moment it is due.
struct Writer {
  Writer(const Scenario& scenario, NodeId id, ByteSpan pool)
      : node(id), log(scenario.messages, pool), arrivals(scenario.messages.size()) {}

  NodeId node;
  FloorLog log;
  Arrivals arrivals;
  size_t written = 0;
  Result<> outcome;
  clockid_t cpu_clock{};
  std::jthread thread;
};

Result<> write_all(const Scenario& scenario, const RunClock& clock, Writer& writer) {
  ::prctl(PR_SET_TIMERSLACK, 1);
  // In a run, a rogue or a flooder goes on writing its log, and a node under another fault does
  // not.
  std::vector<const Fault*> stops = scenario.faults_on(writer.node);
  std::erase_if(stops, [](const Fault* fault) { return fault->is_rogue() || fault->floods(); });
  const std::vector<Planned>& messages = scenario.messages;
  const auto is_away = [&](size_t i) {
    return std::ranges::any_of(
        stops, [&](auto* fault) { return fault->during.contains(messages[i].due); });
  };

  std::vector<size_t> group;
  for (size_t next = 0; next < messages.size(); group.clear()) {
    std::this_thread::sleep_until(clock.steady(messages[next].due));
    for (const RunTime now = clock.now(); next < messages.size() && messages[next].due <= now;
         ++next) {
      if (is_away(next)) continue;
      if (!writer.log.add(next)) break;
      group.push_back(next);
    }
    if (group.empty()) continue;
    TRY(writer.log.commit());
    const RunTime durable = clock.now();
    for (size_t message : group) writer.arrivals.note(message, durable);
    writer.written += group.size();
    if (durable > scenario.duration + scenario.longest_drain) break;
  }
  return {};
}

void play(const Scenario& scenario, const RunOptions& options, std::deque<Writer>& writers,
          Report& report) {
  RunClock clock;
  clock.start_in(300ms + 100us * writers.size());
  // A thread's CPU clock goes when the thread does, so all stay until they have been measured.
  std::latch measured(1);
  for (Writer& writer : writers) {
    writer.thread = std::jthread([&] {
      writer.outcome = write_all(scenario, clock, writer);
      measured.wait();
    });
    ::pthread_getcpuclockid(writer.thread.native_handle(), &writer.cpu_clock);
  }
  report.cpu_cores =
      CpuMeter(scenario, all_nodes(scenario.shape), options.from, clock, [&](NodeId node) {
        return read_cpu_clock(writers[node.value].cpu_clock);
      }).cores();
  measured.count_down();
  for (Writer& writer : writers) writer.thread.join();
  report.drain = std::max(clock.now() - scenario.duration, 0us);
  report.max_rss_bytes = peak_rss_bytes(::getpid()) / writers.size();
  report.max_pss_bytes = pss_bytes(::getpid()) / writers.size();

  Waits waits(scenario.messages, planned_outages(scenario), clock.now());
  for (const Writer& writer : writers) waits.add(writer.node, writer.arrivals);
  report.set_waits(waits);
}

Result<> check(const Scenario& scenario, std::deque<Writer>& writers, Report& report) {
  std::mutex mutex;
  TRY(in_parallel(writers.size(), [&](size_t i) -> Result<> {
    TRY(writers[i].outcome);
    const Result<FloorLog::Found> found = writers[i].log.read_back();
    TRY(found);
    const bool healthy = scenario.faults_on(writers[i].node).empty();
    std::lock_guard lock(mutex);
    ++report.logs_checked;
    report.wrong.counts[size_t(Wrong::kOtherBytes)] += found->wrong;
    report.missing += (healthy ? scenario.messages.size() : writers[i].written) - found->exact;
    return {};
  }));
  if (report.wrong.total() + report.missing > 0) {
    report.problems.push_back("the disk does not hold every message");
  }
  return {};
}

}  // namespace

Outages planned_outages(const Scenario& scenario) {
  Outages outages;
  for (const Fault& fault : scenario.faults) {
    for (NodeId node : fault.nodes) {
      outages[node].push_back({fault.during.from, fault.during.until, fault.during.until});
    }
  }
  for (auto& [node, its_outages] : outages) std::ranges::sort(its_outages, {}, &Outage::from);
  return outages;
}

Result<Report> run_floor(const Scenario& scenario, const Folder& folder,
                         const RunOptions& options) {
  const Result<Fd> lock = folder.lock();
  TRY(lock);
  TRY(folder.clear());
  const size_t nodes = scenario.shape.nodes();
  TRY(check_resources({.descriptors = nodes + 64,
                       .threads = nodes,
                       .memory_bytes = nodes * (3 * MiB + 8 * scenario.messages.size()),
                       .disk_bytes = nodes * FloorLog::bytes_for(scenario.messages)},
                      folder.root()));

  Bytes pool(FloorLog::kPoolBytes);
  Payloads().fill(0, pool);
  std::deque<Writer> writers;
  for (NodeId node : all_nodes(scenario.shape)) writers.emplace_back(scenario, node, pool);
  options.say(fmt::format("preparing {} logs", nodes));
  TRY(in_parallel(nodes, [&](size_t i) {
    std::error_code shown_by_create;
    std::filesystem::create_directories(folder.data(writers[i].node), shown_by_create);
    return writers[i].log.create(folder.data(writers[i].node) / "floor.log");
  }));
  settle_disk(folder.root());

  options.say(fmt::format("writing for {:.1f} s", to_seconds(scenario.duration)));
  Report report{.floor = true,
                .nodes = nodes,
                .acknowledged = scenario.messages.size(),
                .payload_bytes = nodes * scenario.payload_bytes()};
  play(scenario, options, writers, report);
  options.say(fmt::format("reading {} logs back", nodes));
  TRY(check(scenario, writers, report));
  TRY(folder.clear());  // no other program can read these logs
  return report;
}

}  // namespace toruscast::lab
