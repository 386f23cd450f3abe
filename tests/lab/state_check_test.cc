#include "lab/readers/state_check.h"

#include <gtest/gtest.h>

#include "lab/check/exact_copy.h"

namespace toruscast::lab {
namespace {

// Key a is published at 0 s and 2 s, and key b at 1 s, each acknowledged at once. A third value of
// a has seq 4, but no answer. The last message is of another topic.
class StateCheckTest : public testing::Test {
 protected:
  static constexpr Source kOwner{7};
  static constexpr size_t kOldA = 0, kB = 1, kNewA = 2, kUnansweredA = 3, kPolicyA = 4;

  StateCheckTest() {
    for (size_t i = 0; i < messages_.size(); ++i) {
      ids_.push_back(ledger_.send(i));
      EXPECT_TRUE(ledger_.identify(ids_[i], kOwner, Seq(i + 1)));
      if (i < kUnansweredA) ledger_.note_acknowledged(i, kOwner, Seq(i + 1), messages_[i].due);
    }
  }

  // The name of what it is charged with, or nothing.
  std::string verdict(const Readings& readings, RunTime clock_error = 0s) {
    const Ledger::Charges before = ledger_.charges();
    check_state(readings, ledger_.acknowledgement_times(), clock_error, ledger_);
    std::string names;
    for (size_t kind = 0; kind < kWrongNames.size(); ++kind) {
      if (ledger_.charges().counts.at(kind) != before.counts.at(kind))
        names += kWrongNames.at(kind);
    }
    return names;
  }

  std::string get(size_t about, RunTime at, int64_t given, RunTime clock_error = 0s) {
    return verdict({.gets = {{1, at.count(), 0, about, given}}}, clock_error);
  }

  std::string table(const std::vector<size_t>& values, uint64_t delivered, RunTime at = 10s) {
    uint64_t sum = 0;
    for (const size_t message : values) sum += table_term(message);
    return verdict({.tables = {{1, "routes", at.count(), {{kOwner.value, delivered, sum}}}}});
  }

  const std::vector<Planned> messages_ = {{0s, kOwner, "routes", "a", 3000, true},
                                          {1s, kOwner, "routes", "b", 3000, true},
                                          {2s, kOwner, "routes", "a", 3000, true},
                                          {3s, kOwner, "routes", "a", 3000, true},
                                          {4s, kOwner, "policy", "a", 3000, true}};
  Ledger ledger_{messages_};
  Payloads payloads_;
  std::vector<std::string> ids_;
};

TEST_F(StateCheckTest, AValueMayHaveBeenReplacedOnlyLately) {
  EXPECT_EQ(get(kOldA, 3250ms, kOldA), "");
  EXPECT_EQ(get(kOldA, 3251ms, kOldA), "stale_value");
  EXPECT_EQ(get(kOldA, 3251ms, kOldA, 2ms), "");
  EXPECT_EQ(get(kOldA, 10s, kNewA), "");
  EXPECT_EQ(get(kOldA, 10s, kUnansweredA), "");
  EXPECT_EQ(get(kOldA, 10s, GetAnswer::kRefused), "");
}

TEST_F(StateCheckTest, AnAnswerMustBeOfTheKeyAndTopicThatWereAskedFor) {
  EXPECT_EQ(get(kB, 10s, kNewA), "other_bytes");
  EXPECT_EQ(get(kNewA, 10s, kPolicyA), "other_bytes");
}

TEST_F(StateCheckTest, NoDenialMayFollowAnAcknowledgement) {
  EXPECT_EQ(get(kB, 999ms, GetAnswer::kDenied), "");
  EXPECT_EQ(get(kB, 1001ms, GetAnswer::kDenied), "denied_key");
  EXPECT_EQ(get(kPolicyA, 10s, GetAnswer::kDenied), "");
}

TEST_F(StateCheckTest, ATableIsWhatTheAcknowledgedAndDeliveredMessagesLeave) {
  EXPECT_EQ(table({kB, kNewA}, 3), "");
  EXPECT_EQ(table({kB, kUnansweredA}, 5), "");
  EXPECT_EQ(table({kOldA, kB}, 2, 1500ms), "");

  EXPECT_EQ(table({kOldA, kB}, 2), "other_table") << "it lacks an acknowledged change";
  EXPECT_EQ(table({kB, kNewA}, 5), "other_table") << "it lacks a delivered change";
  EXPECT_EQ(table({kNewA}, 3), "other_table") << "it has lost a key";
  EXPECT_EQ(table({kB, kUnansweredA, kPolicyA}, 5), "other_table") << "it has another topic's";
  EXPECT_EQ(table({}, 0), "other_table");
}

TEST_F(StateCheckTest, AValueMustHaveTheBytesAndSeqThatWereSent) {
  Bytes data(3000);
  payloads_.fill(kB, messages_[kB], data);
  const MessageView value{.topic = "routes", .key = "b", .publish_id = ids_[kB], .data = data};
  const auto identify = [&](Seq seq) {
    return identify_value(NodeId(1), kOwner, seq, value, ledger_, payloads_);
  };
  EXPECT_EQ(identify(Seq(2)), kB);
  EXPECT_EQ(identify(Seq(3)), std::nullopt);
  data.back() ^= 1;
  EXPECT_EQ(identify(Seq(2)), std::nullopt);
  EXPECT_EQ(ledger_.charges().total(), 2);
}

TEST_F(StateCheckTest, ACopyThatHasPassedVouchesOnlyForItsLike) {
  Bytes data(3000), scratch;
  payloads_.fill(kB, messages_[kB], data);
  const MessageView sent{.topic = "routes", .key = "b", .data = data};
  const auto passes = [&](Compressor compressor) {
    return is_exact_copy(kB, compress(sent, scratch, compressor), ledger_, payloads_);
  };
  EXPECT_TRUE(passes(Compressor::kLz4));
  EXPECT_TRUE(passes(Compressor::kLz4));
  EXPECT_TRUE(passes(Compressor::kQuickZstd));
  data[1500] ^= 1;
  EXPECT_FALSE(passes(Compressor::kQuickZstd));
  EXPECT_FALSE(passes(Compressor::kQuickZstd));
}

}  // namespace
}  // namespace toruscast::lab
