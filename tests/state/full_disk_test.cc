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

TEST(FullDisk, AStartFindsRoomWithAnUnsavedValueInEverySegment) {
  FullDisk full(1);
  for (int start = 0; start < 2; ++start) {
    ASSERT_TRUE(full.node.try_open());
    EXPECT_TRUE(full.node.log->findings().empty());
    full.expect_all_values();
  }
}

TEST(FullDisk, APowerCutWhileItCutsSegmentsLosesNoValue) {
  for (uint64_t changes = 0, finished = 0; !finished; ++changes) {
    SCOPED_TRACE(changes);
    FullDisk full(1);
    full.node.disk.fail_after(changes);
    finished = full.node.try_open().has_value();
    full.node.disk.crash();
    full.node.disk.set_capacity({});
    ASSERT_TRUE(full.node.try_open());
    full.expect_all_values();
    ASSERT_LT(changes, 2000);
  }
}

// At a controller's neighbour, other records lie between a value and the one that decides it.
TEST(FullDisk, ACutSparesTheRecordThatDecidedAStagedValue) {
  for (uint64_t changes = 0, finished = 0; !finished; ++changes) {
    SCOPED_TRACE(changes);
    Author author;
    Holder node;
    node.staging_for = {kKeeping};
    node.open();
    for (int i = 0; i < 30; ++i) {
      const EntryPtr value = author.publish("routes", std::to_string(i), "v");
      const EntryPtr order = author.publish("launch", "", kFiller);
      for (const EntryPtr& entry : {value, order}) node.log->stage({entry, true});
      node.log->append(value);
      node.log->append(order);
      ASSERT_TRUE(node.deliver(author.publish("launch", "", kFiller)));
    }
    node.disk.set_capacity(node.disk.used_bytes());
    node.disk.fail_after(changes);
    finished = node.try_open().has_value();
    node.disk.crash();
    node.disk.set_capacity({});
    ASSERT_TRUE(node.try_open());
    for (int i = 0; i < 30; ++i) ASSERT_EQ(node.get(std::to_string(i)), "v");
    ASSERT_LT(changes, 2000);
  }
}

TEST(FullDisk, AStartThatFindsNoRoomLosesNoValue) {
  FullDisk full(1);
  for (int start = 0; start < 3; ++start) std::ignore = full.node.try_open();
  full.node.disk.set_capacity({});
  ASSERT_TRUE(full.node.try_open());
  full.expect_all_values();
}

