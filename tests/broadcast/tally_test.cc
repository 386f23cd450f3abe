#include "broadcast/tally.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "broadcast/child_progress.h"
#include "tests/wire/sample_entries.h"

namespace toruscast {
namespace {

using Verdict = Tally::Verdict;

struct TallyTest : testing::Test {
  static constexpr size_t kLaneBytes = 10 * KiB;

  Copy copy(const EntryPtr& entry, uint8_t tree) {
    return {entry->source(), entry->index(), entry->digest(),
            static_cast<uint32_t>(entry->bytes().size()), coder.cut(*entry, Tree{tree}, scratch)};
  }
  void say(const EntryPtr& entry, std::initializer_list<uint8_t> trees) {
    for (uint8_t tree : trees) tally.add(Tree{tree}, copy(entry, tree), coder);
  }
  Verdict invent(uint8_t tree, uint64_t index, uint32_t entry_bytes) {
    const Bytes shard(coder.shard_bytes(entry_bytes), static_cast<uint8_t>(++inventions));
    return tally.add(Tree{tree}, {Source{7}, Index{index}, Digest{}, entry_bytes, shard}, coder);
  }
  std::optional<Digest> decision() {
    const EntryPtr entry = tally.majority_entry(coder);
    return entry ? std::optional(entry->digest()) : std::nullopt;
  }

  ErasureCoder coder{6};
  ShardPool pool;
  Tally tally{6, kLaneBytes, Index{1}, pool};
  Bytes scratch;
  unsigned inventions = 0;
  EntryPtr truth = SampleStream().next(1000);
  EntryPtr forgery = SampleStream().next(1001);
};

TEST_F(TallyTest, ThreeTreesAreNoMajorityHoweverOftenTheySpeak) {
  say(truth, {0, 1, 2, 2, 1, 0});
  EXPECT_FALSE(decision());
  say(truth, {5});
  EXPECT_EQ(decision(), truth->digest());
}

TEST_F(TallyTest, FourTreesOutvoteTwoLiars) {
  say(forgery, {0, 3});
  say(truth, {1, 2, 4, 5});
  EXPECT_EQ(decision(), truth->digest());
}

TEST_F(TallyTest, ThreeAgainstThreeStaysUndecidedUntilALiarIsRepaired) {
  say(forgery, {0, 1, 2});
  say(truth, {3, 4, 5});
  EXPECT_FALSE(decision());
  say(truth, {1});
  EXPECT_EQ(decision(), truth->digest());
}

TEST_F(TallyTest, TheTrueDigestOverFalseBytesIsNoVote) {
  Copy altered = copy(truth, 0);
  Bytes shard(altered.shard.begin(), altered.shard.end());
  shard[200] ^= 1;
  altered.shard = shard;
  tally.add(Tree{0}, altered, coder);
  say(truth, {1, 2, 3});
  EXPECT_FALSE(decision());
  say(truth, {4});
  EXPECT_EQ(decision(), truth->digest());
}

TEST_F(TallyTest, ASprayFillsOnlyItsOwnLane) {
  say(truth, {1, 2, 3});
  const size_t honest_bytes = tally.bytes();
  for (uint64_t index = 100'000; index > 0; --index) invent(0, index, 3000);
  EXPECT_LE(tally.bytes(), honest_bytes + kLaneBytes);
  EXPECT_EQ(invent(0, 1 + kWindowEntries, 1), Verdict::kRefused);
  say(truth, {4});
  EXPECT_EQ(decision(), truth->digest());
}

// The smallest votes cost the most beside their shards, and so does a tally that has been fuller.
TEST_F(TallyTest, TakesNoMoreMemoryThanItsLanesAreChargedFor) {
  constexpr size_t kKeptByMalloc = 16 * KiB;  // freed blocks that it still counts as in use
  std::vector<ShardPool::Handle> pins(ShardPool::kBlocks);  // so that every shard is on the heap
  for (auto& pin : pins) pin = pool.keep(Bytes(ShardPool::kBlockBytes - sizeof(void*)));
  const size_t before = mallinfo2().uordblks + mallinfo2().hblkhd;
  const auto taken = [&] { return mallinfo2().uordblks + mallinfo2().hblkhd - before; };
  tally.set_lane_bytes(kMaxLaneBytes);
  for (uint8_t tree = 0; tree < 6; ++tree) {
    for (uint64_t index = 1; index <= kWindowEntries; ++index) invent(tree, index, 1);
  }
  ASSERT_EQ(tally.open_tallies(), kWindowEntries);
  for (; !tally.empty(); tally.advance(tally.next() + 1)) {
    ASSERT_LE(taken(), tally.bytes() + Tally::kFixedBytes + kKeptByMalloc) << tally.next().value;
  }
}

// The parent never hears that the child dropped a copy. It has to know.
TEST_F(TallyTest, AChildHoldsWhateverItsParentBelievesItHolds) {
  std::mt19937 random(1);
  ChildProgress child;
  child.move_window({Source{7}, Index{1}, kLaneBytes});
  size_t rewinds = 0;
  for (int step = 0; step < 20'000; ++step) {
    const uint32_t entry_bytes = 1 + random() % (random() % 8 == 0 ? kLaneBytes * 2 : 2000);
    const Index before = child.cursor();
    const Index index = std::min(before, tally.next() + random() % 200);
    if (index < before || child.has_room_for(coder.shard_bytes(entry_bytes))) {
      ASSERT_NE(invent(0, index.value, entry_bytes), Verdict::kRefused)
          << "an honest parent is blamed";
      child.sent(index, coder.shard_bytes(entry_bytes));
      rewinds += child.cursor() < before;
    }
    if (random() % 16 == 0 && tally.next() < child.cursor()) tally.advance(tally.next() + 1);
    if (random() % 8 == 0) child.move_window({Source{7}, tally.next(), kLaneBytes});
    for (Index held = tally.next(); held < child.cursor(); ++held) {
      ASSERT_NE(tally.find(Tree{0}, held), nullptr) << step;
    }
  }
  EXPECT_GT(rewinds, 0u);
}

}  // namespace
}  // namespace toruscast
