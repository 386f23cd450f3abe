#include "lab/check/exact_copy.h"

#include <isa-l/crc64.h>

namespace toruscast::lab {

bool is_exact_copy(size_t message, const StoredMessage& copy, Ledger& ledger,
                   const Payloads& payloads) {
  const Planned& sent = ledger.messages()[message];
  if (copy.topic != sent.topic || copy.key != sent.key || copy.expires_unix_ms != 0) return false;
  const ByteSpan stored = copy.data.stored;
  const uint64_t form = 2 * uint64_t{copy.data.size} + copy.data.is_zstd;
  const uint64_t checksum = crc64_ecma_refl(form, stored.data(), stored.size());
  std::atomic<uint64_t>& passed = ledger.exact_checksum(message, copy.data.is_compressed());
  if (checksum != 0 && checksum == passed) return true;

  thread_local Bytes expected, scratch;
  expected.resize(sent.bytes);
  payloads.fill(message, sent, expected);
  if (as_text(decompress(copy.data, scratch)) != as_text(expected)) return false;
  passed = checksum;
  return true;
}

}  // namespace toruscast::lab
