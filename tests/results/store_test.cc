#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "lab/disk/sim_disk.h"
#include "results/record_file.h"
#include "results/store.h"
#include "wire/forced_jump.h"

namespace toruscast::results::store_test {
namespace {

using State = ApplierStatus::State;
using enum Outcome;
using enum ResultStore::Departure;
using testing::HasSubstr;

const ApplierName kFirst{"launch", "/first"};
const ApplierName kSecond{"launch", "/second"};
const ApplierName kRoutes{"routes", "/routes"};
const NodeResult kFailure{kFailed, 3, "no such device\n"};

class Store : public testing::Test {
 protected:
  Store() { restart(); }

  void restart(uint64_t delivered = UINT32_MAX) {
    file.reset();
    file.emplace(disk, store.emplace(), settings);
    store->start([&](Source) { return Seq(delivered); }, now);
  }
  void save() {
    now += 1s;
    if (auto chore = file->begin_chore(now)) {
      ASSERT_TRUE(chore->run());
      file->finish_chore(std::move(chore));
    }
  }
  void connect(const ApplierName& name, uint64_t delivered = 0, uint64_t run = 1) {
    ASSERT_TRUE(store->connect(name, {run, 60s, {{Source(), Seq(delivered)}}}, now));
  }
  void report(const ApplierName& name, uint64_t seq, NodeResult result,
              std::string_view key = "k") {
    store->report(name, {Source(), Seq(seq), hash_key(key), std::move(result), name == kRoutes},
                  now);
  }
  NodeResult result(const ApplierName& name, uint64_t seq, std::string_view key = "k") const {
    return store->result_of({Source(), Seq(seq), name.topic, hash_key(key), name == kRoutes});
  }
  ApplierStatus status() const { return store->status(now).at(0); }

