// Random changes of the controllers under traffic, while nodes pause, crash and lose their disks.
#include "tests/adoption/changing_world.h"

namespace toruscast::lab {
namespace {

class Churn : public testing::TestWithParam<uint64_t> {
 protected:
  // With --gtest_random_seed it runs other seeds than the usual ones.
  const uint64_t seed = GetParam() + 1000 * uint64_t(GTEST_FLAG_GET(random_seed));
  Random random{seed};
  ChangingWorld world{{.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0)}, .seed = seed}};
  std::set<Source> running;

  bool change(Source source) {
    if (running.insert(source).second) return world.add(source);
    const uint64_t kind = random.below(6);
    if (kind == 0) return running.erase(source) > 0 && world.remove(source);
    if (kind == 1) return world.change([](Manifest& manifest) { ++manifest.site.max_state_keys; });
    return world.change(source, [&](ControllerPolicy& policy) {
      if (kind == 2) policy.topics.push_back(fmt::format("topic {}", world.version()));
      if (kind == 3) policy.state_topics.assign(policy.state_topics.empty() ? 1 : 0, "routes");
      if (kind == 4) policy.signing_key = world.site().make_signing_key(policy.node);
      if (kind == 5) policy.rate.entries_per_s = 100 * ++policy.weight;
    });
  }

  void disturb(Machine& machine) {
    const uint64_t kind = random.below(4);
    if (kind == 0) return machine.set_paused(true);
    kind == 1 ? machine.kill() : machine.lose_power();
    if (kind == 3) machine.wipe_disk();
    if (random.one_in(2)) machine.start();
  }
};

TEST_P(Churn, LosesNothingAndEndsReady) {
  // A controller cannot start beside two faults, and no change can be pushed until one has.
  ASSERT_TRUE(world.settle(5s));
  const std::vector<Source> sources{Source(1), Source(4), Source(13)};
  for (const Source source : sources) world.publish_every(random.spread(3ms, 30ms), source);
  for (int round = 0; round < 4; ++round) {
    for (int fault = 0; fault < 2; ++fault) {
      Machine& machine = world.machine(NodeId(random.between(1, 26)));
      world.clock().at(world.clock().now() + random.spread(100us, 50ms), [&] { disturb(machine); });
    }
    for (int i = 0; i < 4; ++i) {
      ASSERT_TRUE(change(random.pick(sources))) << world.violation();
      world.run_for(random.spread(100us, 100ms));
    }
    world.run_for(50ms);
    world.repair();
    // The faults count until their nodes have caught up.
    const auto is_ready = [&](NodeId node) {
      return world.machine(node).status().state == State::kReady;
    };
    world.run_until([&] { return std::ranges::all_of(world.nodes(), is_ready); }, world.kPatience);
    ASSERT_EQ(world.violation(), "");
    for (const NodeId node : world.nodes())
      ASSERT_TRUE(is_ready(node)) << node.value << ": " << world.machine(node).status().reason;
  }
  for (const Source source : sources) ASSERT_TRUE(running.contains(source) || world.add(source));
  ASSERT_EQ(world.finish(sources), "");
  for (const NodeId node : world.nodes()) {
    for (const Source source : sources)
      EXPECT_TRUE(world.machine(node).keeper().table(source).is_proven());
  }
}

INSTANTIATE_TEST_SUITE_P(, Churn, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace toruscast::lab
