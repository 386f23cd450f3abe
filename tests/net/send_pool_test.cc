// A channel whose large batches are written by other threads.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include "net/channel.h"
#include "tls_rig.h"

namespace toruscast {
namespace {

TEST(SendPool, StartsNoThreadForARelayInAStormButDoesForItsController) {
  SendPool pool;
  Time now = Time() + 1h;
  for (int turn = 0; turn < 5000; ++turn, now += 2ms) {
    for (int link = 0; link < 6; ++link) ASSERT_FALSE(pool.wants(105 * KiB, now));
  }
  EXPECT_EQ(pool.threads(), 0u);
  for (int turn = 0; turn < 500; ++turn, now += 1ms) {
    for (int link = 0; link < 6; ++link) ASSERT_TRUE(pool.wants(200 * KiB, now) || turn < 30);
  }
  EXPECT_EQ(pool.threads(), SendPool::kThreads);
  EXPECT_FALSE(pool.wants(KiB, now));
  EXPECT_FALSE(pool.wants(200 * KiB, now + 1s));
}

class PooledChannel : public testing::Test {
 protected:
  PooledChannel() {
    int ends[2];
    INVARIANT(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) == 0);
    sender_.emplace(
        loop_, *TlsContext::create(fresh_secret()), Fd(ends[0]), [](ByteSpan) {}, &pool_);
    receiver_.emplace(loop_, *TlsContext::create(fresh_secret()), Fd(ends[1]),
                      [this](ByteSpan frame) {
                        EXPECT_TRUE(same_bytes(frame, frame_number(received_))) << received_;
                        ++received_;
                      });
    sender_->call("test");
  }

  ByteSpan frame_number(size_t number) const {
    return ByteSpan(data_).subspan(number % 251, number * 7919 % kMaxFrameBytes);
  }

  // The sender queues all that it may, and the socket takes less than that at once.
  void turn(size_t frames) {
    while (sent_ < frames && sender_->is_open() && sender_->has_room()) {
      sender_->queue_bytes(frame_number(sent_++));
    }
    const Time now = std::chrono::steady_clock::now();
    ASSERT_LT(now, give_up_);
    batches_in_pool_ += sender_->flush(now) != Time::max();
    ASSERT_LT(sender_->queued_bytes(), Channel::kMaxQueuedBytes);
    receiver_->flush(now);
    loop_.poll(now + 100us);
  }

  const Bytes data_ = pattern(kMaxFrameBytes + 251);
  const Time give_up_ = std::chrono::steady_clock::now() + 60s;
  size_t sent_ = 0, received_ = 0, batches_in_pool_ = 0;
  EventLoop loop_;
  SendPool pool_{1, KiB};
  std::optional<Channel> sender_, receiver_;
};

TEST_F(PooledChannel, LosesAndReordersNothing) {
  while (received_ < 2000) ASSERT_NO_FATAL_FAILURE(turn(2000));
  EXPECT_GT(batches_in_pool_, 1u);
  while (sender_->bytes_sent() != receiver_->bytes_received()) ASSERT_NO_FATAL_FAILURE(turn(0));
}

TEST_F(PooledChannel, MayBeDestroyedWhileItsBatchIsInThePool) {
  while (batches_in_pool_ == 0) ASSERT_NO_FATAL_FAILURE(turn(SIZE_MAX));
  sender_.reset();
  while (receiver_->is_open()) {
    const Time now = std::chrono::steady_clock::now();
    ASSERT_LT(now, give_up_);
    receiver_->flush(now);
    loop_.poll(now + 1ms);
  }
  EXPECT_EQ(receiver_->failure(), "the other end closed the connection");
}

TEST_F(PooledChannel, NoticesThatTheOtherEndHasGone) {
  while (batches_in_pool_ == 0) ASSERT_NO_FATAL_FAILURE(turn(SIZE_MAX));
  receiver_->close("gone");
  while (sender_->is_open()) ASSERT_NO_FATAL_FAILURE(turn(SIZE_MAX));
}

}  // namespace
}  // namespace toruscast
