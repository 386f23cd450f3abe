#include <gmock/gmock.h>

#include <random>

#include "tests/blobs/torus.h"

namespace toruscast::blobs {
namespace {

using testing::HasSubstr;

// It says that it has everything, and passes each chunk through `spoil`.
auto boaster(const std::function<std::vector<Bytes>(Bytes)>& spoil) {
  return [=](const Bytes& frame) {
    auto status = decode_as<BlobStatus>(frame);
    if (!status) return is_frame<ChunkReply>(frame) ? spoil(frame) : std::vector<Bytes>{frame};
    status->holding = BlobStatus::kAll;
    return std::vector<Bytes>{encode_as_frame(*status)};
  };
}

TEST(Spreading, GoesOnIfTheSentinelsKeysChangeWhileTheirReceiptsAreUnderWay) {
  Torus torus("4x4x4");
  const Value value(MiB, 1);
  const auto outgoing = torus.upload(0, value, /*key=*/1);
  for (Member& member : torus.members) {
    member.lie = [](const Bytes& frame) {
      return std::vector<Bytes>(!is_frame<Receipt>(frame), frame);
    };
  }
  torus.run(500ms);
  for (Member& member : torus.members) {
    member.lie = {};
    ++member.settings.manifest;
    member.settings.node_signer = std::make_shared<NodeSeal>(member.settings.self + 100);
    for (Sentinel& sentinel : member.settings.sentinels)
      sentinel.keys = {std::make_shared<NodeSeal>(sentinel.node + 100)};
    torus.tick();
  }
  ASSERT_TRUE(torus.run(120s, [&] { return outgoing->phase >= Outgoing::kSafe; }));
  EXPECT_EQ(outgoing->error, "");
  for (const Member& member : torus.members) EXPECT_EQ(member.bad_frames, 0);
}

TEST(Spreading, AReceiptThatComesJustAfterItsKeyWasReplacedIsNoBadFrame) {
  Torus torus("3x3");
  const BlobId id{Source(0), Value(MiB, 1).ref};
  Settings& settings = torus[1].settings;
  Receipts sender(torus[0].settings, id, /*ticket=*/1), receiver(settings, id, /*ticket=*/1);
  sender.sign(/*is_stored=*/true);
  sender.note_status(Port(0), {.ticket = receiver.ticket()});
  ++settings.manifest;
  for (Sentinel& sentinel : settings.sentinels)
    sentinel.keys = {std::make_shared<NodeSeal>(sentinel.node + 100)};
  EXPECT_TRUE(receiver.take(Port(1), sender.next_for(Port(0)).value()));
}

TEST(Spreading, ASentinelSignsNoReceiptOfAnEarlierVersionWithItsNewKey) {
  Torus torus("3x3");
  Settings& settings = torus[0].settings;
  Receipts receipts(settings, {Source(0), Value(MiB, 1).ref}, /*ticket=*/1);
  ++settings.manifest;
  settings.node_signer = std::make_shared<NodeSeal>(NodeId(100));
  receipts.sign(/*is_stored=*/true);
  EXPECT_EQ(receipts.mask(), 0);
}

TEST(Spreading, EveryNodeSendsEachByteAboutOnce) {
  Torus torus("3x3x3");
  const Value value(8 * MiB, 1);
  ASSERT_EQ(torus.publish(0, value), "");
  EXPECT_TRUE(torus.run(100ms, [&] { return torus.all_hold({Source(0), value.ref}); }));
  for (const Member& member : torus.members) {
    EXPECT_LT(member.sent_bytes, 3 * value.ref.size / 2) << member.settings.self.value;
    EXPECT_EQ(member.bad_frames, 0);
  }
}

TEST(Spreading, TheControllerIsNotAskedForEverythingJustBecauseAllNodesAreSlow) {
  Torus torus("3x3");
  torus.tick_length = 10ms;
  const Value value(32 * MiB, 1);
  ASSERT_EQ(torus.publish(0, value), "");
  EXPECT_LT(torus[0].sent_bytes, 3 * value.ref.size / 2);
}

TEST(Spreading, NothingIsSentOnceAllHaveTheValue) {
  Torus torus("3x3");
  ASSERT_EQ(torus.publish(0, Value(100'000, 1)), "");
  torus.run(5s);
  for (Member& member : torus.members) member.sent_bytes = 0;
  torus.run(60s);
  for (const Member& member : torus.members) EXPECT_EQ(member.sent_bytes, 0);
  EXPECT_TRUE(torus[0].outbox->is_idle());
}

TEST(Spreading, AForgerAndAMuteNodeBesideTheControllerStopNothing) {
  Torus torus("3x3x3");
  torus[2].lie = boaster([](Bytes frame) {
    frame.back() ^= 1;
    return std::vector<Bytes>{frame};
  });
  torus[3].lie = boaster([](const Bytes& /*frame*/) { return std::vector<Bytes>(); });
  const Value value(4 * MiB, 1);
  const Time began = torus.now;
  ASSERT_EQ(torus.publish(0, value, /*key=*/1), "");
  EXPECT_TRUE(torus.run(2s, [&] { return torus.all_hold({Source(0), value.ref}); }));
  EXPECT_LT(torus.now - began, 3s);
}

TEST(Spreading, AValueIsSafeOnlyOnAMajorityOfTheNeighbours) {
  Torus torus("3x3x3");
  for (const uint32_t neighbour : {1, 2, 3}) torus[neighbour].is_paused = true;
  EXPECT_THAT(torus.publish(0, Value(MiB, 1)), HasSubstr("only 3 of the 4 neighbours"));
  torus.run(1s);
  for (const Member& member : torus.members) EXPECT_EQ(member.disk.used(), 0);
}

TEST(Spreading, StateAlsoWaitsForAQuorumOfTheSentinelsAndAnOrderDoesNot) {
  Torus torus("4x4x4");
  size_t left = sentinels_of(torus.shape).size();
  for (const NodeId sentinel : sentinels_of(torus.shape)) {
    if (sentinel == NodeId(0) || torus.shape.port_to(NodeId(0), sentinel)) continue;
    if (left-- >= sentinel_quorum(torus.shape)) torus[sentinel.value].is_paused = true;
  }
  // A neighbour passes each receipt off as that of every sentinel.
  torus[1].lie = [&](const Bytes& frame) {
    std::vector<Bytes> frames{frame};
    auto receipt = decode_as<Receipt>(frame);
    for (uint8_t place = 0; receipt && place < sentinels_of(torus.shape).size(); ++place) {
      receipt->sentinel = place;
      frames.push_back(encode_as_frame(*receipt));
    }
    return frames;
  };
  EXPECT_THAT(torus.publish(0, Value(100'000, 1), /*key=*/1), HasSubstr("sentinels"));
  EXPECT_TRUE(std::ranges::any_of(torus.members, &Member::bad_frames));
  EXPECT_EQ(torus.publish(0, Value(100'000, 2)), "");
}

TEST(Spreading, AValueSurvivesItsControllerAndTwoMoreDisksOnceItIsSafe) {
  Torus torus("3x3x3");
  for (uint32_t id = 1; id < 27; ++id) {
    if (!torus.shape.port_to(NodeId(0), NodeId(id)) || id >= 9) torus.kill(id);
  }
  const Value value(MiB, 1);
  ASSERT_EQ(torus.publish(0, value), "");
  for (const uint32_t id : {0, 1, 2}) torus.kill(id);
  for (uint32_t id = 4; id < 27; ++id) {
    if (!torus[id].is_up) torus.start(id);
  }
  EXPECT_TRUE(torus.run(5s, [&] { return torus.all_hold({Source(0), value.ref}); }));
}

TEST(Spreading, ABlockThatIsCutOffWaitsForAnyTime) {
  Torus torus("6x3");
  const auto is_in_block = [](uint32_t id) { return id % 6 >= 2 && id % 6 <= 4; };
  for (uint32_t id = 0; id < 18; ++id) {
    if (is_in_block(id)) torus.kill(id);
  }
  const Value value(200'000, 1);
  const BlobId blob{Source(0), value.ref};
  ASSERT_EQ(torus.publish(0, value), "");
  for (uint32_t id = 0; id < 18; ++id) is_in_block(id) ? torus.start(id) : torus.kill(id);
  torus.run(10min);
  EXPECT_TRUE(torus[3].store->find(blob)->is_stalled);
  torus.start(1);
  EXPECT_TRUE(torus.run(5s, [&] { return torus.all_hold(blob); }));
}

TEST(Spreading, AValueKeepsToItsControllersRate) {
  Torus torus("3x3", {}, {.bytes_per_s = 1'000'000});
  const Time began = torus.now;
  ASSERT_EQ(torus.publish(0, Value(5'000'000, 1)), "");
  EXPECT_GT(torus.now - began, 4700ms);
  EXPECT_LT(torus.now - began, 6s);
}

TEST(Spreading, ASmallValueOvertakesALargeOne) {
  Torus torus("3x3", {}, {.bytes_per_s = 2'000'000});
  const auto large = torus.upload(0, Value(16 * MiB, 1));
  torus.run(500ms);
  ASSERT_EQ(torus.publish(0, Value(110'000, 2), /*key=*/1), "");
  EXPECT_LT(large->sent_bytes, 4 * MiB);
}

TEST(Spreading, EveryValueThatWasSafeArrivesWhateverRestartsOrPauses) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    std::mt19937 random(seed);
    Torus torus("3x3");
    std::vector<BlobId> published;
    for (uint32_t round = 0; round < 6; ++round) {
      // Some values come twice, and some publishers give up.
      const auto outgoing = torus.upload(round % 2, Value(600'000, random() % 3));
      for (int faults = 0; faults < 4; ++faults) {
        const uint32_t victim = 2 + random() % 7;
        torus[victim].is_paused = random() % 2 == 0;
        if (!torus[victim].is_paused) torus.kill(victim);
        torus.run(1ms * (1 << random() % 10));
        if (!torus[victim].is_up && random() % 3 == 0) torus[victim].disk.files.clear();
        if (!std::exchange(torus[victim].is_paused, false)) torus.start(victim);
      }
      if (random() % 4 == 0) continue;
      ASSERT_TRUE(torus.run(10s, [&] { return outgoing->phase == Outgoing::kSafe; })) << seed;
      torus.log_message(published.emplace_back(outgoing->id));
    }
    torus.run(10s);
    for (const BlobId& id : published) ASSERT_TRUE(torus.all_hold(id)) << seed;
    const size_t distinct = std::set(published.begin(), published.end()).size();
    for (Member& member : torus.members) {
      ASSERT_EQ(member.disk.files.size(), distinct) << seed;
      ASSERT_EQ(member.bad_frames + member.store->pending().size(), 0) << seed;
    }
  }
}

}  // namespace
}  // namespace toruscast::blobs
