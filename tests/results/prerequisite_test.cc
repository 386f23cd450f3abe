#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "results/store.h"

namespace toruscast::results::prerequisite_test {
namespace {

using enum Outcome;
using enum ResultStore::Departure;
using testing::HasSubstr;

constexpr auto kApplied = WaitStatus::kApplied;
constexpr auto kWaits = WaitStatus::kWaiting;
constexpr auto kUnmet = WaitStatus::kFailed;
const ApplierName kRoutes{"routes", "/routes"};
const ApplierName kMirror{"routes", "/mirror"};

class AwaitedTable : public testing::Test {
 protected:
  void connect(const ApplierName& name = kRoutes, uint64_t run = 1) {
    ASSERT_TRUE(store->connect(name, {run}, now));
  }
  void restart_daemon() {
    const Bytes file = store->snapshot();
    store.emplace().replay(file);
  }
  void report(uint64_t seq, Outcome outcome, const ApplierName& name = kRoutes,
              std::string_view key = "table", uint32_t source = 0) {
    const bool fails = outcome == kFailed;
    store->report(name,
                  {Source(source),
                   Seq(seq),
                   hash_key(key),
                   {outcome, int16_t(fails ? 2 : 0), fails ? "bad gateway\n" : ""},
                   fails},
                  now);
  }
  WaitStatus::Verdict verdict() const { return store->wait_status_of(value).verdict; }
  std::string reason() const { return store->wait_status_of(value).reason; }

