// What the store says of an order, to `applied` and to an order that waits for it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "results/store.h"

namespace toruscast::results::order_status_test {
namespace {

using enum Outcome;
using enum ResultStore::Departure;

constexpr auto kRuns = WaitStatus::kApplied;
constexpr auto kWaits = WaitStatus::kWaiting;
constexpr auto kUnmet = WaitStatus::kFailed;
const ApplierName kFirst{"launch", "/first"};
const ApplierName kSecond{"launch", "/second"};

class OrderStatus : public testing::Test {
 protected:
  void connect(const ApplierName& name, uint64_t run = 1, KeyFilter only = {}) {
    ASSERT_TRUE(store->connect(name, {.run = run, .only = std::move(only)}, now));
  }
  void restart_daemon() {
    const Bytes file = store->snapshot();
    store.emplace().set_most_result_bytes(most_bytes);
    store->replay(file);
  }
  void report(const ApplierName& name, uint64_t seq, Outcome outcome, std::string_view key = "",
              bool will_retry = false) {
    store->report(name,
                  {.seq = Seq(seq),
                   .key = hash_key(key),
                   .result = {outcome, int16_t(outcome == kFailed ? 127 : 0)},
                   .will_retry = will_retry,
                   .holds_up_others = false,
                   .key_text = key},
                  now);
  }
  void flood(const ApplierName& name, std::string_view key = "") {
    for (uint64_t seq = 10; seq <= 6000; ++seq) report(name, seq, kSucceeded, key);
  }
  void mark(const ApplierName& name, std::string_view note) {
    store->note_passed_orders(name, Source(), HeldOrdersNote::from_note(note).value());
  }
  // The log has trimmed the order, so only the hash of its key is known.
  static Order order(uint64_t seq, std::string_view key) {
    return {Source(), Seq(seq), "launch", hash_key(key)};
  }
  Outcome outcome(uint64_t seq, std::string_view key = "") const {
    return store->result_of(order(seq, key)).outcome;
  }
  WaitStatus::Verdict verdict(uint64_t seq, std::string_view key = "") const {
    return store->wait_status_of(order(seq, key)).verdict;
  }

