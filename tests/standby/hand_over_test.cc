// Takeovers of a topic that needs approvals, while another controller still has writes under way.
#include <gtest/gtest-spi.h>

#include "tests/standby/approval_fixture.h"

namespace toruscast::lab {
namespace {

class HandingOver : public Approvals {
 protected:
  void delay_entries_of(Source source, Duration delay) {
    const NodeId node = world.host(source);
    for (const NodeId neighbour : world.neighbours(node))
      world.network().set_extra_delay(node, *world.shape().port_to(node, neighbour), delay);
  }
  void admit(Source source, const std::string& key, const std::string& value) {
    const std::string text = text_of(approve(key, value));
    MessageView message{.topic = kShared, .key = key, .data = as_bytes(value)};
    message.approvals = as_bytes(text);
    ASSERT_TRUE(world.run_until([&] { return !world.send(source, message, {}); }, 5s));
  }
  Duration time_to_take_over(Source source) {
    const Time began_at = world.clock().now();
    EXPECT_EQ(world.take_over(source), "");
    return world.clock().now() - began_at;
  }
};

TEST_F(HandingOver, TheCopyWaitsForTheOwnersLastWrite) {
  put(a, "key", "acknowledged");
  delay_entries_of(a, 300ms);
  admit(a, "key", "late");
  ASSERT_EQ(world.take_over(b), "");
  world.run_for(3s);
  EXPECT_EQ(get("key"), "late");
}

TEST_F(HandingOver, AnOwnerThatIsWellCostsNoWait) {
  put(a, "key", "value");
  for (const Source source : {b, c, a, b}) EXPECT_LT(time_to_take_over(source), 500ms);
}

TEST_F(HandingOver, ADeadOwnerCostsLessThanAReadersPatience) {
  put(a, "key", "value");
  world.kill(world.host(a));
  EXPECT_LT(time_to_take_over(b), 3s);
  world.run_for(500ms);
  EXPECT_EQ(get("key"), "value");
}

TEST_F(HandingOver, AnOwnerThatGoesOnWithOtherTopicsCannotHoldItUpForEver) {
  put(a, "key", "value");
  world.hide_stream(b, a);
  world.publish_every(100ms, a);
  EXPECT_LT(time_to_take_over(b), 15s);
}

TEST_F(HandingOver, AClaimWithTheSameNumberAsTheLastTermStillCopiesTheKeys) {
  put(a, "key", "value");
  world.set_cut_off(world.host(c), true);
  ASSERT_TRUE(at(c).standby()->takeover(kShared)->claim(/*accepts_risk=*/false));
  ASSERT_EQ(world.take_over(b), "");
  world.mend();
  ASSERT_TRUE(world.becomes_ready());
  world.run_for(3s);
  ASSERT_EQ(at(a).owners().owner(kShared)->source(), c);
  EXPECT_EQ(get("key"), "value");
}

TEST_F(HandingOver, AThiefsRowCannotMakeTheCopyDeleteItsTermRecord) {
  put(a, "key", "value");
  ApprovalRecord record{.subject = state::slot_of(kShared, kTermKey), .is_inherited = true};
  record.deleted_key = kTermKey;
  force(a, {.topic = kShared,
            .key = copy_approval_key(as_text(record.subject)),
            .data = ApprovalMessage{record}.encode()});
  world.run_for(1s);
  ASSERT_EQ(world.take_over(b), "");
  world.run_for(500ms);
  EXPECT_EQ(get("key"), "value");
}

TEST_F(HandingOver, LaterTermsKnowWhichWritesCameTooLate) {
  put(a, "key", "acknowledged");
  const Seq copied = at(a).keeper().table(a).last_seq();
  world.set_cut_off(world.host(a), true);
  put(a, "new key", "late");
  ASSERT_EQ(world.take_over(b), "");
  world.mend();
  ASSERT_TRUE(world.becomes_ready());
  world.run_for(3s);
  const Seq late = at(a).keeper().table(a).rows().at(state::slot_of(kShared, "new key")).seq;
  for (const Source source : {c, a, b}) {
    ASSERT_EQ(world.take_over(source), "");
    put(source, "key", fmt::format("of {}", source));
  }
  const Seq later = at(b).keeper().table(a).rows().at(state::slot_of(kShared, "key")).seq;
  const standby::LoggedRecord owner = *at(b).owners().owner(kShared);
  EXPECT_FALSE(owner.has_missed(a, copied));
  EXPECT_TRUE(owner.has_missed(a, late));
  EXPECT_FALSE(owner.has_missed(a, later));
}

TEST_F(HandingOver, AnAnnouncementFromBeforeATakeBackIsMadeAgain) {
  const std::string text = text_of(approve("key", "value"));
  const MessageView message{
      .topic = kShared, .key = "key", .data = as_bytes("value"), .approvals = as_bytes(text)};
  ASSERT_TRUE(world.send(a, message, {}));
  for (const Source source : {b, a}) ASSERT_EQ(world.take_over(source), "");
  const Seq taken_back = at(a).keeper().table(a).last_seq();
  ASSERT_TRUE(world.run_until([&] { return !world.send(a, message, {}); }, 5s));
  EXPECT_TRUE(has_row(a, kIntentKey, taken_back));
}

// A known issue below level 4 and in a full table: see
// journal/bugs/late-write-of-a-cut-off-owner.md.
TEST_F(HandingOver, AValueOutlastsALateWriteThatWasNotAnnounced) {
  world.announces_changes = false;
  put(a, "key", "acknowledged");
  world.set_cut_off(world.host(a), true);
  admit(a, "key", "late");
  ASSERT_EQ(world.take_over(b), "");
  world.mend();
  ASSERT_TRUE(world.becomes_ready());
  world.run_for(3s);
  const std::string answer = get("key");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, "acknowledged"), "refused");
}

