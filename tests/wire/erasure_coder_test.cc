#include "wire/erasure_coder.h"

#include <gtest/gtest.h>

#include "tests/wire/sample_entries.h"

namespace toruscast {
namespace {

// Rebuilds from the true shards of `honest`, while each other tree is silent or flips a bit.
EntryPtr rebuild(size_t trees, const Entry& entry, TreeSet honest, bool others_lie) {
  const ErasureCoder coder(trees);
  std::vector<Bytes> held(trees);
  Shards shards{};
  for (uint8_t tree = 0; tree < trees; ++tree) {
    Bytes scratch;
    const ByteSpan shard = coder.cut(entry, Tree{tree}, scratch);
    held[tree].assign(shard.begin(), shard.end());
    if (!honest[tree]) held[tree][tree] ^= 1;
    if (honest[tree] || others_lie) shards[tree] = held[tree];
  }
  const auto [rebuilt, proven] =
      coder.rebuild(entry.digest(), entry.bytes().size(), shards, honest & TreeSet(0b101));
  EXPECT_EQ(proven & ~honest, TreeSet());
  EXPECT_EQ(proven.count(), rebuilt ? trees / 2 + 1 : 0);
  return rebuilt;
}

TEST(ErasureCoder, EveryMajorityRebuildsTheEntryAndNoMinorityDoes) {
  SampleStream stream;
  for (size_t data_bytes : {0, 1, 2, 3, 4, 1000, 65536}) {
    const EntryPtr entry = stream.next(data_bytes);
    for (size_t trees = 1; trees <= kMaxLinks; ++trees) {
      for (unsigned long honest = 0; honest < 1ul << trees; ++honest) {
        if (data_bytes > 1000 && trees != 6) continue;
        for (bool others_lie : {false, true}) {
          const EntryPtr rebuilt = rebuild(trees, *entry, honest, others_lie);
          ASSERT_EQ(rebuilt != nullptr, TreeSet(honest).count() > trees / 2)
              << trees << " " << honest;
          ASSERT_TRUE(!rebuilt || same_bytes(rebuilt->bytes(), entry->bytes()));
        }
      }
    }
  }
}

// A relay that took such a shard for true would not heal it, and it could spoil another majority.
TEST(ErasureCoder, AShardWithFalsePaddingRebuildsTheEntryButIsNotProven) {
  const ErasureCoder coder(6);
  SampleStream stream;
  EntryPtr entry = stream.next(1000);
  if (entry->bytes().size() % 4 == 0) entry = stream.next(1001);
  Bytes scratch;
  Shards shards{};
  for (uint8_t tree = 0; tree < 4; ++tree) shards[tree] = coder.cut(*entry, Tree{tree}, scratch);
  Bytes last(shards[3].begin(), shards[3].end());
  last.back() ^= 1;
  shards[3] = last;

  const auto [rebuilt, proven] = coder.rebuild(entry->digest(), entry->bytes().size(), shards);
  EXPECT_NE(rebuilt, nullptr);
  EXPECT_FALSE(proven[3]);
}

}  // namespace
}  // namespace toruscast
