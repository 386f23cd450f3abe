#include "lab/appliers/apply_storm.h"

#include "lab/appliers/applying_host.h"
#include "lab/appliers/order_source.h"
#include "lab/sim/change_driver.h"

namespace toruscast::lab {
namespace {

// A value on which the program has failed may be tried again only after a minute.
constexpr Duration kApplyingBound = 70s;
// By then the witnesses have heard of an order that has begun. See docs/design/fault-model.md.
constexpr Duration kWitnessedAfter = 200ms;
// By then `apply` has asked how the streams stand, and has saved its cursor.
constexpr Duration kRefreshedAfter = 2500ms;

WorldOptions pick_applying_world(Random& random, SimOptions run) {
  WorldOptions options{.shape = *Shape::parse("3x3x3"), .seed = random.next()};
  const uint32_t nodes = options.shape.nodes();
  const NodeId first(random.below(nodes));
  options.controllers = {first, NodeId((first.value + random.between(1, nodes - 1)) % nodes)};
  options.network.delay = random.spread(10us, 1ms);
  options.network.jitter = random.spread(1us, 1ms);
  options.machine.sync_time = random.spread(20us, 1ms);
  options.topics = {std::string(kOrderTopic), std::string(kValueTopic)};
  options.state_topics = {std::string(kValueTopic)};
  options.trace = run.trace;
  options.level = run.level;
  return options;
}

void shorten_log(Machine& machine) {
  machine.kill();
  machine.set_log_limits({.segment_bytes = 8 * kBlockBytes, .retain_bytes = 32 * kBlockBytes});
  machine.start();
}

class ApplyStorm {
 public:
  ApplyStorm(uint64_t seed, SimOptions run)
      : random_(seed), world_(pick_applying_world(random_, run)) {
    world_.ledger().leave_out(std::string(kOrderTopic));
    world_.ledger().leave_out(std::string(kValueTopic));
    std::vector<NodeId> nodes = world_.nodes();
    for (const NodeId controller : world_.options().controllers) std::erase(nodes, controller);
    nodes = random_.sample(nodes, 2);
    for (const NodeId node : nodes) hosts_.emplace_back(world_, node, random_.next());
    // The first host's log then keeps only the last few dozen messages.
    const bool trims = random_.one_in(4);
    if (trims) shorten_log(hosts_.front().machine());
    orders_.emplace(world_, nodes, trims ? 8 * KiB : 64, random_.next());
    outcome_.setting = fmt::format("apply on {}{}, and on {}", hosts_.front().describe(),
                                   trims ? " with a short log" : "", hosts_.back().describe());
  }

  Outcome run() {
    world_.clock().trace("{}", outcome_.setting);
    expect_within("the start", [&] { return unsettled(); });
    for (ApplyingHost& host : hosts_) host.keep_running();
    for (size_t left = random_.between(2, 4); left > 0 && world_.violation().empty(); --left) {
      ApplyingHost& host = random_.one_in(2) ? hosts_.front() : hosts_.back();
      for (ApplyingHost& each : hosts_) each.let_programs_fail(true);
      const uint64_t kind = random_.below(8);
      kind < 3 ? rage(host) : kind < 6 ? restore(host) : kind < 7 ? erase(host) : revoke(host);
      calm();
    }
    if (world_.violation().empty()) {
      const uint64_t kind = random_.below(4);
      kind < 2 ? leave_out_seqs() : kind < 3 ? fail_over_late() : remove_controller();
      calm();
    }
    for (ApplyingHost& host : hosts_) outcome_.orders_run += host.audit().orders_begun();
    return conclude(world_, outcome_);
  }

 private:
  // Messages come, while the host and one other node fail in ways that lose nothing.
  void rage(ApplyingHost& host) {
    const NodeId other = random_.pick(random_.one_in(2) ? world_.options().controllers
                                                        : world_.neighbours(host.node()));
    for (size_t left = random_.spread(4, 32); left > 0; --left) {
      pass_time();
      if (random_.one_in(3)) strike(host);
      if (random_.one_in(8)) strike_node(world_.machine(other));
      if (random_.one_in(4)) host.keep_running();
    }
    if (random_.one_in(6)) lose_all_power();
  }

  void pass_time() {
    for (size_t left = random_.spread(1, 6) - 1; left > 0; --left) orders_->publish_any();
    world_.run_for(random_.spread(1ms, random_.one_in(16) ? 4s : 100ms));
  }

  void strike(ApplyingHost& host) {
    switch (random_.below(8)) {
      case 0:
      case 1:
        return host.process().kill();
      case 2:
        return host.process().ask_to_stop();
      case 3:
        return host.process().set_paused(random_.one_in(2));
      case 4:
        host.lose_power();
        return host.machine().start();
      case 5:
        return cut_off(host.node(), random_.one_in(2));
      default:
        return strike_node(host.machine());
    }
  }

