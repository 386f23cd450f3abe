#include "rollout/record.h"

#include <gmock/gmock.h>

namespace toruscast::rollout {
namespace {

class RecordTest : public testing::Test {
 protected:
  // Returns the seq that it was kept as, if it was.
  uint64_t roll_out(bool is_kept, uint64_t bytes = 100) {
    const Copy copy{record.free_copy_number(), ++seq};
    EXPECT_TRUE(stored.emplace(copy.number).second) << "it has overwritten a copy";
    record.trial = {.id = seq.value, .phase = Trial::kOpen, .value = copy};
    record.candidate = {.seq = seq, .bytes = bytes};
    if (!is_kept) stored.erase(copy.number);
    for (const Copy dropped : record.close(is_kept ? ++seq : Seq(), std::string(1000, 'x')))
      stored.erase(dropped.number);
    record = Record::decode(record.encode()).value();
    return seq.value;
  }

  std::vector<uint64_t> restorable() const {
    std::vector<uint64_t> seqs;
    for (const Revision& each : record.revisions) {
      if (each.copy) seqs.push_back(each.seq.value);
    }
    EXPECT_EQ(seqs.size(), stored.size());
    return seqs;
  }

  Record record;
  Seq seq;
  std::set<uint8_t> stored;
};

TEST_F(RecordTest, TheLastFiveKeptValuesOutlastAnyNumberOfFailures) {
  std::vector<uint64_t> kept;
  while (kept.size() < 30) kept.push_back(roll_out(true));
  for (int i = 0; i < 100; ++i) roll_out(false);
  EXPECT_EQ(restorable(), std::vector(kept.end() - 5, kept.end()));
  EXPECT_EQ(record.revisions.size(), Record::kMaxRevisions);
  EXPECT_LT(record.encode().size(), 4 * KiB);
}

TEST_F(RecordTest, OfHugeValuesTwoStay) {
  roll_out(true, 1024 * MiB);
  const uint64_t previous = roll_out(true, 1024 * MiB);
  const uint64_t current = roll_out(true, 1024 * MiB);
  EXPECT_THAT(restorable(), testing::ElementsAre(previous, current));
}

TEST_F(RecordTest, APartOrAnotherFormatIsNoRecord) {
  roll_out(true);
  std::string bytes = record.encode();
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(Record::decode(bytes.substr(0, size))) << size;
  ++bytes[0];
  EXPECT_FALSE(Record::decode(bytes));
}

}  // namespace
}  // namespace toruscast::rollout
