// A node goes on with an unfinished blob where it has stopped. See journal/resuming-transfers.md.
#include <gtest/gtest.h>

#include "tests/blobs/torus.h"

namespace toruscast::blobs {
namespace {

class Resuming : public testing::Test {
 protected:
  static constexpr uint32_t kNode = 4;

  // The node stops with most of the chunks.
  void SetUp() override {
    outgoing = torus.upload(0, value);
    ASSERT_TRUE(torus.run(1min, [&] { return held() >= chunks * 3 / 4; }));
    held_before = held();
    ASSERT_LT(held_before, chunks);
    torus.kill(kNode);
    torus[kNode].disk.chunks_written = 0;
  }

  uint32_t held() {
    const Transfer* transfer = torus[kNode].service->transfer(id);
    return transfer ? transfer->picker.held_count() : 0;
  }

  void send_message() {
    ASSERT_TRUE(torus.run(1min, [&] { return outgoing->phase == Outgoing::kSafe; }));
    torus.log_message(id);
    outgoing.reset();
  }

  uint64_t chunks_fetched_after_a_start() {
    torus.start(kNode);
    EXPECT_TRUE(torus.run(1min, [&] { return torus[kNode].holds(id); }));
    return torus[kNode].disk.chunks_written;
  }

  // A start that has read none of the source's offers.
  BlobStore& start_without_offers() {
    disk.files[id] = torus[kNode].disk.files.at(id);
    store.restore_unfinished(id);
    store.start([](Source) { return Seq(); }, torus.now);
    return store;
  }

  void pass(Duration time) {
    for (const Time end = torus.now + time; torus.now < end;) store.step(torus.now += 1s);
    disk.run();
  }

  Torus torus{"3x3", {}, {.bytes_per_s = MiB}};
  const Value value{8 * MiB, 1};
  const BlobId id{Source(0), value.ref};
  const uint32_t chunks = Layout(value.ref.size).chunks();
  std::shared_ptr<Outgoing> outgoing;
  uint32_t held_before = 0;
  MemoryDisk disk;
  FakeHost host;
  BlobStore store{{}, disk, host};
};

TEST_F(Resuming, FetchesOnlyTheRestOfAnOffer) {
  EXPECT_EQ(chunks_fetched_after_a_start(), chunks - held_before);
}

TEST_F(Resuming, FetchesOnlyTheRestIfTheMessageHasComeMeanwhile) {
  send_message();
  torus.run(5min);
  EXPECT_EQ(chunks_fetched_after_a_start(), chunks - held_before);
}

TEST_F(Resuming, FetchesAgainWhatAPowerCutHasUndone) {
  Bytes& data = torus[kNode].disk.files.at(id).data;
  std::fill_n(data.begin() + 3 * kChunkBytes, 2 * kChunkBytes, 0);
  EXPECT_EQ(chunks_fetched_after_a_start(), chunks - held_before + 2);
}

TEST_F(Resuming, TrustsNoChunkIfTheTableIsDamaged) {
  torus[kNode].disk.files.at(id).table.back() ^= 1;
  EXPECT_EQ(chunks_fetched_after_a_start(), chunks);
}

TEST_F(Resuming, DeletesTheChunksOfAPublishThatHasEnded) {
  outgoing.reset();
  torus.run(1s);
  torus.start(kNode);
  torus.run(1s);
  EXPECT_EQ(torus[kNode].disk.used(), 0);
}

TEST_F(Resuming, WaitsForAnOfferThatTheStartHasNotRead) {
  start_without_offers();
  pass(kOfferLifetime / 2);
  store.note_offers(id.source, {{id.ref, 1}});
  pass(kOfferLifetime - 2s);
  EXPECT_GT(disk.used(), 0);
}

TEST_F(Resuming, DoesNotWaitForThatOfferForEver) {
  start_without_offers();
  pass(kOfferLifetime + 2s);
  EXPECT_EQ(disk.used(), 0);
}

TEST_F(Resuming, KeepsTheChunksWhileTheNodeIsCutOff) {
  start_without_offers().note_offers(id.source, {{id.ref, 1}});
  host.is_quorum_heard = false;
  pass(10min);
  host.is_quorum_heard = true;
  pass(kOfferLifetime / 2);
  EXPECT_GT(disk.used(), 0);
  pass(kOfferLifetime);
  EXPECT_EQ(disk.used(), 0);
}

}  // namespace
}  // namespace toruscast::blobs
