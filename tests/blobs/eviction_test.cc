#include <gtest/gtest-spi.h>

#include <gmock/gmock.h>

#include "tests/blobs/torus.h"

namespace toruscast::blobs {
namespace {

using testing::HasSubstr;

BlobId id_of(const Value& value, uint32_t source = 0) { return {Source(source), value.ref}; }

void restart(Torus& torus, uint32_t node) {
  torus.kill(node);
  torus.start(node);
}

TEST(Eviction, TakesNoCurrentStateEvenIfThatIsPastItsLimit) {
  Torus torus("3x3", {.retain_bytes = MiB, .max_state_bytes = 2 * MiB});
  torus[0].settings.max_state_value_bytes = UINT64_MAX;
  for (const uint8_t key : {1, 2, 3}) ASSERT_EQ(torus.publish(0, Value(MiB, key), key), "");
  torus.run(1min);
  for (const uint32_t seed : {4, 5}) ASSERT_EQ(torus.publish(0, Value(MiB, seed)), "");
  torus[4].disk.files.clear();
  restart(torus, 4);
  torus.run(1min);
  for (const uint8_t key : {1, 2, 3}) EXPECT_TRUE(torus.all_hold(id_of(Value(MiB, key))));
}

TEST(Eviction, AControllerThatIgnoresItsLimitOnStateIsSoonGivenNoMoreRoom) {
  Torus torus("3x3", {.retain_bytes = MiB, .max_state_bytes = 2 * MiB});
  torus[1].settings.max_state_value_bytes = UINT64_MAX;
  torus[1].store->set_max_state_bytes(UINT64_MAX);
  for (uint8_t key = 1; key <= 5; ++key) ASSERT_EQ(torus.publish(1, Value(MiB, key), key), "");
  EXPECT_THAT(torus.publish(1, Value(MiB, 6), /*key=*/6), HasSubstr("no room"));
  EXPECT_EQ(torus[4].disk.most_used, 5 * MiB);
  EXPECT_EQ(torus.publish(0, Value(MiB, 7)), "");
}

TEST(Eviction, GoesBySeqAfterARestart) {
  for (const uint32_t again : {1, 2}) {
    Torus torus("3x3", {.retain_bytes = 2 * MiB});
    for (const uint32_t seed : {1U, 2U, again}) ASSERT_EQ(torus.publish(0, Value(MiB, seed)), "");
    torus.run(1min);
    restart(torus, 4);
    ASSERT_EQ(torus.publish(0, Value(MiB, 3)), "");
    torus.run(1s);
    EXPECT_TRUE(torus.all_hold(id_of(Value(MiB, again))));
  }
}

TEST(Eviction, DoesNotMakeANodeForgetAnOlderValueThatItHadNoRoomFor) {
  Torus torus("3x3");
  const Value large(4 * MiB, 1);
  torus[4].disk.capacity = 3 * MiB;
  ASSERT_EQ(torus.publish(0, large), "");
  for (const uint32_t seed : {2, 3}) ASSERT_EQ(torus.publish(0, Value(MiB, seed)), "");
  ASSERT_TRUE(torus.run(1min, [&] { return torus[4].holds(id_of(Value(MiB, 3))); }));
  torus.run(2s);
  torus[4].disk.capacity = 100 * MiB;
  restart(torus, 4);
  EXPECT_TRUE(torus.run(10s, [&] { return torus[4].holds(id_of(large)); }));
}

TEST(Eviction, BringsValuesThatCameTogetherBackWithinTheLimit) {
  Torus torus("3x3", {.retain_bytes = 3 * MiB});
  std::vector<std::shared_ptr<Outgoing>> all;
  for (uint32_t seed = 0; seed < 8; ++seed)
    all.push_back(torus[seed % 2].outbox->begin(MiB, {}, /*must_settle=*/false, torus.now));
  torus.run(1s);
  for (uint32_t seed = 0; seed < 8; ++seed) {
    const Value value(MiB, seed);
    torus[seed % 2].disk.files.at(all[seed]->id) = value.files;
    torus[seed % 2].outbox->finish_upload(all[seed], value.ref);
  }
  torus.run(1s);
  for (const auto& outgoing : all) torus.log_message(outgoing->id);
  torus.tick();
  all.clear();
  torus.run(kLeastRetention / 2);
  EXPECT_EQ(torus[4].disk.used(), 8 * MiB);
  torus.run(kLeastRetention);
  EXPECT_EQ(torus[4].disk.used(), 3 * MiB);
}

// See journal/bugs/large-values-passed-their-limit.md.
TEST(KnownIssue, ValuesThatCameTogetherStayWithinTheLimit) {
  Torus torus("3x3", {.retain_bytes = MiB});
  std::array<std::shared_ptr<Outgoing>, 2> both;
  for (const uint32_t source : {0, 1})
    both[source] = torus[source].outbox->begin(MiB, {}, /*must_settle=*/false, torus.now);
  torus.run(1s);
  for (const uint32_t source : {0, 1}) {
    const Value value(MiB, source);
    torus[source].disk.files.at(both[source]->id) = value.files;
    torus[source].outbox->finish_upload(both[source], value.ref);
  }
  torus.run(1s);
  for (const auto& outgoing : both) torus.log_message(outgoing->id);
  torus.run(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(torus[4].disk.used(), MiB), "disk.used()");
}

TEST(Eviction, SparesAValueThatANeighbourIsFetchingButNotForALiarsSake) {
  Torus torus("3x3", {.retain_bytes = 3 * MiB});
  const Value first(2 * MiB, 1);
  const auto run_while_wanted = [&] {
    for (int second = 0; second < 60; ++second, torus.run(1s))
      torus[4].store->note_wanted(id_of(first));
  };
  std::array together{torus.upload(0, first), torus.upload(1, Value(2 * MiB, 2))};
  for (auto& outgoing : together) {
    torus.run(1s);
    torus.log_message(outgoing->id);
    outgoing.reset();
  }
  run_while_wanted();
  EXPECT_TRUE(torus[4].holds(id_of(first)));
  EXPECT_FALSE(torus[5].holds(id_of(first)));
  for (const uint32_t seed : {3, 4}) ASSERT_EQ(torus.publish(0, Value(2 * MiB, seed)), "");
  run_while_wanted();
  EXPECT_FALSE(torus[4].holds(id_of(first)));
}

TEST(Eviction, ANodeCountsTheOrdersThatItNeverGot) {
  Torus torus("3x3", {.retain_bytes = MiB});
  torus.kill(4);
  for (const uint32_t seed : {1, 2}) ASSERT_EQ(torus.publish(0, Value(MiB, seed)), "");
  torus.run(1min);
  torus.start(4);
  torus.run(1min);
  EXPECT_EQ(torus[4].store->lost_count(), 1u);
  EXPECT_EQ(torus[5].store->lost_count(), 0u);
}

// Every disk has an old order, and no room for another beside it.
struct RoomForOne : Torus {
  explicit RoomForOne(std::string_view shape) : Torus(shape) {
    for (Member& member : members) {
      member.settings.level = kFourthLevel;
      member.disk.capacity = 5 * MiB;
      member.host.room.margin_bytes = 2 * MiB;
    }
    EXPECT_EQ(publish(0, order), "");
    run(1min);
    EXPECT_TRUE(all_hold(id_of(order)));
  }

