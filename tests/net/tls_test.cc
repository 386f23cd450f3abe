#include "net/tls.h"

#include <gmock/gmock.h>

#include "tls_rig.h"

namespace toruscast {
namespace {

using testing::HasSubstr;

class Tls : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(client_.call("test"));
    ASSERT_TRUE(deliver(client_, server_) && deliver(server_, client_) &&
                deliver(client_, server_));
    ASSERT_TRUE(client_.is_established() && server_.is_established());
  }

  Result<Bytes> deliver(TlsSession& from, TlsSession& to) { return feed(to, take_output(from)); }

  Bytes record_of(std::string_view text) {
    client_.append(as_bytes(text));
    return take_output(client_);
  }

  const NodeKeyBytes client_key_ = fresh_secret(), server_key_ = fresh_secret();
  TlsSession client_{*TlsContext::create(client_key_)}, server_{*TlsContext::create(server_key_)};
};

TEST_F(Tls, EachEndLearnsTheOthersKey) {
  EXPECT_EQ(client_.peer_key(), node_public_key(server_key_));
  EXPECT_EQ(server_.peer_key(), node_public_key(client_key_));
}

TEST_F(Tls, AFlippedBitEndsTheSessionAndTheSenderIsTold) {
  Bytes record = record_of("route");
  record[7] ^= 1;
  EXPECT_FALSE(feed(server_, record));
  EXPECT_THAT(deliver(server_, client_).error(), HasSubstr("bad record mac"));
}

TEST_F(Tls, AReplayedRecordEndsTheSession) {
  const Bytes record = record_of("route");
  EXPECT_EQ(feed(server_, record)->size(), 5u);
  EXPECT_FALSE(feed(server_, record));
}

TEST_F(Tls, ARecordOutOfOrderEndsTheSessionForGood) {
  const Bytes first = record_of("first"), second = record_of("second");
  EXPECT_FALSE(feed(server_, second));
  EXPECT_FALSE(feed(server_, second));  // which now has the expected number
  EXPECT_FALSE(feed(server_, first));
}

TEST_F(Tls, ARecordSentBackToItsSenderEndsTheSession) {
  EXPECT_FALSE(feed(client_, record_of("route")));
}

TEST_F(Tls, ATruncatedRecordGivesNothing) {
  Bytes record = record_of("route");
  record.pop_back();
  EXPECT_EQ(feed(server_, record), Bytes());
  record_of("lost");
  Bytes rest = record_of("next");
  rest.insert(rest.end(), 64, 0);
  EXPECT_FALSE(feed(server_, rest));
}

TEST_F(Tls, ASocketMayTakeAnyPartOfWhatIsQueued) {
  const Bytes data = pattern(300 * KiB);
  Bytes received;
  ByteSpan rest = data;
  for (size_t round = 1; received.size() < data.size(); ++round) {
    ASSERT_LT(round, 1000u);
    const size_t count = std::min(rest.size(), round * 7919 % 9000);
    client_.append(rest.first(count));
    rest = rest.subspan(count);
    const Result<Bytes> part = feed(server_, take_output(client_, round * 104729 % 6000));
    ASSERT_TRUE(part);
    received.insert(received.end(), part->begin(), part->end());
  }
  EXPECT_TRUE(received == data);
  EXPECT_EQ(client_.queued_bytes(), 0u);
}

TEST_F(Tls, ALongSessionChangesKeyAndLosesNothing) {
  constexpr size_t kBatch = 4096, kOneByteRecord = 23;
  size_t key_updates = 0;
  for (size_t batch = 0; batch < 1030; ++batch) {
    for (size_t i = 0; i < kBatch; ++i) {
      std::array<iovec, 1> spans;
      client_.append(as_bytes("x"));
      client_.encrypt(spans);
    }
    key_updates += client_.queued_bytes() > kBatch * kOneByteRecord;
    ASSERT_EQ(deliver(client_, server_), Bytes(kBatch, 'x'));
  }
  EXPECT_EQ(key_updates, 1u);
}

TEST(AesGcm, BothLibrariesAgreeAtEverySize) {
  const AesGcm::Key key = {1, 2, 3};
  const auto openssl = AesGcm::from_openssl(key), ipsec_mb = AesGcm::from_ipsec_mb(key);
  if (!ipsec_mb) GTEST_SKIP() << "OpenSSL is the only library in use here";
  const ByteSpan header = as_bytes("12345");
  for (size_t size = 1; size <= tls::kMaxContentBytes + 1; size += size < 4096 ? 1 : 3) {
    const AesGcm::Nonce nonce = {uint8_t(size), uint8_t(size >> 8)};
    Bytes first = pattern(size + AesGcm::kTagBytes), second = first;
    openssl->encrypt(nonce, header, first);
    ipsec_mb->encrypt(nonce, header, second);
    ASSERT_TRUE(first == second) << size;
    second[size * 7919 % second.size()] ^= 1;
    for (AesGcm* cipher : {openssl.get(), ipsec_mb.get()}) {
      Bytes plain(size);
      ASSERT_FALSE(cipher->decrypt(nonce, header, second, plain.data())) << size;
      ASSERT_TRUE(cipher->decrypt(nonce, header, first, plain.data())) << size;
      ASSERT_TRUE(plain == pattern(size)) << size;
    }
  }
}

TEST(Knock, IsKnownToItsTwoNodesAlone) {
  const NodeKeyBytes a = fresh_secret(), b = fresh_secret(), c = fresh_secret();
  EXPECT_EQ(*knock_between(a, node_public_key(b)), *knock_between(b, node_public_key(a)));
  EXPECT_NE(*knock_between(a, node_public_key(b)), *knock_between(c, node_public_key(b)));
}

}  // namespace
}  // namespace toruscast
