// The parts of a seed in which a box of nodes is out, so that the others need their spare trees.
#include "lab/sim/storm.h"
#include "torus/trees.h"

namespace toruscast::lab {

// Half of them go all the way round one axis or more, as a ring or a plane does.
std::vector<NodeId> Weather::any_box() {
  const Shape& shape = world_.shape();
  const bool wraps = random_.one_in(2);
  Coordinates size{};
  for (size_t axis = 0; axis < shape.axes(); ++axis) {
    const uint32_t side = shape.side(axis);
    size[axis] = wraps && !random_.one_in(3) ? side : random_.between(1, (side + 1) / 2);
  }
  if (wraps) size[random_.below(shape.axes())] = 1;
  return nodes_in_box(shape, shape.coordinates(random_.pick(world_.nodes())), size);
}

std::vector<NodeId> Weather::take_out_a_box(Absence absence, std::optional<Duration> outage) {
  std::vector<NodeId> box = any_box();
  std::erase_if(box, [&](NodeId node) { return budget_.is_controller(node); });
  take_out(world_, box, absence, random_.spread(20ms, 8s));
  if (outage) later(*outage, [=, this] { bring_back(world_, box, absence); });
  return box;
}

void Weather::box_outage() {
  const Absence absence = random_.pick(kAbsences);
  take_out_a_box(absence, random_.spread(20ms, 8s));
}

NodeId Weather::any_spare_root() {
  const NodeId controller = random_.pick(world_.options().controllers);
  const std::vector<NodeId> roots = family_roots(world_.shape(), controller);
  return roots.size() == 1 ? controller : roots[random_.between(1, roots.size() - 1)];
}

// Liars with the key vote for one forgery in every family, before the true entry exists. That also
// makes their neighbours open the spares, and then they vote again.
void Weather::forge_in_every_family() {
  const Source source = random_.pick(world_.sources());
  std::vector<NodeId> liars = random_.sample(world_.neighbours(victim()), world_.shape().links());
  if (random_.one_in(2)) liars.insert(liars.begin(), any_spare_root());
  std::erase_if(liars, [&](NodeId node) { return !budget_.arm(node); });
  world_.clock().trace("forging in every family: n{}", fmt::join(liars, ", n"));
  for (NodeId liar : liars) world_.ledger().turned_rogue(liar);

  for (size_t left = random_.between(2, 8); left > 0; --left) {
    later(a_while(), [=, this] {
      const EntryPtr last = world_.ledger().last_entry(source);
      if (!last) return;
      const EntryPtr forgery = world_.sign(source, last, last->header().incarnation, "forged");
      for (NodeId liar : liars) world_.machine(liar).inject_copy_everywhere(*forgery);
    });
  }
  // A forgery has taken the place of what the liar's own node had sent.
  unreliable_.insert(unreliable_.end(), liars.begin(), liars.end());
}

// It begins and ends in a calm.
void Storm::lose_a_box() {
  ++outcome_.boxes_lost;
  const auto publish = [&](Duration pace) {
    for (size_t left = random_.spread(1, 8); left > 0; --left) {
      weather_.publish(random_.pick(world_.sources()));
      world_.run_for(random_.spread(20us, pace));
      world_.machine(random_.pick(world_.nodes())).audit();
    }
  };

  if (random_.one_in(2)) publish(world_.round_trip());
  const Absence absence = random_.pick(kAbsences);
  std::vector<NodeId> faulty = weather_.take_out_a_box(absence);
  bool is_steady = absence != Absence::kSlow;
  for (size_t left = random_.between(0, world_.shape().max_fault_budget()); left > 0; --left) {
    const NodeId liar =
        random_.one_in(2) ? weather_.any_spare_root() : random_.pick(world_.nodes());
    if (std::ranges::count(faulty, liar) || !weather_.cripple(liar)) continue;
    faulty.push_back(liar);
    is_steady = false;
  }
  publish(random_.spread(1ms, 100ms));
  if (const NodeId node = random_.pick(all_but(faulty)); random_.one_in(2) && is_bystander(node)) {
    Machine& machine = world_.machine(node);
    machine.lose_power();
    if (random_.one_in(2) && budget_.forget(node)) machine.damage_disk().wipe();
    machine.start();
  }

  // With short retention, a node that waits at all may find that its neighbours have trimmed.
  if (trims()) {
    world_.run_for(random_.spread(20ms, 3s));
  } else {
    expect_delivery_despite(faulty, is_steady);
  }
  if (random_.one_in(2)) rage();
  clear_up();
}

bool Storm::is_bystander(NodeId node) const {
  return std::ranges::none_of(world_.options().controllers, [&](NodeId controller) {
    return node == controller || world_.shape().port_to(node, controller);
  });
}

// A steady outage costs one delay. A liar or a slow node may help with one entry and not the next.
void Storm::expect_delivery_despite(const std::vector<NodeId>& faulty, bool is_steady) {
  std::map<Source, std::vector<NodeId>> deciders;
  for (NodeId controller : world_.options().controllers) {
    std::vector<NodeId> nodes = nodes_that_decide(world_.shape(), controller, faulty);
    if (!nodes.empty()) deciders[Source(controller.value)] = std::move(nodes);
  }
  const auto obstacle = [&] {
    for (const auto& [source, nodes] : deciders) {
      if (std::string left = world_.undelivered(nodes, {source}); !left.empty()) return left;
    }
    return std::string();
  };
  const auto publish_on_each = [&] {
    for (const auto& [source, nodes] : deciders) world_.publish(source, 64);
  };
  publish_on_each();
  expect_within("stalled by a box", obstacle);
  world_.run_for(random_.spread(1ms, 3s));
  publish_on_each();
  expect_within("delayed again by a box", obstacle, is_steady ? kDeliveryBound : kCatchUpBound);
}

}  // namespace toruscast::lab
