#include "lab/run/floor_log.h"

#include <gtest/gtest.h>

#include "lab/load/payloads.h"

namespace toruscast::lab {
namespace {

// Each record fills 15 blocks, so a ring of 4 MiB holds 68 and has four blocks left over.
TEST(FloorLog, ARingHoldsTheNewestCommitsAndComparesThem) {
  const std::vector<Planned> messages(200, {.bytes = 60'000});
  Bytes pool(FloorLog::kPoolBytes);
  Payloads().fill(0, pool);
  const Path file = testing::TempDir() + fmt::format("toruscast-floor-{}.log", ::getpid());
  FloorLog log(messages, pool);
  ASSERT_TRUE(log.create(file, 4 * MiB));
  for (size_t i = 0; i < messages.size(); ++i) {
    const bool spoilt = i == 131 || i == 132;  // the last to be overwritten, and the first to stay
    EXPECT_TRUE(log.add(i, log.payload(spoilt ? 0 : i)) && log.commit());
  }
  EXPECT_EQ(std::filesystem::file_size(file), 4 * MiB);
  const Result<FloorLog::Found> found = log.read_back();
  std::filesystem::remove(file);
  ASSERT_TRUE(found);
  EXPECT_EQ(found->exact, 67);
  EXPECT_EQ(found->wrong, 1);
}

}  // namespace
}  // namespace toruscast::lab
