// The parts of a seed in which one of the faults is a controller: dead for good, or compromised.
#include "lab/sim/byzantine_controller.h"
#include "lab/sim/storm.h"

namespace toruscast::lab {

// `obstacle` returns what is still wrong, or nothing.
void Storm::expect_within(std::string_view what, const std::function<std::string()>& obstacle,
                          Duration bound) {
  const Time start = world_.clock().now();
  if (!world_.run_until([&] { return obstacle().empty(); }, bound)) {
    world_.ledger().violate("{}: after {} ms, {}", what, bound / 1ms, obstacle());
  }
  outcome_.slowest_catch_up = std::max(outcome_.slowest_catch_up, world_.clock().now() - start);
}

// The controller and one more node crash while entries are under way, some of them on slow links,
// and stay down. What any node has decided, the controller included, must reach all the others.
void Storm::lose_a_controller() {
  const Source source = random_.pick(world_.sources());
  const NodeId controller(source.value);
  world_.clock().trace("n{} is about to die for good", controller);
  ++outcome_.controllers_lost;

  const std::vector<NodeId> acceptors = world_.neighbours(controller);
  std::vector<NodeId> dead{controller};
  if (world_.shape().max_fault_budget() >= 2) {
    dead.push_back(random_.pick(random_.one_in(4) ? all_but(dead) : acceptors));
  }
  const size_t spare = world_.shape().links() - world_.shape().majority();
  for (Port port : random_.sample(world_.ports(), spare + 1 - random_.spread(1, spare + 1))) {
    random_.one_in(2) ? world_.network().ration_stages(controller, port, random_.below(3))
                      : world_.network().set_extra_delay(controller, port, 1s);
  }
  for (Port port : world_.ports()) {
    if (dead.back() == controller || world_.shape().neighbour(dead.back(), port) == controller)
      continue;
    if (!random_.one_in(4)) world_.network().set_extra_delay(dead.back(), port, 1s);
  }

  for (size_t left = random_.spread(1, 8); left > 0; --left) {
    weather_.publish(source);
    world_.run_for(random_.spread(world_.round_trip() / 8, 4 * world_.round_trip()));
  }
  for (NodeId node : random_.sample(dead, dead.size())) {
    world_.machine(node).lose_power();
    if (random_.one_in(2)) world_.run_for(random_.spread(1us, 2 * world_.round_trip()));
  }
  for (Port port : world_.ports()) world_.network().ration_stages(controller, port, std::nullopt);

  const std::vector<NodeId> healthy = all_but(dead);
  expect_within("lost without its controller", [&] { return world_.lagging(healthy, {source}); });
  clear_up();
}

void Storm::compromise_a_controller() {
  const Source source = random_.pick(world_.sources());
  const NodeId controller(source.value);
  budget_.compromise(controller);
  ++outcome_.controllers_compromised;

  std::vector<NodeId> faulty{controller};
  NodeId second = random_.pick(random_.one_in(3) ? world_.nodes() : world_.neighbours(controller));
  if (random_.one_in(8)) second = weather_.any_spare_root();
  const bool helped = !random_.one_in(3) && budget_.arm(second);
  if (helped) faulty.push_back(second);
  world_.clock().trace("compromised: n{}", fmt::join(faulty, " and n"));

  ByzantineController attacker(world_, source, helped ? std::optional(second) : std::nullopt,
                               random_.next());
  attack_beside(attacker, source, faulty);

  // With an accomplice it may leave its last entries undecided at some nodes. And no node may be
  // ready without an entry that may have been acknowledged. Nothing else that it has said may keep
  // a node from being ready.
  attacker.rest();
  if (random_.one_in(2)) world_.machine(controller).lose_power();
  world_.run_for(random_.one_in(2) ? 2s : 10ms);
  expect_within("stalled by a compromised controller", [&] {
    std::vector<NodeId> healthy = all_but(faulty);
    if (budget_.has_accomplice()) {
      const Index last = world_.ledger().last_entry(source)->index();
      std::erase_if(healthy, [&](NodeId node) {
        const Machine& machine = world_.machine(node);
        return machine.running() && machine.store().next(source) <= last;
      });
    }
    std::string lagging = world_.lagging(healthy, {source});
    if (!lagging.empty() && may_have_acknowledged_more(source, faulty, /*count_rivals=*/true)) {
      std::erase_if(healthy, [&](NodeId node) {
        return world_.machine(node).delivered(source) == world_.ledger().last_seq(source);
      });
      lagging = world_.lagging(healthy, {source});
      outcome_.unready = lagging.empty();
      outcome_.unready_by_rivals =
          lagging.empty() && !may_have_acknowledged_more(source, faulty, /*count_rivals=*/false);
    }
    return lagging;
  });

  revoke(attacker, source, faulty);
  budget_.replace(controller);
  faulty.erase(faulty.begin());
  calm(faulty);
  clear_up();
}

// Whether too few trees are left that can say that the controller has acknowledged nothing more.
// The first of `faulty` is the controller, and any other can spoil one tree.
bool Storm::may_have_acknowledged_more(Source source, const std::vector<NodeId>& faulty,
                                       bool count_rivals) {
  std::vector<Machine*> healthy;
  for (NodeId node : world_.neighbours(faulty[0])) {
    if (std::ranges::count(faulty, node) == 0 && world_.machine(node).running())
      healthy.push_back(&world_.machine(node));
  }
  // A restarted acceptor cannot cover rival locks, and may have vouched for either on another disk.
  std::map<std::pair<Incarnation, Index>, Digest> locks;
  bool has_rivals = false;
  for (Machine* machine : healthy) {
    const Controller& controller =
        *std::ranges::find(machine->settings().controllers, source, &Controller::source);
    for (const StagedEntry& staged : machine->store().staged(source)) {
      if (!staged.is_locked() || controller.is_void(*staged.entry)) continue;
      const auto& [index, digest] = staged.entry->id();
      has_rivals |=
          locks.try_emplace({staged.entry->header().incarnation, index}, digest).first->second !=
          digest;
    }
  }
  const size_t unsure = std::ranges::count_if(healthy, [&](Machine* machine) {
    const Status status = machine->status();
    return machine->may_have_voted_past_its_log(source) ||
           (count_rivals && has_rivals &&
            std::ranges::find(status.sources, source, &SourceStatus::source)->abstains);
  });
  return unsure > 0 &&
         unsure + faulty.size() - 1 > world_.shape().links() - world_.shape().majority();
}

// The attack runs through a storm, or in clear weather, and then through a calm in which the other
// sources must move.
void Storm::attack_beside(ByzantineController& attacker, Source source,
                          const std::vector<NodeId>& faulty) {
  attacker.take_over();
  const bool stormy = random_.one_in(2);
  for (size_t left = random_.spread(4, 32); left > 0; --left) {
    if (const Source other = random_.pick(world_.sources()); other != source)
      weather_.publish(other);
    if (stormy && random_.one_in(3)) weather_.strike();
    world_.run_for(random_.spread(world_.round_trip(), 16 * world_.round_trip() + 4ms));
    world_.machine(random_.pick(world_.nodes())).audit();
  }
  weather_.clear();
  attacker.take_over();
  calm(faulty);
}

// Whether two rival entries may each have had a certificate, and too few healthy acceptors have
// caught up since a restart to say which of them got votes. Only an operator can then set a fence.
bool Storm::has_forgotten_between_rivals(Source source, const std::vector<NodeId>& faulty) {
  size_t healthy = 0;
  size_t caught_up = 0;
  std::map<Index, std::map<Digest, size_t>> holders;
  for (const NodeId node : world_.neighbours(faulty[0])) {
    if (std::ranges::count(faulty, node) > 0 || !world_.machine(node).running()) continue;
    ++healthy;
    caught_up += !abstains(node, source);
    for (const StagedEntry& staged : world_.machine(node).store().staged(source))
      ++holders[staged.entry->index()][staged.entry->digest()];
  }
  const size_t majority = world_.shape().majority();
  const auto is_possible = [&](const auto& entry) { return healthy - entry.second < majority; };
  return caught_up < majority && std::ranges::any_of(holders, [&](const auto& place) {
           return std::ranges::count_if(place.second, is_possible) > 1;
         });
}

// Another controller pushes the revocation while the attack goes on. Without one, or by choice, the
// operator stops every node and installs it.
void Storm::revoke(ByzantineController& attacker, Source source,
                   const std::vector<NodeId>& faulty) {
  std::vector<Source> carriers = world_.sources();
  std::erase_if(carriers, [&](Source other) {
    return std::ranges::count(faulty, NodeId(other.value)) > 0 || !must_move(other, faulty);
  });
  if (random_.one_in(3) || carriers.empty()) {
    attacker.carry_on_without_controller();
    return world_.replace_controller(source);
  }
  if (world_.controller(source).running()) attacker.take_over();
  Machine& carrier = world_.controller(random_.pick(carriers));
  const ManifestChange change = world_.sign_revocation({.source = source, .unused_seqs = 0});
  const auto push_until = [&](reconfig::ChangeProgress::Stage stage) {
    const auto obstacle = [&]() -> std::string {
      const auto progress = carrier.manifests().pusher().push(change, world_.clock().now());
      return !progress ? progress.error() : progress->stage < stage ? progress->obstacle : "";
    };
    expect_within("a revocation is stuck", obstacle, 3 * kCatchUpBound);
  };
  push_until(reconfig::ChangeProgress::Stage::kCertified);
  world_.run_for(random_.spread(1ms, 3s));
  attacker.carry_on_without_controller();
  if (has_forgotten_between_rivals(source, faulty)) {
    world_.run_for(kCatchUpBound);
    for (const NodeId node : all_but(faulty)) {
      Machine& machine = world_.machine(node);
      outcome_.forced_fence |= machine.running() && machine.manifests().fences().force();
    }
  }
  push_until(reconfig::ChangeProgress::Stage::kInForce);
  world_.reimage_controller(source);
  if (random_.one_in(4)) world_.run_for(1500ms);
  world_.controller(source).start();
}

}  // namespace toruscast::lab
