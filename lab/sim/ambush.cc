// The attack on a controller's recovery. Chance alone would seldom set it up.
#include "lab/sim/trickster.h"
#include "lab/sim/weather.h"

namespace toruscast::lab {

void Weather::ambush(Source source) {
  const NodeId controller(source.value);
  if (!budget_.may_stop(controller)) return;
  world_.clock().trace("ambush on n{}", controller);

  uint64_t tricks = random_.one_in(3) ? random_.next() : Trickster::kTwoFaced;
  if (world_.options().algorithm && random_.one_in(2)) tricks = Trickster::kRespelling;
  const size_t allies = random_.one_in(3) ? random_.below(2) : world_.shape().max_fault_budget();
  const auto near = random_.one_in(4) ? world_.nodes() : world_.neighbours(controller);
  for (NodeId node : random_.sample(near, allies)) {
    if (!budget_.arm(node)) continue;
    world_.clock().trace("n{} plays tricks", node);
    world_.machine(node).set_tricks(tricks);
  }

  std::vector<Port> holders;
  for (size_t left = random_.between(2, 8); left > 0; --left) {
    holders = strand_entries(controller, holders);
    black_out(controller, holders);
  }
  // The last start is left to run, though perhaps without one neighbour at first.
  if (random_.one_in(2)) {
    const Port port = holders.empty() ? any_port() : random_.pick(holders);
    world_.network().set_cut(controller, port, true);
    later(1s, [=, this] { world_.network().set_cut(controller, port, false); });
    world_.machine(controller).start();
    world_.run_for(500ms);
  }
  later(a_while(), [=, this] { world_.machine(controller).start(); });
}

// The controller recovers without some of its neighbours, best of all those that hold the most.
// What it then sends reaches only some disks: those behind the ports returned.
std::vector<Port> Weather::strand_entries(NodeId controller, std::vector<Port> holders) {
  Machine& machine = world_.machine(controller);
  Network& network = world_.network();
  const std::vector<Port> ports = world_.ports();
  if (holders.empty() || random_.one_in(6)) holders = ports;
  for (Port port :
       random_.sample(holders, random_.one_in(3) ? random_.pick(std::array{0, 2, 2, 3}) : 1)) {
    network.set_cut(controller, port, true);
  }

  std::vector<Port> honest = ports;
  std::erase_if(honest, [&](Port port) {
    return budget_.is_armed(world_.shape().neighbour(controller, port));
  });
  holders = random_.sample(honest, random_.between(1, random_.one_in(2) ? 2 : ports.size()));
  const bool slow_disks = random_.one_in(4);
  const size_t entries = random_.one_in(2) ? 1 : random_.spread(1, 8);
  for (Port port : honest) {
    const bool holds = std::ranges::count(holders, port);
    if (!slow_disks) network.ration_stages(controller, port, holds ? entries : 0);
  }
  machine.start();
  const auto ready = [&] { return machine.running() && machine.status().state == State::kReady; };
  world_.run_until(ready,
                   random_.one_in(4) ? random_.spread(round_trip(), 8 * round_trip()) : 800ms);

  if (random_.one_in(2)) back_up();
  for (Port port : ports) {
    if (!slow_disks || std::ranges::count(holders, port)) continue;
    world_.machine(world_.shape().neighbour(controller, port))
        .set_extra_sync_time(50 * round_trip());
  }
  for (size_t left = random_.between(1, 3); left > 0; --left) {
    publish(Source(controller.value));
    world_.run_for(random_.spread(round_trip() / 4, 8 * round_trip()));
  }
  return holders;
}

// The controller loses power, and perhaps its rack with it, and some of their disks.
void Weather::black_out(NodeId controller, const std::vector<Port>& holders) {
  world_.machine(controller).lose_power();
  if (random_.one_in(2)) spoil(controller);
  const bool whole_rack = random_.one_in(2);
  const bool holders_forget = random_.one_in(4);
  for (Port port : world_.ports()) {
    const NodeId node = world_.shape().neighbour(controller, port);
    world_.network().ration_stages(controller, port, std::nullopt);
    world_.network().set_cut(controller, port, false);
    world_.machine(node).set_extra_sync_time({});
    const bool forgets = holders_forget && std::ranges::count(holders, port);
    if (whole_rack || forgets || random_.one_in(6)) {
      take_down(node, random_.spread(round_trip() / 4, 4 * round_trip()));
    }
    if (forgets) spoil(node);
  }
  world_.run_for(random_.spread(round_trip() / 4, 4 * round_trip()));
}

}  // namespace toruscast::lab
