#include "daemon/trace.h"

#include <gtest/gtest.h>

#include <fstream>
#include <set>

namespace toruscast {
namespace {

TEST(Trace, AFullFileKeepsTheNewestRecordsAndDoesNotGrow) {
  const std::filesystem::path file = testing::TempDir() + fmt::format("trace-{}", ::getpid());
  constexpr size_t kHeld = 2 * Trace::kBufferRecords, kAdded = 5 * Trace::kBufferRecords + 7;
  {
    const auto trace = Trace::open(file, 2).value();
    for (Index index(1); index.value <= kAdded; ++index) trace->add({.index = index});
  }
  EXPECT_EQ(std::filesystem::file_size(file), kHeld * sizeof(TraceRecord));
  std::ifstream in(file, std::ios::binary);
  std::set<uint64_t> held;
  for (TraceRecord record; in.read(reinterpret_cast<char*>(&record), sizeof record);) {
    held.insert(record.index.value);
  }
  std::filesystem::remove(file);
  ASSERT_EQ(held.size(), kHeld);
  EXPECT_EQ(*held.begin(), kAdded - kHeld + 1);
  EXPECT_EQ(*held.rbegin(), kAdded);
}

TEST(Trace, AFileThatCannotBeMadeIsAnError) {
  EXPECT_FALSE(Trace::open("/dev/null/trace").has_value());
}

}  // namespace
}  // namespace toruscast
