#include "lab/run/run.h"

#include <sched.h>

#include <list>

#include "lab/cluster/small_disk.h"
#include "lab/faults/cabling.h"
#include "lab/faults/injector.h"
#include "lab/faults/shaper.h"
#include "lab/host/parallel.h"
#include "lab/load/flooder.h"
#include "lab/readers/readers.h"
#include "lab/readers/state_check.h"
#include "lab/run/catch_up.h"
#include "lab/run/cpu_meter.h"
#include "lab/run/narrator.h"
#include "lab/run/readiness_watch.h"
#include "lab/run/sizing.h"
#include "lab/run/venue.h"
#include "lab/run/verdict.h"
#include "lab/run/work_meter.h"

namespace toruscast::lab {
namespace {

constexpr RunTime kTick = 20ms;

// Linux's sched_autogroup shares the cores out by session. If each node had its own in a heavy run
// on a crowded machine, all the lab's publishers and subscribers together would get little more
// time than one node. In any other run each does get its own, so that other work on the machine
// does not crowd them out. See journal/the-labs-subscribers.md.
Lifetime lifetime_of_nodes(const Scenario& scenario, size_t nodes) {
  constexpr size_t kCrowdOnACore = 2;
  constexpr double kHeavyDeliveriesPerS = 40'000;
  cpu_set_t cores;
  const bool is_crowded = ::sched_getaffinity(0, sizeof cores, &cores) == 0 &&
                          nodes > kCrowdOnACore * CPU_COUNT(&cores);
  const bool is_heavy = double(nodes * scenario.messages.size()) >
                        kHeavyDeliveriesPerS * to_seconds(scenario.duration);
  return is_crowded && is_heavy ? Lifetime::kTiedInSession : Lifetime::kTied;
}

class Run {
 public:
  Run(const Scenario& scenario, const Folder& folder, const RunOptions& options, Venue& venue,
      Books& books)
      : scenario_(scenario), folder_(folder), options_(options), venue_(venue), books_(books) {}

  Result<Waits> go() {
    TRY(bring_up());
    TRY(play());
    TRY(bring_down());
    if (options_.stages) TRY(break_down_stages());
    options_.say(fmt::format("checking {} logs against what was sent", cluster_.nodes().size()));
    watcher_.finish_comparing();
    check_logs(scenario_, cluster_, watcher_, health_, ledger_, payloads_, report_);
    set_capped_nodes_apart();
    return waits_of(cluster_.nodes());
  }

 private:
  Waits waits_of(std::span<const NodeId> nodes) const {
    Waits waits(scenario_.messages, report_.outages, ended_);
    for (size_t i = 0; i < scenario_.messages.size(); ++i) {
      if (scenario_.abandons_backlog && !ledger_.was_sent(i)) waits.leave_out(i);
    }
    for (NodeId node : nodes) waits.add(node, watcher_.arrivals(node), joined_);
    return waits;
  }

  void set_capped_nodes_apart() {
    const std::set<NodeId> capped = scenario_.capped_nodes();
    if (capped.empty()) return;
    std::vector<NodeId> others = cluster_.nodes();
    std::erase_if(others, [&](NodeId node) { return capped.contains(node); });
    report_.uncapped_waits = waits_of(others).per_message();
    report_.capped_waits = waits_of(std::vector(capped.begin(), capped.end())).per_message();
    const Interval steady{options_.from, scenario_.duration};
    for (NodeId node : capped) {
      uint64_t& bytes = report_.steady_bytes_of_capped[node];
      for (size_t i = 0; i < scenario_.messages.size(); ++i) {
        if (steady.contains(watcher_.arrivals(node).at(i))) bytes += scenario_.messages[i].bytes;
      }
    }
  }