  void cut_off(NodeId node, bool is_cut) {
    world_.clock().trace("n{} is {}", node, is_cut ? "cut off" : "connected");
    for (const Port port : world_.ports()) world_.network().set_cut(node, port, is_cut);
  }

  void lose_all_power() {
    for (ApplyingHost& host : hosts_) host.lose_power();
    for (const NodeId node : world_.nodes()) world_.machine(node).lose_power();
    for (ApplyingHost& host : hosts_) {
      host.machine().start();
      host.keep_running();
    }
    pass_time();
    world_.repair();
  }

  void strike_node(Machine& machine) {
    if (!machine.running() || machine.is_paused()) return machine.repair();
    random_.one_in(3) ? machine.set_paused(true) : machine.kill();
    if (random_.one_in(3)) machine.start();
  }

  // No order may run again, provided that other nodes have heard of one since the backup.
  void restore(ApplyingHost& host) {
    for (size_t left = random_.below(4); left > 0; --left) pass_time();
    backups_[host.node()].push_back(host.back_up());
    if (random_.one_in(2)) rage(host);
    calm();
    const uint64_t before = host.audit().orders_begun();
    orders_->publish_plain_order(std::nullopt);
    calm();
    if (host.audit().orders_begun() == before) return;
    world_.run_for(kWitnessedAfter);
    for (size_t left = random_.below(4); left > 0; --left) pass_time();
    host.restore(random_.pick(backups_[host.node()]), /*whole_host=*/random_.one_in(2));
    ++outcome_.restores;
    come_back(host);
  }

  void erase(ApplyingHost& host) {
    for (size_t left = random_.between(1, 4); left > 0; --left) pass_time();
    host.erase(/*whole_host=*/random_.one_in(2));
    come_back(host);
  }

  void come_back(ApplyingHost& host) {
    pass_time();
    host.machine().start();
    host.keep_running();
    for (size_t left = random_.spread(1, 8); left > 0; --left) {
      pass_time();
      if (random_.one_in(3)) strike(host);
      host.keep_running();
    }
  }

  // A quiet controller is forced or revoked when a host's log has lost its last message.
  void leave_out_seqs() {
    const std::vector<Source> sources = random_.sample(world_.sources(), 2);
    ApplyingHost& host = hosts_.back();
    shorten_log(host.machine());
    calm();
    world_.run_for(kRefreshedAfter);
    for (size_t left = random_.below(3); left > 0; --left) restart_controller(sources[0]);
    turn_log_over(sources[1]);
    const bool is_away = random_.one_in(2);
    if (is_away) host.process().kill();
    if (random_.one_in(2)) {
      force_start(sources[0]);
    } else {
      for (ApplyingHost& each : hosts_) each.audit().note_revoking(sources[0]);
      replace_controller(world_.sign_revocation({.source = sources[0]}), sources[0], sources[1]);
    }
    if (is_away) orders_->publish_filler(sources[1]);
    calm();
    if (random_.one_in(2)) restart_controller(sources[0]);
    turn_log_over(sources[1]);
    orders_->publish_plain_order(sources[0]);
  }

  void restart_controller(Source source) {
    world_.controller(source).kill();
    calm();
    world_.run_for(kRefreshedAfter);
  }

  void turn_log_over(Source source) {
    orders_->publish_filler(source);
    calm();
  }

  // It restarts beside two dead neighbours.
  void force_start(Source source) {
    Machine& controller = world_.controller(source);
    std::vector<NodeId> neighbours = world_.neighbours(NodeId(source.value));
    for (const ApplyingHost& host : hosts_) std::erase(neighbours, host.node());
    for (const NodeId other : world_.options().controllers) std::erase(neighbours, other);
    for (const NodeId dead : random_.sample(neighbours, 2)) world_.machine(dead).kill();
    controller.kill();
    controller.start();
    const Seq before = world_.ledger().last_seq(source);
    expect_within("the forced start", [&] {
      std::ignore = controller.force_recovery(source);
      return world_.ledger().last_seq(source) > before ? "" : "no seqs are left out";
    });
    world_.repair();
    expect_within("catching up", [&] { return unsettled(); });
  }

  // A host loses its cursor between an order and its copy from the other controller.
  void fail_over_late() {
    const std::vector<Source> sources = random_.sample(world_.sources(), 2);
    ApplyingHost& host = hosts_.back();
    const ApplyingHost::Backup backup = host.back_up();
    orders_->publish_with_id(sources[0]);
    calm();
    world_.run_for(kWitnessedAfter);
    const bool whole_host = random_.one_in(2);
    random_.one_in(3) ? host.restore(backup, whole_host) : host.erase(whole_host);
    host.machine().start();
    host.keep_running();
    world_.run_for(random_.spread(1ms, 2s));
    if (random_.one_in(3)) host.process().kill();
    orders_->publish_again(sources[1]);
  }

