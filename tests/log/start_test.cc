// What a start reads, and what it leaves behind.
#include <set>

#include "log/payloads.h"
#include "tests/log/fixture.h"

namespace toruscast {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

using NodeKeyTest = LogTest;

TEST_F(NodeKeyTest, ANewOneVoidsMarksAndNotesAndKeepsPromisesAndLocks) {
  const AcceptorState marked{.promised = Incarnation(3), .complete_below = Incarnation(3)};
  for (const bool is_in_checkpoint : {false, true}) {
    log->set_acceptor_state(kNear, marked);
    log->stage({entry(kNear, 1), /*vouched=*/true});
    log->set_certified(kNear, entry(kNear, 1)->id());
    commit();
    is_in_checkpoint ? reopen_in_a_new_segment() : reopen();
    ASSERT_EQ(log->acceptor_state(kNear), marked);
    ASSERT_EQ(log->certified(kNear), entry(kNear, 1)->id());
    ++options.node_key_tag;
    for (int start = 0; start < 2; ++start) {
      reopen();
      EXPECT_EQ(log->acceptor_state(kNear), AcceptorState{.promised = Incarnation(3)});
      EXPECT_EQ(log->certified(kNear), EntryId());
      EXPECT_EQ(log->staged(kNear).size(), 1);
    }
  }
}

class QuickStartTest : public LogTest {
 protected:
  static constexpr uint64_t kEntries = 400;
  static constexpr uint64_t kSegmentBytes = 256 * KiB;

  // Some thirty segments. The newest entry of kNear is in the first.
  QuickStartTest() {
    options.limits = {.segment_bytes = kSegmentBytes, .scanned_bytes = kSegmentBytes / 2};
    data_bytes = 20'000;
    reopen();
    log->set_acceptor_state(kNear, {Incarnation(3)});
    fill(kNear, 2);
    log->stage({entry(kNear, 3), true});
    fill(kFar, kEntries);
  }

  uint64_t bytes_to_start() {
    const uint64_t before = disk.bytes_read();
    reopen();
    return disk.bytes_read() - before;
  }
  void expect_whole() {
    EXPECT_EQ(log->acceptor_state(kNear), AcceptorState{Incarnation(3)});
    EXPECT_EQ(log->staged(kNear).size(), 1u);
    EXPECT_THAT(subscribe(kNear), ElementsAre(1, 2));
    EXPECT_EQ(subscribe(kFar).size(), kEntries);
  }
  SegmentHeader header_of(const std::string& name) { return *decode_header(contents(name)); }
};

TEST_F(QuickStartTest, ReadsOnlyTheEndOfTheLog) {
  EXPECT_LT(bytes_to_start(), 5 * kSegmentBytes);
  EXPECT_GT(log->disk_bytes(), 30 * kSegmentBytes);
  EXPECT_THAT(log->findings(), IsEmpty());
  EXPECT_EQ(log->committed_bytes(), 0u);
  expect_whole();
}

TEST_F(QuickStartTest, ScansOnlyTheSegmentWhoseSummaryIsDamaged) {
  reopen();  // from now on, every start finds the same last segments
  const uint64_t usual = bytes_to_start();
  const std::string name = segments()[10];
  disk.flip_bit(name, (header_of(name).summary_offset + kRecordFrameBytes) * 8);
  const uint64_t bytes = bytes_to_start();
  EXPECT_GT(bytes, usual + kSegmentBytes / 2);
  EXPECT_LT(bytes, usual + 2 * kSegmentBytes);
  expect_whole();
}

TEST_F(QuickStartTest, ShowsTheNewestEntryOfEachSourceAndAllThatIsToBeKept) {
  options.keep_from = [](Source source) { return Index(source == kFar ? kEntries : UINT64_MAX); };
  reopen();
  fill(kFar, 2 * kEntries);
  std::map<Source, std::set<Index>> shown;
  options.on_entry = [&](const Entry& entry) { shown[entry.source()].insert(entry.index()); };
  reopen();
  EXPECT_THAT(shown[kNear], ElementsAre(Index(2)));
  EXPECT_EQ(std::distance(shown[kFar].find(Index(kEntries)), shown[kFar].end()), kEntries + 1);
  EXPECT_FALSE(shown[kFar].contains(Index(kEntries / 2)));
}

TEST_F(QuickStartTest, OwnsUpToANewestEntryThatRottedInAnOldSegment) {
  rot(entry(kNear, 2));
  reopen();
  EXPECT_TRUE(log->acceptor_state(kNear).forgot);
  EXPECT_TRUE(same(log->newest(kNear), entry(kNear, 1)));
}

TEST_F(QuickStartTest, NoticesAnOldSegmentThatIsMissingOrCutShort) {
  disk.lose_file(segments()[20]);
  ASSERT_TRUE((*disk.open(segments()[10]))->resize(kSegmentBytes / 2));
  reopen();
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("damaged"), HasSubstr("missing")));
  EXPECT_EQ(log->holes(kFar).size(), 2u);
  fill(kFar, kEntries);
  expect_whole();
}

TEST_F(QuickStartTest, GoesBackASegmentIfBothCheckpointsOfTheLastAreDamaged) {
  options.limits.scanned_bytes = 0;
  reopen();
  reopen_in_a_new_segment();
  stop_cleanly();
  const std::string name = segments().back();
  const SegmentHeader header = header_of(name);
  ASSERT_EQ(header.scan_from, header.number);
  disk.flip_bit(name, (header.summary_offset + header.summary_bytes + kRecordFrameBytes) * 8);
  disk.flip_bit(name, (2 * kBlockBytes + kRecordFrameBytes) * 8);
  reopen();
  EXPECT_EQ(log->acceptor_state(kNear), (AcceptorState{Incarnation(3), 0, true}));
}

using RestartTest = LogTest;

TEST_F(RestartTest, ACrashLoopFillsSegmentsAndDoesNotLeaveOneEachTime) {
  options.limits.segment_bytes = 1 * MiB;
  for (uint64_t index = 1; index <= 200; ++index) {
    disk.crash();
    reopen();
    fill(kFar, index);
  }
  EXPECT_LE(segments().size(), 5u);
  EXPECT_THAT(log->findings(), IsEmpty());
  EXPECT_EQ(subscribe(kFar).size(), 200u);
}

TEST_F(RestartTest, RotInTheLastGroupBeforeARestartIsNotTakenForATornWrite) {
  fill(kFar, 2);
  reopen();
  rot(entry(kFar, 2));
  reopen();
  EXPECT_THAT(log->findings(), Contains(HasSubstr("damaged")));
}

// The power failed when only the second block of a group was on disk. A record begins right there.
TEST_F(RestartTest, WhatATornWriteLeftBehindNeverComesBack) {
  const uint64_t start = contents(segments().back()).size();
  const size_t overhead = decided_record(entry_after(kFar, nullptr, 1, 1000)).size() - 1000;
  log->append(entry_after(kFar, nullptr, 1, kBlockBytes - overhead));
  log->set_acceptor_state(kNear, {Incarnation(7)});
  commit();
  zero_block(segments().back(), start / kBlockBytes);
  for (int starts = 0; starts < 2; ++starts) {
    reopen();
    EXPECT_EQ(log->acceptor_state(kNear), AcceptorState());
  }
}

}  // namespace
}  // namespace toruscast
