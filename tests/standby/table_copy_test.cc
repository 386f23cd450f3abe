// A takeover's copy of a large value. See journal/confirming-large-values.md.
#include "standby/table_copy.h"

#include <gmock/gmock.h>

#include "tests/blobs/torus.h"
#include "tests/state/rig.h"

namespace toruscast::standby {
namespace {

// Source 0 copies the only key of source 1. The test decides when its messages reach the logs.
class LargeValueCopy : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(torus.publish(state::kKeeping.value, value, /*key=*/1), "");
    ASSERT_TRUE(holder.deliver(author.publish("routes", "k", "", {}, value.ref.encode())));
    ASSERT_FALSE(ends_before([&] { return published == Seq(1); }, Seq()));
  }

  bool ends_before(const std::function<bool()>& event, Seq settled) {
    bool is_done = false;
    torus.run(1min, [&] {
      is_done = copy.step(settled, torus.now) == TableCopy::Progress::kDone;
      return is_done || event();
    });
    return is_done;
  }
  bool ends(Seq settled) {
    return ends_before([] { return false; }, settled);
  }

  // The other nodes lose the bytes, as they may once the offer has lapsed.
  void pause_while_the_disks_fill() {
    torus[0].is_paused = true;
    torus.run(1min);
    for (blobs::Member& member : torus.members | std::views::drop(1)) {
      member.store->find(id)->is_lapsed = false;
      member.store->sweep();
    }
    torus.run(1s);
    ASSERT_EQ(holders(), 1);
    torus[0].is_paused = false;
  }

  size_t holders() {
    return std::ranges::count_if(torus.members, [&](auto& each) { return each.holds(id); });
  }

  blobs::Torus torus{"3x3"};
  const blobs::Value value{MiB, 1};
  const blobs::BlobId id{Source(0), value.ref};
  state::Author author;
  state::Holder holder;
  Seq published;
  TableCopy copy{"routes",
                 Source(0),
                 {&author.controller},
                 *holder.keeper,
                 [this](const MessageView&) { return ++published; },
                 {&*torus[0].store, &*torus[0].outbox, &torus[0].disk}};
};

TEST_F(LargeValueCopy, EndsOnlyOnceItsMessageHasSettled) {
  torus.log_message(id, /*key=*/1);
  EXPECT_FALSE(ends(Seq()));
  EXPECT_TRUE(ends(Seq(1)));
  EXPECT_EQ(published, Seq(1));
}

TEST_F(LargeValueCopy, CountsNoReceiptFromBeforeALongPause) {
  pause_while_the_disks_fill();
  torus.log_message(id, /*key=*/1);
  ASSERT_TRUE(ends(Seq(1)));
  EXPECT_GE(holders(), sentinel_quorum(torus.shape));
}

TEST_F(LargeValueCopy, IsMadeAgainIfTheNodesNoLongerConfirmIt) {
  pause_while_the_disks_fill();
  for (blobs::Member& member : torus.members | std::views::drop(1)) member.disk.capacity = 0;
  torus.log_message(id, /*key=*/1);
  ASSERT_TRUE(torus.run(1min, [&] { return !copy.step(Seq(1), torus.now).has_value(); }));
  for (blobs::Member& member : torus.members) member.disk.capacity = 1024 * MiB;
  EXPECT_FALSE(ends_before([&] { return published == Seq(2); }, Seq(1)));
  torus.log_message(id, /*key=*/1);
  ASSERT_TRUE(ends(Seq(2)));
  EXPECT_GE(holders(), sentinel_quorum(torus.shape));
}

TEST(BlobCopy, DoesNotDiscardAnOriginalThatWasFetchedAgainSinceItReadTheDamage) {
  blobs::Torus torus{"3x3"};
  const blobs::Value value{MiB, 1};
  const blobs::BlobId original{state::kKeeping, value.ref};
  blobs::Member& member = torus[0];
  ASSERT_EQ(torus.publish(state::kKeeping.value, value, /*key=*/1), "");
  ASSERT_TRUE(torus.run(1min, [&] { return member.holds(original); }));
  member.disk.files.at(original).data[0] ^= 1;
  BlobCopy copy({&*member.store, &*member.outbox, &member.disk}, original, {2});
  // The disk first makes the copy's file, and then fills it.
  for (int job = 0; job < 2; ++job) {
    ASSERT_EQ(copy.advance(0, torus.now), false);
    torus.run(1s);
  }
  member.store->discard(original);
  ASSERT_TRUE(torus.run(1min, [&] { return member.holds(original); }));
  const Result<bool> outcome = copy.advance(0, torus.now);
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error(), testing::HasSubstr("damaged"));
  EXPECT_EQ(member.store->find(original)->phase, blobs::Blob::kStored);
}

}  // namespace
}  // namespace toruscast::standby