  Time now = Time() + 1h;
  std::optional<ResultStore> store{std::in_place};
  AwaitedValue value{"routes", hash_key("table"), Source(0), Seq(7), Source(0), Seq(7), Seq(7)};
};

TEST_F(AwaitedTable, OnlyThatValueOrANewerOneOfItsKeyCounts) {
  EXPECT_THAT(reason(), HasSubstr("no `apply` runs"));
  connect();
  report(6, kSucceeded);
  report(8, kSucceeded, kRoutes, "other");
  report(8, kSucceeded, kRoutes, "table", /*source=*/1);
  EXPECT_EQ(verdict(), kWaits);
  report(9, kSucceeded);
  EXPECT_EQ(verdict(), kWaits);  // It is only on trial.
  value.newest = Seq(9);
  EXPECT_EQ(verdict(), kApplied);
}

TEST_F(AwaitedTable, AValueFromWhichTheProgramHasGoneBackDoesNotCount) {
  connect();
  value.newest = Seq(12);
  report(9, kSucceeded);
  EXPECT_EQ(verdict(), kApplied);
  report(6, kSucceeded);
  EXPECT_EQ(verdict(), kWaits);
}

TEST_F(AwaitedTable, AFailureOfAStoppedProgramCountsUntilANewerValueOrUntilItIsForgotten) {
  connect(kMirror);
  report(7, kFailed, kMirror);
  store->disconnect(kMirror, kStopped, now);
  EXPECT_EQ(verdict(), kUnmet);
  connect();
  report(7, kSucceeded);
  EXPECT_EQ(verdict(), kUnmet);
  value.newest = Seq(9);
  EXPECT_EQ(verdict(), kApplied);
  value.newest = Seq(7);
  store->forget(kMirror.name);
  EXPECT_EQ(verdict(), kApplied);
}

TEST_F(AwaitedTable, AFailureIsFinalOnlyIfNoNewerValueIsToCome) {
  connect();
  report(7, kFailed);
  EXPECT_EQ(reason(), "it has failed with exit code 2: bad gateway");
  value.newest = Seq(9);
  EXPECT_EQ(verdict(), kWaits);
  report(9, kExpired);
  EXPECT_EQ(verdict(), kUnmet);
  EXPECT_EQ(reason(), "its key's newer value 0:9 has expired");
}

TEST_F(AwaitedTable, ASuccessOutlastsTheDaemonButNotAReboot) {
  connect();
  report(7, kSucceeded);
  restart_daemon();
  EXPECT_EQ(verdict(), kWaits);
  connect();
  EXPECT_EQ(verdict(), kApplied);

  restart_daemon();
  connect(kRoutes, /*run=*/2);
  EXPECT_EQ(verdict(), kWaits);
  restart_daemon();
  connect(kRoutes, /*run=*/2);
  EXPECT_EQ(verdict(), kWaits);
  report(7, kExpired);
  EXPECT_EQ(verdict(), kUnmet);
  EXPECT_EQ(store->result_of({Source(0), Seq(7), "routes"}).outcome, kSucceeded);
}

class AwaitedTableAfterADeparture : public AwaitedTable,
                                    public testing::WithParamInterface<ResultStore::Departure> {};
INSTANTIATE_TEST_SUITE_P(OnPurpose, AwaitedTableAfterADeparture,
                         testing::Values(kStopped, kLeftForGood));

TEST_P(AwaitedTableAfterADeparture, EveryProgramMustHaveItButOneThatHasStopped) {
  store->set_boot_id(1, now);
  connect();
  connect(kMirror);
  report(7, kSucceeded);
  EXPECT_THAT(reason(), HasSubstr("/mirror has not installed it"));
  store->disconnect(kMirror, GetParam(), now);
  store->disconnect(kRoutes, GetParam(), now);
  EXPECT_EQ(verdict(), kApplied);
  restart_daemon();
  store->set_boot_id(1, now);
  EXPECT_THAT(reason(), HasSubstr("has stopped"));
}

TEST_F(AwaitedTable, AfterATakeOverTheNewOwnersCopyCounts) {
  connect();
  value.keeper = Source(1);
  value.keepers_first = Seq(20);
  value.newest = Seq(21);
  report(19, kSucceeded, kRoutes, "table", /*source=*/1);
  report(7, kFailed);
  EXPECT_EQ(verdict(), kWaits);
  report(21, kSucceeded, kRoutes, "table", /*source=*/1);
  EXPECT_EQ(verdict(), kApplied);
}

TEST_F(AwaitedTable, TheProgramsMarkStandsInForAResultThatWasDropped) {
  connect();
  report(7, kSucceeded);
  for (uint64_t seq = 8; seq < 10000; ++seq) report(seq, kSucceeded, kRoutes, "busy");
  store->note_passed(kRoutes, Source(0), {Seq(6)});
  EXPECT_EQ(verdict(), kWaits);
  store->note_passed(kRoutes, Source(0), {Seq(9999)});
  EXPECT_EQ(verdict(), kApplied);
}

TEST_F(AwaitedTable, AKeyThatTheProgramLacksHoldsNoOtherKey) {
  connect();
  report(7, kSucceeded);
  for (uint64_t seq = 8; seq < 10000; ++seq) report(seq, kSucceeded, kRoutes, "busy");
  store->note_passed(kRoutes, Source(0), {Seq(9999), Seq(), Seq(3), Seq(3)});
  EXPECT_EQ(verdict(), kApplied);
  store->note_passed(kRoutes, Source(0), {Seq(9999), Seq(), Seq(3), Seq(7)});
  EXPECT_THAT(reason(), HasSubstr("can no longer tell"));
}

TEST_F(AwaitedTable, AValueThatWasWithheldFromTheProgramIsStillToCome) {
  connect();
  store->note_passed(kRoutes, Source(0), {Seq(9), Seq(), Seq(7), Seq(7)});
  EXPECT_EQ(verdict(), kWaits);
}

TEST_F(AwaitedTable, MessagesOfUnknownKeysNeedAMarkThatLacksNoneOfThem) {
  connect();
  value.newest = Seq();
  value.unknown_from = Seq(5);
  report(7, kSucceeded);
  const auto verdict_by = [&](std::string_view note) {
    store->note_passed(kRoutes, Source(0), PassedValues::from_note(note).value());
    return verdict();
  };
  EXPECT_EQ(verdict_by("passed 6 0 0 0"), kWaits);
  EXPECT_EQ(verdict_by("passed 7 0 0 0"), kApplied);
  EXPECT_EQ(verdict_by("passed 9 0 4 4"), kApplied);
  EXPECT_EQ(verdict_by("passed 9 8 9 9"), kApplied);
  EXPECT_EQ(verdict_by("passed 9 7 9 9"), kUnmet);
  EXPECT_EQ(verdict_by("passed 9 0 5 5"), kUnmet);
}

TEST_F(AwaitedTable, AKeyThatIsKnownByItsHashNeedsAResultAndEveryOtherMark) {
  ASSERT_TRUE(store->connect(kMirror, {.only = {.prefixes = {"other/"}}}, now));
  connect();
  value.newest = Seq();
  report(7, kSucceeded);
  EXPECT_EQ(verdict(), kWaits);
  store->note_passed(kMirror, Source(0), {Seq(7)});
  EXPECT_EQ(verdict(), kApplied);
  store->disconnect(kRoutes, kDied, now);
  connect(kRoutes, /*run=*/2);
  store->note_passed(kRoutes, Source(0), {Seq(7)});
  EXPECT_EQ(verdict(), kUnmet);
}

TEST_P(AwaitedTableAfterADeparture, AProgramThatTakesOtherKeysDoesNotVouchForIt) {
  ASSERT_TRUE(store->connect(kRoutes, {.only = {.keys = {"other"}}}, now));
  connect(kMirror);
  store->note_passed(kRoutes, Source(0), {Seq(7)});
  store->disconnect(kMirror, GetParam(), now);
  EXPECT_EQ(verdict(), kWaits);
  store->forget(kMirror.name);
  EXPECT_EQ(verdict(), kApplied);
}

}  // namespace
}  // namespace toruscast::results::prerequisite_test
