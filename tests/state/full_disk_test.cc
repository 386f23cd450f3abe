// Values that are only in the log hold back its trims. These tests give it a small disk meanwhile.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/state/rig.h"

namespace toruscast::state {
namespace {

const std::string kFiller(8 * KiB, 'x');

// The log is at several times its limit, its oldest segment has a value, and no byte is free.
struct FullDisk {
  explicit FullDisk(int entries_per_value) {
    for (int i = 0; i < 60; ++i) {
      if (i % entries_per_value == 0) {
        keys.push_back(std::to_string(i));
        EXPECT_TRUE(node.deliver(author.publish("routes", keys.back(), keys.back())));
      }
      EXPECT_TRUE(node.deliver(author.publish("launch", "", kFiller)));
    }
    EXPECT_EQ(node.log->floor(kKeeping), Index(1));
    node.disk.set_capacity(node.disk.used_bytes());
  }

  void expect_all_values() {
    EXPECT_TRUE(node.table().is_proven());
    for (const std::string& key : keys) EXPECT_EQ(node.get(key), key);
  }

  Author author;
  Holder node;
  std::vector<std::string> keys;
};

TEST(FullDisk, AStartSavesTheValuesThatHoldBackItsTrim) {
  FullDisk full(7);
  for (int start = 0; start < 2; ++start) {
    ASSERT_TRUE(full.node.try_open());
    EXPECT_TRUE(full.node.log->findings().empty());
    EXPECT_FALSE(full.node.log->has_holes());
    EXPECT_GT(full.node.log->floor(kKeeping), Index(30));
    full.expect_all_values();
  }
}

TEST(FullDisk, APowerCutAtAnyPointOfThatStartLosesNoValue) {
  for (uint64_t changes = 0, finished = 0; !finished; ++changes) {
    SCOPED_TRACE(changes);
    FullDisk full(7);
    full.node.disk.fail_after(changes);
    finished = full.node.try_open().has_value();
    full.node.disk.crash();
    ASSERT_TRUE(full.node.try_open());
    full.expect_all_values();
    EXPECT_EQ(full.node.log->next(kKeeping), full.author.last->index() + 1);
  }
}

TEST(FullDisk, AStartThatFindsNoRoomLosesNoValue) {
  FullDisk full(1);
  for (int start = 0; start < 3; ++start) std::ignore = full.node.try_open();
  full.node.disk.set_capacity({});
  ASSERT_TRUE(full.node.try_open());
  full.expect_all_values();
}

// A millisecond, as a node spends it.
Result<> take_turn(Holder& node) {
  node.keeper->step(node.now += 1ms, node.log->waits_for_state());
  if (auto commit = node.log->begin_commit(node.wall)) {
    TRY(commit->run());
    node.log->finish_commit(std::move(commit));
  }
  if (auto chore = node.log->begin_chore(node.wall)) {
    TRY(chore->run());
    node.log->finish_chore(std::move(chore));
  } else if (!node.log->is_making_room() && (chore = node.keeper->shelf().begin_chore())) {
    TRY(chore->run());
    const auto free = node.keeper->shelf().finish_chore(std::move(chore));
    if (free) node.log->note_other_files(*free, node.wall);
  }
  return {};
}

// It waits while the log is congested, but for far less than the second that a round takes.
Result<> offer(Holder& node, const EntryPtr& entry) {
  for (int turns = 0; node.log->congested(kKeeping); ++turns) {
    if (turns == 100) return fail("the log stays congested");
    TRY(take_turn(node));
  }
  node.log->append(entry);
  return take_turn(node);
}

TEST(SmallDisk, DoesNotFillWhileNewValuesHoldBackTheTrim) {
  Author author;
  Holder node;
  node.disk.set_capacity(384 * KiB);
  node.open();
  for (int i = 0; i < 500; ++i) {
    const std::string key = std::to_string(i);
    const Result<> taken = offer(node, i % 50 == 0 ? author.publish("routes", key, key)
                                                   : author.publish("launch", "", kFiller));
    ASSERT_TRUE(taken) << taken.error();
  }
  for (int i = 0; i < 500; i += 50) EXPECT_EQ(node.get(std::to_string(i)), std::to_string(i));
}

TEST(SmallDisk, ARoomyDiskNeverWaitsForState) {
  Author author;
  Holder node;
  node.disk.set_capacity(1024 * MiB);
  node.open();
  ASSERT_TRUE(offer(node, author.publish("routes", "a", "1")));
  for (int i = 0; i < 100; ++i) {
    ASSERT_TRUE(offer(node, author.publish("launch", "", kFiller)));
    ASSERT_FALSE(node.log->congested(kKeeping));
  }
}

TEST(SmallDisk, ALogThatItsDiskLimitsMakesRoomForABurstOfState) {
  Author author;
  Holder node;
  node.limits = {.segment_bytes = 1 * MiB};
  node.disk.set_capacity(24 * MiB);
  node.open();
  const std::string bulk(60 * KiB, 'x');
  for (int i = 0; i < 500; ++i) ASSERT_TRUE(offer(node, author.publish("launch", "", bulk)));
  ASSERT_TRUE(node.log->is_limited_by_disk());
  constexpr size_t kKeys = 190;
  for (size_t i = 0; i < kKeys; ++i) {
    ASSERT_TRUE(offer(node, author.publish("routes", std::to_string(i), bulk)));
  }
  for (int turns = 0; turns < 5000; ++turns) {
    node.wall += 1ms;
    const Result<> turn = take_turn(node);
    ASSERT_TRUE(turn) << turn.error();
  }
  EXPECT_EQ(node.keeper->shelf().saved().size(), kKeys);
  for (size_t i = 0; i < kKeys; ++i) EXPECT_TRUE(node.get(std::to_string(i)) == bulk);
}

// A controller's neighbour has staged entries, and the opening of each segment repeats them.
TEST(SmallDisk, ItDoesNotBeginSegmentsThatTakeMoreRoomThanTheirTrimsFree) {
  Author author;
  Holder node;
  node.limits = {.segment_bytes = 1 * MiB};
  node.disk.set_capacity(24 * MiB);
  node.open();
  const std::string bulk(60 * KiB, 'x');
  for (int i = 0; i < 500; ++i) ASSERT_TRUE(offer(node, author.publish("launch", "", bulk)));
  for (int i = 0; i < 30; ++i) node.log->stage({author.publish("launch", "", bulk), true});
  const auto run = [&] {
    for (int turns = 0; turns < 100; ++turns) ASSERT_TRUE(take_turn(node));
  };
  run();
  // Each time, files of state have taken the room that was left.
  const uint64_t committed = node.log->committed_bytes();
  for (int i = 0; i < 5; ++i) {
    node.log->note_other_files(0, node.wall);
    run();
  }
  EXPECT_LT(node.log->committed_bytes() - committed, 2 * 30 * bulk.size()) << "one opening at most";
}

// See journal/bug-state-holds-trim-disk-fills.md.
TEST(KnownIssue, AStartFindsRoomOnAFullDiskWithAnUnsavedValueInEverySegment) {
  FullDisk full(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(full.node.try_open()) << "no start", "no start");
}

}  // namespace
}  // namespace toruscast::state
