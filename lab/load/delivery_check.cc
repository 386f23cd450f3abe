#include "lab/load/delivery_check.h"

#include <isa-l/crc64.h>

#include "lab/host/parallel.h"

namespace toruscast::lab {
namespace {

// It is never 0. No liar of the lab aims at this hash, so a CRC will do.
uint64_t hash_of(std::string_view topic, std::string_view key, uint64_t expiry, ByteSpan data) {
  uint64_t crc = expiry;
  for (const ByteSpan part : {as_bytes(topic), as_bytes(key), data})
    crc = crc64_ecma_refl(crc + part.size(), part.data(), part.size());
  return crc | 1;
}

}  // namespace

DeliveryCheck::DeliveryCheck(Ledger& ledger, const Payloads& payloads)
    : ledger_(ledger), payloads_(payloads), firsts_(ledger.messages().size()) {}

void DeliveryCheck::note(NodeId node, size_t index, const client::Message& message) {
  const uint64_t hash =
      hash_of(message.topic, message.key, message.expires_unix_ms, as_bytes(message.data));
  FirstDelivery& first = firsts_[index];
  if (uint64_t known = 0; first.hash.compare_exchange_strong(known, hash)) {
    first.node = node;
  } else if (hash != known && hash != hash_as_sent(index)) {
    accuse(node, index);
  }
  ++compared_;
}

void DeliveryCheck::finish() {
  in_parallel(firsts_.size(), [this](size_t index) -> Result<> {
    const FirstDelivery& first = firsts_[index];
    if (first.hash != 0 && first.hash != hash_as_sent(index)) accuse(first.node, index);
    return {};
  });
}

uint64_t DeliveryCheck::hash_as_sent(size_t index) const {
  const Planned& sent = ledger_.messages()[index];
  Bytes data(sent.bytes);
  payloads_.fill(index, sent, data);
  return hash_of(sent.topic, sent.key, 0, data);
}

void DeliveryCheck::accuse(NodeId node, size_t index) {
  ledger_.accuse(Wrong::kOtherBytes, node, ledger_.messages()[index].source, ledger_.seq_of(index));
}

}  // namespace toruscast::lab
