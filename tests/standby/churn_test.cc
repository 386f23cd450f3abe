// Writers and readers go on while the topic changes hands, and nodes fail. Each seed is another
// run.
#include "tests/standby/standby_world.h"

namespace toruscast::lab {
namespace {

class Churn : public testing::TestWithParam<uint64_t> {
 protected:
  static WorldOptions options() {
    const uint64_t seed = GetParam();
    WorldOptions options = StandbyWorld::on(seed % 8 == 0 ? "4x4x4" : "4x4", seed);
    options.network.jitter = Random(seed).spread(50us, 3ms);
    return options;
  }
  Source any_member() { return random.pick(std::array{world.first, world.second, world.third}); }
  void wait_a_while() { world.run_for(random.spread(1ms, 300ms)); }

  void break_something() {
    const NodeId node = random.one_in(4) ? random.pick(world.nodes()) : world.host(any_member());
    switch (random.below(12)) {
      case 0:
        return world.machine(node).set_paused(true);
      case 1:
        return world.kill(node);
      case 2:
        world.kill(node);
        world.machine(node).wipe_disk();
        return world.machine(node).start();
      case 3:
        return world.set_cut_off(node, true);
      case 4:
        for (const NodeId other : world.nodes()) {
          if (world.shape().coordinates(other)[0] == world.shape().coordinates(node)[0])
            world.kill(other);
        }
        return;
      case 5:
      case 6:
      case 7:
      case 8: {
        const auto pair = random.sample<Source>({world.first, world.second, world.third}, 2);
        world.ask(pair[0]);
        world.run_for(random.spread(1ms, 20ms));
        world.hide_stream(pair[0], pair[1]);
        return world.hide_stream(pair[1], pair[0]);
      }
      default:
        // It hears everything late, and so goes on writing after a claim.
        for (const NodeId neighbour : world.neighbours(node)) {
          world.network().set_extra_delay(neighbour, *world.shape().port_to(neighbour, node),
                                          random.spread(2ms, 200ms));
        }
    }
  }

  Random random{GetParam()};
  StandbyWorld world{options()};
};

TEST_P(Churn, NothingThatWasAcknowledgedOrReadIsLost) {
  ASSERT_TRUE(world.set_up());
  // So a copy takes several steps, and can be interrupted.
  for (int key = 0; key < 12; ++key)
    ASSERT_TRUE(world.put(world.first, fmt::format("ballast-{}", key), std::string(60'000, 'x')));
  world.start_clients();
  if (random.one_in(2)) world.publish_every(7ms, any_member());

  for (int episode = 0; episode < 8; ++episode) {
    const uint64_t requests = random.between(1, 4), before_fault = random.below(requests + 1);
    for (uint64_t asked = 0; asked <= requests; ++asked) {
      asked == before_fault ? break_something() : void(world.ask(any_member()));
      wait_a_while();
    }
    world.mend();
    ASSERT_TRUE(world.becomes_ready()) << world.violation();
    ASSERT_TRUE(world.is_in_service()) << world.violation();
  }
  for (const Source source : {world.second, world.third, world.first}) {
    ASSERT_EQ(world.take_over(source), "");
    ASSERT_TRUE(world.is_in_service()) << world.violation();
  }
  EXPECT_EQ(world.violation(), "");
}

uint64_t seeds() {
  const char* const wanted = std::getenv("TORUSCAST_TAKEOVER_SEEDS");
  return wanted ? std::stoull(wanted) : 16;
}
INSTANTIATE_TEST_SUITE_P(Seeds, Churn, testing::Range<uint64_t>(1, seeds() + 1));

}  // namespace
}  // namespace toruscast::lab
