// The operator has named a good seq that the sentinels cannot vouch for.
#include "state/revocation.h"
#include "tests/standby/standby_fixture.h"

namespace toruscast::lab {
namespace {

class FalseStamper final : public Stamper {
  bool resume(const EntryPtr&, const std::deque<EntryPtr>&) override { return false; }
  void adopt(const Header&, ManifestVersion) override {}
  std::optional<Refusal> admit(const StoredMessage&, Index, Seq) override { return std::nullopt; }
  Bytes stamp() const override {
    return state::encode_stamp({.topics = {{kShared, Index(1)}}, .fingerprint = {1}});
  }
};

class FalseStamp : public StandbyWithShortLogs {
 protected:
  void sign_false_stamp() {
    static FalseStamper stamper;
    at(a).node().set_stamper(stamper);
    world.publish(a);
  }
  void restart_all_but_the_attacker() {
    for (const NodeId node : world.nodes()) {
      if (node == world.host(a)) continue;
      world.kill(node);
      world.machine(node).start();
    }
    world.run_for(5s);
  }
  std::vector<std::string> reasons_of_unready_nodes() {
    std::vector<std::string> reasons;
    for (const NodeId node : world.nodes()) {
      const Status status = world.machine(node).replica().status(world.clock().now());
      if (node != world.host(a) && status.state != State::kReady) reasons.push_back(status.reason);
    }
    return reasons;
  }
};

TEST_F(FalseStamp, KeepsNoNodeFromBeingReady) {
  ASSERT_TRUE(world.put(a, "key", "good"));
  sign_false_stamp();
  world.run_for(3s);
  EXPECT_THAT(reasons_of_unready_nodes(), testing::IsEmpty());
  EXPECT_THAT(read().at("refused"), HasSubstr("lacks part of source"));

  restart_all_but_the_attacker();
  EXPECT_THAT(reasons_of_unready_nodes(), testing::IsEmpty());

  for (int order = 0; order < 100; ++order) {
    world.publish(a, 50'000);
    world.run_for(50ms);
  }
  world.kill(kReader);
  world.machine(kReader).wipe_disk();
  world.machine(kReader).start();
  world.run_for(15s);
  ASSERT_TRUE(world.machine(kReader).replica().keeper().is_filling_gap(a));
  EXPECT_THAT(reasons_of_unready_nodes(), testing::IsEmpty());

  revoke(a);
  world.run_for(3s);
  EXPECT_THAT(reasons_of_unready_nodes(), testing::IsEmpty());
}

TEST_F(FalseStamp, IsRecordedInTheFenceAlsoAfterTheSentinelsHaveRestarted) {
  ASSERT_TRUE(world.put(a, "key", "good"));
  const Seq good = at(a).keeper().table(a).last_seq();
  sign_false_stamp();
  world.run_for(3s);
  restart_all_but_the_attacker();
  revoke(a, good);
  EXPECT_TRUE(state::has_false_stamp(*at(b).settings().controller(a)));
}

TEST_F(FalseStamp, TheSuccessorSendsOrdersAndBeginsEmptyOnceTheGoodSeqIsWithdrawn) {
  ASSERT_TRUE(world.put(a, "key", "good"));
  ASSERT_EQ(world.take_over(b), "");
  const Seq good = at(a).keeper().table(a).last_seq();
  sign_false_stamp();
  world.run_for(1s);
  forget_false_stamp_of(a);
  revoke(a, good);
  ASSERT_EQ(state::good_state_until(*at(b).settings().controller(a)), Seq());
  ASSERT_EQ(state::named_good_seq(*at(b).settings().controller(a)), good);
  ASSERT_FALSE(state::has_false_stamp(*at(b).settings().controller(a)));

  world.kill(world.host(a));
  world.reimage_controller(a);
  world.controller(a).start();
  world.publish(a);
  ASSERT_TRUE(world.run_until([&] { return at(b).keeper().table(a).last_seq() == good + 2; }, 30s));
  EXPECT_EQ(at(b).keeper().table(a).rows().size(), 1);
  EXPECT_TRUE(world.put(b, "key", "new"));

  ManifestChange withdrawal = change_after(*world.ledger().manifest_audit().history()->newest());
  withdrawal.good_state = {{a, ""}};
  world.ledger().manifest_audit().note_signed(withdrawal);
  push(SimSite::sign(std::move(withdrawal)));
  ASSERT_TRUE(world.becomes_ready());
  ASSERT_EQ(world.take_over(a), "");
  EXPECT_EQ(read(), (Keys{{"key", "new"}}));
}

using ReimagedSentinels = StandbyWithShortLogs;

TEST_F(ReimagedSentinels, CannotVouchForTheGoodSeqAndNoTakeoverDropsItsKeysUnasked) {
  ASSERT_TRUE(world.put(a, "key", "good"));
  const Seq good = at(a).keeper().table(a).last_seq();
  for (int order = 0; order < 100; ++order) {
    world.publish(a, 50'000);
    world.run_for(50ms);
  }
  for (const NodeId node : world.nodes()) {
    world.kill(node);
    world.machine(node).wipe_disk();
    world.machine(node).start();
    ASSERT_TRUE(world.becomes_ready());
  }
  revoke(a, good);
  ASSERT_EQ(state::good_state_until(*at(b).settings().controller(a)), Seq());
  EXPECT_THAT(world.take_over(b), HasSubstr("--accept-risk"));
  start_successor(a);
  world.publish(a);
  world.run_for(1s);
  EXPECT_TRUE(has_row(a, "key"));
  EXPECT_THAT(world.take_over(b), HasSubstr("--accept-risk"));
}

}  // namespace
}  // namespace toruscast::lab
