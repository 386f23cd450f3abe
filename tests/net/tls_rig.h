// TLS sessions with no sockets between them.
#pragma once

#include "net/tls.h"

namespace toruscast {

inline NodeKeyBytes fresh_secret() { return *parse_node_key(generate_node_key().secret_key); }

inline Bytes pattern(size_t size) {
  Bytes bytes(size);
  for (size_t i = 0; i < size; ++i) bytes[i] = i % 251;
  return bytes;
}

// What a socket with room for `at_most` bytes would carry.
inline Bytes take_output(TlsSession& session, size_t at_most = SIZE_MAX) {
  Bytes output;
  std::array<iovec, 64> spans;
  for (const iovec& span : std::span(spans).first(session.encrypt(spans))) {
    const auto* start = static_cast<const uint8_t*>(span.iov_base);
    output.insert(output.end(), start, start + std::min(span.iov_len, at_most - output.size()));
  }
  session.mark_sent(output.size());
  return output;
}

// The application data that a TlsSession or a TlsReader finds in `input`.
template <class Receiver>
Result<Bytes> feed(Receiver& receiver, ByteSpan input) {
  Bytes plain(input.size() + TlsReader::kCarryBytes);
  const auto done = receiver.decrypt(input, plain);
  TRY(done);
  plain.resize(done->bytes);
  return plain;
}

// An authentic record around any content, as a hostile neighbour can make one.
inline Bytes forge_record(TrafficKey& key, uint8_t type, ByteSpan content, size_t padding = 0) {
  const size_t length = content.size() + padding + tls::kTrailerBytes;
  Bytes record = {tls::kApplicationData, 3, 3, uint8_t(length >> 8), uint8_t(length)};
  record.resize(tls::kHeaderBytes + length);
  *copy_bytes(content, &record[tls::kHeaderBytes]) = type;
  key.encrypt(record);
  return record;
}

}  // namespace toruscast