  Settings settings;
  SimDisk disk{1};
  Time now = Time() + 1h;
  std::optional<ResultStore> store;
  std::optional<RecordFile> file;
};

TEST_F(Store, DoesNotCountAForcedStartsJumpAmongTheSkippedMessages) {
  connect(kFirst);
  store->note_skipped(kFirst, Source(), {Seq(1), Seq(12 + kLeastJumpSeqs)});
  EXPECT_EQ(status().of_topic.skipped, 12);
}

TEST_F(Store, AnswersForDeletionsWhoseSeqsTheNodeHasForgotten) {
  const auto cover = [&](KeyHash key, uint64_t up_to, const NodeResult& outcome) {
    store->report(
        kRoutes, {.seq = Seq(up_to), .key = key, .result = outcome, .covers_deletions = true}, now);
  };
  const auto deletion = [&](uint64_t seq, std::string_view key) {
    return store
        ->result_of({.seq = Seq(seq),
                     .topic = "routes",
                     .key = hash_key(key),
                     .is_state = true,
                     .deletions = 1})
        .outcome;
  };
  connect(kRoutes);
  cover(hash_key("bad"), 20, kFailure);
  cover(hash_key("good"), 20, {kSucceeded});
  EXPECT_EQ(deletion(7, "other"), kNotBegun);
  cover(kOtherKeys, 20, {kSucceeded});
  save();
  restart();
  connect(kRoutes);
  EXPECT_EQ(deletion(5, "bad"), kFailed);
  EXPECT_EQ(deletion(20, "good"), kSucceeded);
  EXPECT_EQ(deletion(7, "other"), kSucceeded);
  EXPECT_EQ(deletion(21, "good"), kNotBegun);
  EXPECT_EQ(result(kRoutes, 3, "good").outcome, kSuperseded);
  EXPECT_EQ(result(kRoutes, 20, "value").outcome, kNotBegun);

  cover(hash_key("bad"), 30, {kSucceeded});
  cover(hash_key("good"), 30, kFailure);
  EXPECT_EQ(deletion(5, "bad"), kSucceeded);
  EXPECT_EQ(deletion(20, "good"), kSucceeded);
  EXPECT_EQ(deletion(21, "good"), kFailed);
}

TEST_F(Store, SaysWhyAnOrderHasNoResultYet) {
  EXPECT_EQ(result(kFirst, 1).outcome, kNoApply);
  connect(kFirst);
  EXPECT_EQ(result(kFirst, 1).outcome, kNotBegun);
  EXPECT_EQ(result(kRoutes, 1).outcome, kNoApply);
  report(kFirst, 1, {kRunning});
  EXPECT_EQ(result(kFirst, 1).outcome, kRunning);
  store->disconnect(kFirst, kDied, now);
  EXPECT_EQ(result(kFirst, 1).outcome, kNoApply);
}

TEST_F(Store, AnOrderSucceedsOnlyInAllAppliersOfItsTopic) {
  connect(kFirst);
  connect(kSecond);
  report(kFirst, 1, {kSucceeded});
  EXPECT_EQ(result(kFirst, 1).outcome, kNotBegun);
  report(kSecond, 1, {kSucceeded});
  EXPECT_EQ(result(kFirst, 1).outcome, kSucceeded);
  report(kFirst, 2, kFailure);
  EXPECT_EQ(result(kFirst, 2), kFailure);
  report(kSecond, 2, {kSucceeded});
  EXPECT_EQ(result(kFirst, 2), kFailure);
}

TEST_F(Store, AValueKeepsItsResultWhenItExpiresLater) {
  connect(kRoutes);
  report(kRoutes, 1, {kSucceeded}, "good");
  report(kRoutes, 2, kFailure, "bad");
  report(kRoutes, 1, {kExpired}, "good");
  report(kRoutes, 2, {kExpired}, "bad");
  EXPECT_EQ(status().state, State::kWell);
  save();
  restart();
  EXPECT_EQ(result(kRoutes, 1, "good").outcome, kSucceeded);
  EXPECT_EQ(result(kRoutes, 2, "bad"), kFailure);
}

TEST_F(Store, AnOrderWaitsForADeadApplierUntilThatIsForgotten) {
  connect(kFirst);
  connect(kSecond);
  EXPECT_FALSE(store->forget("/second"));
  store->disconnect(kSecond, kDied, now);
  report(kFirst, 1, {kSucceeded});
  EXPECT_EQ(result(kFirst, 1).outcome, kNoApply);
  save();
  EXPECT_TRUE(store->forget("/second"));
  save();
  restart();
  EXPECT_EQ(result(kFirst, 1).outcome, kSucceeded);
}

class StoreAfterADeparture : public Store,
                             public testing::WithParamInterface<ResultStore::Departure> {};
INSTANTIATE_TEST_SUITE_P(OnPurpose, StoreAfterADeparture, testing::Values(kStopped, kLeftForGood));

TEST_P(StoreAfterADeparture, NoOrderWaitsForAnApplierThatHasLeftOrCameLater) {
  connect(kFirst);
  report(kFirst, 1, {kSucceeded});
  connect(kSecond, 1);
  EXPECT_EQ(result(kFirst, 1).outcome, kSucceeded);
  store->disconnect(kFirst, GetParam(), now);
  EXPECT_EQ(result(kFirst, 1).outcome, kSucceeded);
  report(kSecond, 2, {kSucceeded});
  EXPECT_EQ(result(kFirst, 2).outcome, kSucceeded);
  EXPECT_EQ(store->status(now).size(), 1);
}

TEST_F(Store, TwoProgramsCannotShareAName) {
  connect(kFirst);
  EXPECT_FALSE(store->connect(kFirst, {}, now));
}

TEST_F(Store, ARetryReplacesAFailure) {
  connect(kRoutes);
  report(kRoutes, 1, kFailure);
  report(kRoutes, 1, {kRunning});
  EXPECT_EQ(result(kRoutes, 1), kFailure);
  report(kRoutes, 1, {kSucceeded});
  EXPECT_EQ(result(kRoutes, 1).outcome, kSucceeded);
}

TEST_F(Store, OnlyALaterValueOfTheSameStateKeySupersedes) {
  connect(kRoutes);
  connect(kFirst);
  report(kRoutes, 2, {kSucceeded});
  report(kFirst, 2, {kSucceeded});
  EXPECT_EQ(result(kRoutes, 1).outcome, kSuperseded);
  EXPECT_EQ(result(kRoutes, 1, "other").outcome, kNotBegun);
  EXPECT_EQ(result(kRoutes, 3).outcome, kNotBegun);
  EXPECT_EQ(result(kFirst, 1).outcome, kNotBegun);
}

TEST_F(Store, AnApplierIsFailingUntilThatKeySucceedsAlsoAfterARestart) {
  connect(kRoutes);
  report(kRoutes, 1, kFailure);
  report(kRoutes, 2, {kSucceeded}, "other");
  save();
  restart();
  EXPECT_EQ(status().state, State::kStarting);
  connect(kRoutes);
  EXPECT_EQ(status().state, State::kFailing);
  EXPECT_EQ(status().detail, "it failed on 0:1 with exit code 3: no such device");
  report(kRoutes, 3, {kSucceeded});
  EXPECT_EQ(status().state, State::kWell);
}

TEST_F(Store, AFailedJobLeavesItsApplierWellButARunOfThemDoesNot) {
  connect(kFirst);
  for (uint64_t seq = 1; seq <= ResultStore::kFailuresInARow; ++seq) {
    EXPECT_EQ(status().state, State::kWell);
    report(kFirst, seq, kFailure);
  }
  EXPECT_EQ(status().state, State::kFailing);
}

TEST_F(Store, AnInterruptedOrderIsWarnedOfForATimeAndUndoesNoSuccess) {
  const NodeResult interrupted{kFailed, INT16_MIN};
  connect(kFirst);
  report(kFirst, 1, {kSucceeded});
  report(kFirst, 1, interrupted);
  EXPECT_EQ(result(kFirst, 1).outcome, kSucceeded);
  EXPECT_EQ(status().state, State::kWell);
  report(kFirst, 2, interrupted);
  report(kFirst, 3, {kSucceeded});
  EXPECT_EQ(result(kFirst, 2), interrupted);
  EXPECT_THAT(status().detail, HasSubstr("0:2 was interrupted"));
  store->keep_alive(kFirst, now += ResultStore::kWarnOfInterruptionFor);
  EXPECT_EQ(status().state, State::kWell);
}

TEST_F(Store, TheWarningOfAnInterruptionOutlastsARebootAndStillEndsOnTime) {
  const WallTime crash = WallTime() + 500'000h;
  store->set_clock(now, crash);
  connect(kFirst);
  save();
  report(kFirst, 1, {kFailed, INT16_MIN});
  save();
  for (const auto later : {9min, 11min}) {
    now = Time() + 1min;
    restart();
    store->set_clock(now, crash + later);
    connect(kFirst);
    EXPECT_EQ(status().state, later == 9min ? State::kFailing : State::kWell);
    save();
  }
}

TEST_F(Store, GapsOutlastARestartAsFarAsTheLogGoes) {
  connect(kFirst);
  save();
  for (const uint64_t first : {10, 30, 50}) {
    store->note_skipped(kFirst, Source(), {Seq(first), Seq(first + 9)});
    save();
  }
  // The first start replays appended records, and the second a snapshot.
  for (const uint64_t delivered : {35, 100}) {
    restart(delivered);
    connect(kFirst);
    for (const uint64_t seq : {10, 19, 30, 35}) EXPECT_EQ(result(kFirst, seq).outcome, kFailed);
    for (const uint64_t seq : {9, 20, 36, 50}) EXPECT_EQ(result(kFirst, seq).outcome, kNotBegun);
    EXPECT_EQ(status().of_topic.skipped, 30);
    save();
  }
}

TEST_F(Store, AnOrderInAGapThatHasMadeRoomIsForgotten) {
  connect(kFirst);
  for (uint64_t i = 1; i <= Incidents::kMaxGaps + 1; ++i)
    store->note_skipped(kFirst, Source(), {Seq(2 * i), Seq(2 * i)});
  save();
  restart();
  EXPECT_EQ(result(kFirst, 2).outcome, kForgotten);
  EXPECT_EQ(result(kFirst, 4).outcome, kFailed);
}

TEST_F(Store, AnApplierIsStuckIfItIsSilentOrItsCommandTakesTooLong) {
  connect(kFirst);
  report(kFirst, 1, {kRunning});
  now += ResultStore::kSilentAfter;
  EXPECT_EQ(status().state, State::kStuck);
  store->keep_alive(kFirst, now);
  EXPECT_EQ(status().state, State::kWell);
  store->keep_alive(kFirst, now += 50s);
  EXPECT_EQ(status().state, State::kStuck);
  EXPECT_THAT(status().detail, HasSubstr("running 0:1 for 60 s"));
}

TEST_F(Store, AJobThatHoldsUpNothingMayRunForDays) {
  connect(kFirst);
  store->report(kFirst, {Source(), Seq(1), {}, {kRunning}, false, /*holds_up_others=*/false}, now);
  store->keep_alive(kFirst, now += 72h);
  EXPECT_EQ(status().state, State::kWell);
  EXPECT_EQ(result(kFirst, 1).outcome, kRunning);
}

TEST_F(Store, AnApplierThatDoesNotComeBackAfterARestartIsDead) {
  connect(kFirst);
  save();
  restart();
  now += ResultStore::kReconnectWithin;
  EXPECT_EQ(status().state, State::kDead);
}

TEST_F(Store, AFloodOfLaunchesPushesOutOnlyTheOldestLaunches) {
  connect(kRoutes);
  connect(kFirst);
  report(kRoutes, 1, kFailure);
  for (uint64_t seq = 2; seq <= 100'000; ++seq) {
    report(kFirst, seq, {kSucceeded});
    if (seq % 300 == 0 && seq < 90'000) save();
  }
  save();
  EXPECT_LE(*disk.open("results").value()->size(), RecordFile::kMaxFileBytes);
  for (int run = 0; run < 2; ++run, restart()) {
    EXPECT_EQ(result(kRoutes, 1), kFailure);
    EXPECT_EQ(result(kFirst, 2).outcome, kForgotten);
    EXPECT_EQ(result(kFirst, 96'000).outcome, kSucceeded);
  }
}

TEST_F(Store, ALongJobsResultIsAmongTheNewestAlsoAfterARestart) {
  connect(kFirst);
  for (uint64_t seq = 2; seq <= 10'000; ++seq) report(kFirst, seq, {kSucceeded});
  report(kFirst, 1, kFailure);
  EXPECT_EQ(result(kFirst, 1), kFailure);
  save();
  restart();
  connect(kFirst);
  for (uint64_t seq = 10'001; seq <= 12'000; ++seq) report(kFirst, seq, {kSucceeded});
  EXPECT_EQ(result(kFirst, 1), kFailure);
}

TEST_F(Store, ManyJobsHideNeitherAFailingKeyNorAStuckRun) {
  connect(kFirst);
  connect(kRoutes);
  for (uint64_t seq = 1; seq <= ResultStore::kMaxRunning; ++seq)
    store->report(kFirst, {.seq = Seq(seq), .result = {kRunning}, .holds_up_others = false}, now);
  report(kRoutes, 2000, kFailure);
  EXPECT_EQ(store->status(now).at(1).state, State::kFailing);
  report(kRoutes, 2001, {kRunning});
  store->keep_alive(kRoutes, now += 60s);
  EXPECT_EQ(store->status(now).at(1).state, State::kStuck);
}

TEST_F(Store, AUserWithAGrantCannotTakeEveryPlace) {
  const ResultStore::Greeting of_user{.may_take_reserved_place = false};
  size_t taken = 0;
  while (store->connect({"launch", std::to_string(taken)}, of_user, now)) ++taken;
  EXPECT_EQ(taken, 48);
  connect(kRoutes);
}

TEST_P(StoreAfterADeparture, AppliersThatHaveLeftMakeRoomAndDeadOnesDoNot) {
  for (size_t each = 0; each < ResultStore::kMaxAppliers; ++each) {
    connect({"launch", std::to_string(each)});
    store->disconnect({"launch", std::to_string(each)}, each == 9 ? GetParam() : kDied, now);
  }
  connect(kFirst);
  EXPECT_THAT(store->connect(kSecond, {}, now).error(), HasSubstr("forget-apply"));
}

TEST_F(Store, ResultsBeyondALogThatHasGoneBackStayDropped) {
  connect(kFirst);
  report(kFirst, 1, {kSucceeded});
  report(kFirst, 2, {kSucceeded});
  save();
  restart(1);
  save();
  restart();
  EXPECT_EQ(result(kFirst, 1).outcome, kSucceeded);
  EXPECT_EQ(result(kFirst, 2).outcome, kNoApply);
}

TEST_F(Store, AFolderThatIsCopiedFromAnotherNodeBringsNoResults) {
  connect(kFirst);
  report(kFirst, 1, {kSucceeded});
  save();
  settings.self = NodeId(1);
  restart();
  EXPECT_EQ(result(kFirst, 1).outcome, kNoApply);
  EXPECT_TRUE(store->status(now).empty());
}

TEST_F(Store, ANodeWithoutAppliersWritesNothing) {
  EXPECT_EQ(file->due_at(), Time::max());
  save();
  EXPECT_TRUE(disk.list()->empty());
}

TEST_F(Store, WhatIsSavedSurvivesAPowerCutAtAnyStep) {
  uint64_t seq = 0;
  std::vector<uint64_t> saved;
  for (uint64_t changes = 0; changes < 14; ++changes) {
    connect(kFirst);
    disk.fail_after(changes);
    for (int round = 0; round < 3; ++round) {
      report(kFirst, ++seq, kFailure);
      save();
      if (file->saved_version() == store->version()) saved.push_back(seq);
    }
    disk.crash();
    restart();
    for (const uint64_t each : saved) ASSERT_EQ(result(kFirst, each), kFailure) << changes;
  }
  EXPECT_GT(saved.size(), 10);
  EXPECT_LT(saved.size(), seq);
}

TEST_F(Store, AFullDiskOnlyDelaysTheSave) {
  disk.set_capacity(0);
  connect(kFirst);
  report(kFirst, 1, kFailure);
  save();
  EXPECT_EQ(file->saved_version(), 0);
  disk.set_capacity(std::nullopt);
  save();
  restart();
  EXPECT_EQ(result(kFirst, 1), kFailure);
}

TEST_F(Store, RotNeverTurnsAFailureIntoAnotherResult) {
  for (uint64_t bit = 0; bit < 160 * 8; bit += 3) {
    connect(kFirst);
    report(kFirst, 1, kFailure);
    save();
    disk.flip_bit("results", bit);
    restart();
    ASSERT_THAT(result(kFirst, 1), testing::AnyOf(kFailure, NodeResult{kNoApply})) << bit;
  }
}

// A change to any bound belongs in docs/guide/results.md too.
TEST_F(Store, TakesTheMemoryThatTheDocumentSays) {
  EXPECT_NEAR(double(ResultStore::most_bytes(40)) / MiB, 3.9, 0.05);
}

}  // namespace
}  // namespace toruscast::results::store_test
