#include "log/paged_runs.h"

#include <gtest/gtest.h>

#include <random>

#include "log/entry_index.h"
#include "log/retention.h"

namespace toruscast {
namespace {

std::string describe(const std::optional<PlacedRun>& run) {
  if (!run) return "none";
  return fmt::format("{}+{} seqs {}+{} in {}, page {}:{}+{}", run->first, run->entries,
                     run->first_seq, run->messages, run->segment, run->page.segment,
                     run->page.offset, run->page.max_bytes);
}

// One run in `odds` has each of the features that a delta cannot hold.
std::vector<PlacedRun> random_runs(std::mt19937& random, size_t count, uint32_t odds) {
  const auto below = [&](uint32_t end) { return static_cast<uint32_t>(random() % end); };
  const auto seldom = [&](uint32_t end) { return below(odds) == 0 ? below(end) : 0; };
  std::vector<PlacedRun> runs;
  PlacedRun run{{Index(1), Seq(1)}, SegmentNumber(100'000)};
  while (runs.size() < count) {
    run.first = run.end() + seldom(5);
    run.first_seq = run.end_seq() + seldom(5);
    run.entries = 1 + below(256);
    run.messages = below(3) * run.entries + seldom(70'000);
    run.segment = run.segment + below(3) + seldom(300) - (1 + seldom(300));
    run.page = {run.segment + below(2) + seldom(9), below(1 << 30),
                32 + 8 * run.entries + seldom(9)};
    runs.push_back(run);
  }
  return runs;
}

void expect_same_answers(const PagedRuns& packed, const std::vector<PlacedRun>& plain, Index index,
                         Seq seq, SegmentNumber segment) {
  const auto first = [&](auto test) {
    const auto run = std::ranges::find_if(plain, test);
    return run == plain.end() ? "none" : describe(*run);
  };
  const auto last = [&](auto test) {
    const auto run = std::find_if(plain.rbegin(), plain.rend(), test);
    return run == plain.rend() ? "none" : describe(*run);
  };
  EXPECT_EQ(describe(packed.first_from(index)),
            first([=](auto& run) { return run.end() > index; }));
  EXPECT_EQ(describe(packed.first_from(seq)),
            first([=](auto& run) { return run.end_seq() > seq && run.messages > 0; }));
  EXPECT_EQ(describe(packed.last_before(index)),
            last([=](auto& run) { return run.end() <= index; }));
  EXPECT_EQ(describe(packed.last_before(segment)),
            last([=](auto& run) { return run.segment < segment; }));
  EXPECT_EQ(packed.highest(), plain.empty() ? Index() : plain.back().end() - 1);

  Index missing = index;
  std::string wanted, found;
  for (const PlacedRun& run : plain) {
    if (run.first <= missing) missing = std::max(missing, run.end());
    if (run.segment == segment || run.page.segment == segment) wanted += describe(run);
  }
  for (const PlacedRun& run : packed.touching(segment)) found += describe(run);
  EXPECT_EQ(found, wanted);
  EXPECT_EQ(packed.first_missing(index), missing);
}

TEST(PagedRuns, AnswerLikeAPlainList) {
  for (uint32_t seed = 0; seed < 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::vector<PlacedRun> runs = random_runs(random, 1000, seed % 2 ? 10 : 3000);
    if (seed % 3 == 1) std::ranges::reverse(runs);
    if (seed % 3 == 2) std::ranges::shuffle(runs, random);
    PagedRuns packed;
    std::vector<PlacedRun> plain;
    for (size_t i = 0; i < runs.size() && !HasFailure(); ++i) {
      packed.insert(runs[i]);
      plain.insert(std::ranges::upper_bound(plain, runs[i].first, {}, &PlacedRun::first), runs[i]);
      const PlacedRun& near = runs[random() % (i + 1)];
      const Index index = near.first + random() % 3 - 1;
      if (random() % 100 == 0) {
        const Index end = index + random() % 2000;
        packed.erase(index, end);
        std::erase_if(plain, [=](auto& run) { return run.end() > index && run.first < end; });
      }
      expect_same_answers(packed, plain, index, near.first_seq + random() % 3 - 1,
                          near.page.segment);
    }
  }
}

TEST(PagedRuns, TakeNineBytesEachWhetherTheyComeForwardsOrBackwards) {
  std::mt19937 random(1);
  std::vector<PlacedRun> runs = random_runs(random, 20'000, UINT32_MAX);
  for (int pass = 0; pass < 2; ++pass, std::ranges::reverse(runs)) {
    PagedRuns packed;
    for (const PlacedRun& run : runs) packed.insert(run);
    EXPECT_LE(packed.bytes_in_memory(), runs.size() * PagedRuns::kRunBytes);
  }
}

// One of 40 sources, at 3,000 entries a second in all and a segment every two seconds.
TEST(AnHourOfThePeak, TakesASourcesIndexLessThan32KiB) {
  EntryIndex index;
  uint64_t number = 0;
  for (SegmentNumber segment(1); segment <= SegmentNumber(1800); ++segment) {
    const Index first(number + 1);
    for (uint32_t offset = 0; offset < 150; ++offset) {
      ++number;
      index.add({Source(1), Index(number), Seq(number), 1}, {segment, offset, 512});
    }
    const Location page{segment + 1, 5000, 32 + 150 * EntryIndex::kSlotBytes};
    index.page_out(0, [&](Index, ByteSpan) { return page; });
    index.note_durable(first, page);
  }
  EXPECT_EQ(index.first_missing(Index(1)), Index(number + 1));
  EXPECT_LT(index.bytes_in_memory(), 32 * KiB);
}

TEST(AnHourOfThePeak, IsNotTrimmedForTheSakeOfTheIndex) {
  const Segments hour(1800, Segment{.bytes = 64 * MiB, .entries = 6000});
  EXPECT_EQ(Retention({.retain_bytes = 120 * 1024 * MiB}).surplus(hour, {}), 0u);
}

}  // namespace
}  // namespace toruscast
