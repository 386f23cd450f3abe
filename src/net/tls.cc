#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cstring>

namespace toruscast {
namespace {

// RFC 8446 allows AES-GCM about 2^24 records a key, and OpenSSL 3.0 does not count them.
constexpr size_t kRecordsPerKey = 1 << 22;
// A key update is a few bytes to send and many hashes to follow. An honest peer's are hours apart.
constexpr size_t kMaxControlRecordsAtOnce = 8;
constexpr size_t kControlRecordWork = 64;

tl::unexpected<std::string> tls_failure() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return fail("TLS failed: {}", reason ? reason : "the other end closed the session");
}

bool use_self_signed(SSL_CTX* context, EVP_PKEY* key) {
  const std::unique_ptr<X509, decltype(&X509_free)> owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  return certificate &&
         X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                    as_bytes("toruscast").data(), -1, -1, 0) &&
         X509_set_issuer_name(certificate, X509_get_subject_name(certificate)) &&
         ASN1_TIME_set(X509_getm_notBefore(certificate), 0) &&
         ASN1_TIME_set_string(X509_getm_notAfter(certificate), "99991231235959Z") &&
         X509_set_pubkey(certificate, key) && X509_sign(certificate, key, nullptr) &&
         SSL_CTX_use_certificate(context, certificate) && SSL_CTX_use_PrivateKey(context, key);
}

}  // namespace

Result<TlsContext> TlsContext::create(const NodeKeyBytes& secret_key) {
  TlsContext tls;
  tls.context_.reset(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = tls.context_.get();
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, secret_key.data(), secret_key.size()),
      EVP_PKEY_free);
  if (!context || !key || !SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) ||
      !SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") ||
      !SSL_CTX_set1_groups_list(context, "X25519") ||
      !SSL_CTX_set1_sigalgs_list(context, "ed25519") || !use_self_signed(context, key.get())) {
    return tls_failure();
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Keys are pinned, so there is no chain to check, and no date that a bad clock could fail.
  SSL_CTX_set_cert_verify_callback(
      context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
  SSL_CTX_set_max_cert_list(context, 2 * KiB);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_clear_mode(context, SSL_MODE_AUTO_RETRY);  // so that decrypt() sees control records
  return tls;
}

// Reads from input_ and appends to output_. OpenSSL's memory BIO would cost a copy each way.
const BIO_METHOD* TlsSession::buffer_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "buffers");
    BIO_meth_set_read(method, [](BIO* bio, char* to, int room) {
      ByteSpan& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      BIO_clear_retry_flags(bio);
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const int count = std::min<size_t>(room, input.size());
      std::memcpy(to, input.data(), count);
      input = input.subspan(count);
      return count;
    });
    BIO_meth_set_write(method, [](BIO* bio, const char* from, int count) {
      Bytes& output = static_cast<TlsSession*>(BIO_get_data(bio))->output_;
      const ByteSpan bytes = as_bytes(std::string_view(from, count));
      output.insert(output.end(), bytes.begin(), bytes.end());
      return count;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int request, long, void*) -> long { return request == BIO_CTRL_FLUSH; });
    return method;
  }();
  return method;
}

TlsSession::TlsSession(const TlsContext& context) : ssl_(SSL_new(context.context_.get())) {
  BIO* bio = BIO_new(buffer_method());
  INVARIANT(ssl_ && bio);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  SSL_set_accept_state(ssl_);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

Result<> TlsSession::call(const std::string& server_name) {
  ERR_clear_error();
  SSL_set_connect_state(ssl_);
  if (!server_name.empty() && !SSL_set_tlsext_host_name(ssl_, server_name.c_str())) {
    return tls_failure();
  }
  return shake_hands();
}

Result<TlsSession::Decrypted> TlsSession::decrypt(ByteSpan input, std::span<uint8_t> plain) {
  INVARIANT(plain.size() >= input.size() + kCarryBytes);
  ERR_clear_error();
  input_ = input;
  if (!established_) TRY(shake_hands());

  Decrypted done;
  size_t control_records = 0;
  while (!input_.empty()) {
    if (!established_) return fail("TLS failed: a stray record in the handshake");
    const int count = SSL_read(ssl_, &plain[done.bytes], plain.size() - done.bytes);
    TRY(check(count));
    if (count > 0) {
      done.bytes += count;
      ++done.work;
    } else if (!input_.empty() && ++control_records > kMaxControlRecordsAtOnce) {
      return fail("TLS failed: a flood of control records");
    }
  }
  done.work += control_records * kControlRecordWork;
  return done;
}

Result<> TlsSession::encrypt(ByteSpan plain) {
  records_under_key_ += 1 + plain.size() / SSL3_RT_MAX_PLAIN_LENGTH;
  if (records_under_key_ > kRecordsPerKey && SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED)) {
    records_under_key_ = 0;
  }
  // Our BIO takes everything, so less than everything is a failure.
  if (SSL_write(ssl_, plain.data(), plain.size()) <= 0) return tls_failure();
  return {};
}

Result<> TlsSession::shake_hands() {
  const int outcome = SSL_do_handshake(ssl_);
  if (outcome != 1) return check(outcome);

  const X509* certificate = SSL_get0_peer_certificate(ssl_);
  const EVP_PKEY* key = certificate ? X509_get0_pubkey(certificate) : nullptr;
  size_t size = peer_key_.size();
  if (!key || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519 ||
      !EVP_PKEY_get_raw_public_key(key, peer_key_.data(), &size)) {
    return fail("TLS failed: the other end has no Ed25519 key");
  }
  established_ = true;
  return {};
}

Result<> TlsSession::check(int outcome) {
  if (outcome > 0 || SSL_get_error(ssl_, outcome) == SSL_ERROR_WANT_READ) return {};
  return tls_failure();
}

}  // namespace toruscast
