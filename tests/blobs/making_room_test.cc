// What must not cost an order its value.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/blobs/torus.h"

namespace toruscast::blobs::making_room_test {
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

TEST(MakingRoom, NorDoesItWhenTheValuesHaveTheirHalfOfTheDisk) {
  Torus torus("3x3");
  for (Member& member : torus.members) member.disk.capacity = 5 * MiB;
  const Value order(2 * MiB, 1), next(2 * MiB, 2);
  ASSERT_EQ(torus.publish(0, order), "");
  {
    const auto abandoned = torus.upload(0, next);
    ASSERT_TRUE(torus.run(1min, [&] { return abandoned->phase == Outgoing::kSafe; }));
    torus.run(15s);
  }
  torus.run(1min);
  EXPECT_TRUE(torus.all_hold(id_of(order)));

  ASSERT_EQ(torus.publish(0, next), "");
  torus.run(1s);
  EXPECT_TRUE(torus.all_hold(id_of(next)));
  EXPECT_EQ(torus[4].disk.used(), 2 * MiB);
}

// Whether controller 1 gets a value of 3 MiB through, while controller 0 sends a small one each
// second as far as it is let.
bool passes_a_stream(Torus& torus, std::optional<Digest> slot, Duration time) {
  struct Publish {
    Value value;
    std::shared_ptr<Outgoing> outgoing;
  };
  std::list<Publish> publishes;
  uint32_t seed = 0;
  const auto begin = [&](uint32_t source, uint64_t size, std::optional<Digest> key) {
    publishes.push_back(
        {{size, ++seed}, torus[source].outbox->begin(size, key, key.has_value(), torus.now)});
  };
  bool has_passed = false;
  ptrdiff_t most_lacked = 0;
  const auto advance = [&](Publish& publish) {
    const auto& [value, outgoing] = publish;
    Member& controller = torus[outgoing->id.source.value];
    if (outgoing->phase == Outgoing::kUploading) {
      controller.disk.files.at(outgoing->id) = value.files;
      controller.outbox->finish_upload(outgoing, value.ref);
    }
    if (outgoing->phase < Outgoing::kSafe) return false;
    EXPECT_EQ(outgoing->error, "");
    has_passed |= outgoing->id.source == Source(1);
    torus.log_message(outgoing->id, slot && has_passed ? std::optional((*slot)[0]) : std::nullopt);
    return true;
  };
  for (Duration passed = -10s; passed < time && !has_passed; passed += 1s) {
    if (publishes.size() < 2) begin(0, 128 * KiB, {});
    if (passed == 0s) begin(1, 3 * MiB, slot);
    torus.run(1s, [&] { return publishes.remove_if(advance) > 0 && has_passed; });
    const auto is_lacking = [](const auto& each) {
      return each.second.is_lacking() && !each.second.lent_to;
    };
    most_lacked = std::max(most_lacked, std::ranges::count_if(torus[1].store->blobs(), is_lacking));
  }
  EXPECT_LE(most_lacked, 2) << "the value has kept its controller from the orders";
  return has_passed;
}

TEST(TakingTurns, SmallOrdersDoNotStarveALargerValueAtTheLimit) {
  Torus for_state("3x3", {.retain_bytes = 3 * MiB}), for_order("3x3", {.retain_bytes = 3 * MiB});
  EXPECT_TRUE(passes_a_stream(for_state, Digest{1}, 2 * kLeastRetention + 5s));
  EXPECT_TRUE(passes_a_stream(for_order, {}, 4 * kLeastRetention + 5s));
}

TEST(TakingTurns, NorOnSmallDisks) {
  Torus torus("3x3");
  for (Member& member : torus.members) member.disk.capacity = 7 * MiB;
  EXPECT_TRUE(passes_a_stream(torus, Digest{1}, 4 * kLeastRetention + 5s));
}

// See journal/bugs/small-values-starved-a-large-one.md.
TEST(KnownIssue, AValuePassesAStreamThatFillsItsControllersDisk) {
  Torus torus("3x3");
  for (Member& member : torus.members) squeeze(member, 22 * MiB);
  const bool has_passed = passes_a_stream(torus, {}, 4 * kLeastRetention + 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_passed), "has_passed");
}

