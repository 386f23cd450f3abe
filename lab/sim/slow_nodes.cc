// A campaign in which the logs turn over several times beside nodes that cannot take the load. It
// checks the promise of docs/design/back-pressure.md.
#include <fmt/ranges.h>

#include "lab/sim/campaigns.h"

namespace toruscast::lab {
namespace {

class SlowNodes {
 public:
  SlowNodes(uint64_t seed, SimOptions run)
      : random_(seed), plan_(draw_plan(seed >= kFirstHarshSeed)), world_(draw_world(seed, run)) {}

  Outcome run() {
    shorten_some_logs();
    world_.settle(10s);
    slow_down();
    for (Duration passed{}; passed < kLength && world_.violation().empty(); passed += kLook) {
      restart_controllers(passed);
      if (plan_.slows_further && passed == kLength / 4) slow_down_further();
      offer(passed);
      world_.run_for(kLook);
      look();
    }
    // The nodes stay slow while they take what is left, since retention by age goes on.
    for (const Source source : world_.sources()) {
      world_.controller(source).start();
      world_.controller(source).publisher()->abandon_waiting();
    }
    for (Duration passed{}; passed < 5 * kLength && !is_drained(); passed += kLook) {
      if (plan_.slows_further && passed == 2 * kLength) world_.repair();
      world_.run_for(kLook);
      look();
    }
    Outcome outcome = conclude(world_, {.setting = describe()});
    if (outcome.violation.empty()) outcome.violation = judge();
    return outcome;
  }

 private:
  static constexpr Duration kLength = 40s;
  static constexpr Duration kLook = 20ms;
  static constexpr uint64_t kFirstHarshSeed = 1000;  // see make_harsh()
  static constexpr uint64_t kFurtherSlowdown = 4;

  struct Plan {
    size_t controllers;
    uint64_t retain_bytes;
    std::chrono::seconds retain_age;
    uint64_t slow_bytes_per_s;  // The slow nodes' links carry from this to twice this.
    uint64_t message_bytes;
    uint64_t value_bytes;  // of the largest, or 0
    bool is_declared_rate_true;
    bool has_short_logs;
    Duration turn;         // for which one controller has all the load, or 0 if they send together
    Duration restart_gap;  // or 0
    uint64_t guaranteed_bytes_per_s = 10'000;
    bool slows_further = false;
  };
  struct SentValue {
    blobs::BlobId id;
    std::set<NodeId> lacking;
  };

