#include "base/working_set.h"

#include <gmock/gmock.h>

#include <array>

namespace toruscast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(WorkingSet, HasEachLineThatAnObjectOverlapsAndSharesOneBetweenNeighbours) {
  alignas(kCacheLineBytes) const std::array<char, 4 * kCacheLineBytes> memory{};
  const auto first = reinterpret_cast<uintptr_t>(memory.data());
  WorkingSet set;
  set.add(&memory[kCacheLineBytes - 1], 2);
  set.add(&memory[kCacheLineBytes + 1], 2 * kCacheLineBytes - 1);
  EXPECT_THAT(set.lines(),
              ElementsAre(first, first + kCacheLineBytes, first + 2 * kCacheLineBytes));
}

TEST(WorkingSet, TakesNothingForANullPointerOrAnEmptyVector) {
  WorkingSet set;
  set.add_all(std::unique_ptr<int>(), std::vector<int>());
  EXPECT_THAT(set.lines(), IsEmpty());
}

// A block of this size is unmapped when it is freed, so a read of it would fault.
TEST(WorkingSet, MayOutlastItsObjects) {
  WorkingSet set;
  set.add(std::vector<char>(size_t{64} << 20).data(), 16 * kCacheLineBytes);
  set.prefetch();
  EXPECT_GE(set.lines().size(), 16);
}

}  // namespace
}  // namespace toruscast