// A millisecond, as a node spends it. Unless `may_fill`, a chore must not so much as wait for room.
Result<> take_turn(Holder& node, bool may_fill = false) {
  const auto run = [&](Commit& chore) -> Result<> {
    TRY(chore.run());
    if (!chore.has_lacked_room()) return {};
    node.log->note_full_disk();
    return may_fill ? Result<>() : fail("the disk is full");
  };
  node.keeper->step(node.now += 1ms, node.log->waits_for_state());
  if (auto commit = node.log->begin_commit(node.wall)) {
    TRY(commit->run());
    node.log->finish_commit(std::move(commit));
  }
  if (auto chore = node.log->begin_chore(node.wall)) {
    TRY(run(*chore));
    node.log->finish_chore(std::move(chore));
  } else if (!node.log->is_making_room() && (chore = node.keeper->shelf().begin_chore())) {
    TRY(run(*chore));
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

TEST(SmallDisk, DoesNotFillWhileDeletionsHoldBackTheTrim) {
  Author author;
  Holder node;
  node.disk.set_capacity(384 * KiB);
  node.open();
  for (int i = 0; i < 500; ++i) {
    const std::string key = std::to_string(i / 50);
    const Result<> taken = offer(node, author.publish("launch", "", kFiller));
    ASSERT_TRUE(taken) << taken.error();
    if (i % 50 > 0 && i % 50 < 30) continue;
    ASSERT_TRUE(offer(node, author.publish("routes", key, "", {.is_deletion = i % 50 > 0})));
  }
  node.open();
  EXPECT_TRUE(node.table().rows().empty());
}

TEST(SmallDisk, UnsavedStateDoesNotTakeALogPastItsLimit) {
  Author author;
  Holder node;
  node.limits.retain_bytes = 8 * MiB;
  node.open();
  ASSERT_TRUE(offer(node, author.publish("routes", "a", "1")));
  const std::string order(60'000, 'x');
  for (int i = 0; i < 500; ++i) {
    ASSERT_TRUE(offer(node, author.publish("launch", "", order)));
    ASSERT_LE(node.log->disk_bytes(), node.limits.retain_bytes);
  }
  EXPECT_EQ(node.get("a"), "1");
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

// A controller's neighbour has logged a burst of state, and has so much staged that an opening
// would take about as much room as a trim frees.
struct Burst {
  Burst(size_t keys, size_t staged, size_t value_bytes, uint64_t segment_bytes, uint64_t capacity,
        const EntryPtr& before = {})
      : keys(keys), value(value_bytes, 'x') {
    node.limits = {.segment_bytes = segment_bytes};
    node.staging_for = {kKeeping};
    node.rates = {{kKeeping, SourceRate()}};
    node.disk.set_capacity(capacity);
    node.open();
    for (uint64_t bytes = 0; bytes < capacity; bytes += value_bytes) {
      EXPECT_TRUE(offer(node, author.publish("launch", "", value)));
    }
    if (before) node.log->append(before);
    for (size_t i = 0; i < keys; ++i) {
      EXPECT_TRUE(node.deliver(author.publish("routes", std::to_string(i), value)));
    }
    next = author.last->index() + 1;
    for (size_t i = 0; i < staged; ++i)
      node.log->stage({author.publish("launch", "", value), true});
  }

  Result<> save(bool may_fill = false) {
    for (int turns = 0; turns < 1000; ++turns) {
      node.now += 10ms;
      node.wall += 10ms;
      TRY(take_turn(node, may_fill));
    }
    return {};
  }

  void expect_nothing_lost(size_t staged) {
    for (size_t i = 0; i < keys; ++i) EXPECT_TRUE(node.get(std::to_string(i)) == value) << i;
    EXPECT_EQ(node.log->next(kKeeping), next);
    EXPECT_EQ(node.log->staged(kKeeping).size(), staged);
    EXPECT_FALSE(node.log->has_holes());
    EXPECT_EQ(node.log->health().damaged_segments, 0);
  }

  const size_t keys;
  const std::string value;
  Author author;
  Holder node;
  Index next;
};

// The only entry of another source.
EntryPtr quiet_entry() {
  return Entry::seal(header_after(Source(2), nullptr, Incarnation(1)), {}, ClusterId{}, Unsigned());
}

TEST(SmallDisk, ItMakesRoomForStateWithoutAnOpening) {
  Burst burst(200, 50, 60 * KiB, 1 * MiB, 24 * MiB);
  const Result<> saved = burst.save();
  ASSERT_TRUE(saved) << saved.error();
  EXPECT_EQ(burst.node.keeper->shelf().saved().size(), 200);
  ASSERT_TRUE(burst.node.try_open());
  EXPECT_TRUE(burst.node.log->findings().empty());
  burst.expect_nothing_lost(50);
}

TEST(SmallDisk, AQuietSourcesNewestEntryDoesNotKeepItFromMakingRoom) {
  Burst burst(200, 50, 60 * KiB, 1 * MiB, 24 * MiB, quiet_entry());
  const Result<> saved = burst.save();
  ASSERT_TRUE(saved) << saved.error();
  ASSERT_TRUE(burst.node.try_open());
  burst.expect_nothing_lost(50);
  EXPECT_TRUE(burst.node.log->read(Source(2), Index(1)));
}

TEST(SmallDisk, APowerCutWhileItMakesRoomLosesNothing) {
  for (uint64_t changes = 0, finished = 0; !finished; ++changes) {
    SCOPED_TRACE(changes);
    Burst burst(20, 2, 12 * KiB, 320 * KiB, 2 * MiB, quiet_entry());
    ASSERT_TRUE(take_turn(burst.node));
    burst.node.disk.fail_after(changes);
    finished = burst.save().has_value();
    if (finished) {
      const auto is_mark = [](const std::string& name) { return name.starts_with("trimmed-"); };
      EXPECT_TRUE(std::ranges::any_of(burst.node.disk.list().value(), is_mark));
    }
    burst.node.disk.crash();
    for (int start = 0; start < 2; ++start) {
      ASSERT_TRUE(burst.node.try_open());
      burst.expect_nothing_lost(2);
      EXPECT_TRUE(burst.node.log->read(Source(2), Index(1)));
      const Result<> saved = burst.save();
      ASSERT_TRUE(saved) << saved.error();
    }
    ASSERT_LT(changes, 1000);
  }
}

TEST(SmallDisk, ItDeletesNoValueWhoseSuccessorIsNotYetDurable) {
  Author author;
  Holder node;
  node.limits = {.segment_bytes = 64 * KiB};
  node.rates = {{kKeeping, SourceRate()}};
  node.disk.set_capacity(1024 * KiB);
  node.open();
  ASSERT_TRUE(node.deliver(author.publish("routes", "a", "durable")));
  for (int i = 0; i < 40; ++i) ASSERT_TRUE(node.deliver(author.publish("launch", "", kFiller)));
  node.log->append(author.publish("routes", "a", "only in memory"));
  node.log->note_other_files(0, node.wall);
  while (auto chore = node.log->begin_chore(node.wall)) {
    ASSERT_TRUE(chore->run());
    node.log->finish_chore(std::move(chore));
  }
  node.disk.crash();
  node.open();
  EXPECT_EQ(node.get("a"), "durable");
}

TEST(SmallDisk, SparesGiveWayToState) {
  Author author;
  Holder node;
  node.limits = {.segment_bytes = 1 * MiB, .retain_bytes = 40 * MiB, .spare_bytes = 40 * MiB};
  node.disk.set_capacity(64 * MiB);
  node.open();
  const std::string value(60 * KiB, 'x');
  for (int i = 0; i < 450; ++i) {
    node.now += 100ms;
    node.wall += 100ms;
    const Result<> taken = offer(node, author.publish("routes", std::to_string(i), value));
    ASSERT_TRUE(taken) << taken.error();
  }
  EXPECT_TRUE(node.try_open());
}

TEST(SmallDisk, TheLogTrimsForStateWhenAnotherWriterHasJustFilledTheDisk) {
  Author author;
  Holder node;
  node.limits = {.segment_bytes = 1 * MiB};
  node.rates = {{kKeeping, SourceRate()}};
  node.disk.set_capacity(64 * MiB);
  node.open();
  const std::string bulk(60 * KiB, 'x');
  for (int i = 0; i < 300; ++i) ASSERT_TRUE(offer(node, author.publish("launch", "", bulk)));
  for (int i = 0; i < 10; ++i)
    ASSERT_TRUE(offer(node, author.publish("routes", std::to_string(i), bulk)));
  node.disk.set_capacity(node.disk.used_bytes() + 200 * KiB);
  for (int turns = 0; turns < 500; ++turns) {
    node.now += 10ms;
    const Result<> turn = take_turn(node);
    ASSERT_TRUE(turn) << turn.error();
  }
  EXPECT_EQ(node.keeper->shelf().saved().size(), 10);
}

TEST(SmallDisk, ItDeletesSparesWhenOtherFilesHaveTakenItsRoom) {
  Holder node;
  node.limits = {.segment_bytes = 1 * MiB, .retain_bytes = 40 * MiB, .spare_bytes = 40 * MiB};
  node.disk.set_capacity(64 * MiB);
  node.open();
  node.disk.set_capacity(node.disk.used_bytes() + 2 * MiB);
  node.log->note_other_files(2 * MiB, node.wall);
  for (int turns = 0; turns < 10; ++turns) ASSERT_TRUE(take_turn(node));
  EXPECT_GT(node.disk.free_bytes(), 8 * MiB);
}

TEST(SmallDisk, AStartWritesNoMoreSparesThanItHasRoomFor) {
  Holder node;
  node.limits = {.segment_bytes = 1 * MiB, .retain_bytes = 40 * MiB, .spare_bytes = 40 * MiB};
  node.disk.set_capacity(24 * MiB);
  ASSERT_TRUE(node.try_open());
  EXPECT_GT(node.disk.used_bytes(), 8 * MiB);
  EXPECT_GT(node.disk.free_bytes(), 8 * MiB);
}

// The node waits, and loses nothing. See journal/bugs/state-holds-trim-disk-fills.md.
TEST(KnownIssue, StateAndTheLargestCommitsFitOnADiskWithFewMegabytesToSpare) {
  Burst burst(200, 50, 60 * KiB, 1 * MiB, 20 * MiB);
  const Result<> saved = burst.save(/*may_fill=*/true);
  ASSERT_TRUE(saved) << saved.error();
  const Shelf& shelf = burst.node.keeper->shelf();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shelf.saved().size(), 200) << "no room", "no room");
  burst.node.disk.set_capacity({});
  ASSERT_TRUE(burst.save());
  EXPECT_EQ(shelf.saved().size(), 200);
  ASSERT_TRUE(burst.node.try_open());
  burst.expect_nothing_lost(50);
}

TEST(FullDisk, AStartNeedsNoRoomThoughEverySegmentEndsWithAnUnsavedValue) {
  Author author;
  Holder node;
  for (int i = 0; i < 60; ++i) {
    node.log->append(author.publish("launch", "", kFiller));
    ASSERT_TRUE(node.deliver(author.publish("routes", std::to_string(i), "v")));
  }
  node.disk.set_capacity(node.disk.used_bytes());
  for (int start = 0; start < 2; ++start) {
    node.disk.crash();
    ASSERT_TRUE(node.try_open());
    for (int i = 0; i < 60; ++i) EXPECT_EQ(node.get(std::to_string(i)), "v");
  }
  node.disk.set_capacity({});
  ASSERT_TRUE(offer(node, author.publish("routes", "next", "v")));
  ASSERT_TRUE(take_turn(node));
  node.disk.crash();
  node.open();
  EXPECT_FALSE(node.log->has_holes());
  EXPECT_EQ(node.table().rows().size(), 61);
}

// The commit that finds no room has the key's new value, and the oldest segment has its old one.
TEST(FullDisk, AForcedTrimSparesAValueWhoseSuccessorIsNotYetDurable) {
  Author author;
  Holder node;
  node.limits = {.segment_bytes = 64 * KiB};
  node.open();
  ASSERT_TRUE(node.deliver(author.publish("routes", "a", "durable")));
  for (int i = 0; i < 40; ++i) ASSERT_TRUE(node.deliver(author.publish("launch", "", kFiller)));
  node.disk.set_capacity(node.disk.used_bytes());
  node.log->append(author.publish("routes", "a", std::string(60'000, 'x')));
  const std::unique_ptr<Commit> commit = node.log->begin_commit(node.wall);
  ASSERT_TRUE(is_lack_of_room(commit->run()));
  for (int tries = 0; tries < 10; ++tries) {
    node.log->note_full_disk();
    if (auto chore = node.log->begin_chore(node.wall += 1s)) {
      ASSERT_TRUE(chore->run());
      node.log->finish_chore(std::move(chore));
    }
  }
  node.disk.crash();
  node.open();
  EXPECT_EQ(node.get("a"), "durable");
}

}  // namespace
}  // namespace toruscast::state
