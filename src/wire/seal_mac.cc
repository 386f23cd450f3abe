// SipHash-2-4, because a controller computes thousands for each seal, each under another key, and
// it needs no key schedule.
#include "wire/seal_mac.h"

#include <sodium.h>

#include <algorithm>

namespace toruscast {

static_assert(sizeof(MacKey) == crypto_shorthash_siphash24_KEYBYTES &&
              sizeof(SealMac) == crypto_shorthash_siphash24_BYTES);

MacKey mac_key_from(const Digest& shared_secret) {
  MacKey key;
  std::copy_n(shared_secret.begin(), key.size(), key.begin());
  return key;
}

SealMac short_mac(const MacKey& key, ByteSpan text) {
  SealMac mac;
  crypto_shorthash_siphash24(mac.data(), text.data(), text.size(), key.data());
  return mac;
}

bool is_same_mac(const SealMac& one, const SealMac& other) {
  return sodium_memcmp(one.data(), other.data(), one.size()) == 0;
}

SealMac seal_mac(const MacKey& key, const Digest& seal_digest) {
  return short_mac(key, seal_digest);
}

Bytes seal_macs(std::span<const MacKey> keys, const Digest& seal_digest) {
  Bytes macs(keys.size() * sizeof(SealMac));
  uint8_t* next = macs.data();
  for (const MacKey& key : keys) next = copy_bytes(seal_mac(key, seal_digest), next);
  return macs;
}

bool is_seal_mac(const SealMac& mac, const MacKey& key, const Digest& seal_digest) {
  return is_same_mac(mac, seal_mac(key, seal_digest));
}

}  // namespace toruscast
