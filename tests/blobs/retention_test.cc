#include <gmock/gmock.h>

#include "tests/blobs/torus.h"

namespace toruscast::blobs::retention_test {
namespace {

using testing::HasSubstr;

BlobId id_of(const Value& value, uint32_t source = 0) { return {Source(source), value.ref}; }

// No such bytes exist.
BlobId invented(uint32_t number, uint64_t size) {
  return {Source(1), {size, sha256(FixedBuffer<4>(number).bytes())}};
}

TEST(Retention, AnOrderGoesWithItsMessageAndStateStaysUntilItIsReplaced) {
  Torus torus("3x3");
  const Value order(MiB, 1), state(MiB, 2), newer(MiB, 3);
  ASSERT_EQ(torus.publish(0, order), "");
  ASSERT_EQ(torus.publish(0, state, /*key=*/1), "");
  torus[4].host.trimmed = Seq(3);
  torus.run(kLeastRetention / 2);
  EXPECT_TRUE(torus[4].holds(id_of(order)));
  torus.run(kLeastRetention);
  EXPECT_FALSE(torus[4].holds(id_of(order)));
  EXPECT_TRUE(torus[4].holds(id_of(state)));
  ASSERT_EQ(torus.publish(0, newer, /*key=*/1), "");
  torus.run(2s);
  EXPECT_TRUE(torus[4].holds(id_of(newer)));
  EXPECT_EQ(torus[4].disk.used(), MiB);
}

TEST(Retention, TheBusiestSourceGivesWayButNotBeforeReadersHaveHadTheirTime) {
  Torus torus("3x3", {.retain_bytes = 3 * MiB});
  const Value quiet(MiB, 1), first(MiB, 2);
  ASSERT_EQ(torus.publish(1, quiet), "");
  ASSERT_EQ(torus.publish(0, first), "");
  const Time published = torus.now;
  for (const uint32_t seed : {3, 4}) ASSERT_EQ(torus.publish(0, Value(MiB, seed)), "");
  EXPECT_GT(torus.now, published + kLeastRetention - 1s);
  // Only an unfinished value may be on top of the limit, so this holds from its message on.
  torus.tick();
  EXPECT_FALSE(torus.run(1s, [&] {
    return std::ranges::any_of(torus.members,
                               [](Member& each) { return each.disk.used() > 3 * MiB; });
  }));
  EXPECT_TRUE(torus.all_hold(id_of(quiet, 1)));

  // The log still has the message, and a power cut must not make all nodes wait for its blob.
  for (uint32_t id = 0; id < 9; ++id) torus.kill(id);
  for (uint32_t id = 0; id < 9; ++id) torus.start(id);
  for (Member& member : torus.members) {
    EXPECT_EQ(member.store->find(id_of(first)), nullptr);
    EXPECT_LE(member.disk.most_used, 3 * MiB + MiB);
  }
}

TEST(Retention, ANodeThatWasAwayGivesUpWhatItsNeighboursHaveDroppedButNotOnALiarsWord) {
  Torus torus("3x3x3", {.retain_bytes = MiB});
  const Value dropped(MiB, 1), kept(MiB, 2);
  torus.kill(13);
  ASSERT_EQ(torus.publish(0, dropped), "");
  ASSERT_EQ(torus.publish(1, kept), "");
  torus.run(1s);
  for (const uint32_t liar : {12, 14}) {
    torus[liar].lie = [](const Bytes& frame) {
      auto status = decode_as<BlobStatus>(frame);
      if (status) status->holding = BlobStatus::kGone;
      return std::vector<Bytes>{status ? encode_as_frame(*status) : frame};
    };
  }
  for (const uint32_t honest : {4, 10, 16, 22}) torus[honest].is_paused = true;
  torus.start(13);
  torus.run(1min);
  EXPECT_EQ(torus[13].store->pending().size(), 2);
  for (const uint32_t honest : {4, 10, 16, 22}) torus[honest].is_paused = false;
  EXPECT_TRUE(torus.run(2s, [&] { return torus[13].store->pending().empty(); }));
  EXPECT_TRUE(torus[13].holds(id_of(kept, 1)));
}

TEST(Room, APublishNamesTheNodesThatHaveNone) {
  Torus torus("3x3");
  torus[0].disk.capacity = 3 * MiB;
  EXPECT_THAT(torus.publish(0, Value(2 * MiB, 1)),
              HasSubstr("on this controller the disk has no room"));
  torus[2].disk.capacity = torus[3].disk.capacity = MiB;
  EXPECT_THAT(torus.publish(0, Value(MiB, 1)), HasSubstr("nodes 2, 3 have no room"));
}

TEST(Room, ANodeThatHadNoneFetchesAllTheValuesOnceItHas) {
  Torus torus("3x3");
  torus[4].disk.capacity = 0;
  for (uint32_t seed = 0; seed < 3 * kMaxRepairs; ++seed)
    ASSERT_EQ(torus.publish(0, Value(100'000, seed)), "");
  torus.run(1min);
  EXPECT_THAT(torus[4].store->find(id_of(Value(100'000, 0)))->refusal, HasSubstr("no room"));
  torus[4].disk.capacity = 3 * MiB;
  EXPECT_TRUE(torus.run(10s, [&] { return torus[4].store->pending().empty(); }));
  EXPECT_EQ(torus[4].disk.used(), torus[0].disk.used());
}

TEST(Room, ALogThatFillsTheDiskShrinksBeforeHistoryGoes) {
  Torus torus("3x3");
  const Value old(MiB, 1), next(MiB, 2);
  ASSERT_EQ(torus.publish(0, old), "");
  torus.run(1min);
  torus[4].host.room = {.bytes = 100 * MiB, .least_bytes = 10 * MiB, .margin_bytes = MiB};
  torus[4].disk.capacity = 2 * MiB;
  ASSERT_EQ(torus.publish(0, next), "");
  EXPECT_GT(torus[4].host.shrink_requests, 0);
  torus[4].disk.capacity += MiB;
  EXPECT_TRUE(torus.run(1s, [&] { return torus.all_hold(id_of(next)); }));
  EXPECT_TRUE(torus[4].holds(id_of(old)));
}

TEST(Room, AControllerKeepsToItsLimitOnStateAndMayStillReplaceAKey) {
  Torus torus("3x3", {.max_state_bytes = 2 * MiB});
  for (const uint8_t key : {1, 2}) ASSERT_EQ(torus.publish(0, Value(MiB, key), key), "");
  EXPECT_THAT(torus.publish(0, Value(MiB, 3), /*key=*/3), HasSubstr("max_state_value_bytes"));
  EXPECT_EQ(torus.publish(0, Value(MiB, 3), /*key=*/2), "");
}

TEST(CompromisedController, CannotFillADiskOrTheMemoryWithValuesThatItNeverFinishes) {
  Torus torus("3x3");
  const Value before(MiB, 1);
  ASSERT_EQ(torus.publish(0, before), "");
  for (uint32_t round = 0, number = 0; round < 20; ++round) {
    BlobOffers offers;
    while (offers.size() < kMaxOffers) {
      ++number;
      offers.push_back({invented(number, kMaxValueBytes >> round % 8).ref, number});
    }
    torus.log_offers(Source(1), offers);
    torus.run(1s);
    for (const BlobOffer& offer : offers) torus.log_message({Source(1), offer.ref}, offer.ticket);
    for (int i = 0; i < 400; ++i) torus.log_message(invented(++number, 100'000));
  }
  EXPECT_EQ(torus.publish(0, Value(MiB, 2), /*key=*/1), "");
  EXPECT_TRUE(torus.all_hold(id_of(before)));
  for (const Member& member : torus.members) {
    EXPECT_LE(member.disk.most_used, kMaxUnfinishedBytes + kMaxValueBytes + 2 * MiB);
    EXPECT_LE(member.store->blobs().size(), kMaxHistoryBlobs + 1024 + 80);
  }
}

TEST(CompromisedController, AValueThatItGivesToOneNodeReachesAll) {
  Torus torus("3x3");
  const Value value(MiB, 1);
  torus.kill(1);
  torus.log_message(id_of(value, 1));
  torus.run(1min);
  torus.kill(2);
  torus[2].disk.files[id_of(value, 1)] = {value.files.table, value.files.data, true};
  torus.start(2);
  EXPECT_TRUE(torus.run(5s, [&] { return torus.all_hold(id_of(value, 1)); }));
}

TEST(CompromisedController, ReadersGetPastItsInventionsAfterARevocationOrOnTheOperatorsWord) {
  Torus torus("3x3");
  torus.log_message(invented(1, MiB), /*key=*/1, /*is_revoked=*/true);
  torus.log_message(invented(2, MiB));
  torus.run(1s);
  EXPECT_FALSE(torus[4].service->give_up_stalled());
  torus.run(1min);
  EXPECT_EQ(torus[4].store->pending(), std::set{invented(2, MiB)});
  EXPECT_TRUE(torus[4].service->give_up_stalled());
  EXPECT_TRUE(torus[4].store->blobs().empty());
}

}  // namespace
}  // namespace toruscast::blobs::retention_test