// The disks have room for one order, and the logs trim the next one 5 s after its message.
bool gets_the_next_order(bool restarts) {
  Torus torus("3x3");
  for (Member& member : torus.members) member.disk.capacity = 5 * MiB;
  EXPECT_EQ(torus.publish(0, Value(2 * MiB, 1)), "");
  torus.run(kLeastRetention - 2s);
  if (restarts) {
    torus.kill(4);
    torus.start(4);
  }
  const Value next(2 * MiB, 2);
  EXPECT_EQ(torus.publish(0, next), "");
  torus.run(5s);
  EXPECT_TRUE(torus[5].holds(id_of(next)));
  for (Member& member : torus.members) member.host.trimmed = Seq(3);
  return torus.run(2 * kLeastRetention, [&] { return torus[4].holds(id_of(next)); });
}

// See journal/bugs/restart-renewed-a-values-time.md.
TEST(MakingRoom, ARestartOnAFullDiskCostsNoOrder) {
  EXPECT_TRUE(gets_the_next_order(/*restarts=*/false));
  EXPECT_TRUE(gets_the_next_order(/*restarts=*/true));
}

TEST(MakingRoom, AnOfferThatEndsWhileTheDiskIsMeasuredEvictsNoOrder) {
  MemoryDisk disk;
  FakeHost host;
  BlobStore store({}, disk, host);
  const BlobId order{Source(0), {4 * MiB}}, offered{Source(0), {3 * MiB}};
  disk.capacity = 9 * MiB;
  disk.files[order] = {};
  store.restore({order, Seq(1), 1h});
  Time now = Time() + 24h;
  store.start([](Source) { return Seq(1); }, now);
  store.hold(offered);
  const Settings settings;
  Allocator allocator(store, disk, host, settings);
  allocator.request(offered);
  for (int step = 0; step < 10; ++step, disk.run()) allocator.step(now += 100ms);
  ASSERT_EQ(disk.used(), 7 * MiB);
  allocator.step(now += 100ms);
  store.release(offered);
  for (int step = 0; step < 10; ++step, disk.run()) allocator.step(now += 100ms);
  EXPECT_EQ(disk.used(), 4 * MiB);
}

// The start does not read as far back as the message. An earlier release has saved no seq.
TEST(Restart, KeepsAnOrderThatItsControllerHasForgottenAndOffersAsNew) {
  for (const Seq saved : {Seq(5), Seq()}) {
    MemoryDisk disk;
    FakeHost host;
    BlobStore store({}, disk, host);
    const BlobId id{Source(0), {MiB}};
    store.restore({id, saved, 1h});
    store.note_offers(id.source, {{id.ref, 1, /*is_new=*/true}});
    store.note_offers(id.source, {});
    store.start([](Source) { return Seq(9); }, Time() + 24h);
    EXPECT_NE(store.find(id), nullptr);
  }
}

TEST(Restart, DeletesAValueWhosePublishHasFailedMeanwhile) {
  Torus torus("3x3");
  {
    const auto abandoned = torus.upload(0, Value(MiB, 1));
    ASSERT_TRUE(torus.run(1min, [&] { return torus.all_hold(abandoned->id); }));
    torus.tick();
    torus.kill(4);
  }
  torus.run(1s);
  torus.start(4);
  torus.run(1s);
  EXPECT_EQ(torus[4].disk.used(), 0);
}

