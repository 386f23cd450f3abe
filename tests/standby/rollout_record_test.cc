#include "standby/rollout_record.h"

#include <gtest/gtest.h>

#include <map>

#include "wire/reserved_keys.h"

namespace toruscast::standby {
namespace {

using client::Version;
using rollout::Record;

Record carry(const Record& record, std::map<std::string, CopiedKey> keys) {
  return carry_over(record, "key", [&](std::string_view key) { return keys[std::string(key)]; });
}

Record on_trial() {
  return {.trial = {.id = 7, .phase = rollout::Trial::kOpen, .base = Seq(3), .value = {1, Seq(6)}},
          .candidate = {.seq = Seq(6)},
          .revisions = {{.seq = Seq(1), .status = Version::kWithdrawn},
                        {.seq = Seq(3), .copy = {0, Seq(5)}}}};
}

TEST(CarriedRecord, HasNoTrialAndNamesTheNewSeqs) {
  const Record carried = carry(on_trial(), {{"key", {Seq(3), Seq(10)}},
                                            {copy_key("key", 0), {Seq(5), Seq(11)}},
                                            {copy_key("key", 1), {Seq(6), Seq(12)}}});
  EXPECT_FALSE(carried.trial.is_open());
  ASSERT_EQ(carried.revisions.size(), 1);
  EXPECT_EQ(carried.revisions[0].seq, Seq(10));
  EXPECT_EQ(carried.revisions[0].copy.seq, Seq(11));
}

TEST(CarriedRecord, HasAValueThatWasKeptJustBeforeTheOwnerDied) {
  const Record carried = carry(on_trial(), {{copy_key("key", 0), {Seq(5), Seq(10)}},
                                            {copy_key("key", 1), {Seq(6), Seq(11)}},
                                            {"key", {Seq(9), Seq(12), /*was_kept=*/true}}});
  ASSERT_EQ(carried.revisions.size(), 2);
  EXPECT_EQ(carried.revisions[0].seq, Seq(10));
  EXPECT_EQ(carried.revisions[1].seq, Seq(12));
  EXPECT_EQ(carried.revisions[1].status, Version::kKept);
  EXPECT_EQ(carried.revisions[1].copy.seq, Seq(11));
  EXPECT_EQ(carried.last_replacement(), (rollout::Replacement{Seq(10), Seq(12)}));
}

}  // namespace
}  // namespace toruscast::standby
