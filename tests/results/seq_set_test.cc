#include <gtest/gtest.h>

#include <random>
#include <set>

#include "results/seq_set.h"

namespace toruscast::results::seq_set_test {
namespace {

std::optional<SeqSet> decoded(ByteSpan bytes) {
  Reader in(bytes);
  return SeqSet::read(in);
}

Bytes encoded(const SeqSet& set) {
  Bytes bytes;
  Writer out(bytes);
  set.write(out);
  return bytes;
}

TEST(SeqSet, HoldsExactlyWhatAPlainSetDoesAlsoAfterItIsReadBack) {
  std::mt19937_64 random(1);
  for (const uint64_t range : {uint64_t{40}, uint64_t{3000}}) {
    SeqSet set;
    std::set<uint64_t> plain;
    for (int step = 0; step < 3000; ++step) {
      const uint64_t seq = random() % range;
      if (step == 2000) {
        set.erase_after(Seq(seq));
        plain.erase(plain.upper_bound(seq), plain.end());
      } else if (random() % 4 == 0) {
        set.erase(Seq(seq));
        plain.erase(seq);
      } else {
        set.insert(Seq(seq));
        plain.insert(seq);
      }
    }
    const SeqSet copy = decoded(encoded(set)).value_or(SeqSet());
    for (uint64_t seq = 0; seq <= range; ++seq) {
      ASSERT_EQ(set.contains(Seq(seq)), plain.contains(seq)) << seq;
      ASSERT_EQ(copy.contains(Seq(seq)), plain.contains(seq)) << seq;
    }
  }
}

TEST(SeqSet, TakesTheFarthestSeqs) {
  SeqSet set;
  for (const uint64_t seq : {uint64_t{1}, UINT64_MAX, UINT64_MAX - 1}) set.insert(Seq(seq));
  EXPECT_TRUE(set.contains(Seq(1)) && set.contains(Seq(UINT64_MAX)));
  EXPECT_FALSE(set.contains(Seq(UINT64_MAX - 2)));
  set.erase_after(Seq(1));
  EXPECT_TRUE(set.contains(Seq(1)) && !set.contains(Seq(UINT64_MAX)));
}

TEST(SeqSet, ARunTakesNoMoreThanOneSeqAndLoneOnesUnderThreeBytesEach) {
  SeqSet run;
  SeqSet lone;
  for (uint64_t seq = 1; seq <= 2000; ++seq) {
    run.insert(Seq(seq));
    lone.insert(Seq(seq * 1000));
  }
  EXPECT_LT(run.bytes(), 128);
  EXPECT_LT(lone.bytes(), 3 * 2000);
  EXPECT_LT(encoded(lone).size(), lone.bytes());
  lone.drop_lowest();
  EXPECT_TRUE(!lone.contains(Seq(1000)) && lone.contains(Seq(200'000)));
}

TEST(SeqSet, RefusesAnEncodingThatIsCutShort) {
  SeqSet set;
  for (uint64_t seq = 1; seq <= 400; ++seq) set.insert(Seq(seq * seq));
  const Bytes bytes = encoded(set);
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(decoded(ByteSpan(bytes).first(size))) << size;
}

}  // namespace
}  // namespace toruscast::results::seq_set_test
