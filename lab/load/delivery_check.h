// Compares the bytes that subscribers are shown with those that were sent.
#pragma once

#include "lab/load/ledger.h"
#include "lab/load/payloads.h"
#include "wire/client_frames.h"

namespace toruscast::lab {

// To make a message again, or to decode it, costs far more than to hash it. So only a message's
// first delivery on this machine is decoded, and finish() compares that with what was sent. Every
// later delivery must have the same stored bytes as the first, or it is decoded and compared too.
// What is wrong goes to the ledger's charges. Safe to use from several threads.
class DeliveryCheck {
 public:
  DeliveryCheck(Ledger& ledger, const Payloads& payloads);

  void note(NodeId node, size_t index, const reply::Delivery& delivery);
  void finish();

 private:
  struct FirstDelivery {
    std::atomic<uint64_t> stored_hash = 0;  // 0 until there has been one
    uint64_t decoded_hash = 0;
    NodeId node;
  };

  uint64_t hash_as_sent(size_t index) const;
  void accuse(NodeId node, size_t index);

  Ledger& ledger_;
  const Payloads& payloads_;
  std::vector<FirstDelivery> firsts_;  // by message
};

}  // namespace toruscast::lab
