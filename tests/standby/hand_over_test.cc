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
    std::string text;
    for (const Approval& each : approve(key, value)) text += approval_to_text(each);
    MessageView message{.topic = kShared, .key = key, .data = as_bytes(value)};
    message.approvals = as_bytes(text);
    ASSERT_FALSE(world.send(source, message, {}));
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
  admit(a, "new key", "late");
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

// A known issue: see journal/bugs/late-write-of-a-cut-off-owner.md. The write is admitted as if the
// cut had come just after the owner had asked the sentinels.
TEST_F(HandingOver, AValueOutlastsTheLateWriteOfAnOwnerThatWasCutOff) {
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

}  // namespace
}  // namespace toruscast::lab