  Result<> bring_up() {
    const Time began = std::chrono::steady_clock::now();
    const auto logs = size_run(scenario_, cluster_.nodes(), venue_.is_rejoining(), folder_.root());
    TRY(logs);
    options_.say(fmt::format("starting {} nodes", cluster_.nodes().size()));
    for (NodeId node : cluster_.nodes()) {
      const bool has_lost_disk = venue_.is_rejoining() && !exists(folder_.data(node));
      if (has_lost_disk || scenario_.strikes(node, &Fault::wipes)) report_.emptied.insert(node);
      if (venue_.is_rejoining() && !has_lost_disk) resuming_.insert(node);
    }
    TRY(shaper_.install());
    TRY(cabling_.open(scenario_, cluster_.nodes(), clock_, bites_));
    const auto set_policy = [&](ControllerPolicy& policy) {
      if (scenario_.has_state) policy.state_topics.assign(kTableTopics.begin(), kTableTopics.end());
      if (scenario_.rates.contains(policy.node)) policy.rate = scenario_.rates.at(policy.node);
    };
    const auto tune = [&](Config& config) {
      config.log = logs->at(config.node);
      config.pace = scenario_.pace;
      config.prefer_pull = scenario_.prefer_pull;
      // A restart resets the count of skips, by which the verdict would know of one.
      if (!may_skip(scenario_, report_, config.node) &&
          scenario_.strikes(config.node, &Fault::kills))
        config.skip_gaps = false;
      if (options_.stages) config.trace_file = folder_.trace(config.node).filename();
      // A flooder seals each message as soon as it has it.
      if (scenario_.strikes(config.node, &Fault::floods)) config.pace = 0us;
      cabling_.reroute(config);
    };
    TRY(venue_.provision({{.site_bytes_per_s = scenario_.site_bytes_per_s}, set_policy, tune}));
    for (NodeId node : cluster_.nodes()) {
      if (scenario_.disk_bytes != 0)
        TRY(mount_small_disk(folder_.data(node), scenario_.disk_bytes));
    }
    TRY(injector_.recruit_rogues());
    if (venue_.is_rejoining()) return cluster_.bring_up(Cluster::Until::kAnswering);
    TRY(cluster_.bring_up());
    report_.bring_up = std::chrono::ceil<RunTime>(std::chrono::steady_clock::now() - began);
    report_.idle_pss_bytes = sample_memory(scenario_, cluster_, pss_bytes);
    settle_disk(folder_.root());
    return {};
  }

  void start_flooders(NodeId controller) {
    for (const Fault* fault : scenario_.faults_on(controller)) {
      if (fault->kind != Fault::kFlood) continue;
      flooders_.emplace_back(Source(controller.value), folder_.socket(controller),
                             fault->message_bytes, scenario_.rates.at(controller),
                             scenario_.before_drain(fault->during), ledger_, clock_);
    }
  }

  Result<> play() {
    TRY(shaper_.follow(0us));  // before the clock starts, since `tc` may be slow
    TRY(venue_.start_clock());
    joined_ = std::max(clock_.now(), 0us);
    TRY(watcher_.start(resuming_));
    TRY(injector_.start());
    TRY(readers_.start());
    for (NodeId controller : scenario_.controllers) {
      if (!std::ranges::binary_search(cluster_.nodes(), controller)) continue;
      const Source source(controller.value);
      feeds_.try_emplace(source, source, folder_.socket(controller), scenario_, ledger_, payloads_,
                         clock_);
      start_flooders(controller);
    }
    const RunTime from = std::max(options_.from, joined_);
    CpuMeter meter(scenario_, cluster_.nodes(), from, clock_,
                   [&](NodeId node) { return cpu_time(cluster_.pid(node)); });
    HostMeter host_meter(
        {from, scenario_.duration}, clock_, folder_.root(),
        [&] { return sample_memory(scenario_, cluster_, rss_bytes); },
        [&] {
          Duration sum{};
          for (NodeId node : cluster_.nodes()) sum += run_queue_time(cluster_.pid(node));
          return sum / std::ssize(cluster_.nodes());
        });
    WorkMeter work_meter(scenario_, cluster_, from, clock_);
    ReadinessWatch readiness(scenario_, cluster_, health_, clock_);
    const std::jthread spares_counter([this](std::stop_token stop) {
      nodes_on_spares_ = count_nodes_on_spares(scenario_, cluster_, health_, clock_, stop);
    });

    const RunTime last_event = scenario_.last_event();
    while (clock_.now() < last_event || !injector_.finished()) {
      TRY(injector_.outcome());
      TRY(shaper_.follow(clock_.now()));
      tick();
    }
    TRY(shaper_.follow(clock_.now()));
    report_.cpu_cores = meter.cores();
    report_.hosts = {host_meter.use()};
    report_.hosts[0].figures.merge(work_meter.figures());
    report_.unready = readiness.findings();
    drain();
    meet(Milestone::kDrained);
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
    for (uint64_t seen = 0;; tick()) {
      const RunTime now = clock_.now();
      const bool published = has_published();
      if (published || now - last_moved > patience) venue_.reach(Milestone::kPublished);
      // Until then more may be acknowledged elsewhere.
      const bool all_known = venue_.others_have_reached(Milestone::kPublished);
      if (all_known && published && has_all_that_is_owed()) break;
      const uint64_t progress = ledger_.acknowledged() + watcher_.deliveries();
      if (std::exchange(seen, progress) != progress) last_moved = now;
      if ((all_known && now - last_moved > patience) || now - began > scenario_.longest_drain)
        break;
    }
    report_.drain = clock_.now() - began;
  }

  // No machine may stop its nodes while another still needs them.
  void meet(Milestone milestone) {
    venue_.reach(milestone);
    const RunTime deadline =
        clock_.now() + scenario_.longest_drain + (scenario_.has_state ? 90s : 30s);
    while (!venue_.others_have_reached(milestone) && clock_.now() < deadline) tick();
  }

  bool has_published() const {
    for (const auto& [source, feed] : feeds_) {
      if (feed.oldest_open() != kNever && !health_.under_fault(NodeId(source.value))) return false;
    }
    return health_.catching_up().empty() && std::ranges::all_of(flooders_, &Flooder::finished);
  }

