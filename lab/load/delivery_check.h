// Compares the bytes that subscribers are shown with those that were sent.
#pragma once

#include "lab/load/ledger.h"
#include "lab/load/payloads.h"
#include "toruscast/client.h"

namespace toruscast::lab {

// To make a message again costs far more than to hash it. So during the load each delivery is only
// held against the hash of that message's first delivery, and finish() compares those with what was
// sent. What is wrong goes to the ledger's charges. Safe to use from several threads.
class DeliveryCheck {
 public:
  DeliveryCheck(Ledger& ledger, const Payloads& payloads);

  void note(NodeId node, size_t index, const client::Message& message);
  void finish();

  uint64_t compared() const { return compared_; }

 private:
  struct FirstDelivery {
    std::atomic<uint64_t> hash = 0;  // 0 until there has been one
    NodeId node;
  };

  uint64_t hash_as_sent(size_t index) const;
  void accuse(NodeId node, size_t index);

  Ledger& ledger_;
  const Payloads& payloads_;
  std::vector<FirstDelivery> firsts_;  // by message
  std::atomic<uint64_t> compared_ = 0;
};

}  // namespace toruscast::lab
