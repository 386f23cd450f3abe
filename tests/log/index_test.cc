// Logs that are long enough for their index to be paged.
#include "log/entry_index.h"
#include "tests/log/fixture.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

using testing::IsEmpty;

constexpr size_t kMostSlots =
    EntryIndex::kMaxUnpagedSlots + (EntryIndex::kMaxLoadedPages + 1) * EntryIndex::kMaxRunEntries;

// Entry n has the seqs 2n - 1 and 2n, and lies at offset n.
class PagedIndex : public testing::Test {
 protected:
  void add(uint32_t n) {
    index.add({kFar, Index(n), Seq(2 * n - 1), 2}, {SegmentNumber(1), n, 512});
    if (!index.needs_paging()) return;
    const size_t written = pages.size();
    index.page_out(EntryIndex::kMaxUnpagedSlots / 2, [&](Index first, ByteSpan slots) {
      pages.emplace_back(first, Bytes(slots.begin(), slots.end()));
      return Location{SegmentNumber(2), static_cast<uint32_t>(pages.size() - 1), 1};
    });
    for (uint32_t i = written; i < pages.size(); ++i) {
      index.note_durable(pages[i].first, {SegmentNumber(2), i, 1});
    }
  }
  void load(std::optional<Location> page) {
    if (!page) return;
    const auto& [first, slots] = pages[page->offset];
    ASSERT_TRUE(index.load({kFar, first, slots}, *page));
  }
  void expect_all(uint32_t first, uint32_t last) {
    for (uint32_t n = first; n <= last; ++n) {
      load(index.missing_page(Seq(2 * n)));
      ASSERT_EQ(index.find(Seq(2 * n - 1)), Index(n));
      ASSERT_EQ(index.find(Seq(2 * n)), Index(n));
      ASSERT_EQ(index.find(Index(n)).value().offset, n);
      ASSERT_LE(index.slots_in_memory(), kMostSlots);
    }
  }

  EntryIndex index;
  std::vector<std::pair<Index, Bytes>> pages;
};

TEST_F(PagedIndex, FindsEveryEntryWithFewSlotsInMemory) {
  for (uint32_t n = 1; n <= 50'000; ++n) add(n);
  expect_all(1, 50'000);
}

TEST_F(PagedIndex, AHoleThatIsFilledBackwardsTakesFewPages) {
  for (uint32_t n = 100 * EntryIndex::kMaxRunEntries; n > 0; --n) add(n);
  EXPECT_LT(pages.size(), 150u);
  expect_all(1, 100 * EntryIndex::kMaxRunEntries);
}

TEST_F(PagedIndex, TheFrontOfAPagedRunCanBeDropped) {
  for (uint32_t n = 1; n <= 3000; ++n) add(n);
  load(index.missing_page(Index(300)));
  index.drop_before(Index(300));
  EXPECT_EQ(index.first_held(Index(1)), Index(300));
  for (uint32_t n = 3001; n <= 6000; ++n) add(n);
  expect_all(300, 6000);
}

class IndexTest : public LogTest {
 protected:
  static constexpr uint64_t kEntries = 3000;

  IndexTest() {
    options.limits.segment_bytes = 256 * KiB;
    reopen();
    for (uint64_t index = 1; index <= kEntries; ++index) {
      log->append(entry(kFar, index));
      if (index % 50 == 0) commit();
    }
    stop_cleanly();
    reopen();
  }

  void expect_whole() {
    for (uint64_t index = 1; index <= kEntries; ++index) ASSERT_TRUE(holds(kFar, index)) << index;
    EXPECT_EQ(subscribe(kFar).size(), kEntries);
    EXPECT_EQ(log->damage_events(), 0u);
  }
  // A page begins with its source and its first index, which a decided record follows with a seq.
  void rot_first_page() {
    Bytes start;
    Writer{start}(kFar, Index(1), uint32_t{EntryIndex::kMaxRunEntries * EntryIndex::kSlotBytes});
    const auto [name, offset] = locate(start);
    ASSERT_FALSE(name.empty());
    disk.flip_bit(name, (offset + 100) * 8);
  }
};

TEST_F(IndexTest, AStartUsesThePagesThatItFinds) {
  EXPECT_THAT(log->findings(), IsEmpty());
  EXPECT_EQ(log->committed_bytes(), 0u);
  expect_whole();
  log = std::move(*Log::inspect(disk));
  expect_whole();
}

TEST_F(IndexTest, ADamagedPageLosesNoEntry) {
  rot_first_page();
  EXPECT_FALSE(holds(kFar, 1));
  EXPECT_THAT(subscribe(kFar), IsEmpty());
  EXPECT_GT(log->damage_events(), 0u);
  reopen();
  EXPECT_FALSE(log->has_holes());
  expect_whole();
}

TEST_F(IndexTest, ADamagedPageIsRebuiltWithNoRestart) {
  rot_first_page();
  EXPECT_FALSE(log->is_at_hand(kFar, Index(1)));
  commit();
  EXPECT_FALSE(log->has_holes());
  EXPECT_EQ(subscribe(kFar).size(), kEntries);
}

TEST_F(IndexTest, APageDoesNotHideADamagedEntry) {
  for (const uint64_t index : {100, 700, 1300, 1900}) rot(entry(kFar, index));
  reopen();
  EXPECT_EQ(log->holes(kFar).size(), 4u);
  EXPECT_GT(log->committed_bytes(), 0u);  // the pages that no longer fit are replaced
  fill(kFar, kEntries);
  expect_whole();
  reopen();
  expect_whole();
}

TEST_F(IndexTest, APageThatIsNotYetDurableIsNotRead) {
  for (uint64_t index = kEntries + 1; index <= 2 * kEntries; ++index) {
    log->append(entry(kFar, index));
  }
  EXPECT_EQ(subscribe(kFar).size(), kEntries);
  EXPECT_EQ(log->damage_events(), 0u);
  disk.crash();
  reopen();
  expect_whole();
}

}  // namespace
}  // namespace toruscast
