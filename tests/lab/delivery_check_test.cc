#include "lab/load/delivery_check.h"

#include <gtest/gtest.h>

namespace toruscast::lab {
namespace {

class DeliveryCheckTest : public testing::Test {
 protected:
  DeliveryCheckTest() {
    payloads_.fill(0, {reinterpret_cast<uint8_t*>(sent_.data.data()), sent_.data.size()});
    spoiled_ = sent_;
    spoiled_.data.back() ^= 1;
  }

  // Node 0 delivers the first of them, node 1 the second, and so on.
  std::vector<std::string> charges(const std::vector<client::Message>& deliveries) {
    Ledger ledger(messages_);
    DeliveryCheck check(ledger, payloads_);
    for (NodeId node; node.value < deliveries.size(); ++node)
      check.note(node, 0, deliveries[node.value]);
    check.finish();
    return ledger.charges().examples;
  }
  static std::vector<std::string> charge_of(int node) {
    return {fmt::format("node {} has seq 0 of source 7 wrong: other_bytes", node)};
  }

  const std::vector<Planned> messages_{{0s, Source(7), "routes", "k", 100}};
  Payloads payloads_;
  client::Message sent_{"routes", "k", std::string(100, '\0')};
  client::Message spoiled_;
};

TEST_F(DeliveryCheckTest, NamesTheNodeWithOtherBytesWhetherItDeliversFirstOrLater) {
  EXPECT_TRUE(charges({sent_, sent_, sent_}).empty());
  EXPECT_EQ(charges({spoiled_, sent_, sent_}), charge_of(0));
  EXPECT_EQ(charges({sent_, sent_, spoiled_}), charge_of(2));
}

TEST_F(DeliveryCheckTest, FailsAMessageThatAllNodesHaveWrongAlike) {
  EXPECT_EQ(charges({spoiled_, spoiled_}), charge_of(0));
  sent_.key = "other";
  EXPECT_EQ(charges({sent_, sent_}), charge_of(0));
}

}  // namespace
}  // namespace toruscast::lab
