// What must not cost an order its value.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/blobs/torus.h"

namespace toruscast::blobs {
namespace {

BlobId id_of(const Value& value, uint32_t source = 0) { return {Source(source), value.ref}; }

// Other files leave the node so much free, where its log wants 18 MiB.
void squeeze(Member& member, uint64_t free_bytes) {
  member.host.room = {.bytes = 10 * MiB, .least_bytes = 10 * MiB, .margin_bytes = 18 * MiB};
  member.disk.capacity = member.disk.used() + free_bytes;
  member.service->allocator().note_other_files();
}

TEST(MakingRoom, StateEvictsNoOrderEvenWhenItIsReplaced) {
  Torus torus("3x3", {.retain_bytes = 2 * MiB});
  const Value order(MiB, 1);
  ASSERT_EQ(torus.publish(0, order), "");
  for (const uint32_t seed : {2, 3})
    ASSERT_EQ(torus.publish(1, Value(2 * MiB, seed), /*key=*/1), "");
  torus.run(1min);
  EXPECT_TRUE(torus.all_hold(id_of(order)));
  EXPECT_EQ(torus[4].disk.used(), 3 * MiB);
}

TEST(MakingRoom, APublishThatEndsWithoutAMessageEvictsNoOrder) {
  Torus torus("3x3", {.retain_bytes = MiB});
  const Value order(MiB, 1);
  ASSERT_EQ(torus.publish(0, order), "");
  for (const uint32_t seed : {1, 2}) {
    const auto retry = torus.upload(0, Value(MiB, seed));
    ASSERT_TRUE(torus.run(1min, [&] { return retry->phase == Outgoing::kSafe; }));
  }
  torus.run(1min);
  EXPECT_TRUE(torus.all_hold(id_of(order)));
  EXPECT_EQ(torus[4].disk.used(), MiB);
}

TEST(MakingRoom, ASourcesOnlyOrderDoesNotGiveWayToItself) {
  Torus torus("3x3", {.retain_bytes = 2 * MiB});
  const Value newer(2 * MiB, 2);
  ASSERT_EQ(torus.publish(1, Value(MiB, 1)), "");
  ASSERT_EQ(torus.publish(0, newer), "");
  torus.run(1min);
  EXPECT_TRUE(torus.all_hold(id_of(newer)));
  EXPECT_EQ(torus[4].disk.used(), 2 * MiB);
}

TEST(MakingRoom, AMissedOrderDoesNotWaitBehindThoseThatWereJustFetched) {
  Torus torus("3x3", {.retain_bytes = 2 * MiB});
  torus.kill(4);
  for (const uint32_t seed : {1, 2}) ASSERT_EQ(torus.publish(0, Value(MiB, seed)), "");
  torus.run(kLeastRetention);
  torus.start(4);
  torus.run(1s);
  torus[4].is_paused = true;
  const BlobId missed = id_of(Value(MiB, 3));
  ASSERT_EQ(torus.publish(0, Value(MiB, 3)), "");
  torus[4].is_paused = false;
  EXPECT_TRUE(torus.run(1s, [&] { return torus[4].holds(missed); }));
  {
    const auto offered = torus.upload(0, Value(MiB, 4));
    EXPECT_TRUE(torus.run(1s, [&] { return torus[4].holds(offered->id); }));
  }
  torus.run(kLeastRetention + 1s);
  EXPECT_EQ(torus[4].disk.used(), 2 * MiB);
}

TEST(MakingRoom, ValuesThatWereNeverOfferedNeitherFillADiskNorHoldOthersBack) {
  Torus torus("3x3", {.retain_bytes = 3 * MiB});
  for (uint32_t seed = 0; seed < 30; ++seed) {
    const Value value(MiB, seed);
    torus[1].disk.files[id_of(value, 1)] = {value.files.table, value.files.data, true};
    torus[1].store->hold(id_of(value, 1));
    torus[1].store->set_phase(id_of(value, 1), Blob::kStored);
    torus.log_message(id_of(value, 1));
    torus.run(300ms);
  }
  EXPECT_LE(torus[4].disk.most_used, 7 * MiB);
  const Time began = torus.now;
  EXPECT_EQ(torus.publish(0, Value(MiB, 99)), "");
  EXPECT_LT(torus.now - began, 3s);
}

TEST(LowDisk, KeepsAnOrderThatTakesLessThanIsStillFree) {
  Torus torus("3x3");
  const Value order(100'000, 1);
  ASSERT_EQ(torus.publish(0, order), "");
  torus.run(1s);
  for (Member& member : torus.members) squeeze(member, 6 * MiB);
  torus.run(1min);
  EXPECT_TRUE(torus.all_hold(id_of(order)));
}

TEST(LowDisk, HoldsOtherFilesBackUntilTheReadersHaveHadTheirTime) {
  Torus torus("3x3");
  const Value order(4 * MiB, 1);
  ASSERT_EQ(torus.publish(0, order), "");
  torus.run(1s);
  for (Member& member : torus.members) squeeze(member, 3 * MiB);
  torus.run(kLeastRetention - 2s);
  EXPECT_TRUE(torus.all_hold(id_of(order)));
  EXPECT_TRUE(torus[4].service->allocator().is_making_room());
  torus.run(2s);
  EXPECT_TRUE(torus[4].store->blobs().empty());
  EXPECT_FALSE(torus[4].service->allocator().is_making_room());
}

TEST(LowDisk, IsNotKeptWaitingByMessagesThatNameAValueAgain) {
  Torus torus("3x3");
  const Value order(4 * MiB, 1);
  ASSERT_EQ(torus.publish(0, order), "");
  torus.run(1s);
  squeeze(torus[4], 3 * MiB);
  for (int again = 0; again < 5; ++again) {
    torus.log_message(id_of(order));
    torus.run(kLeastRetention / 2);
  }
  EXPECT_EQ(torus[4].disk.used(), 0);
  EXPECT_FALSE(torus[4].service->allocator().is_making_room());
}

TEST(LowDisk, AStartDeletesANewOrderOnlyFromAFullDisk) {
  MemoryDisk disk;
  FakeHost host;
  BlobStore store({}, disk, host);
  const BlobId id{Source(0), {4 * MiB}};
  store.restore({id, Seq(1), 1s});
  store.note_message(id, Seq(1), /*key=*/{}, /*is_revoked=*/false);
  const auto last_seq = [](Source) { return Seq(1); };
  EXPECT_FALSE(store.make_room_for_start(last_seq, 3 * MiB, /*is_disk_full=*/false));
  EXPECT_FALSE(store.make_room_for_start(last_seq, 4 * MiB, /*is_disk_full=*/true));
  EXPECT_TRUE(store.make_room_for_start(last_seq, 0, /*is_disk_full=*/true));
  EXPECT_TRUE(store.find(id)->was_displaced);
}

// See journal/bugs/low-disks-deleted-a-new-large-order.md.
TEST(KnownIssue, AnOrderThatIsNamedAgainOutlastsLowDisks) {
  Torus torus("3x3");
  const Value order(4 * MiB, 1);
  ASSERT_EQ(torus.publish(0, order), "");
  torus.run(1s);
  for (Member& member : torus.members) squeeze(member, 3 * MiB);
  for (int again = 0; again < 5; ++again) {
    torus.log_message(id_of(order));
    torus.run(kLeastRetention / 2);
  }
  for (Member& member : torus.members) squeeze(member, 100 * MiB);
  torus.run(1min);
  EXPECT_TRUE(torus[4].store->pending().empty()) << "its readers must get a gap";
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(torus.all_hold(id_of(order))), "all_hold");
}

}  // namespace
}  // namespace toruscast::blobs