  // A cursor begins while a controller is removed, which then returns.
  void remove_controller() {
    const std::vector<Source> sources = random_.sample(world_.sources(), 2);
    ChangeDriver operators(world_, random_.next());
    const auto push = [&](ManifestChange change) {
      world_.ledger().manifest_audit().note_signed(change);
      if (!operators.bring_into_force(SimSite::sign(std::move(change)), sources[1], kApplyingBound))
        world_.ledger().violate("a change of the manifest is stuck");
    };
    for (ApplyingHost& each : hosts_) each.audit().note_fenced(sources[0]);
    const ControllerPolicy policy = operators.newest().controller(sources[0])->policy;
    ManifestChange removal = change_after(operators.newest());
    removal.removed = {sources[0]};
    push(removal);
    ApplyingHost& host = hosts_.back();
    host.erase(/*whole_host=*/random_.one_in(2));
    host.machine().start();
    host.keep_running();
    world_.run_for(random_.spread(1ms, 4s));
    ManifestChange comeback = change_after(operators.newest());
    comeback.controllers = {policy};
    push(comeback);
    calm();
    orders_->publish_plain_order(sources[0]);
  }

  // The other controller pushes the revocation, while both go on publishing.
  void revoke(ApplyingHost& host) {
    const std::vector<Source> sources = random_.sample(world_.sources(), 2);
    for (ApplyingHost& each : hosts_) each.audit().note_revoking(sources[0]);
    const ManifestChange change = world_.sign_revocation(
        {.source = sources[0], .unused_seqs = random_.one_in(4) ? 0 : kSafeUnusedSeqs});
    world_.ledger().note_unused_seqs();
    ChangeDriver operators(world_, random_.next());
    const bool has_backlog = random_.one_in(8);
    if (has_backlog || random_.one_in(2)) host.process().kill();
    if (has_backlog) orders_->publish_backlog(sources[1]);
    for (size_t left = random_.spread(2, 16); left > 0; --left) {
      if (random_.one_in(2)) std::ignore = operators.push(change, sources[1]);
      pass_time();
      if (random_.one_in(4)) host.process().kill();
      if (!has_backlog && random_.one_in(4)) host.keep_running();
    }
    replace_controller(change, sources[0], sources[1]);
    if (world_.violation().empty()) rage(host);
  }

  void replace_controller(const ManifestChange& revocation, Source revoked, Source pusher) {
    world_.ledger().note_unused_seqs();
    if (!ChangeDriver(world_, 0).bring_into_force(revocation, pusher, 3 * kCatchUpBound))
      return world_.ledger().violate("a revocation is stuck");
    for (ApplyingHost& each : hosts_) each.audit().note_fenced(revoked);
    world_.reimage_controller(revoked);
    world_.controller(revoked).start();
    ++outcome_.revocations;
    expect_within("the successor", [&] { return unsettled(); });
    for (ApplyingHost& each : hosts_) each.audit().note_fence_known(revoked);
  }

  void calm() {
    world_.clock().trace("all faults end");
    world_.repair();
    for (ApplyingHost& host : hosts_) {
      host.process().set_paused(false);
      host.let_programs_fail(false);
    }
    expect_within("catching up", [&] { return unsettled(); });
    expect_within("applying", [&] {
      for (ApplyingHost& host : hosts_) host.keep_running();
      std::string obstacle = unsettled();
      for (ApplyingHost& host : hosts_) {
        if (obstacle.empty()) obstacle = host.audit().unfinished();
      }
      return obstacle;
    });
    for (ApplyingHost& host : hosts_) host.audit().note_calm();
  }

  std::string unsettled() {
    for (const Source source : world_.sources()) {
      if (!orders_->is_decided(source)) return fmt::format("source {} has messages left", source);
    }
    return world_.lagging(world_.nodes(), world_.sources());
  }

  void expect_within(std::string_view what, const std::function<std::string()>& obstacle) {
    if (!world_.run_until([&] { return obstacle().empty(); }, kApplyingBound))
      world_.ledger().violate("{} never ends: {}", what, obstacle());
  }

  Random random_;
  World world_;
  std::list<ApplyingHost> hosts_;
  std::optional<OrderSource> orders_;
  std::map<NodeId, std::vector<ApplyingHost::Backup>> backups_;
  Outcome outcome_;
};

}  // namespace

Outcome run_apply_storm(uint64_t seed, SimOptions run) { return ApplyStorm(seed, run).run(); }

}  // namespace toruscast::lab
