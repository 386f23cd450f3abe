#include "net/tls_reader.h"

#include <openssl/ssl.h>

namespace toruscast {
namespace {

// A key update is a few bytes to send and many hashes to follow. An honest peer's are minutes or
// hours apart.
constexpr size_t kMaxControlRecordsAtOnce = 8;
constexpr size_t kControlRecordWork = 64;

// A handshake message is its type, its length in three bytes, and its body.
constexpr size_t kMessageHeaderBytes = 4;
constexpr size_t kMaxMessageBytes = 4 * KiB;

}  // namespace

Result<TlsReader::Decrypted> TlsReader::decrypt(ByteSpan input, std::span<uint8_t> plain) {
  INVARIANT(plain.size() >= input.size() + kCarryBytes);
  if (failed_) return fail("TLS failed earlier");
  Decrypted done;
  control_records_ = 0;
  while (!input.empty()) {
    if (partial_record_.empty() && input.size() >= tls::kHeaderBytes &&
        input.size() >= tls::record_bytes(input.data())) {
      const ByteSpan record = input.first(tls::record_bytes(input.data()));
      input = input.subspan(record.size());
      TRY(check_header(record.data()));
      TRY(decrypt_record(record, plain, done));
      continue;
    }
    if (!fill_to(partial_record_, tls::kHeaderBytes, input)) break;
    TRY(check_header(partial_record_.data()));
    if (!fill_to(partial_record_, tls::record_bytes(partial_record_.data()), input)) break;
    TRY(decrypt_record(partial_record_, plain, done));
    partial_record_.clear();
  }
  return done;
}

// The two version bytes are not looked at, but the tag covers them.
Result<> TlsReader::check_header(const uint8_t* header) {
  const size_t size = tls::record_bytes(header);
  if (header[0] != tls::kApplicationData) {
    return refuse(tls::kUnexpectedMessage, "a record was not encrypted");
  }
  if (size > tls::kMaxRecordBytes) return refuse(tls::kRecordOverflow, "a record was too long");
  if (size < tls::kHeaderBytes + tls::kTrailerBytes) {
    return refuse(tls::kBadRecordMac, "a record was too short");
  }
  return {};
}

// The next record's content overwrites this one's type and padding, so the data is contiguous.
Result<> TlsReader::decrypt_record(ByteSpan record, std::span<uint8_t> plain, Decrypted& done) {
  plain = plain.subspan(done.bytes, record.size() - tls::kHeaderBytes - AesGcm::kTagBytes);
  if (!key_.decrypt(record, plain.data())) {
    return refuse(tls::kBadRecordMac, "a record was damaged or forged");
  }
  ++done.work;
  while (plain.size() > 1 && plain.back() == 0) plain = plain.first(plain.size() - 1);
  const uint8_t type = plain.back();
  const ByteSpan content = plain.first(plain.size() - 1);

  if (type == tls::kApplicationData && partial_message_.empty()) {
    done.bytes += content.size();
    return {};
  }
  if (type == tls::kHandshake && !content.empty()) return take_handshake(content, done);
  if (type == tls::kAlert && content.size() == 2) {
    return refuse(std::nullopt, fmt::format("the other end sent the alert \"{}\"",
                                            SSL_alert_desc_string_long(content[1])));
  }
  return refuse(tls::kUnexpectedMessage, "a record was of an unexpected type");
}

// A message may span records, and a record may hold several messages.
Result<> TlsReader::take_handshake(ByteSpan content, Decrypted& done) {
  done.work += kControlRecordWork;
  if (++control_records_ > kMaxControlRecordsAtOnce) {
    return refuse(tls::kUnexpectedMessage, "a flood of control records");
  }
  partial_message_.insert(partial_message_.end(), content.begin(), content.end());
  ByteSpan rest = partial_message_;
  while (rest.size() >= kMessageHeaderBytes) {
    const size_t size = kMessageHeaderBytes + (rest[1] << 16 | rest[2] << 8 | rest[3]);
    if (size > kMaxMessageBytes) return refuse(tls::kDecodeError, "a message was too long");
    if (size > rest.size()) break;
    const uint8_t type = rest[0];
    const ByteSpan body = rest.first(size).subspan(kMessageHeaderBytes);
    rest = rest.subspan(size);

    if (type == tls::kNewSessionTicket) continue;  // We never resume a session.
    // Nothing may follow a KeyUpdate under the old key.
    if (type != tls::kKeyUpdate || !rest.empty()) {
      return refuse(tls::kUnexpectedMessage, "an unexpected handshake message");
    }
    if (body.size() != 1) return refuse(tls::kDecodeError, "a malformed key update");
    if (body[0] > 1) return refuse(tls::kIllegalParameter, "a malformed key update");
    done.wants_key_update |= body[0] == 1;
    key_.update();
  }
  partial_message_ = Bytes(rest.begin(), rest.end());
  return {};
}

tl::unexpected<std::string> TlsReader::refuse(std::optional<tls::Alert> alert,
                                              std::string_view reason) {
  failed_ = true;
  alert_ = alert;
  return fail("TLS failed: {}", reason);
}

}  // namespace toruscast
