#include "lab/sim/campaigns.h"

namespace toruscast::lab {
namespace {

// A faulty node, or with `port` a faulty cable.
struct Site {
  NodeId node;
  std::optional<Port> port;
};

std::pair<Site, Site> sites_of_pair(const Shape& shape, uint64_t pair) {
  std::vector<Site> sites;
  for (NodeId node; node.value < shape.nodes(); ++node) {
    if (node != NodeId(0)) sites.push_back({node});
    for (uint8_t axis = 0; axis < shape.axes(); ++axis) {
      sites.push_back({node, shape.port({axis, +1})});
    }
  }
  size_t second = 1;
  for (; pair >= second; ++second) pair -= second;
  return {sites.at(pair), sites.at(second)};
}

// A faulty cable does to the frames on it, both ways, all that a faulty node would.
void set_faults(World& world, std::pair<Site, Site> sites, Act act) {
  std::map<NodeId, PortSet> ports;
  for (const auto& [node, port] : {sites.first, sites.second}) {
    if (port) {
      ports[node].set(port->value);
      ports[world.shape().neighbour(node, *port)].set(world.shape().opposite(*port).value);
    } else {
      ports[node].set();
    }
  }
  for (const auto& [node, faulty] : ports) {
    act.ports = faulty;
    world.machine(node).set_plan({act});
  }
}

void expect_delivery(World& world, const std::vector<NodeId>& faulty, Duration bound,
                     Duration& slowest, Outcome& outcome) {
  std::vector<NodeId> healthy = world.nodes();
  std::erase_if(healthy, [&](NodeId node) { return std::ranges::count(faulty, node); });
  const Time start = world.clock().now();
  const auto unfinished = [&] { return world.undelivered(healthy, world.sources()); };
  if (!world.run_until([&] { return unfinished().empty(); }, bound)) {
    world.ledger().violate("stalled: after {} ms, {}", bound / 1ms, unfinished());
  }
  slowest = std::max(slowest, world.clock().now() - start);
  expect_answers(world, healthy, world.sources(), outcome);
}

}  // namespace

void expect_answers(World& world, const std::vector<NodeId>& healthy,
                    const std::vector<Source>& sources, Outcome& outcome) {
  if (!world.includes_quorum(healthy)) return;
  const Time start = world.clock().now();
  const auto unanswered = [&] { return world.unfinished({}, sources); };
  if (!world.run_until([&] { return unanswered().empty(); }, kSettlingBound))
    world.ledger().violate("unsettled: after {} ms, {}", kSettlingBound / 1ms, unanswered());
  outcome.slowest_settling = std::max(outcome.slowest_settling, world.clock().now() - start);
}

Outcome conclude(World& world, Outcome outcome) {
  outcome.violation = world.violation();
  outcome.manifest_changes = world.ledger().manifest_audit().newest_adopted() - kFirstManifest;
  outcome.stretches = world.ledger().stretches();
  outcome.acknowledged = world.ledger().acknowledgements();
  outcome.large_values = world.ledger().value_audit().checks();
  outcome.reads = world.ledger().reads();
  outcome.spare_decisions = world.ledger().spare_decisions();
  outcome.frames = world.network().frames();
  outcome.fingerprint = world.network().fingerprint();
  return outcome;
}

Outcome run_pair(uint64_t pair, SimOptions run) {
  World world({.shape = *Shape::parse("3x3x3"),
               .controllers = {NodeId(0)},
               .seed = pair,
               .trace = run.trace});
  world.ask_for_early_answers(run.early_answers);
  const auto sites = sites_of_pair(world.shape(), pair);
  Outcome outcome;
  std::vector<NodeId> faulty;
  for (const auto& [node, port] : {sites.first, sites.second}) {
    outcome.setting += fmt::format("[n{}{}]", node, port ? world.shape().port_name(*port) : "");
    if (!port) faulty.push_back(node);
  }
  expect_delivery(world, {}, kCatchUpBound, outcome.slowest_catch_up, outcome);

  // Four entries, so that the liars both forge and spoil shards; then one more, in silence.
  for (const auto& [kind, entries] : {std::pair{Act::kLie, 4}, {Act::kMute, 1}}) {
    set_faults(world, sites, {.kind = kind, .stolen_keys = world.signing_keys()});
    for (int left = entries; left > 0; --left) {
      world.publish(Source(0));
      expect_delivery(world, faulty, kDeliveryBound, outcome.slowest_delivery, outcome);
    }
  }
  return conclude(world, outcome);
}

Outcome run_full_size(uint64_t seed, SimOptions run) {
  WorldOptions options{.shape = *Shape::parse("16x16x16"), .seed = seed, .trace = run.trace};
  std::vector<NodeId> nodes;
  for (NodeId node; node.value < options.shape.nodes(); ++node) nodes.push_back(node);
  Random random(seed);
  options.controllers = random.sample(nodes, 40);
  World world(std::move(options));
  world.ask_for_early_answers(run.early_answers);
  Outcome outcome{.setting = "16x16x16, 40 controllers"};
  expect_delivery(world, {}, kCatchUpBound, outcome.slowest_catch_up, outcome);

  std::vector<NodeId> faulty = world.neighbours(world.options().controllers.front());
  std::erase_if(faulty, [&](NodeId n) { return world.signing_keys().contains(Source(n.value)); });
  faulty = random.sample(faulty, 2);
  world.machine(faulty[0]).set_plan({{.kind = Act::kLie, .stolen_keys = world.signing_keys()}});
  world.machine(faulty[1]).lose_power();
  world.machine(faulty[1]).damage_disk().wipe();
  for (Source source : world.sources()) world.publish(source);
  expect_delivery(world, faulty, kDeliveryBound, outcome.slowest_delivery, outcome);

  world.repair();
  expect_delivery(world, {}, kCatchUpBound, outcome.slowest_catch_up, outcome);
  return conclude(world, outcome);
}

}  // namespace toruscast::lab
