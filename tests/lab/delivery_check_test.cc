#include "lab/load/delivery_check.h"

#include <gtest/gtest.h>

namespace toruscast::lab {
namespace {

class DeliveryCheckTest : public testing::Test {
 protected:
  DeliveryCheckTest() {
    payloads_.fill(0, messages_[0], data_);
    const StoredData stored = compress(data_, scratch_);
    block_.assign(stored.stored.begin(), stored.stored.end());
    spoiled_block_ = block_;
    spoiled_block_.back() ^= 1;
    plain_.message = {.topic = "routes", .key = "k", .data = data_};
    sent_ = spoiled_ = plain_;
    sent_.message.data = block_;
    spoiled_.message.data = spoiled_block_;
    sent_.decoded_size = spoiled_.decoded_size = {stored.size};
  }

  // Node 0 delivers the first of them, node 1 the second, and so on.
  std::vector<std::string> charges(const std::vector<reply::Delivery>& deliveries) {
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

  const std::vector<Planned> messages_{
      {.source = Source(7), .topic = "routes", .key = "k", .bytes = 2000, .is_real_order = true}};
  Payloads payloads_;
  Bytes data_ = Bytes(2000);
  Bytes scratch_, block_, spoiled_block_;
  reply::Delivery plain_, sent_, spoiled_;
};

TEST_F(DeliveryCheckTest, NamesTheNodeWithOtherBytesWhetherItDeliversFirstOrLater) {
  ASSERT_LT(block_.size(), data_.size());
  EXPECT_TRUE(charges({sent_, sent_, sent_}).empty());
  EXPECT_EQ(charges({spoiled_, sent_, sent_}), charge_of(0));
  EXPECT_EQ(charges({sent_, sent_, spoiled_}), charge_of(2));
}

TEST_F(DeliveryCheckTest, FailsAMessageThatAllNodesHaveWrongAlike) {
  EXPECT_EQ(charges({spoiled_, spoiled_}), charge_of(0));
  sent_.message.key = "other";
  EXPECT_EQ(charges({sent_, sent_}), charge_of(0));
}

TEST_F(DeliveryCheckTest, TakesTheRightDataInAnyForm) {
  EXPECT_TRUE(charges({sent_, plain_}).empty());
  EXPECT_TRUE(charges({plain_, sent_}).empty());
}

TEST_F(DeliveryCheckTest, SeesEachWrongByteOfALaterDeliveryThatIsNotStoredLikeTheFirst) {
  for (uint8_t& byte : data_) {
    byte ^= 1;
    ASSERT_EQ(charges({sent_, plain_}), charge_of(1));
    byte ^= 1;
  }
}

TEST_F(DeliveryCheckTest, FailsALaterDeliveryThatHasTheFirstOnesBlockAndOtherFields) {
  std::vector<reply::Delivery> wrong(6, sent_);
  wrong[0].decoded_size.value = 0;
  wrong[1].decoded_size.value += 1;
  wrong[2].decoded_size.value = UINT32_MAX;
  wrong[3].message.key = "l";
  wrong[4].message.topic = "policy";
  wrong[5].message.expires_unix_ms = 1;
  for (const reply::Delivery& each : wrong) EXPECT_EQ(charges({sent_, each}), charge_of(1));
}

}  // namespace
}  // namespace toruscast::lab
