#include "lab/sim/weather.h"

namespace toruscast::lab {

Weather::Weather(World& world, Budget& budget, Traffic traffic, uint64_t seed)
    : world_(world), budget_(budget), traffic_(traffic), random_(seed) {
  std::vector<Fault> all = {&Weather::pause,
                            &Weather::kill,
                            &Weather::power_cut,
                            &Weather::neighbourhood_power_cut,
                            &Weather::block_power_cut,
                            &Weather::total_power_cut,
                            &Weather::die_on_disk,
                            &Weather::fail_sync,
                            &Weather::fill_disk,
                            &Weather::slow_disk,
                            &Weather::spoil_disk,
                            &Weather::spoil_disk,
                            &Weather::back_up,
                            &Weather::rot_while_running,
                            &Weather::cut,
                            &Weather::reset_link,
                            &Weather::delay,
                            &Weather::partition,
                            &Weather::gang,
                            &Weather::gang,
                            &Weather::tricksters,
                            &Weather::box_outage};
  // A run with a few kinds of fault goes deeper than one with all, where they mask each other.
  repertoire_ = random_.sample(all, random_.between(2, all.size()));
  if (budget.keys_stolen()) {
    repertoire_.insert(repertoire_.end(), {&Weather::gang, &Weather::forge_in_every_family});
  }
  for (NodeId node : world.nodes()) backups_[node] = world.machine(node).disk().snapshot();
}

void Weather::publish(Source source) {
  // No two of these fit in one entry by their full size. So they make a stretch, unless they
  // compress: then they make one dense entry.
  const size_t burst = random_.one_in(12) ? random_.spread(2, 6) : 0;
  const bool compresses = burst % 2 == 0;
  for (size_t left = burst; left > 0; --left) {
    world_.publish(source, kMaxEntryBytes / 2, !random_.one_in(4),
                   compresses ? Content::kCompressible : Content::kRandom);
  }
  for (size_t left = random_.spread(1, traffic_.largest_burst); left > 0; --left) {
    const size_t bytes =
        random_.one_in(8) ? traffic_.largest_message : random_.below(traffic_.largest_message);
    world_.publish(source, bytes, !random_.one_in(4),
                   bytes % 3 == 0 ? Content::kCompressible : Content::kRandom);
  }
}

void Weather::strike() { (this->*random_.pick(repertoire_))(); }

void Weather::clear() {
  ++spell_;
  world_.clock().trace("all faults end");
  for (NodeId node : std::exchange(unreliable_, {})) world_.machine(node).kill();
  world_.repair();
}

bool Weather::cripple(NodeId node) {
  if (budget_.is_controller(node)) return false;
  world_.clock().trace("n{} is faulty from now on", node);
  const uint64_t kind = random_.below(5);
  if (kind == 0) {
    world_.machine(node).set_paused(true);
  } else if (kind == 1) {
    world_.machine(node).lose_power();
  } else {
    turn_rogue(node, {.kind = kind == 2 ? Act::kMute : Act::kLie, .gang = spell_});
    if (kind == 4 && budget_.arm(node)) world_.machine(node).set_tricks(random_.next());
  }
  return true;
}

void Weather::mislead(NodeId node) {
  size_t liars = random_.between(0, world_.shape().max_fault_budget());
  for (NodeId parent : random_.sample(world_.neighbours(node), random_.between(1, 4))) {
    if (budget_.is_controller(parent)) continue;
    Machine& machine = world_.machine(parent);
    if (liars > 0 && budget_.arm(parent)) {
      --liars;
      world_.clock().trace("n{} says that it keeps only its newest entry", parent);
      machine.intercept({.on_send = [&machine](Port port, const Frame& frame) {
        const auto* range = std::get_if<RangeAdvert>(&frame);
        if (range) machine.inject(port, RangeAdvert{range->source, range->head, range->head});
        return !range && !std::holds_alternative<Copy>(frame);
      }});
    } else if (random_.one_in(2)) {
      take_down(parent, 3s);
    } else {
      machine.set_paused(true);
      later(3s, [&machine] { machine.set_paused(false); });
    }
  }
}

// Faults beside a controller are the ones that matter most.
NodeId Weather::victim() {
  const NodeId controller = random_.pick(world_.options().controllers);
  if (random_.one_in(4)) return controller;
  return random_.pick(random_.one_in(2) ? world_.neighbours(controller) : world_.nodes());
}

void Weather::later(Duration delay, std::function<void()> action) {
  world_.clock().after(delay, [this, spell = spell_, action = std::move(action)] {
    if (spell == spell_) action();
  });
}

void Weather::take_down(NodeId node, Duration outage, bool power) {
  if (!budget_.may_stop(node)) return;
  Machine& machine = world_.machine(node);
  power ? machine.lose_power() : machine.kill();
  later(outage, [&machine] { machine.start(); });
}

void Weather::pause() {
  Machine& machine = world_.machine(victim());
  machine.set_paused(true);
  later(a_while(), [&machine] { machine.set_paused(false); });
}

void Weather::kill() {
  const NodeId node = victim();
  take_down(node, a_while(), /*power=*/false);
}

void Weather::power_cut() {
  const NodeId node = victim();
  take_down(node, a_while());
}

void Weather::neighbourhood_power_cut() {
  const NodeId controller = random_.pick(world_.options().controllers);
  take_down(controller, a_while());
  for (NodeId node : world_.neighbours(controller)) {
    if (!random_.one_in(8)) take_down(node, a_while());
  }
  if (random_.one_in(2)) spoil(controller);
}

void Weather::block_power_cut() {
  const Shape& shape = world_.shape();
  const Coordinates corner = shape.coordinates(victim());
  Coordinates size;
  for (size_t axis = 0; axis < kMaxAxes; ++axis) size[axis] = random_.between(1, shape.side(axis));
  const bool reimaged = random_.one_in(3);
  for (NodeId node : nodes_in_box(shape, corner, size)) {
    take_down(node, a_while());
    if (reimaged) spoil(node);
  }
}

void Weather::total_power_cut() {
  for (NodeId node : world_.nodes()) take_down(node, random_.spread(1ms, 20ms));
}

// In the middle of a commit, or of the recovery that follows a crash.
void Weather::die_on_disk() {
  const NodeId node = victim();
  if (!budget_.may_stop(node)) return;
  if (random_.one_in(2)) take_down(node, 100us);
  world_.machine(node).disk().fail_after(random_.below(8));
}

void Weather::fail_sync() {
  if (const NodeId node = victim(); budget_.may_stop(node)) {
    world_.machine(node).disk().fail_next_sync();
  }
}

void Weather::fill_disk() {
  const NodeId node = victim();
  if (!budget_.may_stop(node)) return;
  SimDisk& disk = world_.machine(node).disk();
  disk.set_capacity(disk.used_bytes() + random_.below(3) * kBlockBytes);
  later(a_while(), [&disk] { disk.set_capacity(std::nullopt); });
}

void Weather::slow_disk() {
  Machine& machine = world_.machine(victim());
  machine.set_extra_sync_time(random_.spread(1ms, 50ms));
  later(a_while(), [&machine] { machine.set_extra_sync_time({}); });
}

void Weather::back_up() {
  for (NodeId node : world_.nodes()) {
    if (random_.one_in(2)) backups_[node] = world_.machine(node).disk().snapshot();
  }
}

void Weather::spoil_disk() {
  const NodeId node = victim();
  take_down(node, a_while());
  spoil(node);
}

// The node is down.
void Weather::spoil(NodeId node) {
  if (!budget_.forget(node)) return;
  SimDisk& disk = world_.machine(node).damage_disk();
  const uint64_t kind = random_.below(6);
  world_.clock().trace("the disk of n{} {}", node,
                       kind < 2   ? "is wiped"
                       : kind < 4 ? "is rolled back"
                                  : "rots");
  if (kind < 2) return disk.wipe();
  if (kind < 4) return disk.restore(backups_.at(node));
  if (random_.one_in(4)) disk.lose_random_file();
  for (size_t flips = random_.spread(1, 8); flips > 0; --flips) disk.flip_random_bit();
}

// Such rot may lie unseen for ever, so the node is restarted before the budget is renewed.
void Weather::rot_while_running() {
  const NodeId node = victim();
  if (!budget_.forget(node)) return;
  world_.clock().trace("the disk of n{} rots under it", node);
  world_.machine(node).damage_disk().flip_random_bit();
  unreliable_.push_back(node);
}

void Weather::cut() {
  const NodeId node = victim();
  const Port port = any_port();
  world_.network().set_cut(node, port, true);
  later(a_while(), [=, this] { world_.network().set_cut(node, port, false); });
}

void Weather::reset_link() {
  const NodeId node = victim();
  world_.network().reset(node, any_port());
}

void Weather::delay() {
  const NodeId node = victim();
  for (Port port; port.value < world_.shape().links(); ++port) {
    if (random_.one_in(2)) continue;
    world_.network().set_extra_delay(node, port, random_.spread(500us, 50ms));
    later(a_while(), [=, this] { world_.network().set_extra_delay(node, port, {}); });
  }
}

void Weather::partition() {
  const std::vector<NodeId> side =
      random_.sample(world_.nodes(), random_.spread(1, world_.shape().nodes()));
  const Duration outage = a_while();
  for (NodeId node : side) {
    for (Port port; port.value < world_.shape().links(); ++port) {
      if (std::ranges::count(side, world_.shape().neighbour(node, port))) continue;
      world_.network().set_cut(node, port, true);
      later(outage, [=, this] { world_.network().set_cut(node, port, false); });
    }
  }
}

void Weather::turn_rogue(NodeId node, Act act) {
  if (budget_.keys_stolen() && budget_.arm(node)) act.stolen_keys = world_.signing_keys();
  world_.clock().trace("n{} turns rogue, act {}, with {} keys", node, int{act.kind},
                       act.stolen_keys.size());
  world_.machine(node).set_plan({act});
}

// Round one node, where they have the best chance.
void Weather::gang() {
  Act act{.kind = random_.pick(
              std::array{Act::kLie, Act::kLie, Act::kSpray, Act::kMute, Act::kAskSpares})};
  act.until =
      world_.clock().now() + (act.kind == Act::kSpray ? random_.spread(100us, 25ms) : a_while());
  act.gang = random_.below(4);
  act.per_s = act.kind == Act::kAskSpares ? random_.below(50) : random_.spread(1'000, 20'000);
  act.ahead = random_.spread(1, 2 * kWindowEntries) - 1;
  act.into_spares = random_.one_in(2);
  const std::vector<NodeId> around =
      random_.one_in(4) ? world_.nodes() : world_.neighbours(victim());
  for (NodeId node : random_.sample(around, random_.between(1, world_.shape().links()))) {
    turn_rogue(node, act);
  }
}

void Weather::tricksters() {
  const uint64_t tricks = random_.next();
  for (size_t left = world_.shape().max_fault_budget(); left > 0; --left) {
    const NodeId node = random_.one_in(8) ? any_spare_root() : victim();
    if (!budget_.arm(node)) continue;
    world_.clock().trace("n{} plays tricks", node);
    world_.machine(node).set_tricks(tricks);
    if (random_.one_in(2)) later(a_while(), [=, this] { world_.machine(node).set_tricks(0); });
  }
}

}  // namespace toruscast::lab
