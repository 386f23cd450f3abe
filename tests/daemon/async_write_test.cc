#include "daemon/async_write.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

namespace toruscast {
namespace {

class AsyncWriteTest : public testing::Test {
 protected:
  EventLoop loop;
  AsyncWrite write{loop};
  Fd file{::memfd_create("segment", MFD_ALLOW_SEALING)};
  const Bytes bytes = Bytes(2 * kBlockBytes, 7);
};

TEST_F(AsyncWriteTest, WritesAtItsOffsetAndWakesTheLoopFromARest) {
  ASSERT_TRUE(write.start({file.get(), kBlockBytes, bytes}));
  EXPECT_TRUE(loop.poll_urgent(10s) && write.done());
  EXPECT_EQ(write.collect(), true);
  Bytes found(bytes.size());
  ASSERT_EQ(::pread(file.get(), found.data(), found.size(), kBlockBytes), std::ssize(found));
  EXPECT_EQ(found, bytes);
}

TEST_F(AsyncWriteTest, WaitsForTheNextTurnIfItIsNotUrgent) {
  write.set_urgent(false);
  ASSERT_TRUE(write.start({file.get(), 0, bytes}));
  EXPECT_EQ(loop.poll_urgent(10ms), 0);
  loop.poll(Time::max());
  EXPECT_TRUE(write.done());
  EXPECT_EQ(write.collect(), true);
}

TEST_F(AsyncWriteTest, TellsAShortWriteAndAFailedOneFromASuccess) {
  ASSERT_EQ(::ftruncate(file.get(), kBlockBytes), 0);
  ASSERT_EQ(::fcntl(file.get(), F_ADD_SEALS, F_SEAL_GROW), 0);
  ASSERT_TRUE(write.start({file.get(), 0, bytes}));
  EXPECT_NE(write.collect(), true);
  ASSERT_TRUE(write.start({file.get(), kBlockBytes, bytes}));
  EXPECT_FALSE(write.collect().has_value());
}

TEST_F(AsyncWriteTest, IsNotUsedAgainOnceTheKernelHasRefused) {
  EXPECT_FALSE(write.start({-1, 0, bytes}));
  EXPECT_FALSE(write.is_available());
}

}  // namespace
}  // namespace toruscast
