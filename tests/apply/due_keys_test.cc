#include <gtest/gtest.h>

#include "apply/due_keys.h"

namespace toruscast::cli::due_keys_test {
namespace {

constexpr Time kNow = Time() + 1h;

Digest key(size_t number) { return {uint8_t(number), uint8_t(number >> 8)}; }

DueKeys table_of(size_t keys) {
  DueKeys due;
  for (size_t number = 0; number < keys; ++number) due.note_change(key(number), kNow);
  return due;
}

TEST(DueKeys, AFewGoInTheirOrderAndAChangeDoesNotCostThePlace) {
  DueKeys due = table_of(DueKeys::kFew);
  due.note_change(key(0), kNow + 1s);
  for (size_t number = 0; number < DueKeys::kFew; ++number) EXPECT_EQ(due.take_next(), key(number));
  EXPECT_EQ(due.first_due_at(), Time::max());
}

TEST(DueKeys, ANewOrChangedKeyHasOneOfTheNextTwoTurns) {
  DueKeys due = table_of(10000);
  for (const size_t changed : {20000, 5000, 20001}) {
    due.note_change(key(changed), kNow + 1s);
    EXPECT_TRUE(due.take_next() == key(changed) || due.take_next() == key(changed));
  }
}

TEST(DueKeys, TheUpcomingKeysAreThoseThatAreTakenNextAndAreDue) {
  for (const size_t keys : {size_t{3}, DueKeys::kFew + 3, size_t{1000}}) {
    DueKeys due = table_of(keys);
    due.put_off(key(20000), kNow + 1s);
    const std::vector<Digest> upcoming = due.upcoming(7, kNow);
    EXPECT_EQ(upcoming.size(), std::min<size_t>(keys, 7));
    for (const Digest& slot : upcoming) EXPECT_EQ(due.take_next(), slot);
  }
}

TEST(DueKeys, AKeyThatChangesAllTheTimeDoesNotStopTheTable) {
  DueKeys due = table_of(1000);
  for (size_t turn = 0; turn < 2000; ++turn) {
    due.note_change(key(20000), kNow + 1s);
    due.take_next();
  }
  EXPECT_LE(due.size(), 1);
}

TEST(DueKeys, AKeyThatIsPutOffWaitsUnlessItChanges) {
  DueKeys due = table_of(1000);
  due.put_off(key(999), kNow + 1s);
  for (size_t turn = 0; turn < 999; ++turn) EXPECT_NE(due.take_next(), key(999));
  EXPECT_EQ(due.first_due_at(), kNow + 1s);
  due.note_change(key(999), kNow);
  EXPECT_EQ(due.first_due_at(), kNow);
}

}  // namespace
}  // namespace toruscast::cli::due_keys_test
