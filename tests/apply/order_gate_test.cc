#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "apply/order_gate.h"

namespace toruscast::cli::order_gate_test {
namespace {

using enum client::Prerequisite::Status;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr MessageName kTable{Source(0), Seq(7)};
constexpr MessageName kPolicy{Source(0), Seq(8)};
constexpr size_t kCost = 10;

class Gate : public testing::Test {
 protected:
  // True if the order goes on at once.
  bool admit(uint64_t seq, std::string key, const std::vector<MessageName>& after = {},
             uint32_t source = 21, uint64_t expires_unix_ms = 0) {
    client::Delivery order{.source = source, .seq = seq, .message = {"launch", std::move(key)}};
    order.message.expires_unix_ms = expires_unix_ms;
    for (const auto& name : after)
      order.message.after.emplace_back(name.first.value, name.second.value);
    return gate->admit({std::move(order)}, kCost, now).has_value();
  }
  // The seqs that are released.
  std::vector<uint64_t> answer(MessageName name, client::Prerequisite::Status status,
                               uint64_t unix_ms = 1) {
    gate->note_answer(name, {status, "the reason"});
    released = gate->release(unix_ms);
    std::vector<uint64_t> seqs;
    for (const cli::Run& run : released) seqs.push_back(run.delivery.seq);
    return seqs;
  }

  Time now = Time() + 1h;
  std::optional<OrderGate> gate{std::in_place, /*keeps_order=*/false};
  std::vector<cli::Run> released;
};

TEST_F(Gate, HoldsAnOrderUntilAllItsMessagesAreApplied) {
  EXPECT_FALSE(admit(1, "job", {kTable, kPolicy}));
  EXPECT_THAT(gate->take_questions(now), ElementsAre(kTable, kPolicy));
  EXPECT_THAT(answer(kTable, kWaiting), IsEmpty());
  EXPECT_THAT(answer(kTable, kApplied), IsEmpty());
  EXPECT_THAT(gate->take_questions(now + 1s), ElementsAre(kPolicy));
  EXPECT_THAT(answer(kPolicy, kApplied), ElementsAre(1));
  EXPECT_EQ(released[0].unmet, "");
  EXPECT_EQ(gate->next_question_at(), Time::max());
}

TEST_F(Gate, AnOrderThatExpiresInItsWaitCannotRunIfTheClockGoesBack) {
  admit(1, "job", {kTable}, 21, /*expires_unix_ms=*/5);
  ASSERT_THAT(answer(kTable, kWaiting, /*unix_ms=*/5), ElementsAre(1));
  EXPECT_THAT(released[0].unmet, HasSubstr("expired"));
}

TEST_F(Gate, OneFailureEndsTheWaitAndIsNotHeldAgainstLaterOrders) {
  admit(1, "job", {kTable, kPolicy});
  EXPECT_THAT(answer(kPolicy, kFailed), ElementsAre(1));
  EXPECT_EQ(released[0].unmet, "it was to run after 0:8, but the reason");
  EXPECT_FALSE(admit(2, "job", {kPolicy}));
  EXPECT_THAT(answer(kPolicy, kApplied), ElementsAre(2));
  EXPECT_EQ(released[0].unmet, "");
}

TEST_F(Gate, OnlyItsSourcesOrdersWithItsKeyStayBehindIt) {
  admit(1, "job", {kTable});
  admit(2, "", {kTable});
  EXPECT_TRUE(admit(3, "other"));
  EXPECT_TRUE(admit(4, ""));
  EXPECT_TRUE(admit(7, "job", {}, /*source=*/0));
  EXPECT_FALSE(admit(5, "job"));
  EXPECT_FALSE(admit(6, "job", {kPolicy}));
  EXPECT_THAT(answer(kPolicy, kApplied), IsEmpty());
  EXPECT_THAT(answer(kTable, kApplied), ElementsAre(1, 2, 5, 6));
}

TEST_F(Gate, KeepsTheWholeOrderOfASourceIfAskedTo) {
  gate.emplace(/*keeps_order=*/true);
  admit(1, "job", {kTable});
  EXPECT_FALSE(admit(2, "other"));
  EXPECT_TRUE(admit(1, "other", {}, /*source=*/0));
  EXPECT_THAT(answer(kTable, kApplied), ElementsAre(1, 2));
}

TEST_F(Gate, AnOrderThatHasExpiredWaitsNoLonger) {
  admit(1, "job", {kTable}, 21, /*expires_unix_ms=*/100);
  admit(2, "job");
  EXPECT_THAT(answer(kTable, kWaiting, 99), IsEmpty());
  EXPECT_THAT(answer(kTable, kWaiting, 100), ElementsAre(1, 2));
}

TEST_F(Gate, AnOrderWithoutItsDataKeepsItsPlaceAndItsVerdict) {
  admit(1, "a", {kTable});
  admit(2, "b", {kTable});
  gate->shed(kCost, [](const cli::Run& dropped) { EXPECT_EQ(dropped.delivery.seq, 2); });
  admit(3, "b");
  EXPECT_FALSE(gate->needs_data());
  EXPECT_THAT(answer(kTable, kApplied), ElementsAre(1));
  EXPECT_TRUE(gate->needs_data());
  EXPECT_EQ(gate->set_aside().size(), 1);
  EXPECT_TRUE(admit(2, "b", {kTable}));
  EXPECT_TRUE(admit(3, "b"));
  EXPECT_EQ(gate->cost(), 0);
}

TEST_F(Gate, NamesTheLongestWaitAlsoAfterANewSubscription) {
  admit(1, "a", {kTable});
  now += 30s;
  gate->set_aside();
  admit(1, "a", {kTable});
  admit(2, "b", {kPolicy});
  answer(kTable, kWaiting);
  now += 31s;
  EXPECT_THAT(gate->overdue(now - 62s, now), IsEmpty());
  EXPECT_THAT(gate->overdue(now - 10s, now).at("launch"),
              HasSubstr("21:1 has waited 61 s for 0:7, and the reason"));
}

TEST_F(Gate, ThousandsOfWaitsCostTheNodeABoundedRateOfQuestions) {
  for (uint64_t seq = 1; seq <= 4000; ++seq) admit(seq, "", {{Source(0), Seq(seq)}});
  size_t asked = 0;
  for (const Time end = now + 10s; now < end; now += 1ms) asked += gate->take_questions(now).size();
  EXPECT_GE(asked, 4000);
  EXPECT_LE(asked, 40000);
}

}  // namespace
}  // namespace toruscast::cli::order_gate_test
