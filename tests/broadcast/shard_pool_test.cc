#include "broadcast/shard_pool.h"

#include <gtest/gtest.h>

#include <random>

namespace toruscast {
namespace {

TEST(ShardPool, UsesTheSameMemoryAgainOnceItsShardsAreDropped) {
  ShardPool pool;
  const Bytes shard(5000, 1);
  const uint8_t* first = pool.keep(shard).get();
  for (int i = 0; i < 100; ++i) ASSERT_EQ(pool.keep(shard).get(), first);
}

TEST(ShardPool, KeepsEveryShardWholeInWhateverOrderOthersComeAndGo) {
  ShardPool pool;
  std::mt19937 random(1);
  // Together these are several times what the blocks hold.
  std::vector<std::pair<Bytes, ShardPool::Handle>> held(100);
  for (int step = 0; step < 20'000; ++step) {
    auto& [bytes, handle] = held[random() % held.size()];
    ASSERT_TRUE(same_bytes(bytes, {handle.get(), bytes.size()})) << step;
    bytes.assign(random() % (ShardPool::kBlockBytes + KiB), static_cast<uint8_t>(step));
    handle = pool.keep(bytes);
  }
}

}  // namespace
}  // namespace toruscast
