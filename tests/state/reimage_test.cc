#include <gtest/gtest.h>

#include "state/courier.h"
#include "tests/state/rig.h"

namespace toruscast::state {
namespace {

TEST(Courier, GivesANeighbourAllOfALargeStateAtOnceButNotAgainAndAgain) {
  constexpr size_t kKeys = 3 * kStateBurstBytes / kMaxDataBytes / 2;
  Author author;
  Holder node;
  node.limits = {};
  node.open();
  const std::string data(kMaxDataBytes, 'x');
  for (size_t key = 0; key < kKeys; ++key)
    ASSERT_TRUE(node.deliver(author.publish("routes", std::to_string(key), data)));

  Void outside;
  Courier courier(kOnARing, *node.keeper, outside);
  courier.link_up(Port(0));
  const auto ask_for_all = [&] {
    for (size_t key = 0; key < kKeys; ++key) {
      courier.receive(Port(0),
                      encoded(ValueWanted{kKeeping, slot_of("routes", std::to_string(key))}));
      courier.step(node.now);
    }
    return std::exchange(outside.sent_bytes, 0);
  };
  EXPECT_GE(ask_for_all(), kKeys * kMaxDataBytes);
  EXPECT_LE(ask_for_all(), kStateBurstBytes);
  EXPECT_EQ(ask_for_all(), 0u);
  node.now += 1min;
  EXPECT_GE(ask_for_all(), kKeys * kMaxDataBytes);
}

}  // namespace
}  // namespace toruscast::state