  bool has_all_that_is_owed() const {
    const Heads owed = owed_heads(ledger_, health_);
    return std::ranges::all_of(cluster_.nodes(), [&](NodeId node) {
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
    flooders_.clear();
    watcher_.stop();
    report_.outages = health_.outages();
    const Result<> links = await_links(scenario_, cluster_, health_);
    survey_nodes(scenario_, cluster_, bites_, report_);
    report_.evidence["nodes_on_spares"] = nodes_on_spares_;
    report_.problems = cluster_.crashes();
    if (!links) report_.problems.push_back(links.error());
    if (scenario_.has_state) options_.say("reading the final tables");
    report_.readings = readers_.finish(report_.problems);
    meet(Milestone::kSurveyed);
    TRY(cluster_.stop_all());
    return in_parallel(cluster_.nodes().size(),
                       [&](size_t i) { return tidy(cluster_.nodes()[i]); });
  }

  Result<> break_down_stages() {
    options_.say("reading the traces, and timing the bare operations");
    return break_down(scenario_, folder_, ledger_, clock_, options_.from).map([&](Breakdown made) {
      made.cores = report_.cpu_cores;
      report_.stages = std::move(made);
    });
  }

  // Leaves a config on which the node can be started again after the run.
  Result<> tidy(NodeId node) const {
    Result<Config> config = parse_config(read_file(folder_.config(node)).value_or(""), "");
    TRY(config);
    cabling_.restore(*config);
    config->log.spare_bytes = 0;
    config->trace_file.clear();
    return replace_file(folder_.config(node), to_toml(*config));
  }

  const Scenario& scenario_;
  const Folder& folder_;
  const RunOptions& options_;
  Venue& venue_;
  Books& books_;
  Report& report_ = books_.report;
  const RunClock& clock_ = books_.clock;
  const Payloads& payloads_ = books_.payloads;
  Ledger& ledger_ = books_.ledger;
  Health& health_ = books_.health;
  std::set<NodeId> resuming_;  // They rejoin the run with their logs.
  RunTime joined_{};
  RunTime ended_{};
  size_t nodes_on_spares_ = 0;
  Bites bites_;
  Narrator narrator_{scenario_, options_.say};
  Shaper shaper_{scenario_};
  Cabling cabling_{scenario_.shape, venue_.addresses()};
  Cluster cluster_{folder_, venue_.nodes(), lifetime_of_nodes(scenario_, venue_.nodes().size()),
                   options_.before_start};
  Watcher watcher_{scenario_, cluster_, ledger_, payloads_, clock_};
  Injector injector_{scenario_, cluster_, health_, bites_, clock_};
  Readers readers_{{scenario_, cluster_, watcher_, health_, payloads_, clock_, ledger_}};
  Feeds feeds_;
  std::list<Flooder> flooders_;
  CatchUp catch_up_{scenario_.shape, folder_, ledger_, feeds_, watcher_, health_, clock_};
};

// This machine, with the whole torus on loopback.
class OneMachine final : public Venue {
 public:
  OneMachine(const Scenario& scenario, const Folder& folder, RunClock& clock)
      : layout_{scenario.shape, scenario.controllers}, folder_(folder), clock_(clock) {}

  std::vector<NodeId> nodes() const override { return all_nodes(layout_.shape); }
  const Addresses& addresses() const override { return addresses_; }
  bool is_rejoining() const override { return false; }
  Result<> provision(Adjustments adjust) override {
    return folder_.provision(layout_, addresses_, std::move(adjust));
  }
  Result<> start_clock() override {
    clock_.start_in(300ms + 1ms * layout_.shape.nodes());
    return {};
  }
  void reach(Milestone) override {}
  bool others_have_reached(Milestone) const override { return true; }

 private:
  const Layout layout_;
  const Addresses addresses_{layout_.shape};
  const Folder& folder_;
  RunClock& clock_;
};

}  // namespace

Result<Waits> play_at(Venue& venue, const Scenario& scenario, const Folder& folder,
                      const RunOptions& options, Books& books) {
  return Run(scenario, folder, options, venue, books).go();
}

Result<Report> run_scenario(const Scenario& scenario, const Folder& folder,
                            const RunOptions& options) {
  const Result<Fd> lock = folder.lock();
  TRY(lock);
  TRY(folder.clear());
  Books books{.ledger = Ledger(scenario.messages, scenario.compromised(), options.changes),
              .report = {.nodes = scenario.shape.nodes()}};
  OneMachine machine(scenario, folder, books.clock);
  const Result<Waits> waits = play_at(machine, scenario, folder, options, books);
  TRY(waits);
  check_state(books.report.readings, books.ledger.acknowledgement_times(), 0us, books.ledger);
  judge(scenario, books.ledger, books.health, *waits, books.report);
  return books.report;
}

}  // namespace toruscast::lab
