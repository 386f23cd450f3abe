// The sentinels that a forced quorum leaves out can acknowledge writes that its takeover never
// sees.
#include "tests/standby/standby_fixture.h"

namespace toruscast::lab {
namespace {

class ForcedQuorum : public Standby {
 protected:
  void SetUp() override {
    Standby::SetUp();
    ASSERT_TRUE(world.put(a, "key", "value"));
    for (const NodeId node : world.nodes()) {
      if (node.value < 32) world.kill(node);
    }
    world.run_for(5s);
  }
  void force_the_rest() {
    for (const NodeId node : world.nodes()) {
      if (node.value < 32) continue;
      ASSERT_TRUE(world.machine(node).replica().quorum().force(world.clock().now()));
    }
    world.run_for(10s);
    ASSERT_TRUE(at(b).quorum().is_forced());
  }
};

TEST_F(ForcedQuorum, TakesATopicOverOnlyAtTheOperatorsRisk) {
  force_the_rest();
  EXPECT_THAT(world.take_over(b), HasSubstr("--accept-risk"));
  EXPECT_EQ(at(b).owners().owner(kShared)->source(), a);
  EXPECT_EQ(world.take_over(b, /*accepts_risk=*/true), "");
}

TEST_F(ForcedQuorum, DoesNotConfirmAnEarlierClaim) {
  ASSERT_TRUE(at(b).standby()->takeover(kShared)->claim(/*accepts_risk=*/false));
  force_the_rest();
  EXPECT_FALSE(has_row(b, "key"));
  for (const NodeId node : world.nodes()) {
    if (node.value < 32) world.machine(node).start();
  }
  EXPECT_TRUE(world.run_until([&] { return has_row(b, "key"); }, 30s));
}

}  // namespace
}  // namespace toruscast::lab