// The owner is cut off that long after an approved change has reached it.
class LateWrite : public HandingOver, public testing::WithParamInterface<int> {
 protected:
  void ask_and_cut_off() {
    text = text_of(approve("key", "late"));
    message.approvals = as_bytes(text);
    const Time cut_at = world.clock().now() + GetParam() * 1ms;
    while (world.send(a, message, {}) && world.clock().now() < cut_at) world.run_for(1ms);
    world.set_cut_off(world.host(a), true);
    EXPECT_TRUE(at(a).standby()->has_announced(message) || has_row(a, kIntentKey));
  }
  void mend() {
    world.mend();
    ASSERT_TRUE(world.becomes_ready());
    world.run_for(3s);
  }

  std::string text;
  MessageView message{.topic = kShared, .key = "key", .publish_id = "id", .data = as_bytes("late")};
};

TEST_P(LateWrite, IsNeverCalledRefusedOnceATakeoverMayHaveMadeIt) {
  put(a, "key", "acknowledged");
  ask_and_cut_off();
  ASSERT_EQ(world.take_over(b), "");
  mend();
  ASSERT_EQ(world.take_over(a), "");
  world.run_for(1s);
  EXPECT_TRUE(at(a).standby()->has_announced(message) || at(a).node().may_be_retry(message));
  message.publish_id = "another";
  EXPECT_FALSE(at(a).standby()->has_announced(message));
}

TEST_P(LateWrite, NeverChangesWhatTheNewOwnerServes) {
  put(a, "key", "acknowledged");
  ask_and_cut_off();
  ASSERT_EQ(world.take_over(b), "");
  world.run_for(500ms);
  const std::string served = get("key");
  EXPECT_THAT(served, testing::AnyOf("acknowledged", "late"));
  mend();
  EXPECT_EQ(get("key"), served);
  for (const Source source : {a, c}) {
    ASSERT_EQ(world.take_over(source), "");
    world.run_for(1s);
    EXPECT_EQ(get("key"), served);
    EXPECT_FALSE(has_row(source, kIntentKey) || has_row(source, kIntentValueKey));
  }
}

TEST_P(LateWrite, StaysInForceIfTheStandbyDiesBeforeItsTermBegins) {
  put(a, "key", "acknowledged");
  ask_and_cut_off();
  world.ask(b);
  ASSERT_TRUE(world.run_until([&] { return has_row(b, "key"); }, 10s));
  world.kill(world.host(b));
  world.set_cut_off(world.host(a), false);
  world.run_for(5s);
  ASSERT_EQ(world.take_over(a), "");
  world.run_for(1s);
  EXPECT_THAT(get("key"), testing::AnyOf("acknowledged", "late"));
}

TEST_P(LateWrite, HoldsUpNoLaterChangeIfNobodyTakesOver) {
  put(a, "key", "acknowledged");
  ask_and_cut_off();
  mend();
  EXPECT_THAT(get("key"), testing::AnyOf("acknowledged", "late"));
  admit(a, "key", "next");
  world.run_for(1s);
  EXPECT_EQ(get("key"), "next");
}

// The last cuts it off just as it makes the change.
INSTANTIATE_TEST_SUITE_P(Milliseconds, LateWrite, testing::Values(0, 2, 5, 1000));

}  // namespace
}  // namespace toruscast::lab
