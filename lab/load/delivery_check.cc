#include "lab/load/delivery_check.h"

#include <isa-l/crc64.h>

#include "client/state_keys.h"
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

// It covers all that decoded_hash_of() depends on.
uint64_t stored_hash_of(const reply::Delivery& delivery) {
  const MessageView& message = delivery.message;
  const FixedBuffer<32> numbers(message.expires_unix_ms, delivery.decoded_size.value,
                                delivery.is_zstd.value);
  const ByteSpan bytes = numbers.bytes();
  return hash_of(message.topic, message.key, crc64_ecma_refl(0, bytes.data(), bytes.size()),
                 message.data);
}

// Of the message as the client library gives it to a program.
uint64_t decoded_hash_of(const reply::Delivery& delivery) {
  try {
    const client::Message message = client::to_delivery(delivery).message;
    return hash_of(message.topic, message.key, message.expires_unix_ms, as_bytes(message.data));
  } catch (const client::Error&) {
    return 0;
  }
}

}  // namespace

DeliveryCheck::DeliveryCheck(Ledger& ledger, const Payloads& payloads)
    : ledger_(ledger), payloads_(payloads), firsts_(ledger.messages().size()) {}

void DeliveryCheck::note(NodeId node, size_t index, const reply::Delivery& delivery) {
  const uint64_t hash = stored_hash_of(delivery);
  FirstDelivery& first = firsts_[index];
  // The load comes first, since even an exchange that fails takes the line from the other cores.
  uint64_t known = first.stored_hash;
  if (known == 0 && first.stored_hash.compare_exchange_strong(known, hash)) {
    first.node = node;
    first.decoded_hash = decoded_hash_of(delivery);
  } else if (hash != known && decoded_hash_of(delivery) != hash_as_sent(index)) {
    accuse(node, index);
  }
}

void DeliveryCheck::finish() {
  in_parallel(firsts_.size(), [this](size_t index) -> Result<> {
    const FirstDelivery& first = firsts_[index];
    if (first.stored_hash != 0 && first.decoded_hash != hash_as_sent(index))
      accuse(first.node, index);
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