  Time now = Time() + 1h;
  size_t most_bytes = ResultStore::kMaxResultBytes;
  std::optional<ResultStore> store{std::in_place};
};

TEST_F(OrderStatus, AHeldOrderIsPendingAfterAnyNumberOfLaterOnes) {
  connect(kFirst);
  mark(kFirst, "holds 0");
  report(kFirst, 2, kSucceeded);
  flood(kFirst);
  EXPECT_EQ(verdict(1), kWaits);
  mark(kFirst, "holds 6000 1");
  EXPECT_EQ(outcome(1), kNotBegun);
  EXPECT_EQ(verdict(1), kWaits);
  EXPECT_EQ(outcome(2), kForgotten);
  EXPECT_EQ(verdict(2), kRuns);
  EXPECT_EQ(verdict(3), kUnmet);
  report(kFirst, 1, kSucceeded);
  EXPECT_EQ(verdict(1), kRuns);
}

TEST_F(OrderStatus, ASuccessOutlastsItsResultAndNothingElseCountsAsOne) {
  connect(kFirst);
  connect(kSecond);
  for (const ApplierName& name : {kFirst, kSecond}) {
    for (const uint64_t seq : {1, 3, 4, 6}) report(name, seq, kSucceeded);
    report(name, 2, name == kFirst ? kSucceeded : kFailed);
    flood(name);
  }
  report(kSecond, 4, kFailed);  // It has been run again.
  flood(kSecond);
  restart_daemon();
  store->start([](Source) { return Seq(5); }, now);
  for (const ApplierName& name : {kFirst, kSecond}) {
    connect(name);
    mark(name, "holds 6");
  }
  for (uint64_t seq = 1; seq <= 6; ++seq)
    EXPECT_EQ(verdict(seq), seq == 1 || seq == 3 ? kRuns : kUnmet) << seq;
  EXPECT_EQ(store->find_old_success(Source(), Seq(1)), "launch");
}

TEST_F(OrderStatus, OldSuccessesAreBoundedAndTheNewestStay) {
  store->set_most_result_bytes(4 * KiB);
  connect(kFirst);
  constexpr uint64_t kApart = uint64_t{1} << 48;
  for (uint64_t count = 1; count <= 8000; ++count) report(kFirst, count * kApart, kSucceeded);
  EXPECT_FALSE(store->find_old_success(Source(), Seq(kApart)));
  EXPECT_EQ(verdict(4000 * kApart), kRuns);
  EXPECT_LT(store->snapshot().size(), ResultStore::kMaxOldSuccessBytes);
}

TEST_F(OrderStatus, AProgramThatHasLeftIsPastTheSameOrdersAfterARestart) {
  for (const auto departure : {kStopped, kLeftForGood}) {
    store.emplace().set_boot_id(7, now);
    connect(kFirst);
    report(kFirst, 2, kFailed);
    flood(kFirst);
    mark(kFirst, "holds 6000 1");
    store->take_records();
    const Bytes file = store->snapshot();
    store->disconnect(kFirst, departure, now);
    const Bytes batch = store->take_records().value_or(Bytes());
    store.emplace().replay(file);
    store->replay(batch);
    for (int restarts = 0; restarts < 2; ++restarts) {
      store->set_boot_id(7, now);
      EXPECT_EQ(verdict(1), kWaits);
      EXPECT_EQ(verdict(2), kUnmet);
      restart_daemon();
    }
  }
}

TEST_F(OrderStatus, OneWithoutMarksIsPastAllOnceItHasLeft) {
  connect(kFirst);
  flood(kFirst);
  store->disconnect(kFirst, kLeftForGood, now);
  EXPECT_EQ(verdict(1), kUnmet);
}

TEST_F(OrderStatus, TheNextTryOfAFailedOrderShowsAsRunning) {
  connect(kFirst);
  report(kFirst, 1, kFailed, "", /*will_retry=*/true);
  report(kFirst, 1, kRunning);
  EXPECT_EQ(outcome(1), kRunning);
}

TEST_F(OrderStatus, AnOrderThatHasEndedDoesNotBecomeInterrupted) {
  connect(kFirst);
  report(kFirst, 1, kFailed);
  report(kFirst, 2, kExpired);
  store->disconnect(kFirst, kDied, now);
  connect(kFirst, /*run=*/2);
  for (const uint64_t seq : {1, 2})
    store->report(kFirst, {.seq = Seq(seq), .result = {kFailed, INT16_MIN}}, now);
  EXPECT_EQ(store->result_of(order(1, "")).exit_code, 127);
  EXPECT_EQ(outcome(2), kExpired);
}

TEST_F(OrderStatus, AProgramWithoutMarksIsJudgedOnceItHasSaidWhatItRuns) {
  connect(kFirst);
  flood(kFirst);
  restart_daemon();
  for (int step = 0; step < 2; ++step) {
    EXPECT_EQ(verdict(1), kWaits);
    EXPECT_TRUE(store->may_be_in_hand(Source(), Seq(1)));
    if (step == 0) connect(kFirst);
  }
  report(kFirst, 1, kRunning);
  store->keep_alive(kFirst, now);
  EXPECT_EQ(verdict(1), kWaits);
  EXPECT_EQ(verdict(2), kUnmet);
  EXPECT_FALSE(store->may_be_in_hand(Source(), Seq(2)));
}

TEST_F(OrderStatus, AFailureThatIsToBeTriedAgainEndsNoWaitUntilItsProgramGivesUp) {
  connect(kFirst);
  report(kFirst, 1, kFailed, "", /*will_retry=*/true);
  report(kFirst, 2, kFailed, "", /*will_retry=*/true);
  restart_daemon();
  connect(kFirst, /*run=*/2);
  restart_daemon();
  EXPECT_EQ(outcome(1), kFailed);
  EXPECT_EQ(verdict(1), kWaits);
  connect(kFirst, /*run=*/2);
  mark(kFirst, "holds 2 2");
  EXPECT_EQ(verdict(1), kUnmet);
  EXPECT_EQ(verdict(2), kWaits);
}

TEST_F(OrderStatus, AnEmptiedNodeConfirmsNothingUntilAllProgramsCanBeBack) {
  store->await_appliers(/*is_new_node=*/false);
  store->set_clock(now, WallTime());
  connect(kFirst);
  report(kFirst, 1, kSucceeded);
  EXPECT_EQ(outcome(1), kRunning);
  store->set_clock(now + ResultStore::kReconnectWithin, WallTime());
  EXPECT_EQ(outcome(1), kSucceeded);
}

TEST_F(OrderStatus, ARecordMayBeOldUntilTheProgramsAreUsuallyBack) {
  connect(kFirst);
  restart_daemon();
  store->await_appliers(/*is_new_node=*/false);
  store->set_clock(now, WallTime());
  EXPECT_TRUE(store->may_lack_appliers());
  store->set_clock(now + ResultStore::kUsuallyBackWithin, WallTime());
  EXPECT_FALSE(store->may_lack_appliers());
}

TEST_F(OrderStatus, AFailureStandsWhenItsProgramStops) {
  connect(kFirst);
  connect(kSecond);
  report(kFirst, 1, kSucceeded);
  report(kSecond, 1, kFailed);
  store->disconnect(kSecond, kStopped, now);
  EXPECT_EQ(verdict(1), kUnmet);
}

TEST_F(OrderStatus, AnotherPrefixesGapsAndFloodsChangeNoResult) {
  connect({"launch", "/earlier"});
  store->disconnect({"launch", "/earlier"}, kLeftForGood, now);
  connect(kFirst, 1, {.prefixes = {"a/"}});
  connect(kSecond, 1, {.prefixes = {"b/"}});
  report(kFirst, 1, kSucceeded, "a/job");
  EXPECT_EQ(outcome(1, "a/job"), kSucceeded);
  store->note_skipped(kSecond, Source(), {Seq(1), Seq(5)});
  EXPECT_EQ(outcome(1, "a/job"), kSucceeded);
  flood(kSecond, "b/job");
  restart_daemon();
  EXPECT_EQ(outcome(1, "a/job"), kSucceeded);
  EXPECT_EQ(verdict(1, "a/job"), kRuns);
}

TEST_F(OrderStatus, FailingKeysHideNoRunningJob) {
  const ApplierName policy{"policy", "/policy"};
  connect(policy);
  connect(kFirst);
  for (uint64_t seq = 1; seq <= 1100; ++seq)
    report(policy, seq, kFailed, std::to_string(seq), /*will_retry=*/true);
  report(kFirst, 2000, kRunning);
  EXPECT_EQ(outcome(2000), kRunning);
}

TEST_F(OrderStatus, WhatAProgramHasDoneBeforeTheStoreBeganIsForgotten) {
  connect(kFirst);
  mark(kFirst, "holds 5");
  EXPECT_EQ(outcome(5), kForgotten);
  EXPECT_EQ(outcome(6), kNotBegun);
  store->note_passed(kFirst, Source(1), {Seq(5)});
  Order value{.source = Source(1), .seq = Seq(5), .topic = "launch", .is_state = true};
  EXPECT_EQ(store->result_of(value).outcome, kForgotten);
  ++value.seq;
  EXPECT_EQ(store->result_of(value).outcome, kNotBegun);
}

TEST_F(OrderStatus, AStopOutlastsTheDaemonOnlyIfItWasNoPartOfAShutdown) {
  connect(kFirst);
  connect(kSecond);
  store->disconnect(kFirst, kStopped, now);
  store->disconnect(kSecond, kLeftForGood, now);
  store->set_clock(now += 30min, WallTime());
  EXPECT_TRUE(store->status(now).empty());
  restart_daemon();
  ASSERT_EQ(store->status(now).size(), 1);
  EXPECT_EQ(store->status(now)[0].name, kFirst);

  connect(kFirst);
  store->disconnect(kFirst, kStopped, now);
  const uint64_t version = store->version();
  store->set_clock(now += ResultStore::kStopIsLastingAfter, WallTime());
  EXPECT_GT(store->version(), version);
  restart_daemon();
  EXPECT_TRUE(store->status(now).empty());
}

TEST_F(OrderStatus, AProgramThatOutlastsTheDaemonShowsThatAStopWasNoShutdown) {
  connect(kFirst);
  connect(kSecond);
  store->disconnect(kSecond, kStopped, now);
  // The third restart is a reboot, which the fourth must not undo.
  for (const uint64_t run : {1, 1, 2, 2}) {
    restart_daemon();
    connect(kFirst, run);
    EXPECT_EQ(store->status(now).size(), run);
  }
}

TEST_F(OrderStatus, AStopStandsForAsLongAsTheBootIdDoes) {
  const auto expected_after = [this](uint64_t stop_id, std::vector<uint64_t> later_ids) {
    store.emplace().set_boot_id(stop_id, now);
    connect(kFirst);
    store->disconnect(kFirst, kStopped, now);
    for (const uint64_t id : later_ids) {
      restart_daemon();
      store->set_boot_id(id, now);
    }
    return store->status(now).size();
  };
  EXPECT_EQ(expected_after(7, {7}), 0);
  EXPECT_EQ(expected_after(7, {7, 7, 7}), 0);
  EXPECT_EQ(expected_after(7, {8}), 1);
  EXPECT_EQ(expected_after(7, {8, 8}), 1);
  EXPECT_EQ(expected_after(7, {0}), 1);
  EXPECT_EQ(expected_after(0, {0}), 1);
}

TEST(HeldOrdersNote, AListThatIsCutShortPassesNoOrderThatItLeavesOut) {
  HeldOrdersNote held{Seq(1'000'000)};
  for (uint64_t seq = 10; seq <= 655'360; seq += 10) held.seqs.emplace_back(seq);
  ASSERT_LT(held.to_note().size(), HeldOrdersNote::kMaxBytes + 64);
  HeldOrdersNote heard = HeldOrdersNote::from_note(held.to_note()).value();
  for (const size_t count : {SIZE_MAX, size_t{100}}) {
    heard.shorten(count);
    EXPECT_TRUE(heard.has_passed(Seq(999)));
    for (const Seq seq : held.seqs) ASSERT_FALSE(heard.has_passed(seq)) << seq.value;
  }
  for (const char* bad : {"holds ", "holds 1 ", "holds 1 0", "holds 1 18446744073709551615 1"})
    EXPECT_FALSE(HeldOrdersNote::from_note(bad)) << bad;
}

// Two programs end their orders in a random order, while the daemon restarts and keeps few results.
class RandomOrders : public OrderStatus {
 protected:
  struct Program {
    ApplierName name;
    KeyFilter only;
    std::map<uint64_t, Outcome> owed{};  // by seq; kNotBegun or kRunning, until it has ended
    bool is_connected = false;
  };

  bool one_in(uint64_t count) { return random() % count == 0; }
  static std::string key_of(uint64_t seq) { return seq % 3 == 0 ? "a" : "b"; }

  void give_mark(const Program& program) {
    HeldOrdersNote held{Seq(last)};
    for (const auto& [seq, outcome] : program.owed) {
      if (!is_final(outcome)) held.seqs.emplace_back(seq);
    }
    mark(program.name, held.to_note());
  }

  void step(Program& program) {
    if (!std::exchange(program.is_connected, true)) return connect(program.name, 1, program.only);
    if (one_in(6)) return give_mark(program);
    const auto order = program.owed.lower_bound(random() % (last + 1));
    if (order == program.owed.end() || is_final(order->second)) return;
    order->second = one_in(3) ? kRunning : one_in(4) ? kFailed : kSucceeded;
    report(program.name, order->first, order->second, key_of(order->first));
  }

  void check(uint64_t seq) {
    Outcome truth = kSucceeded;
    bool has_any_ended = false;
    for (const Program& program : programs) {
      if (!program.owed.contains(seq)) continue;
      const Outcome its = program.owed.at(seq);
      has_any_ended |= is_final(its);
      if (truth != kFailed && its != kSucceeded) truth = its;
    }
    const Outcome said = outcome(seq, key_of(seq));
    const WaitStatus::Verdict wait = verdict(seq, key_of(seq));
    if (is_final(said)) {
      ASSERT_EQ(said, truth) << seq;
    }
    // A wait can also rest on a success whose result has been dropped.
    if (said == kForgotten && wait == kRuns) {
      ASSERT_EQ(truth, kSucceeded) << seq;
    } else {
      ASSERT_EQ(wait == kRuns, said == kSucceeded) << seq;
    }
    if (!has_any_ended) {
      ASSERT_EQ(wait, kWaits) << seq;
    }
    if (was_final.contains(seq) && !is_final(said) && said != kRunning) {
      ASSERT_EQ(said, kForgotten) << seq;
    }
    if (is_final(said)) was_final.insert(seq);
  }

  std::mt19937_64 random;
  std::vector<Program> programs;
  uint64_t last = 0;
  std::set<uint64_t> was_final;
};

TEST_F(RandomOrders, NoWaitEndsEarlyAndAResultChangesOnlyToForgotten) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    random.seed(seed);
    store.emplace().set_most_result_bytes(most_bytes = 256 << seed % 5);
    programs = {{kFirst, {}}, {kSecond, {}}};
    if (seed % 4 > 1) programs[0].only.prefixes = {"a"};
    if (seed % 2 > 0) programs[1].only.prefixes = {"b"};
    last = 0;
    was_final.clear();
    for (Program& program : programs) step(program);
    for (int steps = 0; steps < 200; ++steps) {
      if (one_in(8)) {
        ++last;
        for (Program& program : programs) {
          if (program.only.takes(key_of(last))) program.owed[last] = kNotBegun;
        }
      }
      if (one_in(40)) {
        restart_daemon();
        for (Program& program : programs) program.is_connected = false;
      }
      step(programs[random() % 2]);
      for (uint64_t seq = 1; seq <= last; ++seq) ASSERT_NO_FATAL_FAILURE(check(seq));
    }
  }
}

}  // namespace
}  // namespace toruscast::results::order_status_test
