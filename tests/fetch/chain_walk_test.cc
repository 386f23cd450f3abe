#include "fetch/chain_walk.h"

#include <gtest/gtest.h>

#include "tests/wire/sample_entries.h"

namespace toruscast {
namespace {

class ChainWalkTest : public testing::Test {
 protected:
  ChainWalkTest() {
    for (int index = 1; index <= 5; ++index) entries.push_back(stream.next(1000));
  }
  ChainWalk walked_down_to(size_t lowest) const {
    ChainWalk walk(entries[5]);
    for (size_t index = 4; index >= lowest; --index) walk.add(entries[index]);
    return walk;
  }

  SampleStream stream;
  std::vector<EntryPtr> entries{nullptr};  // by index
};

TEST_F(ChainWalkTest, TakesEachEntryOnlyInItsTurn) {
  ChainWalk walk(entries[5]->id());
  for (size_t wanted = 5; wanted >= 1; --wanted) {
    EXPECT_FALSE(walk.has_reached(Index(wanted)));
    for (size_t offered = 1; offered <= 5; ++offered)
      EXPECT_EQ(walk.verify(entries[offered]->bytes()) != nullptr, offered == wanted);
    walk.add(entries[wanted]);
    EXPECT_TRUE(walk.has_reached(Index(wanted)));
  }
  for (size_t index = 0; index <= 5; ++index) EXPECT_EQ(walk.find(Index(index)), entries[index]);
  EXPECT_FALSE(walk.find(Index(6)));
}

TEST_F(ChainWalkTest, RefusesARivalThatTheSameKeyHasSigned) {
  stream.last = entries[3];
  EXPECT_FALSE(ChainWalk(entries[5]).verify(stream.next(1000)->bytes()));
}

TEST_F(ChainWalkTest, RefusesAnEntryWithAnyByteChangedOrCutOff) {
  const ChainWalk walk(entries[5]);
  const ByteSpan whole = entries[4]->bytes();
  for (size_t place = 0; place < whole.size(); ++place) {
    Bytes changed(whole.begin(), whole.end());
    changed[place] ^= 1;
    EXPECT_FALSE(walk.verify(changed)) << place;
    EXPECT_FALSE(walk.verify(whole.first(place))) << place;
  }
}

TEST_F(ChainWalkTest, StopsWhereTheDigestsConnectAndTheSeqsDoNot) {
  Header header = header_after(entries[5]->source(), entries[5].get(), Incarnation(1));
  ++header.first_seq;
  const ChainWalk walk(Entry::seal(header, {}, stream.cluster, *stream.signer));
  ASSERT_EQ(walk.wanted(), entries[5]->id());
  EXPECT_FALSE(walk.verify(entries[5]->bytes()));
}

TEST_F(ChainWalkTest, WithDigestsAloneItFetchesTheLowestAgainOnTheWayUp) {
  ChainWalk walk(entries[5]->id());
  for (size_t index = 5; index >= 2; --index) walk.pass(*entries[index], /*max_links=*/3);
  EXPECT_EQ(walk.bytes(), 0u);
  for (size_t index = 2; index <= 4; ++index) {
    EXPECT_TRUE(walk.verify(entries[index]->bytes(), Index(index)));
    EXPECT_FALSE(walk.verify(entries[index + 1]->bytes(), Index(index)));
    walk.drop_below(Index(index + 1));
  }
  EXPECT_TRUE(walk.empty());
}

TEST_F(ChainWalkTest, WantsAgainWhatItHasForgottenButNotWhatWasUsed) {
  ChainWalk forgetting = walked_down_to(2);
  forgetting.drop_below(Index(4));
  EXPECT_TRUE(forgetting.verify(entries[3]->bytes()));
  EXPECT_EQ(forgetting.bytes(), entries[4]->bytes().size() + entries[5]->bytes().size());

  ChainWalk using_up = walked_down_to(2);
  using_up.drop_lowest();
  EXPECT_TRUE(using_up.has_reached(Index(2)));
  EXPECT_EQ(using_up.find(Index(3)), entries[3]);
}

}  // namespace
}  // namespace toruscast
