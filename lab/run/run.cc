#include "lab/run/run.h"

#include "lab/faults/cabling.h"
#include "lab/faults/injector.h"
#include "lab/host/parallel.h"
#include "lab/run/catch_up.h"
#include "lab/run/cpu_meter.h"
#include "lab/run/narrator.h"
#include "lab/run/sizing.h"
#include "lab/run/verdict.h"

namespace toruscast::lab {
namespace {

constexpr RunTime kTick = 20ms;

class Run {
 public:
  Run(const Scenario& scenario, const Folder& folder, const RunOptions& options)
      : scenario_(scenario), folder_(folder), options_(options) {}

  Result<Report> go(const std::vector<LogLimits>& logs) {
    TRY(bring_up(logs));
    TRY(play());
    TRY(bring_down());
    options_.say(fmt::format("checking {} logs against what was sent", cluster_.nodes().size()));
    check_logs(scenario_, cluster_, watcher_, health_, ledger_, payloads_, report_);
    tally_waits();
    judge(scenario_, ledger_, health_, report_);
    return report_;
  }

 private:
  Result<> bring_up(const std::vector<LogLimits>& logs) {
    options_.say(fmt::format("starting {} nodes", cluster_.nodes().size()));
    TRY(cabling_.open(scenario_, clock_, bites_));
    TRY(folder_.provision({scenario_.shape, scenario_.controllers}, addresses_,
                          [&](Config& config) {
                            config.log = logs[config.node.value];
                            config.pace = scenario_.pace.value_or(config.pace);
                            cabling_.reroute(config);
                          }));
    TRY(injector_.recruit_rogues());
    TRY(cluster_.bring_up());
    settle_disk(folder_.root());
    return {};
  }

  Result<> play() {
    clock_.start_in(300ms + 1ms * cluster_.nodes().size());
    TRY(watcher_.start());
    TRY(injector_.start());
    for (NodeId controller : scenario_.controllers) {
      const Source source(controller.value);
      feeds_.try_emplace(source, source, folder_.socket(controller), ledger_, payloads_, clock_);
    }
    CpuMeter meter(scenario_, cluster_.nodes(), options_.from, clock_,
                   [&](NodeId node) { return cpu_time(cluster_.pid(node)); });

    const RunTime last_event = scenario_.last_event();
    while (clock_.now() < last_event || !injector_.finished()) {
      TRY(injector_.outcome());
      tick();
    }
    report_.cpu_cores = meter.cores();
    drain();
    return injector_.outcome();
  }

  void tick() {
    std::this_thread::sleep_for(kTick);
    catch_up_.look();
    narrator_.tell(clock_.now(), ledger_.acknowledged(), watcher_.deliveries());
  }

  // Ends when all is delivered, when nothing has moved for a while, or when its time is up.
  void drain() {
    const RunTime began = clock_.now();
    const RunTime patience = scenario_.safe_only ? 3s : 15s;
    RunTime last_moved = began;
    for (uint64_t seen = 0; !is_drained(); tick()) {
      const RunTime now = clock_.now();
      const uint64_t progress = ledger_.acknowledged() + watcher_.deliveries();
      if (std::exchange(seen, progress) != progress) last_moved = now;
      if (now - last_moved > patience || now - began > scenario_.longest_drain) break;
    }
    report_.drain = clock_.now() - began;
  }

  bool is_drained() const {
    for (const auto& [source, feed] : feeds_) {
      if (feed.oldest_open() != kNever && !health_.under_fault(NodeId(source.value))) return false;
    }
    const Heads owed = owed_heads(ledger_, health_);
    return health_.catching_up().empty() && std::ranges::all_of(cluster_.nodes(), [&](NodeId node) {
             return health_.under_fault(node) || watcher_.has_reached(node, owed);
           });
  }

  Result<> bring_down() {
    ended_ = clock_.now();
    for (const auto& [source, feed] : feeds_) {
      if (feed.oldest_open() == kNever || feed.last_error().empty()) continue;
      options_.say(fmt::format("controller {} last said: {}", source, feed.last_error()));
    }
    feeds_.clear();
    watcher_.stop();
    report_.outages = health_.outages();
    const Result<> links = await_links(scenario_, cluster_, health_);
    survey_nodes(scenario_, cluster_, bites_, report_);
    report_.problems = cluster_.crashes();
    if (!links) report_.problems.push_back(links.error());
    TRY(cluster_.stop_all());
    return in_parallel(cluster_.nodes().size(),
                       [&](size_t i) { return tidy(cluster_.nodes()[i]); });
  }

  // Leaves a config on which the node can be started again after the run.
  Result<> tidy(NodeId node) const {
    Result<Config> config = parse_config(read_file(folder_.config(node)).value_or(""), "");
    TRY(config);
    cabling_.restore(*config);
    config->log.spare_bytes = 0;
    return replace_file(folder_.config(node), to_toml(*config));
  }

  void tally_waits() {
    Waits waits(scenario_.messages, scenario_.shape.nodes(), report_.outages, ended_);
    for (NodeId node : cluster_.nodes()) waits.add(node, watcher_.arrivals(node));
    report_.waits = waits.per_message();
    report_.stalled_nodes = waits.stalled_nodes();
  }

  const Scenario& scenario_;
  const Folder& folder_;
  const RunOptions& options_;
  Report report_{.nodes = scenario_.shape.nodes()};
  RunClock clock_;
  RunTime ended_{};
  Addresses addresses_;
  Payloads payloads_;
  Ledger ledger_{scenario_.messages};
  Health health_;
  Bites bites_;
  Narrator narrator_{scenario_, options_.say};
  Cabling cabling_{scenario_.shape, addresses_};
  Cluster cluster_{folder_, all_nodes(scenario_.shape), Lifetime::kTied};
  Watcher watcher_{scenario_, cluster_, ledger_, clock_};
  Injector injector_{scenario_, cluster_, health_, bites_, clock_};
  Feeds feeds_;
  CatchUp catch_up_{folder_, ledger_, feeds_, watcher_, health_, clock_};
};

}  // namespace

Result<Report> run_scenario(const Scenario& scenario, const Folder& folder,
                            const RunOptions& options) {
  const Result<Fd> lock = folder.lock();
  TRY(lock);
  TRY(folder.clear());
  const Result<std::vector<LogLimits>> logs = size_run(scenario, folder.root());
  TRY(logs);
  return Run(scenario, folder, options).go(*logs);
}

}  // namespace toruscast::lab
