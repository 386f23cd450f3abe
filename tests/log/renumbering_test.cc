// A log that is opened in another epoch than it was written in.
#include "log/block_buffer.h"
#include "log/segment.h"
#include "tests/log/fixture.h"
#include "wire/end_of_epoch.h"

namespace toruscast {
namespace {

class RenumberingTest : public LogTest {
 protected:
  RenumberingTest() {
    options.own_source = kFar;
    options.earlier_epoch_ends = {{kNear, Seq(3)}, {kFar, Seq(3)}};
    for (const Source source : {kNear, kFar}) {
      Header header = header_after(source, entry(source, 2).get(), Incarnation(1));
      header.count = 1;
      Bytes body;
      append_message(body, {.topic = kEndOfEpochTopic, .key = "1"});
      streams[source].push_back(Entry::seal(header, body, options.cluster, NoSigner()));
      fill(source, 3);
    }
  }

  void renumber(uint64_t epoch) {
    options.epoch = epoch;
    options.self = NodeId(options.self.value + 1);
  }
  void expect_refusal(const std::string& reason) {
    log.reset();
    const uint64_t before = disk.changes();
    const auto opened = Log::open(disk, options, now);
    ASSERT_FALSE(opened);
    EXPECT_THAT(opened.error(), testing::HasSubstr(reason));
    EXPECT_EQ(disk.changes(), before);
  }
};

TEST_F(RenumberingTest, ALockedMessagePastTheReceiptIsRefused) {
  log->stage({entry(kNear, 4), /*vouched=*/true});
  commit();
  const LogOptions earlier = options;
  renumber(2);
  expect_refusal("up to seq 4 that are only staged here");

  options = earlier;
  reopen();
  EXPECT_EQ(log->staged(kNear).size(), 1);
}

TEST_F(RenumberingTest, ALockedMessageThatTheReceiptCoversIsDropped) {
  log->stage({entry(kNear, 4), /*vouched=*/true});
  commit();
  options.epoch = 2;
  options.earlier_epoch_ends[kNear] = Seq(4);
  reopen();
  EXPECT_TRUE(log->staged(kNear).empty());
}

TEST_F(RenumberingTest, ADeliveredMessagePastTheReceiptIsRefusedOnlyIfItIsOfAnEarlierEpoch) {
  options.epoch = 2;
  options.earlier_epoch_ends[kNear] = Seq(2);
  expect_refusal("has delivered seq 3");

  options.earlier_epoch_ends[kNear] = Seq(3);
  reopen();
  fill(kNear, 4);
  reopen();
  EXPECT_TRUE(holds(kNear, 4));
}

TEST_F(RenumberingTest, AReceiptForAMessageThatEndedNoEpochIsRefused) {
  fill(kNear, 4);
  renumber(2);
  options.earlier_epoch_ends[kNear] = Seq(4);
  expect_refusal("did not end the epoch");
}

TEST_F(RenumberingTest, NoPromiseOrStagedEntryOutlastsItsEpoch) {
  log->set_acceptor_state(kNear, {.promised = Incarnation(7), .bid = Incarnation(8)});
  log->stage({entry(kNear, 4), /*vouched=*/false});
  commit();
  options.epoch = 2;
  for (int start = 0; start < 2; ++start) {
    reopen();
    EXPECT_EQ(log->acceptor_state(kNear).promised, Incarnation());
    EXPECT_EQ(log->acceptor_state(kNear).bid, Incarnation());
    EXPECT_FALSE(log->acceptor_state(kNear).forgot);
    EXPECT_TRUE(log->staged(kNear).empty());
  }
}

TEST_F(RenumberingTest, TheEpochNeverFalls) {
  renumber(2);
  reopen();
  renumber(1);
  expect_refusal("never runs again");
}

TEST_F(RenumberingTest, ASourceThatHasSealedAnEntryIsNotNewEvenIfItHasNoMessage) {
  const Source quiet(77);
  const Header closing = header_after(quiet, nullptr, Incarnation(1));
  log->append(Entry::seal(closing, {}, options.cluster, NoSigner()));
  commit();
  renumber(2);
  options.earlier_epoch_ends[quiet] = Seq();
  expect_refusal("source 77 has run before");
}

TEST_F(RenumberingTest, ALogOfFormat11IsTakenToBeOfThePresentEpoch) {
  log.reset();
  const auto file = *disk.open(list_files(disk)->segments.begin()->second);
  BlockBuffer buffer;
  const std::span<uint8_t> blocks = buffer.take(2 * kBlockBytes);
  ASSERT_TRUE(file->read(0, blocks));
  SegmentHeader header = decode_header(blocks).value();
  header.version = 11;
  header.epoch = 0;
  encode_headers(header, blocks);
  ASSERT_TRUE(file->write(0, blocks));

  options.epoch = 2;
  options.earlier_epoch_ends[kNear] = Seq(1);
  reopen();
  EXPECT_TRUE(holds(kNear, 3));
  options.epoch = 3;
  expect_refusal("the log is of epoch 2");
}

}  // namespace
}  // namespace toruscast
