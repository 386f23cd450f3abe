#include <gtest/gtest.h>

#include "state/courier.h"
#include "tests/state/rig.h"

namespace toruscast::state {
namespace {

// One direction of a link.
struct Wire final : Links {
  void send(Port, const Frame& frame) override { frames.push_back(encoded(frame)); }
  bool has_room(Port) const override { return true; }

  // Returns how many bytes it has carried.
  size_t carry_to(Courier& courier, Time now) {
    size_t bytes = 0;
    for (const Bytes& frame : std::exchange(frames, {})) {
      courier.receive(Port(0), frame);
      bytes += frame.size();
    }
    courier.step(now);
    return bytes;
  }

  std::vector<Bytes> frames;
};

struct Reimage {
  size_t round_trips = 0;
  size_t most_bytes_under_way = 0;
};

Reimage reimage(size_t keys, size_t value_bytes) {
  Author author;
  Holder neighbour, node;
  neighbour.limits = {};
  neighbour.open();
  const std::string data(value_bytes, 'x');
  for (size_t key = 0; key < keys; ++key)
    EXPECT_TRUE(neighbour.deliver(author.publish("routes", std::to_string(key), data)));
  EXPECT_TRUE(node.deliver(author.last));

  Wire questions, answers;
  Courier asker(kOnARing, *node.keeper, questions), server(kOnARing, *neighbour.keeper, answers);
  asker.link_up(Port(0));
  server.link_up(Port(0));
  Reimage cost;
  for (; asker.is_fetching() && cost.round_trips < 2 * keys; ++cost.round_trips) {
    cost.most_bytes_under_way =
        std::max(cost.most_bytes_under_way, answers.carry_to(asker, node.now += 100ms));
    questions.carry_to(server, node.now);
    EXPECT_TRUE(node.keeper->shelf().run_chores_now());
  }
  for (size_t key = 0; key < keys; ++key) EXPECT_TRUE(node.get(std::to_string(key)) == data) << key;
  return cost;
}

TEST(Courier, FetchesManySmallValuesInEachRoundTrip) {
  EXPECT_LT(reimage(2000, 100).round_trips, 100u);
}

TEST(Courier, FetchesLargeValuesOneAtATime) {
  EXPECT_LT(reimage(50, kMaxDataBytes).most_bytes_under_way, 2 * kMaxDataBytes);
}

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
