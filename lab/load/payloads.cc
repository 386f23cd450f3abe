#include "lab/load/payloads.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <bit>
#include <cstring>
#include <memory>

#include "base/result.h"
#include "lab/load/orders.h"

namespace toruscast::lab {

Payloads::Payloads() { INVARIANT(RAND_bytes(seed_.data(), seed_.size()) == 1); }

// The key stream of AES in counter mode, which costs a few microseconds a message.
void Payloads::fill(uint64_t message, std::span<uint8_t> into) const {
  if (into.empty()) return;
  static EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-128-CTR", nullptr);
  thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  uint8_t counter[16] = {};
  std::memcpy(counter, &message, sizeof message);
  std::memset(into.data(), 0, into.size());
  int written = 0;
  INVARIANT(EVP_EncryptInit_ex2(context.get(), cipher, seed_.data(), counter, nullptr) == 1);
  INVARIANT(EVP_EncryptUpdate(context.get(), into.data(), &written, into.data(), into.size()) == 1);
}

void Payloads::fill(uint64_t message, const Planned& planned, std::span<uint8_t> into) const {
  if (!planned.is_real_order) return fill(message, into);
  std::array<uint8_t, sizeof(uint64_t)> bytes;
  fill(message, bytes);
  const auto seed = std::bit_cast<uint64_t>(bytes);
  write_order(format_for(planned.topic, seed), seed, into);
}

}  // namespace toruscast::lab
