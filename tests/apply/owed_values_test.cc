#include "apply/owed_values.h"

#include <gtest/gtest.h>

namespace toruscast::cli {
namespace {

constexpr Digest kTable{1};

bool has_no_turn(const Digest& /*slot*/) { return false; }

// The subscription tells of 5 only after a listing has, and of 8 before one has.
TEST(OwedValues, AListedChangeDoesNotPayForALaterOneOfItsKey) {
  OwedValues owed;
  owed.note_listed(Seq(5));
  owed.begin_turn(kTable);
  owed.add(kTable, Seq(5));
  owed.add(kTable, Seq(8));
  owed.end_turn(/*is_still_owed=*/false);
  owed.drop_unless(has_no_turn);
  EXPECT_LE(owed.first(), Seq(8));

  owed.note_listed(Seq(8));
  owed.drop_unless(has_no_turn);
  EXPECT_EQ(owed.first(), OwedValues::kNone);
}

TEST(OwedValues, ATurnThatHandsNothingOverKeepsAllItsChanges) {
  OwedValues owed;
  owed.note_listed(Seq(5));
  owed.add(kTable, Seq(5));
  owed.add(kTable, Seq(8));
  owed.begin_turn(kTable);
  owed.end_turn(/*is_still_owed=*/true);
  owed.drop_unless(has_no_turn);
  EXPECT_EQ(owed.first(), Seq(5));
}

}  // namespace
}  // namespace toruscast::cli
