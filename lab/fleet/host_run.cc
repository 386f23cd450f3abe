#include "lab/fleet/host_run.h"

#include <cstring>

#include "config/files.h"
#include "lab/fleet/beacon.h"
#include "lab/fleet/floor_run.h"
#include "wire/hash.h"

namespace toruscast::lab {
namespace {

// One machine of several.
class FleetMachine final : public Venue {
 public:
  FleetMachine(const Scenario& scenario, const Membership& membership, const Folder& folder,
               uint64_t run_id, Books& books)
      : scenario_(scenario),
        membership_(membership),
        folder_(folder),
        books_(books),
        name_(fmt::format("lab-{:016x}", run_id)),
        beacon_(scenario, roster_, run_id, books) {}

  Result<> join() {
    TRY(roster_.check_ports());
    disown([&](const Planned& message) { return !roster_.has_here(NodeId(message.source.value)); });
    TRY(beacon_.open(membership_.checkpoint));
    if (!is_rejoining()) return folder_.clear();
    // Its publishers went with it. What they sent is in doubt, and what came due since is unsent.
    disown([&](const Planned& message) { return message.due < books_.clock.now(); });
    fault_began(*beacon_.away_since());
    return {};
  }

  Summary summarise(const Waits& waits) {
    Summary summary{name_,           traffic_digest(scenario_), roster_.own_place(),
                    roster_.hosts(), nodes().front(),           books_.report,
                    waits.partial()};
    Report& report = summary.report;
    report.wrong = books_.ledger.charges();
    std::erase_if(report.outages, [&](const auto& its) { return !roster_.has_here(its.first); });
    const ClockFollower clock = beacon_.follower();
    auto& figures = report.hosts.at(0).figures;
    figures["clock_error_ms"] = 1e3 * to_seconds(clock.worst_error());
    figures["clock_error_idle_ms"] = clock.zero() ? 1e3 * to_seconds(clock.least_error()) : 0;
    summary.records = records();
    summary.acknowledged_at = books_.ledger.acknowledgement_times();
    return summary;
  }

  std::vector<NodeId> nodes() const override { return roster_.own_nodes(); }
  const Addresses& addresses() const override { return roster_.addresses(); }
  bool is_rejoining() const override { return beacon_.away_since().has_value(); }
  void reach(Milestone milestone) override { beacon_.reach(milestone); }
  bool others_have_reached(Milestone milestone) const override {
    return beacon_.all_have_reached(milestone);
  }

  Result<> provision(Adjustments adjust) override {
    const Layout layout{scenario_.shape, scenario_.controllers};
    adjust.config = [this, tune = adjust.config](Config& config) {
      config.listen = roster_.listen_address(config.node);
      tune(config);
    };
    const ClusterPlan plan = plan_cluster(name_, layout, addresses(), adjust);
    TRY(folder_.describe(layout));
    TRY(provision_nodes(plan, membership_.keys, nodes(), !is_rejoining(), folder_.nodes()));
    const bool stolen = std::ranges::any_of(scenario_.faults, &Fault::stolen_key);
    return stolen ? leave_signing_keys_about() : Result<>();
  }

  Result<> start_clock() override {
    if (is_rejoining()) {
      inherited_ = books_.ledger.acknowledged_heads();
      fault_ended();
    }
    if (membership_.excuse_silence) {
      beacon_.on_silence([this](RunTime since) { fault_began(since); }, [this] { fault_ended(); });
    }
    beacon_.reach(Milestone::kReady);
    return beacon_.await_start();
  }

 private:
  void disown(auto is_foreign) {
    for (size_t i = 0; i < scenario_.messages.size(); ++i) {
      if (is_foreign(scenario_.messages[i])) books_.ledger.disown(i);
    }
  }

  void fault_began(RunTime at) {
    for (NodeId node : nodes()) books_.health.fault_began(node, at);
  }
  void fault_ended() {
    for (NodeId node : nodes()) books_.health.fault_ended(node, books_.clock.now());
  }

  // Where a rogue looks for them.
  Result<> leave_signing_keys_about() const {
    for (const auto& [node, key] : membership_.keys.controllers) {
      std::error_code shown_by_write;
      std::filesystem::create_directories(folder_.home(node), shown_by_write);
      TRY(write_small_file(folder_.home(node) / "signing.key", key.secret_key + "\n", 0600));
    }
    return {};
  }

  // Only a message's own machine speaks for its acknowledgement. One that has rejoined knows the
  // last from before it went, and acknowledgements come in order.
  std::vector<Ledger::Record> records() {
    std::vector<Ledger::Record> records;
    for (size_t i = 0; i < scenario_.messages.size(); ++i) {
      Ledger::Record& record = records.emplace_back(books_.ledger.record(i));
      const Source source = scenario_.messages[i].source;
      if (record.owned) continue;
      record.acknowledged = roster_.has_here(NodeId(source.value)) && record.seq != 0 &&
                            record.seq <= inherited_[source].value;
    }
    return records;
  }

  const Scenario& scenario_;
  const Membership& membership_;
  const Roster& roster_ = membership_.roster;
  const Folder& folder_;
  Books& books_;
  const std::string name_;
  Heads inherited_;
  Beacon beacon_;
};

}  // namespace

Result<Summary> run_host(const Scenario& scenario, const Membership& membership,
                         const Folder& folder, const RunOptions& options) {
  if (!scenario.compromised().empty()) {
    return fail(
        "the logs of several machines cannot be compared on a controller that floods or "
        "equivocates; use `run` for it");
  }
  if (scenario.has_caps()) return fail("a cap needs all nodes on one machine; use `run` for it");
  const Result<Fd> lock = folder.lock();
  TRY(lock);
  // All that the machines must agree on follows from what they were all given.
  const Digest secret = sha256(as_bytes(fmt::format(
      "{} {} {} {} {}", membership.keys.nodes[0].secret_key, traffic_digest(scenario),
      membership.roster.hosts(), scenario.pace.value_or(-1us).count(), membership.floor)));
  Payloads::Seed seed;
  uint64_t run_id = 0;
  std::memcpy(seed.data(), secret.data(), seed.size());
  std::memcpy(&run_id, secret.data() + seed.size(), sizeof run_id);

  Books books{.payloads = Payloads(seed), .ledger = Ledger(scenario.messages)};
  FleetMachine machine(scenario, membership, folder, run_id, books);
  options.say(fmt::format("looking for the other {} hosts", membership.roster.hosts() - 1));
  TRY(machine.join());
  if (machine.is_rejoining()) options.say("the run is under way; rejoining it");
  const Result<Waits> waits =
      membership.floor ? play_floor_at(machine, membership.roster, scenario, folder, options, books)
                       : play_at(machine, scenario, folder, options, books);
  TRY(waits);
  return machine.summarise(*waits);
}

}  // namespace toruscast::lab
