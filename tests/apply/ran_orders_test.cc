#include <gtest/gtest.h>

#include "apply/ran_orders.h"

namespace toruscast::cli::ran_orders_test {
namespace {

constexpr MessageName kFirst{Source(0), Seq(7)};

client::Delivery job() {
  return {.source = 0, .seq = 7, .message = {"launch", "key", "data", "id", 1000, "[1-2]"}};
}

TEST(OrderPrint, CoversTheContentAndNeitherTheControllerNorTheTimeOfExpiry) {
  const auto print_after = [](auto change) {
    client::Delivery order = job();
    order.source = 21;
    order.seq = 3;
    change(order.message);
    return print_of(order, std::nullopt);
  };
  const auto original = print_of(job(), std::nullopt);
  EXPECT_EQ(print_after([](auto& message) { message.expires_unix_ms = 2000; }), original);
  EXPECT_EQ(print_after([](auto& message) { message.id = ""; }), std::nullopt);
  EXPECT_NE(print_after([](auto& message) { message.expires_unix_ms = 0; }), original);
  EXPECT_NE(print_after([](auto& message) { message.to = "[1-3]"; }), original);
  EXPECT_NE(print_after([](auto& message) { message.after = {{0, 1}}; }), original);
  using client::Message;
  for (const auto field : {&Message::topic, &Message::key, &Message::data, &Message::id})
    EXPECT_NE(print_after([&](auto& message) { message.*field += "x"; }), original);
  EXPECT_NE(print_of(job(), Digest{1}), print_of(job(), Digest{2}));
}

TEST(RanOrders, KnowsAtLeastAWindowAndAtMostTwo) {
  RanOrders ran(/*window=*/4);
  for (uint64_t number = 8; number < 30; ++number) {
    ran.put({number, 0}, {kFirst});
    if (ran.is_full()) ran.begin_generation();
    EXPECT_TRUE(ran.find({std::max<uint64_t>(number - 3, 8), 0}));
    EXPECT_FALSE(ran.find({number - 8, 0}));
  }
}

TEST(RanOrders, ItsLinesGiveBackTheResultsAndDamageCostsOneLine) {
  RanOrders ran;
  ran.put({1, 0}, {kFirst});
  ran.put({2, 0}, {kFirst});
  ran.put({3, 0}, {kFirst});
  ran.put({3, 0}, {kFirst, Exit{-9, std::string(300, '\n')}});
  std::string text = ran.take_lines();
  EXPECT_EQ(ran.take_lines(), "");
  text[30] ^= 1;

  RanOrders loaded;
  EXPECT_EQ(loaded.load(text + "cut short"), 1);
  EXPECT_FALSE(loaded.find({1, 0}));
  EXPECT_EQ(loaded.find({2, 0})->first, kFirst);
  EXPECT_FALSE(loaded.find({2, 0})->exit);
  const Exit exit = loaded.find({3, 0})->exit.value_or(Exit());
  EXPECT_EQ(exit.code, -9);
  EXPECT_EQ(exit.error, std::string(200, '\n'));
}

}  // namespace
}  // namespace toruscast::cli::ran_orders_test
