// An entry that was staged is not written again when it is decided.
#include "log/payloads.h"
#include "tests/log/fixture.h"

namespace toruscast {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ReferenceTest : public LogTest {
 protected:
  void stage_and_decide(uint64_t index) {
    log->stage({entry(kNear, index), true});
    commit();
    fill(kNear, index);
  }
  void rot_reference(uint64_t index) {
    const auto [name, bytes_at] = locate(entry(kNear, index)->bytes());
    const uint32_t offset = bytes_at - kRecordFrameBytes - sizeof(bool);
    disk.flip_bit(name, 8 * locate(reference_record({kNear, Index(index), offset}).fields).second);
  }
  void expect_a_hole_at_two_that_can_be_filled() {
    reopen();
    EXPECT_THAT(log->findings(), Contains(HasSubstr("damaged")));
    EXPECT_TRUE(log->has_holes() && log->acceptor_state(kNear).forgot);
    EXPECT_THAT(subscribe(kNear), ElementsAre(1));
    EXPECT_FALSE(log->read(kNear, Index(2)));
    fill(kNear, 3);
    reopen();
    EXPECT_THAT(subscribe(kNear), ElementsAre(1, 2, 3));
    EXPECT_TRUE(holds(kNear, 2));
  }
};

TEST_F(ReferenceTest, DecidingAStagedEntryCostsOneBlockEvenAfterARestart) {
  data_bytes = 10'000;
  log->stage({entry(kNear, 1), true});
  commit();
  for (uint64_t index : {1, 2}) {
    const uint64_t before = disk.used_bytes();
    fill(kNear, index);
    EXPECT_EQ(disk.used_bytes() - before, kBlockBytes);
    log->stage({entry(kNear, index + 1), true});
    commit();
    reopen();
  }
  int shown = 0;
  options.on_entry = [&](const Entry& each) { EXPECT_EQ(each.index(), Index(++shown)); };
  options.self = NodeId(8);  // what is decided is kept, whoever staged it
  reopen();
  EXPECT_EQ(shown, 2);
  EXPECT_THAT(subscribe(kNear), ElementsAre(1, 2));
}

TEST_F(ReferenceTest, RotInTheStagedRecordIsAHole) {
  for (uint64_t index : {1, 2, 3}) stage_and_decide(index);
  rot(entry(kNear, 2));
  expect_a_hole_at_two_that_can_be_filled();
}

TEST_F(ReferenceTest, RotInTheReferenceIsAHole) {
  for (uint64_t index : {1, 2, 3}) stage_and_decide(index);
  rot_reference(2);
  expect_a_hole_at_two_that_can_be_filled();
}

TEST_F(ReferenceTest, AnEntryThatWasStagedAndReplacedNeverFillsTheHole) {
  stage_and_decide(1);
  log->stage({entry_after(kNear, entry(kNear, 1), 1, 100, 'y'), true});
  for (uint64_t index : {2, 3}) stage_and_decide(index);
  rot(entry(kNear, 2));
  expect_a_hole_at_two_that_can_be_filled();
}

TEST_F(ReferenceTest, ATearInTheStagedRecordTakesItsReferenceAndIsNoDamage) {
  stage_and_decide(1);
  log->stage({entry(kNear, 2), true});
  fill(kNear, 2);
  rot(entry(kNear, 2));
  reopen();
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("torn")));
  EXPECT_EQ(log->next(kNear), Index(2));
  EXPECT_THAT(log->staged(kNear), IsEmpty());
  EXPECT_FALSE(log->acceptor_state(kNear).forgot);
}

TEST_F(ReferenceTest, ATornReferenceLeavesTheEntryStaged) {
  for (uint64_t index : {1, 2}) stage_and_decide(index);
  rot_reference(2);
  reopen();
  EXPECT_THAT(log->findings(), ElementsAre(HasSubstr("torn")));
  EXPECT_EQ(log->next(kNear), Index(2));
  EXPECT_EQ(log->staged(kNear).size(), 1u);
  EXPECT_FALSE(log->acceptor_state(kNear).forgot);
}

}  // namespace
}  // namespace toruscast
