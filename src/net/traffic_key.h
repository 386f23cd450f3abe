// The protection of TLS 1.3 records in one direction (RFC 8446, sections 5.2, 5.3 and 7), for
// TLS_AES_128_GCM_SHA256.
#pragma once

#include "net/aes_gcm.h"

namespace toruscast {

namespace tls {

// A record is a header, and then, encrypted, its content, the content's type, any number of zeros,
// and a tag. The header is kApplicationData, 3, 3, and the length of the rest, big-endian.
constexpr size_t kHeaderBytes = 5;
constexpr size_t kMaxContentBytes = 16 * KiB;
constexpr size_t kTrailerBytes = 1 + AesGcm::kTagBytes;
constexpr size_t kMaxRecordBytes = kHeaderBytes + kMaxContentBytes + kTrailerBytes;

enum ContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };
enum MessageType : uint8_t { kNewSessionTicket = 4, kKeyUpdate = 24 };
enum Alert : uint8_t {
  kUnexpectedMessage = 10,
  kBadRecordMac = 20,
  kRecordOverflow = 22,
  kIllegalParameter = 47,
  kDecodeError = 50,
};

inline size_t record_bytes(const uint8_t* header) {
  return kHeaderBytes + (header[3] << 8 | header[4]);
}

}  // namespace tls

using TrafficSecret = std::array<uint8_t, 32>;

// Each call of encrypt() or decrypt() uses up one sequence number, so no nonce is used twice, and a
// record that is replayed, dropped or moved fails its check.
class TrafficKey {
 public:
  explicit TrafficKey(const TrafficSecret& secret);
  TrafficKey(const TrafficKey&) = delete;
  ~TrafficKey();

  // `record` is whole: it begins with its header, and ends with room for its tag.
  void encrypt(std::span<uint8_t> record);
  // Writes what lies between the header and the tag to `plain`. False if it is not authentic.
  [[nodiscard]] bool decrypt(ByteSpan record, uint8_t* plain);
  // Moves on to the next secret, as both ends do after a KeyUpdate message.
  void update();

  void add_to(WorkingSet& set) const { cipher_->add_to(set); }

 private:
  void derive_key();
  AesGcm::Nonce next_nonce();

  std::unique_ptr<AesGcm> cipher_;
  AesGcm::Nonce iv_{};
  uint64_t sequence_ = 0;
  TrafficSecret secret_;
};

}  // namespace toruscast