  const Value order{2 * MiB, 1};
};

TEST(Eviction, AnAbandonedPublishEvictsNoOrder) {
  for (const std::string_view shape : {"3x3", "3x3x3"}) {
    RoomForOne torus(shape);
    for (const Duration time : {0ms, 10ms, 30ms, 5000ms}) {
      auto abandoned = torus.upload(time / 10ms % 2, Value(2 * MiB, 2));
      torus.run(time);
      abandoned.reset();
      torus.run(5s);
      EXPECT_TRUE(torus.all_hold(id_of(torus.order))) << shape << ", after " << time / 1ms << " ms";
    }
  }
}

TEST(Eviction, APublishAfterAnAbandonedOneWaitsForNoOrderThatIsFetchedAgain) {
  for (Duration pause = 5ms; pause < 1s; pause += pause / 2 + 1ms) {
    RoomForOne torus("3x3");
    auto abandoned = torus.upload(0, Value(2 * MiB, 2));
    torus.run(2s);
    abandoned.reset();
    torus.run(pause);
    const Value next(2 * MiB, 3);
    const Time began = torus.now;
    ASSERT_EQ(torus.publish(pause / 1ms % 2, next), "") << pause / 1ms;
    EXPECT_LT(torus.now - began, 5s);
    torus.run(15s);
    EXPECT_TRUE(torus.all_hold(id_of(next, pause / 1ms % 2)));
    for (Member& member : torus.members)
      EXPECT_TRUE(member.store->pending().empty()) << pause / 1ms;
  }
}

// State needs the sentinels' word before its message. See
// journal/bugs/abandoned-publish-evicted-orders.md.
TEST(KnownIssue, AnAbandonedPublishOfStateEvictsNoOrder) {
  RoomForOne torus("3x3");
  auto abandoned = torus.upload(0, Value(2 * MiB, 2), /*key=*/1);
  torus.run(5s);
  abandoned.reset();
  torus.run(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(torus.all_hold(id_of(torus.order))), "all_hold");
  for (Member& member : torus.members) EXPECT_TRUE(member.store->pending().empty());
}

TEST(Eviction, GivesRoomBackWhenOtherFilesHaveTakenTheOtherHalf) {
  Torus torus("3x3");
  const Value order(2 * MiB, 1), state(MiB, 2);
  ASSERT_EQ(torus.publish(0, order), "");
  ASSERT_EQ(torus.publish(0, state, /*key=*/1), "");
  torus[4].disk.capacity = 3 * MiB;
  torus.run(1min);
  EXPECT_FALSE(torus[4].holds(id_of(order)));
  EXPECT_TRUE(torus[4].holds(id_of(state)));
}

TEST(Eviction, APublishWaitsForAnyTimeWhileItsNeighboursWaitForRoom) {
  Torus torus("3x3", {.retain_bytes = MiB});
  const Value first(MiB, 1);
  torus[0].disk.capacity = 0;
  ASSERT_EQ(torus.publish(1, first), "");
  torus[0].store->give_up(id_of(first, 1));
  torus[0].host.trimmed = Seq(1000);
  torus[0].disk.capacity = 100 * MiB;
  const auto outgoing = torus.upload(0, Value(MiB, 2));
  for (int again = 0; again < 6; ++again) {
    torus.log_message(id_of(first, 1));
    torus.run(kLeastRetention / 2);
  }
  ASSERT_TRUE(torus.run(1min, [&] { return outgoing->phase >= Outgoing::kSafe; }));
  EXPECT_EQ(outgoing->error, "");
}

TEST(Eviction, AtTheLimitOnTheirNumberTheSourceWithTheMostValuesGivesWay) {
  MemoryDisk disk;
  FakeHost host;
  BlobStore store({}, disk, host);
  const BlobId only{Source(0), {kMaxValueBytes}}, next{Source(1), {MiB}};
  store.restore({only, Seq(1), 1h});
  for (uint64_t seq = 1; seq < kMaxHistoryBlobs; ++seq)
    store.restore({{Source(1), {100'000 + seq}}, Seq(seq), 1h});
  Time now = Time() + 24h;
  store.start([](Source) { return Seq(kMaxHistoryBlobs); }, now);
  store.hold(next);
  const Settings settings;
  Allocator allocator(store, disk, host, settings);
  allocator.request(next);
  for (int step = 0; step < 10; ++step, disk.run()) allocator.step(now += 100ms);
  EXPECT_EQ(store.find(next)->phase, Blob::kAllocated);
  EXPECT_NE(store.find(only), nullptr);
}

TEST(Eviction, ANodeThatIsLateGetsAllTheNewValuesThatTheOthersKeepPastTheLimit) {
  Torus torus("3x3", {.retain_bytes = MiB});
  torus[4].is_paused = true;
  ASSERT_EQ(torus.publish(0, Value(MiB, 1)), "");
  torus.run(8s);
  torus[4].is_paused = false;
  const std::array values{Value(MiB, 2), Value(MiB, 3)};
  {
    const std::array both{torus[0].outbox->begin(MiB, {}, /*must_settle=*/false, torus.now),
                          torus[0].outbox->begin(MiB, {}, /*must_settle=*/false, torus.now)};
    ASSERT_TRUE(torus.run(1min, [&] { return both[1]->phase == Outgoing::kUploading; }));
    for (const size_t each : {0, 1}) {
      torus[0].disk.files.at(both[each]->id) = values[each].files;
      torus[0].outbox->finish_upload(both[each], values[each].ref);
    }
    torus.run(1s);
    for (const auto& outgoing : both) torus.log_message(outgoing->id);
    torus.tick();
  }
  torus.run(kLeastRetention * 3 / 4);
  for (const Value& value : values) EXPECT_TRUE(torus.all_hold(id_of(value)));
}

TEST(StateLimit, OrdersThatAreUnderWayDoNotCount) {
  Torus torus("3x3", {.max_state_bytes = MiB});
  const auto order = torus.upload(0, Value(2 * MiB, 1));
  EXPECT_EQ(torus.publish(0, Value(MiB, 2), /*key=*/1), "");
}

TEST(StateLimit, KeysWithTheSameBytesCountOnce) {
  Torus torus("3x3", {.max_state_bytes = MiB});
  for (const uint8_t key : {1, 2}) EXPECT_EQ(torus.publish(0, Value(MiB, 1), key), "");
  for (const uint8_t key : {2, 3})
    EXPECT_THAT(torus.publish(0, Value(MiB, 2), key), HasSubstr("max_state_value_bytes"));
}

TEST(StateLimit, WhatDoesNotGrowFitsALimitThatHasBeenLowered) {
  Torus torus("3x3");
  for (const uint8_t key : {1, 2}) ASSERT_EQ(torus.publish(0, Value(MiB, key), key), "");
  torus[0].settings.max_state_value_bytes = MiB;
  EXPECT_EQ(torus.publish(0, Value(MiB, 3), /*key=*/1), "");
  EXPECT_THAT(torus.publish(0, Value(MiB + 1, 4), /*key=*/1), HasSubstr("max_state_value_bytes"));
}

TEST(CatchingUp, ANodeThatWasPausedDrawsLevelWithASourceAtItsFullRate) {
  Torus torus("3x3", {}, {.bytes_per_s = MiB});
  std::deque<std::shared_ptr<Outgoing>> under_way;
  for (uint32_t seed = 0; seed < 50; ++seed) {
    torus[4].is_paused = seed >= 5 && seed < 17;
    under_way.push_back(torus.upload(0, Value(MiB, seed)));
    if (under_way.size() < 2) continue;
    ASSERT_TRUE(torus.run(1min, [&] { return under_way.front()->phase == Outgoing::kSafe; }));
    torus.log_message(under_way.front()->id);
    torus.tick();
    under_way.pop_front();
  }
  EXPECT_LE(torus[4].store->pending().size(), 2);
}

TEST(CatchingUp, APlaneGivesUpWhatTheRestHasEvicted) {
  Torus torus("3x3x3", {.retain_bytes = MiB});
  const Value evicted(MiB, 1), kept(MiB, 2);
  for (uint32_t node = 18; node < 27; ++node) torus.kill(node);
  ASSERT_EQ(torus.publish(0, evicted), "");
  ASSERT_EQ(torus.publish(1, kept), "");
  torus.run(2s);
  for (uint32_t node = 18; node < 27; ++node) torus.start(node);
  torus.run(5s);
  for (const Member& member : torus.members) EXPECT_TRUE(member.store->pending().empty());
  EXPECT_TRUE(torus.all_hold(id_of(kept, 1)));
}

TEST(CatchingUp, SoDoAdjacentPlanes) {
  for (const uint32_t planes : {2, 3}) {
    Torus torus("3x3x8", {.retain_bytes = MiB});
    const Value evicted(MiB, 1);
    torus.log_message(id_of(evicted));
    torus.run(100ms);
    for (Member& member : torus.members) {
      const uint32_t plane = member.settings.self.value / 9;
      if (plane < 1 || plane > planes) member.store->give_up(id_of(evicted));
    }
    torus.run(5s);
    for (const Member& member : torus.members) EXPECT_TRUE(member.store->pending().empty());
  }
}

TEST(CatchingUp, SoDoesAPlaneBehindOneThatIsOff) {
  Torus torus("4x4x4", {.retain_bytes = MiB});
  const Value evicted(MiB, 1);
  torus.log_message(id_of(evicted));
  torus.run(100ms);
  for (uint32_t node = 0; node < 64; ++node) {
    if (node / 16 == 1) torus.kill(node);
    if (node / 16 != 2) torus[node].store->give_up(id_of(evicted));
  }
  torus.run(5s);
  for (const Member& member : torus.members) EXPECT_TRUE(member.store->pending().empty());
}

TEST(CatchingUp, TwoLiarsCannotInventTheWordOfTheirNeighbours) {
  for (const uint32_t second : {14, 17, 26}) {
    Torus torus("3x3x3");
    for (const uint32_t liar : {13U, second}) {
      torus[liar].lie = [](const Bytes& frame) {
        auto status = decode_as<BlobStatus>(frame);
        if (status)
          *status = {.id = status->id, .holding = BlobStatus::kGone, .gone_ports = {UINT32_MAX}};
        return std::vector<Bytes>{status ? encode_as_frame(*status) : frame};
      };
    }
    torus.log_message(id_of(Value(MiB, 1)));
    torus.run(1min);
    for (const Member& member : torus.members) EXPECT_EQ(member.store->pending().size(), 1);
  }
}

// Up to symmetry, these are all the places of a second liar.
TEST(CatchingUp, TwoLiarsCannotMakeNodesThatAreCutOffGiveAValueUp) {
  for (const uint32_t second : {1, 4, 13}) {
    Torus torus("3x3x3");
    for (const uint32_t liar : {0U, second}) {
      torus[liar].lie = [](const Bytes& frame) {
        auto status = decode_as<BlobStatus>(frame);
        if (status) *status = {.id = status->id, .holding = BlobStatus::kGone};
        return std::vector<Bytes>{status ? encode_as_frame(*status) : frame};
      };
    }
    torus.log_message(id_of(Value(MiB, 1)));
    torus.run(1min);
    for (const Member& member : torus.members) EXPECT_EQ(member.store->pending().size(), 1);
  }
}

TEST(CatchingUp, ANodeThatIsCutOffWaitsForARevokedControllersValue) {
  Torus torus("3x3");
  const Value value(MiB, 1);
  for (Member& member : torus.members) member.is_paused = member.settings.self != NodeId(4);
  torus[4].host.is_quorum_heard = false;
  torus.log_message(id_of(value), /*key=*/{}, /*is_revoked=*/true);
  torus.run(1min);
  EXPECT_EQ(torus[4].store->pending(), std::set{id_of(value)});
}

}  // namespace
}  // namespace toruscast::blobs
