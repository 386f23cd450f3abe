// A controller's MAC of a seal, for one node. It tells that node what the signature would, at a
// thousandth of the cost, but proves nothing to anybody else. See docs/design/seal-macs.md.
#pragma once

#include "wire/hash.h"

namespace toruscast {

// Only one node and the holder of one signing key know it.
using MacKey = std::array<uint8_t, 16>;
using SealMac = std::array<uint8_t, 8>;

MacKey mac_key_from(const Digest& shared_secret);
SealMac short_mac(const MacKey& key, ByteSpan text);
// It takes the same time wherever they differ.
bool is_same_mac(const SealMac& one, const SealMac& other);
SealMac seal_mac(const MacKey& key, const Digest& seal_digest);
// One for each key, end to end.
Bytes seal_macs(std::span<const MacKey> keys, const Digest& seal_digest);
bool is_seal_mac(const SealMac& mac, const MacKey& key, const Digest& seal_digest);

// A node's MAC of one seal, as each tree has brought it.
constexpr size_t kMacTrees = 2;
using ReceivedMacs = std::array<SealMac, kMacTrees>;

}  // namespace toruscast