TEST(Restart, KeepsSavedStateThatIsAheadOfADamagedLog) {
  MemoryDisk disk;
  FakeHost host;
  BlobStore store({}, disk, host);
  const BlobId id{Source(0), {MiB}};
  host.table_at = Seq(4);
  store.restore({id, Seq(5), 1h});
  store.note_message(id, Seq(5), Blob::Key{{1}, Seq(5), /*is_saved=*/true}, /*is_revoked=*/false);
  store.start([](Source) { return Seq(4); }, Time() + 24h);
  EXPECT_TRUE(store.find(id)->is_state());
  host.table_at = Seq(5);
  store.sweep();
  EXPECT_FALSE(store.find(id)->is_state());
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

TEST(LowDisk, HoldsThemBackFromTheFirstMomentOfAStart) {
  Torus torus("3x3");
  ASSERT_EQ(torus.publish(0, Value(4 * MiB, 1)), "");
  torus.kill(4);
  torus.start(4);
  EXPECT_TRUE(torus[4].service->allocator().is_making_room());
  torus.run(10ms);
  EXPECT_FALSE(torus[4].service->allocator().is_making_room());
}

TEST(LowDisk, HoldsThemBackOnceTheStateHasSeenThatRoomIsShort) {
  Torus torus("3x3");
  ASSERT_EQ(torus.publish(0, Value(4 * MiB, 1)), "");
  squeeze(torus[4], MiB);
  torus[4].service->allocator().note_other_files(MiB);
  EXPECT_TRUE(torus[4].service->allocator().is_making_room());
}

TEST(LowDisk, GivesUpThePiecesOfAnOrderAndFetchesItOnceThereIsRoom) {
  Torus torus("3x3", {}, {.bytes_per_s = MiB});
  const Value order(8 * MiB, 1);
  torus.kill(4);
  ASSERT_EQ(torus.publish(0, order), "");
  torus.start(4);
  ASSERT_TRUE(torus.run(1min, [&] { return torus[4].disk.used() > 0; }));
  squeeze(torus[4], MiB);
  torus.run(1s);
  EXPECT_EQ(torus[4].disk.used(), 0);
  EXPECT_FALSE(torus[4].service->allocator().is_making_room());
  squeeze(torus[4], 100 * MiB);
  EXPECT_TRUE(torus.run(1min, [&] { return torus[4].holds(id_of(order)); }));
}

// Other files take the order's room on these nodes and then go, and a reader on each asks for it.
void displace_and_ask(Torus& torus, const Value& order, const std::vector<uint32_t>& nodes) {
  ASSERT_EQ(torus.publish(0, order), "");
  torus.run(1s);
  for (const uint32_t node : nodes) squeeze(torus[node], MiB);
  torus.run(2 * kLeastRetention);
  for (const uint32_t node : nodes) {
    ASSERT_EQ(torus[node].disk.used(), 0);
    squeeze(torus[node], 100 * MiB);
    torus[node].store->note_message(id_of(order), Seq(1), std::nullopt, /*is_revoked=*/false);
  }
}

TEST(LowDisk, FetchesAnOrderAgainThatHasGivenWayToOtherFiles) {
  Torus torus("3x3");
  const Value order(4 * MiB, 1);
  displace_and_ask(torus, order, {3, 4, 5});
  EXPECT_TRUE(torus.run(5s, [&] { return torus.all_hold(id_of(order)); }));
}

TEST(LowDisk, WaitsForNoOrderThatHasGivenWayOnEveryNode) {
  Torus torus("3x3");
  displace_and_ask(torus, Value(4 * MiB, 1), {0, 1, 2, 3, 4, 5, 6, 7, 8});
  torus.run(2s);
  for (Member& member : torus.members) {
    EXPECT_TRUE(member.store->blobs().empty());
    EXPECT_TRUE(member.store->is_gone_for_good(Source(0), Seq(1)));
  }
}

TEST(LowDisk, PushesNoNewerOrderOutForOneThatHasGivenWay) {
  Torus torus("3x3");
  const Value old(4 * MiB, 1), newer(4 * MiB, 2);
  ASSERT_EQ(torus.publish(0, old), "");
  ASSERT_EQ(torus.publish(0, newer), "");
  torus.run(2 * kLeastRetention);
  ASSERT_TRUE(torus[4].store->evict_next(BlobStore::Rival::kOtherFiles));
  torus.tick();
  torus[4].disk.capacity = 12 * MiB;
  torus[4].store->note_message(id_of(old), Seq(1), std::nullopt, /*is_revoked=*/false);
  torus.run(5s);
  EXPECT_TRUE(torus[4].holds(id_of(newer)));
  torus[4].disk.capacity = 100 * MiB;
  EXPECT_TRUE(torus.run(5s, [&] { return torus[4].holds(id_of(old)); }));
}

TEST(LowDisk, FetchesAnOrderThatHasGivenWayAfterRestartsOnceAReaderAsks) {
  Torus torus("3x3");
  const Value order(4 * MiB, 1);
  ASSERT_EQ(torus.publish(0, order), "");
  torus.run(1s);
  squeeze(torus[4], MiB);
  torus.run(2 * kLeastRetention);
  const auto restart_and_ask = [&] {
    torus.kill(4);
    torus.start(4);
    torus.run(2s);
    EXPECT_TRUE(torus[4].store->blobs().empty());
    EXPECT_FALSE(torus[4].store->is_gone_for_good(Source(0), Seq(1)));
    torus[4].store->note_message(id_of(order), Seq(1), std::nullopt, /*is_revoked=*/false);
  };
  restart_and_ask();
  torus.run(2s);
  squeeze(torus[4], 100 * MiB);
  restart_and_ask();
  EXPECT_TRUE(torus.run(5s, [&] { return torus[4].holds(id_of(order)); }));
}

TEST(LowDisk, RefusesAPublishWhoseUploadIsUnfinished) {
  Torus torus("3x3");
  const auto outgoing = torus[0].outbox->begin(8 * MiB, {}, /*must_settle=*/false, torus.now);
  ASSERT_TRUE(torus.run(1min, [&] { return outgoing->phase == Outgoing::kUploading; }));
  squeeze(torus[0], MiB);
  torus.run(1s);
  EXPECT_EQ(torus[0].disk.used(), 0);
  EXPECT_EQ(outgoing->phase, Outgoing::kFailed);
}

TEST(LowDisk, SoonNoticesAnotherWriterBesideAYoungOrder) {
  Torus torus("3x3");
  squeeze(torus[4], 100 * MiB);
  ASSERT_EQ(torus.publish(0, Value(4 * MiB, 1)), "");
  torus.run(1s);
  torus[4].disk.capacity = 5 * MiB;
  EXPECT_TRUE(torus.run(500ms, [&] { return torus[4].service->allocator().is_making_room(); }));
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

TEST(LowDisk, AStartDeletesOnlyOrdersWhoseReadersHaveHadTheirTime) {
  MemoryDisk disk;
  FakeHost host;
  BlobStore store({}, disk, host);
  const BlobId young{Source(0), {4 * MiB}}, named_again{Source(0), {3 * MiB}};
  const BlobId old{Source(1), {MiB}};
  store.restore({young, Seq(2), 1h, /*is_young=*/true});
  store.restore({named_again, Seq(1), 1h});
  store.restore({old, Seq(1), 1h});
  for (const auto& [id, seq] : {std::pair(young, 2), {named_again, 3}, {old, 1}})
    store.note_message(id, Seq(seq), /*key=*/{}, /*is_revoked=*/false);
  const auto last_seq = [](Source) { return Seq(3); };
  EXPECT_FALSE(store.make_room_for_start(last_seq, 8 * MiB));
  EXPECT_TRUE(store.make_room_for_start(last_seq, 0));
  EXPECT_EQ(store.find(old), nullptr);
  EXPECT_FALSE(store.make_room_for_start(last_seq, 0));
}

// See journal/bugs/low-disks-deleted-a-new-large-order.md. Returns how many publishes got through.
int publish_again_on_low_disks(uint32_t first_low_node) {
  Torus torus("3x3");
  const Value order(4 * MiB, 1);
  EXPECT_EQ(torus.publish(0, order), "");
  torus.run(1s);
  for (uint32_t node = first_low_node; node < 9; ++node) squeeze(torus[node], 3 * MiB);
  int again = 0;
  Time owed_until = torus.now + kLeastRetention - 2s;
  const auto lacks_it = [&](Member& each) { return !each.disk.files.contains(id_of(order)); };
  const auto has_lost = [&] {
    return torus.now < owed_until && std::ranges::any_of(torus.members, lacks_it);
  };
  for (; again < 6; ++again) {
    auto outgoing = torus.upload(0, order);
    torus.run(2min, [&] { return outgoing->phase >= Outgoing::kSafe || has_lost(); });
    EXPECT_FALSE(has_lost());
    if (outgoing->phase != Outgoing::kSafe) break;
    torus.log_message(id_of(order));
    owed_until = torus.now + kLeastRetention;
    torus.tick();
    outgoing.reset();
    EXPECT_FALSE(torus.run(kLeastRetention / 2, has_lost));
  }
  EXPECT_FALSE(torus.run(1min, has_lost));
  for (uint32_t node = first_low_node; node < 9; ++node) {
    EXPECT_EQ(torus[node].disk.used(), 0);
    EXPECT_EQ(torus[node].host.log_cap_bytes, UINT64_MAX);
    EXPECT_TRUE(torus[node].store->pending().empty()) << "its readers must get a gap";
  }
  return again;
}

TEST(LowDisk, EachPublishOfTheSameBytesGivesItsReadersTheirTime) {
  EXPECT_GE(publish_again_on_low_disks(1), 2);
  EXPECT_EQ(publish_again_on_low_disks(0), 0) << "the controller has no room for the upload";
}

TEST(LowDisk, AMessageThatComesAfterAPauseGivesItsReadersAllTheirTime) {
  Torus torus("3x3");
  const Value order(4 * MiB, 1);
  ASSERT_EQ(torus.publish(0, order), "");
  torus[4].is_paused = true;
  torus.run(1min);
  torus.log_message(id_of(order));
  squeeze(torus[4], 3 * MiB);
  torus[4].is_paused = false;
  torus.run(kLeastRetention - 1s);
  EXPECT_TRUE(torus[4].holds(id_of(order)));
}

}  // namespace
}  // namespace toruscast::blobs::making_room_test
