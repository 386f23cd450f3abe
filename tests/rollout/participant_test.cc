#include "rollout/participant.h"

#include <gtest/gtest.h>

#include "rollout/listing_dates.h"

namespace toruscast::rollout {
namespace {

using enum Participant::State;

class ParticipantTest : public testing::Test {
 protected:
  // A new record, whose lease of 10 s runs from now.
  Offer& renew(Trial::Phase phase = Trial::kOpen) {
    ++offer.record;
    offer.trial.phase = phase;
    offer.anchored_after = now;
    return offer;
  }
  void begin() {
    node.on_record(renew(), now);
    ASSERT_TRUE(node.wants_to_try(now));
    node.begin_trial();
  }
  void hold() {
    begin();
    node.on_exit(true, now);
    ASSERT_EQ(node.state(), kHolding);
  }
  void revert(bool succeeds = true) {
    ASSERT_LE(node.revert_at(), now);
    node.begin_revert();
    node.on_exit(succeeds, now);
  }

  Time now{1h};
  Offer offer{.source = Source(3), .trial = {.id = 77, .lease_ms = 10'000}, .is_target = true};
  Participant node;
};

TEST_F(ParticipantTest, TriesOnlyAsATargetWithinALeaseThatItCanDate) {
  node.on_record(renew(), now);
  EXPECT_TRUE(node.wants_to_try(now + 9s));
  EXPECT_FALSE(node.wants_to_try(now + 10s));

  Participant returning;
  renew().anchored_after = Time::min();
  returning.on_record(offer, now);
  EXPECT_FALSE(returning.wants_to_try(now));

  Participant other;
  renew().is_target = false;
  other.on_record(offer, now);
  EXPECT_FALSE(other.wants_to_try(now));
}

TEST_F(ParticipantTest, ARenewalExtendsTheLeaseAndAnUndatedOneTakesNothingAway) {
  hold();
  now += 4s;
  node.on_record(renew(), now);
  renew().anchored_after = Time::min();
  node.on_record(offer, now);
  EXPECT_EQ(node.lease_end(), now + 10s);
}

TEST_F(ParticipantTest, ItNeverTriesAgainWhatItHasGoneBackFrom) {
  hold();
  now = node.lease_end();
  EXPECT_TRUE(node.give_up(now));
  revert();
  node.on_record(renew(), now);
  EXPECT_FALSE(node.wants_to_try(now));
  EXPECT_FALSE(node.is_finished());
  EXPECT_FALSE(node.on_new_value(offer.trial.keep_id())) << "if it is kept after all, it must run";

  offer.trial.id = 78;
  begin();
}

TEST_F(ParticipantTest, AProbeSucceedsOnATargetOnlyWhileItHoldsTheValue) {
  const auto probe = [&](bool is_target) {
    ++renew().trial.probe;
    offer.is_target = is_target;
    node.on_record(offer, now);
    return node.take_answer();
  };
  EXPECT_TRUE(probe(false).value().is_success);
  EXPECT_FALSE(probe(true));
  hold();
  EXPECT_TRUE(node.take_answer().value().is_success);
  node.give_up(now);
  EXPECT_FALSE(probe(true).value().is_success);
}

TEST_F(ParticipantTest, AFailedRunIsUndone) {
  begin();
  node.on_exit(false, now);
  revert();
  EXPECT_EQ(node.state(), kIdle);
}

TEST_F(ParticipantTest, AWithdrawalKillsTheRunAndIsConfirmedOnlyOnceTheNodeIsBack) {
  begin();
  EXPECT_FALSE(node.must_kill_run());
  node.on_record(renew(Trial::kWithdrawn), now);
  EXPECT_TRUE(node.must_kill_run());
  EXPECT_FALSE(node.take_answer());
  node.on_exit(true, now);
  EXPECT_FALSE(node.take_answer());
  revert();
  EXPECT_TRUE(node.take_answer().value().is_success);
  EXPECT_FALSE(node.take_answer());
  EXPECT_TRUE(node.is_finished());
}

TEST_F(ParticipantTest, TheKeptValueNeedsNoSecondRunWhicheverComesFirst) {
  for (const bool record_first : {false, true}) {
    ++offer.trial.id;
    hold();
    if (record_first) node.on_record(renew(Trial::kKept), now);
    EXPECT_FALSE(node.is_finished());
    EXPECT_TRUE(node.on_new_value(offer.trial.keep_id()));
    EXPECT_EQ(node.state(), kIdle);
    EXPECT_EQ(node.lease_end(), Time::max());
  }
}

TEST_F(ParticipantTest, ANewerValueTakesTheTrialsPlaceOnlyIfItSucceeds) {
  hold();
  EXPECT_FALSE(node.on_new_value(""));
  node.on_exit(true, now);
  node.on_record(renew(Trial::kWithdrawn), now);
  EXPECT_EQ(node.state(), kIdle);

  ++offer.trial.id;
  hold();
  EXPECT_FALSE(node.on_new_value("another"));
  node.on_exit(false, now);
  revert();
}

TEST_F(ParticipantTest, ItGoesBackFromOneTrialBeforeItBeginsTheNext) {
  hold();
  ++offer.trial.id;
  node.on_record(renew(), now);
  EXPECT_FALSE(node.wants_to_try(now));
  revert();
  EXPECT_TRUE(node.wants_to_try(now));
}

TEST_F(ParticipantTest, AFailedReturnIsRetriedAndBlocksNoNewTrial) {
  hold();
  node.on_record(renew(Trial::kWithdrawn), now);
  for (const Duration wait : {1s, 2s, 4s}) {
    revert(/*succeeds=*/false);
    EXPECT_EQ(node.revert_at(), now += wait);
  }
  EXPECT_FALSE(node.take_answer().value().is_success);
  ++offer.trial.id;
  begin();
}

TEST_F(ParticipantTest, ANewProcessGoesBackAndLeavesTheTrial) {
  node = Participant::after_restart(offer.source, renew().trial, now);
  now += kRestartGrace;
  revert();
  node.on_record(renew(), now);
  EXPECT_FALSE(node.wants_to_try(now));
}

TEST_F(ParticipantTest, AFormerOwnersRecordDoesNotEndTheTrial) {
  hold();
  node.on_record({.source = Source(9), .trial = {.id = 5}}, now);
  EXPECT_EQ(node.lease_end(), now + 10s);
}

TEST(ListingDatesTest, OnlyAListingWithoutTheMessageDatesIt) {
  ListingDates dates;
  dates.note(Seq(5), Time(100s));
  EXPECT_EQ(dates.settled_after(Seq(5)), Time::min());
  dates.note(Seq(5), Time(101s));
  dates.note(Seq(9), Time(1h));  // the node has been away
  EXPECT_EQ(dates.settled_after(Seq(9)), Time(101s) - kMaxListingAge);
  EXPECT_EQ(dates.settled_after(Seq(10)), Time(1h) - kMaxListingAge);
}

TEST(ListingDatesTest, ABusyTopicCostsLittlePrecisionAndNeverDatesTooLate) {
  ListingDates dates;
  for (uint64_t seq = 1; seq <= 600'000; ++seq) dates.note(Seq(seq), Time(1ms * int64_t(seq)));
  const Time date = dates.settled_after(Seq(500'000)) + kMaxListingAge;
  EXPECT_LT(date, Time(500s));
  EXPECT_GT(date, Time(499'500ms));
}

}  // namespace
}  // namespace toruscast::rollout
