#include "lab/check/log_check.h"

#include <gtest/gtest.h>

namespace toruscast::lab {
namespace {

constexpr Source kSource{7};

// Four messages were sent. The first three were acknowledged as seqs 1 to 3.
class LogCheckTest : public testing::Test {
 protected:
  LogCheckTest() {
    for (size_t i = 0; i < 4; ++i) ids_.push_back(ledger_.send(i));
    for (size_t i = 0; i < 3; ++i) ledger_.note_acknowledged(i, kSource, Seq(i + 1));
  }

  LogCheck open(LogCheck::Leeway leeway = {}) { return {NodeId(1), leeway, ledger_, payloads_}; }

  MessageView as_sent(size_t message) {
    payloads_.fill(message, data_);
    return {.topic = "routes", .key = "k", .publish_id = ids_[message], .data = data_};
  }

  // A log with each message at the seq that belongs to it.
  LogCheck log_of(std::vector<size_t> seqs, LogCheck::Leeway leeway = {}) {
    LogCheck check = open(leeway);
    for (size_t seq : seqs) check.read(kSource, Seq(seq), as_sent(seq - 1));
    return check;
  }

  uint64_t charged(Wrong wrong) const { return ledger_.charges().counts[size_t(wrong)]; }

  const std::vector<Planned> messages_{5, {0s, kSource, "routes", "k", 100}};
  Ledger ledger_{messages_};
  Payloads payloads_;
  std::vector<std::string> ids_;
  Bytes data_ = Bytes(100);
};

TEST_F(LogCheckTest, PassesAnExactLogWithOrWithoutTheUnansweredMessage) {
  EXPECT_TRUE(log_of({1, 2, 3}).missing().empty());
  EXPECT_TRUE(log_of({1, 2, 3, 4}).missing().empty());
  EXPECT_EQ(ledger_.charges().total(), 0);
}

TEST_F(LogCheckTest, LetsALogLackOnlyTheGapThatItHasReported) {
  const auto skipping = [](uint64_t seq) {
    return LogCheck::Leeway{.trimmed = true, .skipped = {{kSource, Seq(seq), Seq(seq)}}};
  };
  EXPECT_TRUE(log_of({1, 3}, skipping(2)).missing().empty());
  EXPECT_EQ(ledger_.charges().total(), 0);
  EXPECT_EQ(log_of({1, 4}, skipping(2)).missing()[kSource], 1);
  EXPECT_EQ(charged(Wrong::kOutOfOrder), 1);
  EXPECT_EQ(log_of({1, 4}, skipping(3)).missing()[kSource], 1);
  EXPECT_EQ(charged(Wrong::kOutOfOrder), 2);
}

TEST_F(LogCheckTest, CountsWhatALogSaysItHasSkippedAsMissingAndAnyOtherJumpAsWrong) {
  LogCheck check = open();
  check.note_logged_skip(kSource);
  check.read(kSource, Seq(2), as_sent(1));
  EXPECT_EQ(ledger_.charges().total(), 0);
  check.read(kSource, Seq(4), as_sent(3));
  EXPECT_EQ(charged(Wrong::kOutOfOrder), 1);
  EXPECT_EQ(check.missing()[kSource], 2);
  check.note_logged_skip(kSource);
  check.read(kSource, Seq(2), as_sent(1));
  EXPECT_EQ(charged(Wrong::kOutOfOrder), 2);
}

TEST_F(LogCheckTest, FailsAMessageWithoutAnIdFromAnHonestController) {
  open().read(kSource, Seq(1), {.topic = "routes"});
  EXPECT_EQ(charged(Wrong::kInvented), 1);
}

TEST_F(LogCheckTest, LetsAnEquivocatorHaveEitherValueButNotBothAndNoThird) {
  const auto charges = [&](std::vector<std::string_view> values) {
    Ledger ledger(messages_, {&kSource, 1});
    ledger.send(0);
    for (const std::string_view value : values) {
      LogCheck check(NodeId(1), {.rivals = {{kSource, {"rival"}}}}, ledger, payloads_);
      const MessageView other{.topic = "routes", .data = as_bytes(value)};
      check.read(kSource, Seq(1), value == "true" ? as_sent(0) : other);
    }
    return ledger.charges().total();
  };
  EXPECT_EQ(charges({"true", "true"}), 0);
  EXPECT_EQ(charges({"rival", "rival"}), 0);
  EXPECT_EQ(charges({"true", "rival"}), 1);
  EXPECT_EQ(charges({"rival", "true"}), 1);
  EXPECT_EQ(charges({"a liar's", "a liar's"}), 2);
}

TEST_F(LogCheckTest, LetsACompromisedControllerSignAnythingButLogsMustAgreeOnIt) {
  Ledger ledger(messages_, {&kSource, 1});
  ledger.raise_acknowledged_head(kSource, Seq(3));
  const auto log_with = [&](std::vector<std::string> values) {
    LogCheck check(NodeId(1), {}, ledger, payloads_);
    for (size_t i = 0; i < values.size(); ++i) {
      check.read(kSource, Seq(i + 1), {.topic = "routes", .data = as_bytes(values[i])});
    }
    return check;
  };
  EXPECT_TRUE(log_with({"a", "b", "c"}).missing().empty());
  EXPECT_EQ(log_with({"a"}).missing().at(kSource), 2);
  EXPECT_EQ(ledger.charges().total(), 0);
  log_with({"a", "x", "c"});
  EXPECT_EQ(ledger.charges().counts[size_t(Wrong::kTwoContents)], 1);
}

TEST_F(LogCheckTest, FailsOneFlippedBit) {
  LogCheck check = log_of({1, 2});
  const MessageView message = as_sent(2);
  data_.back() ^= 1;
  check.read(kSource, Seq(3), message);
  EXPECT_EQ(charged(Wrong::kOtherBytes), 1);
}

TEST_F(LogCheckTest, FailsAnotherTopicKeyOrLength) {
  std::vector<MessageView> forgeries(3, as_sent(0));
  forgeries[0].topic = "policy";
  forgeries[1].key = "other";
  forgeries[2].data = forgeries[2].data.first(99);
  for (const MessageView& forgery : forgeries) open().read(kSource, Seq(1), forgery);
  EXPECT_EQ(charged(Wrong::kOtherBytes), 3);
}

TEST_F(LogCheckTest, FailsThePayloadOfAnotherRun) {
  const MessageView message = as_sent(0);
  Payloads().fill(0, data_);
  open().read(kSource, Seq(1), message);
  EXPECT_EQ(charged(Wrong::kOtherBytes), 1);
}

TEST_F(LogCheckTest, CountsWhatAShortLogLacks) {
  EXPECT_EQ(log_of({1}).missing()[kSource], 2);
  EXPECT_EQ(log_of({}).missing()[kSource], 3);
}

TEST_F(LogCheckTest, FailsALogOutOfOrder) {
  for (const std::vector<size_t>& seqs :
       {std::vector<size_t>{1, 3, 2}, {1, 3}, {2, 3}, {1, 2, 2, 3}}) {
    const uint64_t before = charged(Wrong::kOutOfOrder);
    log_of(seqs);
    EXPECT_GT(charged(Wrong::kOutOfOrder), before) << testing::PrintToString(seqs);
  }
}

TEST_F(LogCheckTest, FailsInventedMessages) {
  MessageView message = as_sent(0);
  for (std::string_view id : {"", "forged", "4.0", "99.0", "0.1"}) {
    message.publish_id = id;
    open().read(kSource, Seq(1), message);
  }
  open().read(Source(8), Seq(1), as_sent(0));
  EXPECT_EQ(charged(Wrong::kInvented), 6);
}

TEST_F(LogCheckTest, FailsARefusedMessage) {
  ledger_.note_refused(3);
  log_of({1, 2, 3, 4});
  EXPECT_EQ(charged(Wrong::kRefused), 1);
}

TEST_F(LogCheckTest, ARefusedRetryDoesNotRuleOutTheUnansweredOriginal) {
  ledger_.note_unknown(3);
  ledger_.note_refused(3);
  EXPECT_EQ(ledger_.send(3), ids_[3]);
  log_of({1, 2, 3, 4});
  EXPECT_EQ(ledger_.charges().total(), 0);
}

TEST_F(LogCheckTest, FailsAMessageDeliveredTwice) {
  log_of({1, 2, 3}).read(kSource, Seq(4), as_sent(2));
  EXPECT_EQ(charged(Wrong::kDuplicated), 1);
}

TEST_F(LogCheckTest, FailsTwoNodesThatDisagreeOnASeq) {
  ids_.push_back(ledger_.send(4));
  log_of({1, 2, 3, 4});
  log_of({1, 2, 3}).read(kSource, Seq(4), as_sent(4));
  EXPECT_EQ(charged(Wrong::kTwoContents), 1);
}

TEST_F(LogCheckTest, FailsASeqAcknowledgedTwice) {
  ledger_.note_acknowledged(3, kSource, Seq(3));
  EXPECT_EQ(charged(Wrong::kTwoContents), 1);
}

TEST_F(LogCheckTest, FailsADeliveryThatIsNotInTheLog) {
  log_of({1, 2, 3}).compare_with_shown({{kSource, Seq(4)}});
  EXPECT_EQ(charged(Wrong::kNotInLog), 1);
}

TEST_F(LogCheckTest, FailsADeliveryThatALoggedSkipHasPassed) {
  LogCheck check = log_of({1});
  check.note_logged_skip(kSource);
  check.read(kSource, Seq(3), as_sent(2));
  check.compare_with_shown({{kSource, Seq(3)}}, {{kSource, Seq(2), Seq(2)}});
  check.compare_with_shown({{kSource, Seq(3)}}, {}, /*began=*/{{kSource, Seq(2)}});
  EXPECT_EQ(ledger_.charges().total(), 0);
  check.compare_with_shown({{kSource, Seq(3)}});
  EXPECT_EQ(charged(Wrong::kNotInLog), 1);
}

TEST_F(LogCheckTest, RetentionDoesNotExcuseAHoleAtTheStartOfALog) {
  LogCheck check = open({.trimmed = true});
  check.note_hole({kSource, Seq(2), Seq(2)});
  check.read(kSource, Seq(3), as_sent(2));
  EXPECT_EQ(check.missing()[kSource], 1);
  EXPECT_EQ(check.unbroken_heads().at(kSource), Seq());
}

TEST_F(LogCheckTest, RetentionExcusesTheStartOfALogAndNothingElse) {
  EXPECT_TRUE(log_of({2, 3}, {.trimmed = true}).missing().empty());
  EXPECT_EQ(log_of({2}, {.trimmed = true}).missing()[kSource], 1);
  EXPECT_EQ(ledger_.charges().total(), 0);
  log_of({1, 3}, {.trimmed = true});
  EXPECT_EQ(charged(Wrong::kOutOfOrder), 1);
}

}  // namespace
}  // namespace toruscast::lab
