#include "net/tls.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

NodeKeyBytes fresh_secret() { return *parse_node_key(generate_node_key().secret_key); }

class Tls : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(client_.call("test"));
    ASSERT_TRUE(deliver(client_, server_) && deliver(server_, client_) &&
                deliver(client_, server_));
    ASSERT_TRUE(client_.is_established() && server_.is_established());
  }

  Result<size_t> deliver(TlsSession& from, TlsSession& to) {
    const auto done = to.decrypt(std::exchange(from.output(), {}), plain_);
    TRY(done);
    return done->bytes;
  }

  const NodeKeyBytes client_key_ = fresh_secret(), server_key_ = fresh_secret();
  TlsSession client_{*TlsContext::create(client_key_)}, server_{*TlsContext::create(server_key_)};
  Bytes plain_ = Bytes(MiB);
};

TEST_F(Tls, EachEndLearnsTheOthersKey) {
  EXPECT_EQ(client_.peer_key(), node_public_key(server_key_));
  EXPECT_EQ(server_.peer_key(), node_public_key(client_key_));
}

TEST_F(Tls, AFlippedBitEndsTheSession) {
  ASSERT_TRUE(client_.encrypt(as_bytes("route")));
  client_.output()[7] ^= 1;
  EXPECT_FALSE(deliver(client_, server_));
}

TEST_F(Tls, AReplayedRecordEndsTheSession) {
  ASSERT_TRUE(client_.encrypt(as_bytes("route")));
  const Bytes record = client_.output();
  EXPECT_EQ(deliver(client_, server_), 5u);
  EXPECT_FALSE(server_.decrypt(record, plain_));
}

TEST_F(Tls, ALongSessionChangesKeyAndLosesNothing) {
  constexpr size_t kBatch = 4096, kOneByteRecord = 23;
  size_t key_updates = 0;
  for (size_t batch = 0; batch < 1030; ++batch) {
    for (size_t i = 0; i < kBatch; ++i) ASSERT_TRUE(client_.encrypt(as_bytes("x")));
    key_updates += client_.output().size() > kBatch * kOneByteRecord;
    ASSERT_EQ(deliver(client_, server_), kBatch);
  }
  EXPECT_EQ(key_updates, 1u);
}

TEST(Knock, IsKnownToItsTwoNodesAlone) {
  const NodeKeyBytes a = fresh_secret(), b = fresh_secret(), c = fresh_secret();
  EXPECT_EQ(*knock_between(a, node_public_key(b)), *knock_between(b, node_public_key(a)));
  EXPECT_NE(*knock_between(a, node_public_key(b)), *knock_between(c, node_public_key(b)));
}

}  // namespace
}  // namespace toruscast