  Plan draw_plan(bool is_harsh) {
    const size_t controllers = random_.between(1, 4);
    const uint64_t retain_bytes = random_.between(4, 6) * MiB * std::max<size_t>(controllers, 2);
    Plan plan{.controllers = controllers,
              .retain_bytes = retain_bytes,
              .retain_age = random_.one_in(4) ? 1s * int64_t(random_.between(12, 24)) : 0s,
              .slow_bytes_per_s = retain_bytes / random_.between(15, 40),
              .message_bytes = random_.spread(8 * KiB, 60'000),
              .value_bytes = random_.one_in(3) ? random_.spread(200 * KiB, 4 * MiB) : 0,
              .is_declared_rate_true = random_.one_in(2),
              .has_short_logs = random_.one_in(4),
              .turn = random_.one_in(2) ? random_.spread(1s, 10s) : 0s,
              .restart_gap = random_.one_in(2) ? random_.spread(3s, 15s) : 0s};
    if (is_harsh) return make_harsh(plan);
    if (plan.retain_age > 0s)
      plan.value_bytes = std::min(plan.value_bytes,
                                  plan.slow_bytes_per_s * (plan.retain_age / 1s) / 8 / controllers);
    if (plan.value_bytes <= 2 * kMaxDataBytes) plan.value_bytes = 0;
    return plan;
  }

  // Controllers restart every second or so, and their guaranteed rates alone may be too much for
  // the slow nodes. Those may also come to lack more than they take within the limit on age.
  Plan make_harsh(Plan plan) {
    if (random_.one_in(2)) plan.restart_gap = random_.spread(1s, 3s);
    if (random_.one_in(2)) plan.guaranteed_bytes_per_s = 3 * plan.slow_bytes_per_s;
    plan.slows_further = plan.retain_age > 0s && random_.one_in(2);
    return plan;
  }

  WorldOptions draw_world(uint64_t seed, SimOptions run) {
    const Shape shape = *Shape::parse(random_.one_in(3) ? "4x3x3" : "3x3x3");
    std::vector<NodeId> nodes;
    for (NodeId node; node.value < shape.nodes(); ++node) nodes.push_back(node);
    const uint64_t longer = plan_.has_short_logs || plan_.retain_age > 0s ? 4 : 1;
    const uint64_t slowest = plan_.slow_bytes_per_s / (plan_.slows_further ? kFurtherSlowdown : 1);
    return {.shape = shape,
            .controllers = random_.sample(nodes, plan_.controllers),
            .seed = seed,
            .machine = {.log = {.segment_bytes = 512 * KiB,
                                .retain_bytes = plan_.retain_bytes * longer,
                                .retain_age = plan_.retain_age},
                        .replica = {.blob_limits = {.retain_bytes = plan_.retain_bytes}}},
            .skip_gaps = true,
            .guaranteed_bytes_per_s = plan_.guaranteed_bytes_per_s,
            // A node gets some bytes more than once.
            .site_bytes_per_s = plan_.is_declared_rate_true ? slowest / 2 : kDefaultSiteBytesPerS,
            .trace = run.trace,
            .level = run.level};
  }

  void shorten_some_logs() {
    if (!plan_.has_short_logs) return;
    for (const NodeId node : world_.nodes()) {
      Machine& machine = world_.machine(node);
      if (machine.publisher() || random_.one_in(4)) continue;
      LogLimits limits = machine.log_limits();
      limits.retain_bytes = plan_.retain_bytes;
      machine.kill();
      machine.set_log_limits(limits);
      machine.start();
    }
  }

  // They are scattered, or they have ids in a row, as the nodes of one machine do.
  void slow_down() {
    const std::vector<NodeId> nodes = world_.nodes();
    slow_ = random_.sample(nodes, random_.between(1, 9));
    if (random_.one_in(3)) {
      for (size_t i = 1; i < slow_.size(); ++i)
        slow_[i] = nodes[(slow_[0].value + i) % nodes.size()];
    }
    for (const NodeId node : slow_) {
      world_.network().set_receive_rate(
          node, random_.between(plan_.slow_bytes_per_s, 2 * plan_.slow_bytes_per_s));
    }
  }

  void slow_down_further() {
    for (const NodeId node : slow_)
      world_.network().set_receive_rate(node, plan_.slow_bytes_per_s / kFurtherSlowdown);
  }

  void restart_controllers(Duration passed) {
    if (restarted_ && passed >= restarted_->second + 500ms) {
      world_.controller(restarted_->first).start();
      restarted_.reset();
    }
    if (plan_.restart_gap == 0s || passed == 0s || passed % plan_.restart_gap >= kLook) return;
    restarted_.emplace(random_.pick(world_.sources()), passed);
    world_.controller(restarted_->first).kill();
  }

  // The load is six times what the slowest node may take.
  void offer(Duration passed) {
    const std::vector<Source> sources = world_.sources();
    allowance_ = std::min(allowance_, 0.0) + 6.0 * double(plan_.slow_bytes_per_s) * (kLook / 1.0s);
    while (allowance_ > 0) {
      const Source source =
          plan_.turn > 0s ? sources[passed / plan_.turn % sources.size()] : random_.pick(sources);
      const bool is_value =
          plan_.value_bytes > 0 && random_.one_in(plan_.value_bytes / plan_.message_bytes);
      const uint64_t bytes = is_value
                                 ? random_.between(plan_.value_bytes / 2, plan_.value_bytes)
                                 : random_.between(plan_.message_bytes / 2, plan_.message_bytes);
      allowance_ -= double(bytes);
      if (is_value) {
        offer_value(source, bytes);
      } else if (world_.controller(source).publisher()->waiting() < 4) {
        world_.publish(source, bytes, /*with_publish_id=*/false, Content::kPooled);
      }
    }
  }

  void offer_value(Source source, uint64_t bytes) {
    const auto is_unsent = [&](const SentValue& each) {
      return each.id.source == source && !is_sent(each);
    };
    if (std::ranges::count_if(values_, is_unsent) >= 2) return;
    const auto value = std::make_shared<const blobs::Value>(bytes, uint32_t(values_.size()));
    const std::vector<NodeId> nodes = world_.nodes();
    values_.push_back({{source, value->ref}, {nodes.begin(), nodes.end()}});
    world_.publish(source, value);
  }

  bool is_sent(const SentValue& value) { return named_.contains(value.id); }

  void look() {
    for (const NodeId node : world_.nodes()) {
      Machine& machine = world_.machine(node);
      if (!machine.running()) continue;
      for (SentValue& value : values_) {
        if (value.lacking.contains(node) && machine.has_value(value.id)) value.lacking.erase(node);
      }
      const auto is_given_up = [](const Hole& hole) { return !hole.is_open(); };
      if (machine.replica().log().health().skips > 0) with_gaps_.insert(node);
      for (const Source source : world_.sources()) {
        if (std::ranges::any_of(machine.store().holes(source), is_given_up))
          with_gaps_.insert(node);
      }
    }
    for (const Source source : world_.sources()) {
      Index& index = looked_at_[source];
      while (const EntryPtr entry = world_.ledger().entry(source, index + 1)) {
        index = entry->index();
        if (!entry->names_blobs()) continue;
        for (const StoredMessage& message : entry->messages()) {
          if (const auto ref = BlobRef::decode(message.blob)) named_.insert({source, *ref});
        }
      }
    }
  }

  bool is_drained() {
    const auto is_everywhere = [this](const SentValue& value) {
      return !is_sent(value) || value.lacking.empty();
    };
    return std::ranges::all_of(values_, is_everywhere) &&
           std::ranges::all_of(world_.sources(),
                               [this](Source source) { return world_.behind(source).empty(); });
  }

  std::string judge() {
    std::set<NodeId> losers = with_gaps_;
    for (const SentValue& value : values_) {
      if (is_sent(value)) losers.insert(value.lacking.begin(), value.lacking.end());
    }
    for (const Source source : world_.sources()) {
      for (const NodeId node : world_.behind(source)) losers.insert(node);
    }
    const bool are_all_slow = std::ranges::all_of(
        losers, [this](NodeId node) { return std::ranges::count(slow_, node) > 0; });
    if (are_all_slow && losers.size() <= (plan_.is_declared_rate_true ? 0 : 2)) return {};
    return fmt::format("n{} lack messages, and [{}] have gaps in their logs",
                       fmt::join(losers, ", n"), fmt::join(with_gaps_, ","));
  }

  std::string describe() {
    return fmt::format(
        "{} nodes, controllers [{}], slow [{}] from {} B/s, {} declared rate, logs of {} MiB{} and "
        "{} s, messages of {} B, values of {} B, turns of {} ms, restarts every {} ms, "
        "{} B/s guaranteed{}",
        world_.shape().nodes(), fmt::join(world_.sources(), ","), fmt::join(slow_, ","),
        plan_.slow_bytes_per_s, plan_.is_declared_rate_true ? "true" : "false",
        plan_.retain_bytes / MiB, plan_.has_short_logs ? " on most" : "", plan_.retain_age / 1s,
        plan_.message_bytes, plan_.value_bytes, plan_.turn / 1ms, plan_.restart_gap / 1ms,
        plan_.guaranteed_bytes_per_s, plan_.slows_further ? ", slower later" : "");
  }

  Random random_;
  const Plan plan_;
  World world_;
  std::vector<NodeId> slow_;
  std::optional<std::pair<Source, Duration>> restarted_;  // while it is down
  double allowance_ = 0;                                  // bytes
  std::vector<SentValue> values_;
  std::map<Source, Index> looked_at_;
  std::set<blobs::BlobId> named_;  // by a decided message
  std::set<NodeId> with_gaps_;
};

}  // namespace

Outcome run_slow_nodes(uint64_t seed, SimOptions run) { return SlowNodes(seed, run).run(); }

}  // namespace toruscast::lab
