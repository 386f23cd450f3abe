// The attack on a controller's recovery. Chance alone would seldom set it up.
#include "lab/sim/weather.h"

namespace toruscast::lab {

void Weather::ambush(Source source) {
  const NodeId controller(source.value);
  if (!budget_.may_stop(controller)) return;
  world_.clock().trace("ambush on n{}", controller);

  const uint64_t tricks = random_.next();
  const size_t allies = random_.below(world_.shape().max_fault_budget() + 2);
  const auto near = random_.one_in(4) ? world_.nodes() : world_.neighbours(controller);
  for (NodeId node : random_.sample(near, allies)) {
    if (!budget_.arm(node)) continue;
    world_.clock().trace("n{} plays tricks", node);
    world_.machine(node).set_tricks(tricks);
  }
  for (size_t left = random_.between(2, 6); left > 0; --left) ambush_once(controller);
}

void Weather::ambush_once(NodeId controller) {
  Machine& machine = world_.machine(controller);
  Network& network = world_.network();
  const size_t links = world_.shape().links();
  const std::vector<NodeId> neighbours = world_.neighbours(controller);
  const Duration round_trip =
      2 * (world_.options().network.delay + world_.options().network.jitter +
           world_.options().machine.sync_time);
  const auto port_to = [&](NodeId node) {
    return Port(static_cast<uint8_t>(std::ranges::find(neighbours, node) - neighbours.begin()));
  };

  // It recovers, or starts to, without some of its neighbours.
  const auto absent = random_.sample(neighbours, random_.one_in(4) ? random_.below(links) : 1);
  for (NodeId node : absent) network.set_cut(controller, port_to(node), true);
  machine.start();
  if (random_.one_in(3)) {
    world_.run_for(random_.spread(round_trip, 8 * round_trip));
  } else {
    const auto settled = [&] {
      return machine.running() && machine.status().state == State::kReady;
    };
    world_.run_until(settled, 40 * round_trip + 10ms);
  }
  if (random_.one_in(4)) backups_[controller] = machine.disk().snapshot();
  if (random_.one_in(2)) {
    for (NodeId node : absent) network.set_cut(controller, port_to(node), false);
    world_.run_for(random_.spread(round_trip, 4 * round_trip + 5ms));
  }

  // What it sends next reaches only some disks.
  for (NodeId node : random_.sample(neighbours, random_.between(0, links))) {
    if (random_.one_in(2)) {
      network.set_extra_delay(controller, port_to(node), 100 * round_trip);
    } else {
      world_.machine(node).set_extra_sync_time(100 * round_trip);
    }
  }
  for (size_t left = random_.between(1, 3); left > 0; --left) {
    publish(Source(controller.value));
    world_.run_for(random_.spread(round_trip / 4, 6 * round_trip));
  }

  machine.lose_power();
  if (random_.one_in(2)) spoil(controller);
  const bool whole_rack = random_.one_in(2);
  for (NodeId node : neighbours) {
    network.set_extra_delay(controller, port_to(node), {});
    network.set_cut(controller, port_to(node), false);
    world_.machine(node).set_extra_sync_time({});
    if (!whole_rack && !random_.one_in(6)) continue;
    take_down(node, random_.spread(round_trip / 4, 4 * round_trip));
    if (random_.one_in(6)) spoil(node);
  }
  world_.run_for(random_.spread(round_trip / 4, 4 * round_trip));
  later(20 * round_trip, [&machine] { machine.start(); });
}

}  // namespace toruscast::lab
