// A log that is opened in another epoch than it was written in.
#include "log/block_buffer.h"
#include "log/segment.h"
#include "tests/log/fixture.h"

namespace toruscast {
namespace {

class RenumberingTest : public LogTest {
 protected:
  RenumberingTest() {
    options.own_source = kFar;
    options.resume_after = {{kNear, Seq(3)}, {kFar, Seq(3)}};
    fill(kNear, 3);
    fill(kFar, 3);
  }

  void renumber(uint64_t epoch) {
    options.epoch = epoch;
    options.self = NodeId(options.self.value + 1);
  }
  // As a controller that leads as incarnation 1 does when it stops cleanly.
  void mark_clean_stop() {
    log->set_acceptor_state(kFar, {.promised = Incarnation(1), .complete_below = Incarnation(2)});
    commit();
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

TEST_F(RenumberingTest, ALockedMessageIsRefusedEvenIfResumeAfterCoversIt) {
  log->stage({entry(kNear, 4), /*vouched=*/true});
  commit();
  const LogOptions earlier = options;
  renumber(2);
  options.resume_after[kNear] = Seq(4);
  expect_refusal("up to seq 4 that are only staged here");

  options = earlier;
  reopen();
  EXPECT_EQ(log->staged(kNear).size(), 1);
}

TEST_F(RenumberingTest, ADeliveredMessagePastResumeAfterIsRefusedOnlyIfItIsOfAnEarlierEpoch) {
  options.epoch = 2;
  options.resume_after[kNear] = Seq(2);
  expect_refusal("has delivered seq 3");

  options.resume_after[kNear] = Seq(3);
  reopen();
  fill(kNear, 4);
  reopen();
  EXPECT_TRUE(holds(kNear, 4));
}

TEST_F(RenumberingTest, ACleanStopAtResumeAfterProvesADrainingForThatEpochAlone) {
  mark_clean_stop();
  renumber(2);
  reopen();
  log->set_acceptor_state(kFar, {.promised = Incarnation(2), .complete_below = Incarnation(2)});
  commit();
  reopen_in_a_new_segment();
  EXPECT_TRUE(log->was_drained(kFar));
  EXPECT_FALSE(log->was_drained(kNear));

  renumber(3);
  reopen();
  EXPECT_FALSE(log->was_drained(kFar));
}

TEST_F(RenumberingTest, TheWayBackNeedsResumeAfterToo) {
  renumber(2);
  reopen();
  fill(kNear, 4);
  renumber(1);
  expect_refusal("has delivered seq 4");
  options.resume_after[kNear] = Seq(4);
  reopen();
}

TEST_F(RenumberingTest, AnEarlierCleanStopProvesNothing) {
  mark_clean_stop();
  renumber(2);
  options.resume_after[kFar] = Seq(4);
  reopen();
  EXPECT_FALSE(log->was_drained(kFar));
}

TEST_F(RenumberingTest, AControllerThatHasLedMustStopCleanlyToGoBack) {
  mark_clean_stop();
  renumber(2);
  reopen();
  const Header closing = header_after(kFar, entry(kFar, 3).get(), Incarnation(2));
  log->append(Entry::seal(closing, {}, options.cluster, NoSigner()));
  commit();
  renumber(1);
  expect_refusal("did not stop cleanly");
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
  options.resume_after[kNear] = Seq(1);
  reopen();
  EXPECT_TRUE(holds(kNear, 3));
  options.epoch = 3;
  expect_refusal("the log is of epoch 2");
}

}  // namespace
}  // namespace toruscast
