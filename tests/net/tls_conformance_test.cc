// Our record layer, as the client and as the server, with plain libssl at the other end.
#include <gmock/gmock.h>
#include <openssl/err.h>

#include "tls_rig.h"

namespace toruscast {
namespace {

// libssl with its defaults, so as a server it also sends session tickets.
class Libssl {
 public:
  explicit Libssl(bool is_server) {
    const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_method()),
                                                                    SSL_CTX_free);
    EVP_PKEY* key = EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519");
    X509* certificate = X509_new();
    INVARIANT(ASN1_TIME_set(X509_getm_notBefore(certificate), 0) &&
              ASN1_TIME_set(X509_getm_notAfter(certificate), 0) &&
              X509_set_pubkey(certificate, key) && X509_sign(certificate, key, nullptr) &&
              SSL_CTX_use_certificate(context.get(), certificate) &&
              SSL_CTX_use_PrivateKey(context.get(), key));
    X509_free(certificate);
    EVP_PKEY_free(key);
    ssl = SSL_new(context.get());
    SSL_set_bio(ssl, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    is_server ? SSL_set_accept_state(ssl) : SSL_set_connect_state(ssl);
    SSL_set_msg_callback_arg(ssl, this);
    SSL_set_msg_callback(
        ssl, [](int is_sent, int, int type, const void* message, size_t, SSL*, void* self) {
          if (is_sent || type != SSL3_RT_HANDSHAKE) return;
          static_cast<Libssl*>(self)->key_updates_received +=
              *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE;
        });
  }
  ~Libssl() { SSL_free(ssl); }

  void write(ByteSpan data) { ASSERT_EQ(SSL_write(ssl, data.data(), data.size()), data.size()); }

  Bytes output() {
    Bytes bytes(BIO_pending(SSL_get_wbio(ssl)));
    BIO_read(SSL_get_wbio(ssl), bytes.data(), bytes.size());
    return bytes;
  }

  Result<Bytes> read(ByteSpan input) {
    ERR_clear_error();
    BIO_write(SSL_get_rbio(ssl), input.data(), input.size());
    Bytes plain(input.size() + 1);
    size_t size = 0;
    int count = 0;
    while ((count = SSL_read(ssl, &plain[size], plain.size() - size)) > 0) size += count;
    if (SSL_get_error(ssl, count) != SSL_ERROR_WANT_READ) {
      return fail("{}", ERR_error_string(ERR_get_error(), nullptr));
    }
    plain.resize(size);
    return plain;
  }

  SSL* ssl;
  size_t key_updates_received = 0;
};

// The parameter says whether libssl is the server.
class TlsConformance : public testing::TestWithParam<bool> {
 protected:
  // Our first data is queued before the handshake, and may share a read with its last message.
  // A client that prefers another group than X25519 needs one flight more.
  void SetUp() override {
    ours_.append(pattern(10));
    if (GetParam()) {
      ASSERT_TRUE(ours_.call("test"));
    }
    Result<Bytes> first = Bytes();
    for (int flight = 0; flight < 5 && first == Bytes(); ++flight) {
      ASSERT_TRUE(feed(ours_, theirs_.output()));
      first = theirs_.read(take_output(ours_));
    }
    ASSERT_EQ(first, pattern(10));
  }

  void exchange(size_t size) {
    const Bytes data = pattern(size);
    theirs_.write(data);
    ASSERT_TRUE(feed(ours_, theirs_.output()) == data) << size;
    ours_.append(data);
    ASSERT_TRUE(theirs_.read(take_output(ours_)) == data) << size;
  }

  TlsSession ours_{*TlsContext::create(fresh_secret())};
  Libssl theirs_{GetParam()};
};

TEST_P(TlsConformance, DataOfEverySizeCrossesBothWays) {
  for (size_t size = 1; size <= 300; ++size) exchange(size);
  for (size_t size : {16383, 16384, 16385, 32768, 200000}) exchange(size);
}

TEST_P(TlsConformance, PaddingIsRemoved) {
  for (size_t block : {64, 4096, 16384}) {
    ASSERT_TRUE(SSL_set_block_padding(theirs_.ssl, block));
    const Bytes zeros(40);  // data that looks like padding
    theirs_.write(zeros);
    theirs_.write(zeros);
    const Bytes records = theirs_.output();
    EXPECT_GT(records.size(), 2 * block);
    EXPECT_EQ(feed(ours_, records), Bytes(80));
  }
}

TEST_P(TlsConformance, RecordsMayArriveInAnyPieces) {
  const Bytes data = pattern(40000);
  for (size_t piece : {1, 4, 5, 6, 1000, 16406, 16407}) {
    theirs_.write(data);
    const Bytes records = theirs_.output();
    Bytes received;
    for (ByteSpan rest = records; !rest.empty();
         rest = rest.subspan(std::min(piece, rest.size()))) {
      const Result<Bytes> part = feed(ours_, rest.first(std::min(piece, rest.size())));
      ASSERT_TRUE(part) << part.error();
      received.insert(received.end(), part->begin(), part->end());
    }
    EXPECT_TRUE(received == data) << piece;
  }
}

TEST_P(TlsConformance, KeysAreUpdatedBothWays) {
  for (size_t round = 0; round < 3; ++round) {
    ASSERT_TRUE(SSL_key_update(theirs_.ssl, SSL_KEY_UPDATE_NOT_REQUESTED));
    exchange(20000);
    EXPECT_EQ(theirs_.key_updates_received, round);
    ASSERT_TRUE(SSL_key_update(theirs_.ssl, SSL_KEY_UPDATE_REQUESTED));
    exchange(20000);
    EXPECT_EQ(theirs_.key_updates_received, round + 1);
  }
}

TEST_P(TlsConformance, ManyRequestsForAKeyUpdateQueueNothingAndGetOneAnswer) {
  for (int request = 0; request < 20; ++request) {
    ASSERT_TRUE(SSL_key_update(theirs_.ssl, SSL_KEY_UPDATE_REQUESTED));
    theirs_.write(pattern(1));
    ASSERT_TRUE(feed(ours_, theirs_.output()));
  }
  EXPECT_EQ(ours_.queued_bytes(), 0u);
  exchange(1);
  EXPECT_EQ(theirs_.key_updates_received, 1u);
}

TEST_P(TlsConformance, TheirAlertEndsTheSession) {
  SSL_shutdown(theirs_.ssl);
  EXPECT_THAT(feed(ours_, theirs_.output()).error(), testing::HasSubstr("close notify"));
}

TEST_P(TlsConformance, OurAlertIsUnderstood) {
  theirs_.write(pattern(10));
  Bytes records = theirs_.output();
  records.back() ^= 1;
  EXPECT_FALSE(feed(ours_, records));
  EXPECT_THAT(theirs_.read(take_output(ours_)).error(), testing::HasSubstr("alert bad record mac"));
}

INSTANTIATE_TEST_SUITE_P(, TlsConformance, testing::Bool(), [](const auto& info) {
  return info.param ? "AsTheClient" : "AsTheServer";
});

}  // namespace
}  // namespace toruscast
