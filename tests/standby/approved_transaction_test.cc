// Changes that were approved as one transaction come into force together or not at all.
#include "tests/standby/approval_fixture.h"

namespace toruscast::lab {
namespace {

using testing::ElementsAre;

class ApprovedTransaction : public Approvals {
 protected:
  using Changes = std::vector<std::pair<std::string, Value>>;

  void SetUp() override {
    Approvals::SetUp();
    put(a, "left", "old");
    put(a, "right", "old");
  }
  Signed approve_together(const Changes& changes, const std::vector<uint8_t>& by = {1, 2}) {
    Signed all;
    for (const uint8_t approver : by) {
      Signed its;
      for (const auto& [key, value] : changes)
        its.push_back(approve(key, value, {approver}).front());
      sign_together(its, {approver}, its.back().signature.signed_unix_us);
      all.insert(all.end(), its.begin(), its.end());
    }
    return all;
  }
  void transact(Source source, const Changes& changes, const Signed& approvals) {
    Transaction transaction;
    for (const auto& [key, value] : changes)
      transaction.operations.push_back({!value, key, value ? as_bytes(*value) : ByteSpan()});
    const Bytes encoded = transaction.encode();
    const std::string text = text_of(approvals);
    const auto seq = at(source).node().publish(
        {.topic = kShared, .transaction = encoded, .approvals = as_bytes(text)});
    ASSERT_TRUE(seq) << seq.error().reason;
    world.run_for(500ms);
  }

  const Changes both{{"left", "new"}, {"right", "new"}};
};

TEST_F(ApprovedTransaction, APartIsRefused) {
  const Signed approvals = approve_together(both);
  EXPECT_THAT(send(a, "left", "new", approvals), HasSubstr("only a part"));
  EXPECT_THAT(send(a, "left", "new", {approvals[0], approvals[2]}), HasSubstr("of 2 keys"));
  Signed stripped{approvals[0], approvals[2]};
  for (Approval& each : stripped) each.others = {};
  EXPECT_THAT(send(a, "left", "new", stripped), HasSubstr("wrong signature"));
  EXPECT_EQ(get("left"), "old");
}

TEST_F(ApprovedTransaction, AThiefsPartIsWithheldAlsoAfterATakeover) {
  const Signed approvals = approve_together(both);
  ThiefStamper& thief = steal(a);
  thief.record = record_of(approvals);
  ASSERT_EQ(send(a, "left", "new"), "");
  EXPECT_THAT(get("left"), HasSubstr("part of a transaction"));
  EXPECT_THAT(subscribe(a), ElementsAre("old", "old"));
  ASSERT_EQ(world.take_over(b), "");
  world.run_for(500ms);
  EXPECT_THAT(get("left"), HasSubstr("part of a transaction"));
  transact(b, both, approvals);
  EXPECT_EQ(get("left"), "new");
}

TEST_F(ApprovedTransaction, AThiefsDeletionOutOfOneDeniesNoKey) {
  const Signed approvals = approve_together({{"left", std::nullopt}, {"right", "new"}});
  ThiefStamper& thief = steal(a);
  thief.record = record_of(approvals);
  ASSERT_EQ(send(a, "left", std::nullopt), "");
  EXPECT_THAT(get("left"), HasSubstr("part of a transaction"));
}

TEST_F(ApprovedTransaction, AThiefCannotLeaveTheOtherKeysOutOfTheRecord) {
  const Signed approvals = approve_together(both);
  ThiefStamper& thief = steal(a);
  thief.record = record_of(approvals);
  thief.record->others = {};
  ASSERT_EQ(send(a, "left", "new"), "");
  EXPECT_EQ(get("left"), "old");
}

TEST_F(ApprovedTransaction, ItsKeysMayThenChangeAndChangeHandsOneByOne) {
  const Changes three{{"left", "new"}, {"right", "new"}, {"gone", std::nullopt}};
  transact(a, three, approve_together(three));
  put(a, "right", "newer");
  require({4, 5, 6});
  for (const Source source : {b, c, a}) {
    ASSERT_EQ(world.take_over(source), "");
    world.run_for(500ms);
    EXPECT_EQ(get("left"), "new");
    EXPECT_EQ(get("right"), "newer");
  }
  EXPECT_THAT(subscribe(b), ElementsAre("", "new", "newer"));
}

TEST_F(ApprovedTransaction, OneApproverMayHaveSignedEachKeyByItself) {
  Signed approvals;
  for (const auto& [key, value] : both) approvals.push_back(approve(key, value, {1}).front());
  std::ranges::copy(approve_together(both, {2}), std::back_inserter(approvals));
  EXPECT_THAT(send(a, "left", "new", approvals), HasSubstr("only a part"));
  transact(a, both, approvals);
  EXPECT_EQ(get("left"), "new");
  EXPECT_EQ(get("right"), "new");
}

TEST_F(ApprovedTransaction, AGoodSeqInsideOneLeavesAllOfItOut) {
  put(a, "other", "good");
  transact(a, both, approve_together(both));
  const Seq left = at(a).keeper().table(a).rows().at(state::slot_of(kShared, "left")).seq;
  revoke(a, left);
  ASSERT_EQ(world.take_over(b), "");
  world.run_for(500ms);
  EXPECT_EQ(get("other"), "good");
  for (const char* key : {"left", "right"}) EXPECT_THAT(get(key), testing::StartsWith("refused"));
}

}  // namespace
}  // namespace toruscast::lab
