// TLS 1.3 between byte buffers. The sockets are the caller's, so it decides how many system calls
// a batch of records costs. OpenSSL makes the handshake. As in kernel TLS and QUIC, the traffic
// secrets are then taken over by a record layer of our own, which saves four copies of each byte.
#pragma once

#include <openssl/ssl.h>

#include <memory>

#include "base/bytes.h"
#include "net/tls_reader.h"
#include "net/tls_writer.h"
#include "wire/node_key.h"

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
  explicit TlsSession(const TlsContext& context);  // as the server, unless call() comes first
  TlsSession(const TlsSession&) = delete;

  Result<> call(const std::string& server_name);
  bool is_established() const { return !ssl_; }
  const NodeKeyBytes& peer_key() const { return peer_key_; }  // once established

  // Consumes all of `input`, handshake included. `plain` must be TlsReader::kCarryBytes longer. A
  // failure is final, and may queue an alert.
  Result<TlsReader::Decrypted> decrypt(ByteSpan input, std::span<uint8_t> plain);

  // Whether that failure was over a record of the established session that no peer sends so.
  bool has_read_damage() const { return reader_ && reader_->alert(); }

  // Queues application data, which waits until the session is established.
  void append(ByteSpan bytes) { writer_.append(bytes); }
  // Encrypts what is queued, lists what is to go to the peer, and returns how many spans it filled.
  size_t encrypt(std::span<iovec> spans);
  void mark_sent(size_t count);
  size_t queued_bytes() const { return handshake_output_.size() + writer_.queued_bytes(); }

  // See TlsWriter. In between, encrypt() and mark_sent() must not be called.
  bool can_lend() const { return is_established() && handshake_output_.empty(); }
  void lend(TlsWriter& borrower) { writer_.lend(borrower); }
  void take_back(TlsWriter& borrower) { writer_.take_back(borrower); }

  void release_memory();
  void add_to(WorkingSet& set) const;
  void prefetch() const { writer_.prefetch(); }

 private:
  friend class TlsContext;
  static const BIO_METHOD* buffer_method();
  static void take_secret(const SSL* ssl, const char* key_log_line);
  Result<> shake_hands();

  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;  // until the handshake is done
  ByteSpan handshake_input_;
  Bytes handshake_output_;
  TlsWriter writer_;
  std::optional<TlsReader> reader_;
  NodeKeyBytes peer_key_{};
};

}  // namespace toruscast
