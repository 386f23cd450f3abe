#pragma once

#include <sys/uio.h>

#include <list>

#include "net/traffic_key.h"

namespace toruscast {

// The sending half of the TLS 1.3 record layer. Bytes are copied once, to their place in a record.
// They are encrypted there, and the socket takes them from there.
class TlsWriter {
 public:
  TlsWriter() = default;
  TlsWriter(const TlsWriter&) = delete;

  // Bytes may be appended before this, and wait for it.
  void set_secret(const TrafficSecret& secret) { key_ = std::make_unique<TrafficKey>(secret); }

  void append(ByteSpan bytes) {
    if (bytes.size() > static_cast<size_t>(limit_ - cursor_)) return append_to_new_records(bytes);
    cursor_ = copy_bytes(bytes, cursor_);
  }
  void append_alert(tls::Alert alert);
  // A KeyUpdate will precede the next bytes that are appended.
  void update_key();

  // Ends the open record, and encrypts all that are not yet encrypted. Needs the secret.
  void encrypt();
  // Lists the encrypted bytes that are still to be sent, and returns how many spans it filled.
  size_t gather(std::span<iovec> spans);
  void mark_sent(size_t count);

  // Moves the key and all that is queued to an empty writer, for another thread to encrypt and
  // send. Until take_back(), this writer can only be appended to.
  void lend(TlsWriter& borrower);
  // What the borrower has not sent comes before what has been appended meanwhile.
  void take_back(TlsWriter& borrower);

  size_t queued_bytes() const { return closed_bytes_ + (cursor_ - open_record_); }
  void release_memory() { spare_blocks_.clear(); }
  void add_to(WorkingSet& set) const;
  // Asks for the memory that the next frames will be copied to.
  void prefetch() const;

 private:
  // Whole records, back to back. Always, sent <= encrypted <= closed.
  struct Block {
    Block() {}  // NOLINT(modernize-use-equals-default): this leaves `bytes` untouched
    size_t sent = 0;
    size_t encrypted = 0;
    size_t closed = 0;
    std::array<uint8_t, tls::kMaxRecordBytes> bytes;
  };

  void append_to_new_records(ByteSpan bytes);
  void append_control_record(tls::ContentType type, ByteSpan content);
  void open_record();
  void close_record(tls::ContentType type);

  // The open record follows the closed ones of the last block. These are its header, the end of
  // its content, and where its content must end. All three are null if no record is open.
  uint8_t* open_record_ = nullptr;
  uint8_t* cursor_ = nullptr;
  uint8_t* limit_ = nullptr;

  size_t closed_bytes_ = 0;          // not yet sent
  size_t records_under_key_ = 0;     // closed since the last KeyUpdate
  std::list<Block> blocks_;          // oldest first
  std::list<Block> spare_blocks_;    // most recently used first
  std::unique_ptr<TrafficKey> key_;  // null before the handshake, and while it is lent
};

}  // namespace toruscast
