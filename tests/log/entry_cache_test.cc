#include "log/entry_cache.h"

#include "tests/log/fixture.h"

namespace toruscast {
namespace {

class EntryCacheTest : public testing::Test {
 protected:
  static constexpr size_t kRoom = kLogMemoryBytes;
  static constexpr uint32_t kSources = 8;

  // Each round adds one entry of each source, and the whole room holds about 30 rounds.
  void add_rounds(int rounds) {
    for (; rounds > 0; --rounds) {
      for (uint32_t source = 0; source < kSources; ++source) {
        EntryPtr& last = newest[source];
        last = entry_after(Source(source), last, 1, 31 * KiB);
        cache.add(last, {SegmentNumber(1), ++offset});
        cache.set_durable({SegmentNumber(1), offset + 1});
        cache.shrink_to(kRoom);
      }
    }
  }

  size_t held(uint32_t source) const {
    size_t count = 0;
    for (Index index(1); index <= newest[source]->index(); ++index)
      count += cache.find(Source(source), index) != nullptr;
    return count;
  }

  size_t bytes() const {
    size_t count = 0;
    for (uint32_t source = 0; source < kSources; ++source) count += held(source);
    return count * EntryCache::cost(*newest[0]);
  }

  EntryCache cache;
  std::array<EntryPtr, kSources> newest;
  uint32_t offset = 0;
};

TEST_F(EntryCacheTest, WantedEntriesOutlastTheOthersWithinTheSameRoom) {
  cache.want_from(Source(0), Index(11));
  add_rounds(120);
  EXPECT_EQ(held(0), 110u);
  EXPECT_LT(held(1), 30u);
  EXPECT_LE(bytes(), kRoom);

  cache.want_from(Source(0), Index(61));
  EXPECT_EQ(held(0), 60u);
  cache.want_from(Source(0), std::nullopt);
  add_rounds(30);
  EXPECT_NEAR(held(0), held(1), 1);
}

TEST_F(EntryCacheTest, ANeighbourThatHasStoppedDisplacesNeitherTheNewestNorWhatOthersWant) {
  cache.want_from(Source(0), Index(1));
  add_rounds(300);
  cache.want_from(Source(1), Index(301));
  add_rounds(60);
  EXPECT_EQ(held(1), 60u);
  EXPECT_GE((held(2) + 1) * kSources * EntryCache::cost(*newest[2]), EntryCache::kNewestBytes);
  EXPECT_LE(bytes(), kRoom);

  cache.shrink_to(0);
  EXPECT_EQ(bytes(), 0u);
}

}  // namespace
}  // namespace toruscast
