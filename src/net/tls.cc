#include "net/tls.h"

#include <openssl/err.h>
#include <sodium.h>

#include <cstring>

namespace toruscast {
namespace {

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
  // OpenSSL must leave unread every byte that follows the peer's Finished message.
  SSL_CTX_set_read_ahead(context, 0);
  SSL_CTX_set_keylog_callback(context, TlsSession::take_secret);
  return tls;
}

// Reads from handshake_input_, and appends to handshake_output_.
const BIO_METHOD* TlsSession::buffer_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "buffers");
    BIO_meth_set_read(method, [](BIO* bio, char* to, int room) {
      ByteSpan& input = static_cast<TlsSession*>(BIO_get_data(bio))->handshake_input_;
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
      Bytes& output = static_cast<TlsSession*>(BIO_get_data(bio))->handshake_output_;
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

TlsSession::TlsSession(const TlsContext& context)
    : ssl_(SSL_new(context.context_.get()), SSL_free) {
  BIO* bio = BIO_new(buffer_method());
  INVARIANT(ssl_ && bio);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_accept_state(ssl_.get());
}

// The key log is the only way in which OpenSSL 3.0 gives out the secrets. Nothing is logged. A line
// is a label, the client's random number and a secret in hexadecimal, with spaces between them.
void TlsSession::take_secret(const SSL* ssl, const char* key_log_line) {
  const std::string_view line = key_log_line;
  const bool is_servers = line.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_servers && !line.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;

  const std::string_view hex = line.substr(line.rfind(' ') + 1);
  TrafficSecret secret;
  INVARIANT(hex.size() == 2 * secret.size() &&
            sodium_hex2bin(secret.data(), secret.size(), hex.data(), hex.size(), nullptr, nullptr,
                           nullptr) == 0);
  TlsSession& session = *static_cast<TlsSession*>(BIO_get_data(SSL_get_rbio(ssl)));
  if (is_servers == static_cast<bool>(SSL_is_server(ssl))) {
    session.writer_.set_secret(secret);
  } else {
    session.reader_.emplace(secret);
  }
  sodium_memzero(secret.data(), secret.size());
}

Result<> TlsSession::call(const std::string& server_name) {
  ERR_clear_error();
  SSL_set_connect_state(ssl_.get());
  if (!server_name.empty() && !SSL_set_tlsext_host_name(ssl_.get(), server_name.c_str())) {
    return tls_failure();
  }
  return shake_hands();
}

Result<> TlsSession::shake_hands() {
  ERR_clear_error();
  if (const int outcome = SSL_do_handshake(ssl_.get()); outcome != 1) {
    if (SSL_get_error(ssl_.get(), outcome) != SSL_ERROR_WANT_READ) return tls_failure();
    if (!handshake_input_.empty()) return fail("TLS failed: a stray record in the handshake");
    return {};
  }

  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  const EVP_PKEY* key = certificate ? X509_get0_pubkey(certificate) : nullptr;
  size_t size = peer_key_.size();
  if (!key || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519 ||
      !EVP_PKEY_get_raw_public_key(key, peer_key_.data(), &size)) {
    return fail("TLS failed: the other end has no Ed25519 key");
  }
  INVARIANT(reader_);
  ssl_.reset();
  return {};
}

Result<TlsReader::Decrypted> TlsSession::decrypt(ByteSpan input, std::span<uint8_t> plain) {
  if (!is_established()) {
    handshake_input_ = input;
    TRY(shake_hands());
    if (!is_established()) return {};
    input = std::exchange(handshake_input_, {});
  }
  Result<TlsReader::Decrypted> done = reader_->decrypt(input, plain);
  if (done && done->wants_key_update) writer_.update_key();
  if (!done && reader_->alert()) writer_.append_alert(*reader_->alert());
  return done;
}

size_t TlsSession::encrypt(std::span<iovec> spans) {
  size_t count = 0;
  if (!handshake_output_.empty()) {
    spans[count++] = {handshake_output_.data(), handshake_output_.size()};
  }
  if (!is_established()) return count;
  writer_.encrypt();
  return count + writer_.gather(spans.subspan(count));
}

void TlsSession::mark_sent(size_t count) {
  const size_t part = std::min(count, handshake_output_.size());
  handshake_output_.erase(handshake_output_.begin(), handshake_output_.begin() + part);
  writer_.mark_sent(count - part);
}

void TlsSession::add_to(WorkingSet& set) const {
  writer_.add_to(set);
  if (reader_) reader_->add_to(set);
}

void TlsSession::release_memory() {
  handshake_output_.shrink_to_fit();
  writer_.release_memory();
  if (reader_) reader_->release_memory();
}

}  // namespace toruscast
