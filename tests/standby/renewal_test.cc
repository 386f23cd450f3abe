// An owner renews its term when a member leaves. That must cost neither keys nor reads.
#include "tests/standby/standby_fixture.h"
#include "wire/reserved_keys.h"

namespace toruscast::lab {
namespace {

class Renewal : public StandbyWithShortLogs {
 protected:
  void revoke_at_a_seq_before_the_renewal(Source owner, Source leaving, bool returns = false) {
    ASSERT_TRUE(world.put(owner, "key", "good"));
    const Seq good = at(owner).keeper().table(owner).last_seq();
    take_topic_from(leaving);
    ASSERT_TRUE(world.run_until([&] { return has_row(owner, kTermKey, good + 1); }, 10s));
    ASSERT_TRUE(!returns || world.add_standby(leaving));
    ASSERT_TRUE(world.put(owner, "invented", "evil"));
    revoke(owner, good);
  }

  const Keys good_keys{{"key", "good"}};
};

TEST_F(Renewal, TheFirstOwnersGoodKeysAreReadAndCopied) {
  revoke_at_a_seq_before_the_renewal(a, c);
  EXPECT_EQ(read(), good_keys);
  ASSERT_EQ(world.take_over(b), "");
  EXPECT_EQ(read(), good_keys);
}

TEST_F(Renewal, SoAreThoseOfAStandbyThatHasReplacedIt) {
  ASSERT_TRUE(world.put(a, "key", "old"));
  ASSERT_EQ(world.take_over(b), "");
  revoke_at_a_seq_before_the_renewal(b, a);
  start_successor(b);
  EXPECT_EQ(read(), good_keys);
  ASSERT_EQ(world.take_over(c), "");
  EXPECT_EQ(read(), good_keys);
}

TEST_F(Renewal, AfterSeveralTakeoversTheOperatorChoosesThem) {
  ASSERT_EQ(world.take_over(b), "");
  ASSERT_TRUE(world.put(b, "key", "old"));
  ASSERT_EQ(world.take_over(a), "");
  revoke_at_a_seq_before_the_renewal(a, c);
  EXPECT_THAT(world.take_over(b), HasSubstr(fmt::format("with those of source {}", a)));
  ASSERT_EQ(world.take_over(b, /*accepts_risk=*/true), "");
  EXPECT_EQ(read(), good_keys);
}

TEST_F(Renewal, AlsoIfTheMemberThatLeftHasComeBack) {
  ASSERT_EQ(world.take_over(b), "");
  ASSERT_TRUE(world.put(b, "key", "old"));
  ASSERT_EQ(world.take_over(a), "");
  revoke_at_a_seq_before_the_renewal(a, c, /*returns=*/true);
  ASSERT_EQ(world.take_over(b, /*accepts_risk=*/true), "");
  EXPECT_EQ(read(), good_keys);
}

TEST_F(Renewal, AlsoIfTheOwnerHasOutbidAnUnfinishedTakeover) {
  ASSERT_TRUE(world.put(a, "key", "old"));
  ASSERT_EQ(world.take_over(c), "");
  ASSERT_EQ(world.take_over(a), "");
  ASSERT_EQ(world.take_over(b), "");
  ASSERT_TRUE(world.put(b, "key", "good"));
  const Seq good = at(b).keeper().table(b).last_seq();
  const standby::TermRecord copying{
      {world.version(), 8, c}, standby::TermRecord::kCopying, at(c).owners().owner(kShared)->held};
  force(c, {.topic = kShared, .key = kTermKey, .data = copying.encode()});
  ASSERT_TRUE(world.run_until([&] { return !at(b).owners().owner(kShared); }, 5s));
  world.kill(world.host(c));
  ASSERT_EQ(world.take_over(b), "");
  revoke(b, good);
  ASSERT_EQ(world.take_over(a, /*accepts_risk=*/true), "");
  EXPECT_EQ(read(), good_keys);
}

TEST_F(Renewal, HalfATakeoverByADeposedOwnerDoesNotPassForOne) {
  ASSERT_TRUE(world.put(a, "key", "old"));
  const Seq good = at(a).keeper().table(a).last_seq();
  ASSERT_EQ(world.take_over(b), "");
  ASSERT_TRUE(world.put(b, "key", "new"));
  take_topic_from(b);
  const standby::TermRecord copying{
      {world.version(), 2, a}, standby::TermRecord::kCopying, at(a).owners().owner(kShared)->held};
  force(a, {.topic = kShared, .key = kTermKey, .data = copying.encode()});
  ASSERT_TRUE(world.run_until([&] { return has_row(a, kTermKey, good); }, 5s));
  world.kill(world.host(a));
  revoke(a, good);
  ASSERT_EQ(world.take_over(c, /*accepts_risk=*/true), "");
  EXPECT_EQ(read()["key"], "new");
}

TEST_F(Renewal, NorDoesTheSuccessorDeleteThemThen) {
  ASSERT_EQ(world.take_over(b), "");
  ASSERT_EQ(world.take_over(a), "");
  revoke_at_a_seq_before_the_renewal(a, c);
  start_successor(a);
  ASSERT_EQ(world.take_over(a, /*accepts_risk=*/true), "");
  EXPECT_EQ(read(), good_keys);
}

TEST_F(Renewal, ReadsGoOnIfTheOwnerDiesHalfway) {
  ASSERT_TRUE(world.put(a, "key", "good"));
  standby::TermRecord claim = *at(a).owners().owner(kShared);
  claim.claimed = {world.version(), 1, a};
  force(a, {.topic = kShared, .key = kTermKey, .data = claim.encode()});
  ASSERT_TRUE(world.run_until([&] { return has_row(a, kTermKey); }, 5s));
  world.kill(world.host(a));
  world.run_for(1s);
  ASSERT_FALSE(at(b).owners().ownership(kShared)->owner());
  EXPECT_EQ(read(), good_keys);
}

TEST_F(Renewal, NoTakeoverBeginsEmptyUnaskedWhileAMemberHasKeys) {
  ASSERT_TRUE(world.put(a, "key", "good"));
  take_topic_from(c);
  world.run_for(2s);
  force(a, {.topic = kShared, .transaction = Transaction{{{true, kTermKey}}}.encode()});
  world.run_for(1s);
  EXPECT_THAT(world.take_over(b), HasSubstr("--accept-risk"));
}

TEST_F(Renewal, OneThatWasHeldUpDoesNotUndoATakeover) {
  ASSERT_EQ(world.take_over(c), "");
  world.controller(c).intercept(
      {.on_send = [](Port, const Frame& frame) { return !std::holds_alternative<Accept>(frame); }});
  const Seq before = at(c).keeper().table(c).last_seq();
  take_topic_from(a);
  world.run_for(200ms);
  ASSERT_EQ(world.take_over(b), "");
  world.controller(c).intercept({});
  world.set_cut_off(world.host(c), true);
  world.run_for(1s);
  world.set_cut_off(world.host(c), false);
  ASSERT_TRUE(world.run_until([&] { return has_row(c, kTermKey, before); }, 30s));
  world.run_for(2s);
  EXPECT_TRUE(world.put(b, "key", "good"));
}

}  // namespace
}  // namespace toruscast::lab
