#pragma once

#include <optional>

#include "base/result.h"
#include "net/traffic_key.h"

namespace toruscast {

// The receiving half of the TLS 1.3 record layer. It decrypts from the caller's buffer into the
// caller's other buffer, and copies only a record that straddles two inputs.
class TlsReader {
 public:
  // What decrypt() may write beyond the size of its input, from a record begun earlier.
  static constexpr size_t kCarryBytes = tls::kMaxRecordBytes;

  explicit TlsReader(const TrafficSecret& secret) : key_(secret) {}

  struct Decrypted {
    size_t bytes = 0;  // of authentic application data, at the start of `plain`
    size_t work = 0;   // in units of one small record
    bool wants_key_update = false;
  };
  // Consumes all of `input`. After one failure, every call fails.
  Result<Decrypted> decrypt(ByteSpan input, std::span<uint8_t> plain);
  // What to tell the peer of the failure, unless it was the peer that ended the session.
  std::optional<tls::Alert> alert() const { return alert_; }

  void release_memory() { partial_record_.shrink_to_fit(); }
  void add_to(WorkingSet& set) const { key_.add_to(set); }

 private:
  Result<> check_header(const uint8_t* header);
  Result<> decrypt_record(ByteSpan record, std::span<uint8_t> plain, Decrypted& done);
  Result<> take_handshake(ByteSpan content, Decrypted& done);
  tl::unexpected<std::string> refuse(std::optional<tls::Alert> alert, std::string_view reason);

  TrafficKey key_;
  Bytes partial_record_;
  Bytes partial_message_;       // of the handshake protocol
  size_t control_records_ = 0;  // in this call of decrypt()
  bool failed_ = false;
  std::optional<tls::Alert> alert_;
};

}  // namespace toruscast
