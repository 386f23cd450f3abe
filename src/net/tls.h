// TLS 1.3 between byte buffers. The sockets are the caller's, so it decides how many system calls
// a batch of records costs.
#pragma once

#include <openssl/bio.h>

#include <memory>

#include "base/bytes.h"
#include "net/node_key.h"

namespace toruscast {

// The settings, and a self-signed certificate that only serves to carry the node's key.
class TlsContext {
 public:
  static Result<TlsContext> create(const NodeKeyBytes& secret_key);

 private:
  friend class TlsSession;
  std::shared_ptr<SSL_CTX> context_;
};

// Any Ed25519 key gets through the handshake, which proves that the peer holds it. Whether it is
// the right key is for the caller to ask of peer_key().
class TlsSession {
 public:
  // What decrypt() may give out beyond what it is given, from a record begun earlier.
  static constexpr size_t kCarryBytes = 32 * KiB;

  explicit TlsSession(const TlsContext& context);  // as the server, unless call() comes first
  TlsSession(const TlsSession&) = delete;
  ~TlsSession();

  Result<> call(const std::string& server_name);
  bool is_established() const { return established_; }
  const NodeKeyBytes& peer_key() const { return peer_key_; }  // once established

  struct Decrypted {
    size_t bytes = 0;
    size_t work = 0;  // in units of one small record
  };
  // Consumes all of `input`, handshake included.
  Result<Decrypted> decrypt(ByteSpan input, std::span<uint8_t> plain);
  Result<> encrypt(ByteSpan plain);  // once established

  // What is to go to the peer. The caller removes what it has sent.
  Bytes& output() { return output_; }
  const Bytes& output() const { return output_; }

 private:
  static const BIO_METHOD* buffer_method();
  Result<> shake_hands();
  Result<> check(int outcome);

  SSL* ssl_;
  ByteSpan input_;
  Bytes output_;
  bool established_ = false;
  NodeKeyBytes peer_key_{};
  size_t records_under_key_ = 0;
};

}  // namespace toruscast
