// A controller has died while it offered a value. See journal/bugs/dead-controllers-offer.md.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/blobs/torus.h"

namespace toruscast::blobs {
namespace {

class LapsedOffer : public testing::Test {
 protected:
  void offer_until(Blob::Phase phase) {
    outgoing = torus.upload(0, value);
    ASSERT_TRUE(torus.run(1min, [&] {
      const Blob* blob = torus[4].store->find(id);
      return blob && blob->phase == phase;
    }));
    torus[0].is_paused = true;
  }

  // Their logs are short of room for a while.
  void delete_on_the_others() {
    for (Member& member : torus.members | std::views::drop(1)) {
      member.host.room.margin_bytes = 18 * MiB;
      member.disk.capacity = 9 * MiB;
    }
    torus.run(15s);
    for (Member& member : torus.members | std::views::drop(1)) {
      EXPECT_EQ(member.disk.used(), 0);
      member.disk.capacity = 1024 * MiB;
    }
  }

  std::shared_ptr<const Outgoing> confirm(Seq seq, bool must_settle) {
    return torus[0].outbox->confirm(id.ref, seq, must_settle, std::exchange(outgoing, {}).get(),
                                    torus.now);
  }

  Torus torus{"3x3"};
  const Value value{8 * MiB, 1};
  const BlobId id{Source(0), value.ref};
  std::shared_ptr<Outgoing> outgoing;
};

TEST_F(LapsedOffer, LosesItsPieces) {
  offer_until(Blob::kAllocated);
  torus.run(1min);
  EXPECT_EQ(torus[4].disk.used(), 0);
}

TEST_F(LapsedOffer, TakesNoRoomAgainAfterARestart) {
  offer_until(Blob::kAllocated);
  torus.run(1min);
  torus.kill(4);
  torus.start(4);
  torus.run(1s);
  EXPECT_EQ(torus[4].disk.used(), 0);
}

// See journal/bugs/receipts-outlived-their-offer.md for these two.
TEST_F(LapsedOffer, HasNoReceiptsThatItsPausedControllerCounts) {
  outgoing = torus.upload(0, value, /*key=*/1);
  ASSERT_TRUE(torus.run(1min, [&] { return torus.all_hold(id); }));
  torus[0].is_paused = true;
  ASSERT_EQ(outgoing->phase, Outgoing::kOffered);
  torus.run(1min);
  delete_on_the_others();
  torus[0].is_paused = false;
  ASSERT_TRUE(torus.run(1min, [&] { return outgoing->phase == Outgoing::kSafe; }));
  EXPECT_GE(std::ranges::count_if(torus.members, [&](Member& each) { return each.holds(id); }), 4);
}

TEST_F(LapsedOffer, IsMadeAgainIfItsMessageIsStillUnanswered) {
  outgoing = torus.upload(0, value, /*key=*/1);
  ASSERT_TRUE(torus.run(1min, [&] { return outgoing->phase == Outgoing::kSafe; }));
  const auto sent = confirm(Seq(1), /*must_settle=*/true);
  EXPECT_EQ(sent->is_on_a_quorum(torus.now), true);
  torus[0].is_paused = true;
  torus.run(1min);
  delete_on_the_others();
  torus.log_message(id, /*key=*/1);
  torus[0].is_paused = false;
  EXPECT_EQ(sent->is_on_a_quorum(torus.now), false);
  torus.tick();
  EXPECT_EQ(sent->is_on_a_quorum(torus.now), false);
  ASSERT_TRUE(torus.run(1min, [&] { return sent->is_on_a_quorum(torus.now) == true; }));
  EXPECT_GE(std::ranges::count_if(torus.members, [&](Member& each) { return each.holds(id); }), 4);
}

TEST_F(LapsedOffer, HasItsSecondRoundAheadOfNewValues) {
  outgoing = torus.upload(0, value, /*key=*/1);
  ASSERT_TRUE(torus.run(1min, [&] { return outgoing->phase == Outgoing::kSafe; }));
  const auto sent = confirm(torus.log_message(id, /*key=*/1), /*must_settle=*/true);
  torus.now = sent->quorum_until;
  std::vector<std::shared_ptr<Outgoing>> others(kMaxOffers);
  for (auto& other : others)
    other = torus[0].outbox->begin(MiB, {}, /*must_settle=*/false, torus.now);
  torus.tick();
  EXPECT_TRUE(torus.run(1min, [&] { return sent->is_on_a_quorum(torus.now) == true; }));
}

TEST_F(LapsedOffer, OutlastsTheRetentionOfAnEarlierOrderWithItsBytes) {
  ASSERT_EQ(torus.publish(0, value), "");
  torus.run(5s);
  outgoing = torus.upload(0, value);
  ASSERT_TRUE(torus.run(1min, [&] { return torus[4].store->find(id)->ticket != 0; }));
  torus[0].is_paused = true;
  torus[4].host.trimmed = Seq(1);
  torus.run(1min);
  EXPECT_TRUE(torus[4].holds(id));
}

// See journal/bugs/dead-controllers-offer.md.
TEST_F(LapsedOffer, GivesWayToAnotherValueThatNeedsItsRoom) {
  offer_until(Blob::kStored);
  torus.run(1min);
  torus[4].disk.capacity = 14 * MiB;
  torus.run(1min);
  ASSERT_TRUE(torus[4].holds(id)) << "a small disk is no reason by itself";
  const auto other = torus.upload(1, Value(7 * MiB, 2));
  torus.run(10s);
  EXPECT_TRUE(torus[4].holds(other->id));
  for (const uint32_t node : {1, 2, 3, 5, 6, 7, 8})
    EXPECT_TRUE(torus[node].holds(id)) << "it goes only where the room is needed";
  EXPECT_EQ(torus[4].disk.used(), 7 * MiB);

  // Its message comes after all, and the node fetches it once there is room.
  torus[4].disk.capacity = 100 * MiB;
  torus.log_message(id);
  EXPECT_TRUE(torus.run(1min, [&] { return torus.all_hold(id); }));
}

// See journal/bugs/receipts-outlived-their-offer.md.
TEST_F(LapsedOffer, IsNoLongerSafeAfterAPauseOfItsController) {
  outgoing = torus.upload(0, value);
  ASSERT_TRUE(torus.run(1min, [&] { return outgoing->phase == Outgoing::kSafe; }));
  torus[0].is_paused = true;
  torus.run(1min);
  delete_on_the_others();
  torus[0].is_paused = false;
  torus.tick();
  EXPECT_NE(outgoing->phase, Outgoing::kSafe);
}

TEST_F(LapsedOffer, GetsTheEarlyAnswerOnlyOnceTheNeighboursHaveItAgain) {
  outgoing = torus.upload(0, value);
  ASSERT_TRUE(torus.run(1min, [&] { return outgoing->phase == Outgoing::kSafe; }));
  const auto sent = confirm(Seq(1), /*must_settle=*/false);
  EXPECT_EQ(sent->is_on_a_quorum(torus.now), true);
  torus[0].is_paused = true;
  torus.run(1min);
  delete_on_the_others();
  torus.log_message(id);
  torus[0].is_paused = false;
  EXPECT_EQ(sent->is_on_a_quorum(torus.now), false);
  ASSERT_TRUE(torus.run(1min, [&] { return sent->is_on_a_quorum(torus.now) == true; }));
  EXPECT_GE(std::ranges::count_if(torus.members, [&](Member& each) { return each.holds(id); }), 4);
}

TEST_F(LapsedOffer, HasNoReceiptsAfterASuspensionThatTheClockHides) {
  outgoing = torus.upload(0, value);
  ASSERT_TRUE(torus.run(1min, [&] { return outgoing->phase == Outgoing::kSafe; }));
  const auto sent = confirm(Seq(1), /*must_settle=*/true);
  EXPECT_EQ(sent->is_on_a_quorum(torus.now), true);
  torus[0].outbox->note_suspension(kOfferLifetime);
  EXPECT_EQ(sent->is_on_a_quorum(torus.now), false);
}

TEST_F(LapsedOffer, StaysForItsMessageIfTheNodeHasVouchedForIt) {
  offer_until(Blob::kStored);
  torus.run(1min);
  EXPECT_TRUE(torus[4].holds(id));
  torus.log_message(id);
  torus[4].disk.capacity = 9 * MiB;
  torus.run(kLeastRetention - 1s);
  EXPECT_TRUE(torus[4].holds(id));
}

TEST_F(LapsedOffer, GivesWayToAStartOnAFullDiskButARenewedOneDoesNot) {
  const auto gives_way = [&] {
    MemoryDisk disk;
    BlobStore store({}, disk, torus[4].host);
    const Files& files = torus[4].disk.files.at(id);
    store.restore({id, files.seq, 1min, files.is_young});
    store.note_offers(id.source, {{id.ref, 1, /*is_new=*/true}});
    return store.make_room_for_start([](Source) { return Seq(); }, 0) && !store.find(id);
  };
  offer_until(Blob::kStored);
  EXPECT_FALSE(gives_way());
  torus.run(1min);
  EXPECT_TRUE(gives_way());
  torus.log_offers(id.source, {{id.ref, 2}});
  torus.run(25s);
  EXPECT_FALSE(gives_way());
}

TEST_F(LapsedOffer, EndsWithTheControllersNextOffers) {
  offer_until(Blob::kStored);
  torus.run(1min);
  torus.log_offers(id.source, {});
  torus.run(1s);
  EXPECT_EQ(torus[4].disk.used(), 0);
}

TEST_F(LapsedOffer, GivesWayToTheLogWhichWaitsForThat) {
  offer_until(Blob::kStored);
  torus[4].host.room = {.bytes = 10 * MiB, .least_bytes = 10 * MiB, .margin_bytes = 18 * MiB};
  torus[4].disk.capacity = 11 * MiB;
  torus.run(15s);
  EXPECT_TRUE(torus[4].holds(id));
  EXPECT_TRUE(torus[4].service->allocator().is_making_room());
  torus.run(20s);
  EXPECT_EQ(torus[4].disk.used(), 0);
  EXPECT_FALSE(torus[4].service->allocator().is_making_room());
}

// See journal/bugs/own-offer-stops-a-low-controller.md.
TEST_F(LapsedOffer, IsNotAwaitedByItsOwnControllerWhoseLogLacksRoom) {
  outgoing = torus.upload(0, value);
  ASSERT_TRUE(torus.run(1min, [&] { return outgoing->phase == Outgoing::kSafe; }));
  torus[0].host.room = {.bytes = 10 * MiB, .least_bytes = 10 * MiB, .margin_bytes = 18 * MiB};
  torus[0].disk.capacity = 11 * MiB;
  ASSERT_TRUE(torus.run(1min, [&] { return outgoing->phase == Outgoing::kFailed; }));
  outgoing.reset();
  torus.run(1s);
  EXPECT_EQ(torus[0].disk.used(), 0);
  EXPECT_FALSE(torus[0].service->allocator().is_making_room());
}

// The controller dies as soon as its file has its final name, and its log has no offer. See
// journal/bugs/killed-controller-kept-its-value.md.
class LostOffer : public testing::Test {
 protected:
  void restart_having_read_all_after(Seq unread) {
    MemoryDisk& disk = torus[0].disk;
    torus[0].host.delivered_seq = Seq(5);
    const auto outgoing = torus.upload(0, value);
    ASSERT_TRUE(torus.run(1min, [&] { return torus[0].holds(id); }));
    store.restore({id, disk.files.at(id).seq});
    host.unread_seq = unread;
    store.start([](Source) { return Seq(9); }, torus.now);
  }

  Torus torus{"3x3"};
  const Value value{MiB, 1};
  const BlobId id{Source(0), value.ref};
  MemoryDisk disk_after_restart;
  FakeHost host;
  BlobStore store{{}, disk_after_restart, host};
};

TEST_F(LostOffer, EndsWithTheControllersNextOffers) {
  restart_having_read_all_after(Seq(5));
  EXPECT_NE(store.find(id), nullptr);
  store.note_offers(id.source, {});
  EXPECT_EQ(store.find(id), nullptr);
}

TEST_F(LostOffer, StaysIfItsMessageComesFirst) {
  restart_having_read_all_after(Seq(5));
  store.note_message(id, Seq(10), std::nullopt, /*is_revoked=*/false);
  store.note_offers(id.source, {});
  EXPECT_NE(store.find(id), nullptr);
}

TEST_F(LostOffer, StaysIfAnUnreadMessageMayNameIt) {
  restart_having_read_all_after(Seq(6));
  store.note_offers(id.source, {});
  EXPECT_NE(store.find(id), nullptr);
}

}  // namespace
}  // namespace toruscast::blobs
