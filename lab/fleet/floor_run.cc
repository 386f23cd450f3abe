#include "lab/fleet/floor_run.h"

#include "lab/fleet/floor_node.h"
#include "lab/host/parallel.h"
#include "lab/host/resources.h"
#include "lab/run/cpu_meter.h"

namespace toruscast::lab {
namespace {

constexpr RunTime kTick = 20ms;

class FloorRun {
 public:
  FloorRun(Venue& venue, const Roster& roster, const Scenario& scenario, const Folder& folder,
           const RunOptions& options, Books& books)
      : venue_(venue),
        roster_(roster),
        scenario_(scenario),
        folder_(folder),
        options_(options),
        books_(books) {}

  Result<Waits> go() {
    if (venue_.is_rejoining()) return fail("the floor cannot be rejoined");
    TRY(bring_up());
    play();
    TRY(in_parallel(ids_.size(), [&](size_t i) { return nodes_.at(ids_[i]).stop(); }));
    options_.say(fmt::format("reading {} logs back", ids_.size()));
    Waits waits(scenario_.messages, planned_outages(scenario_), clock_.now());
    for (const auto& [id, node] : nodes_) {
      waits.add(id, node.arrivals());
      account_for(id, node);
    }
    TRY(read_back());
    TRY(folder_.clear());  // no other program can read these logs
    return waits;
  }

 private:
  Result<> bring_up() {
    const Time began = std::chrono::steady_clock::now();
    const uint64_t ring_bytes = scenario_.log.retain_bytes;
    const size_t count = ids_.size();
    TRY(check_resources({.descriptors = count * (scenario_.shape.links() + 2) + 64,
                         .threads = 2 * count,
                         .memory_bytes = count * (8 * MiB + 8 * scenario_.messages.size()),
                         .disk_bytes = count * FloorLog::bytes_for(scenario_.messages, ring_bytes)},
                        folder_.root()));
    options_.say(fmt::format("preparing {} logs", count));
    books_.payloads.fill(0, pool_);
    for (NodeId id : ids_) logs_.try_emplace(id, scenario_.messages, pool_);
    TRY(in_parallel(count, [&](size_t i) {
      std::error_code shown_by_create;
      std::filesystem::create_directories(folder_.data(ids_[i]), shown_by_create);
      return logs_.at(ids_[i]).create(folder_.data(ids_[i]) / "floor.log", ring_bytes);
    }));

    Result<std::vector<FloorLinks>> links = connect_floor(scenario_.shape, roster_);
    TRY(links);
    for (size_t i = 0; i < count; ++i) {
      const NodeId id = ids_[i];
      nodes_.try_emplace(id, scenario_, id, roster_.least_cut_axis(), std::move((*links)[i]),
                         logs_.at(id), clock_);
    }
    report_.bring_up = std::chrono::ceil<RunTime>(std::chrono::steady_clock::now() - began);
    return venue_.start_clock();
  }

  void play() {
    options_.say(fmt::format("relaying for {:.1f} s", to_seconds(scenario_.duration)));
    CpuMeter meter(scenario_, ids_, options_.from, clock_,
                   [&](NodeId id) { return nodes_.at(id).cpu_time(); });
    HostMeter host_meter({options_.from, scenario_.duration}, clock_, folder_.root(),
                         [&] { return rss_bytes(::getpid()) / ids_.size(); });
    clock_.sleep_until(scenario_.duration, {});
    report_.cpu_cores = meter.cores();
    report_.hosts = {host_meter.use()};

    const RunTime deadline = scenario_.duration + scenario_.longest_drain;
    for (const auto& [id, node] : nodes_) {
      while (node.durable_messages() < scenario_.messages.size() && clock_.now() < deadline) {
        std::this_thread::sleep_for(kTick);
      }
    }
    report_.drain = clock_.now() - scenario_.duration;
    report_.max_rss_bytes = peak_rss_bytes(::getpid()) / ids_.size();
    report_.max_pss_bytes = pss_bytes(::getpid()) / ids_.size();

    // These nodes may still have messages to pass on to another machine's.
    venue_.reach(Milestone::kSurveyed);
    while (!venue_.others_have_reached(Milestone::kSurveyed) && clock_.now() < deadline) {
      std::this_thread::sleep_for(kTick);
    }
  }

  // A message's seq is its place among its source's, and it counts as acknowledged once it is on
  // its controller's disk. From that and from where each log ends, `merge` finds what is missing.
  void account_for(NodeId id, const FloorNode& node) {
    Heads planned, unbroken;
    for (size_t i = 0; i < scenario_.messages.size(); ++i) {
      const Source source = scenario_.messages[i].source;
      const Seq seq = ++planned[source];
      if (node.arrivals().at(i) == kNever) continue;
      report_.payload_bytes += scenario_.messages[i].bytes;
      if (unbroken[source] + 1 == seq) unbroken[source] = seq;
      if (source.value != id.value) continue;
      books_.ledger.send(i);
      books_.ledger.note_acknowledged(i, source, seq);
    }
    ++report_.endings[unbroken];
    report_.link_bytes += node.bytes_received();
    report_.log_bytes += logs_.at(id).bytes_committed();
  }

  Result<> read_back() {
    report_.logs_checked = ids_.size();
    return in_parallel(ids_.size(), [&](size_t i) {
      return logs_.at(ids_[i]).read_back().map([&](const FloorLog::Found& found) {
        if (found.wrong == 0) return;
        Ledger::Charges charges{.examples = {fmt::format("node {} has other bytes", ids_[i])}};
        charges.counts[size_t(Wrong::kOtherBytes)] = found.wrong;
        books_.ledger.add_charges(charges);
      });
    });
  }

  Venue& venue_;
  const Roster& roster_;
  const Scenario& scenario_;
  const Folder& folder_;
  const RunOptions& options_;
  Books& books_;
  Report& report_ = books_.report;
  const RunClock& clock_ = books_.clock;
  const std::vector<NodeId>& ids_ = roster_.own_nodes();
  Bytes pool_ = Bytes(FloorLog::kPoolBytes);
  std::map<NodeId, FloorLog> logs_;
  std::map<NodeId, FloorNode> nodes_;
};

}  // namespace

Result<Waits> play_floor_at(Venue& venue, const Roster& roster, const Scenario& scenario,
                            const Folder& folder, const RunOptions& options, Books& books) {
  books.report.floor = true;
  return FloorRun(venue, roster, scenario, folder, options, books).go();
}

}  // namespace toruscast::lab
