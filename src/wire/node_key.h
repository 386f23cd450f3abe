// A node's own Ed25519 key, with which it proves to its neighbours who it is.
#pragma once

#include <array>
#include <string>

#include "base/result.h"
#include "wire/hash.h"

namespace toruscast {

// One line of text each, "ed25519:base64".
struct NodeKeyPair {
  std::string secret_key;
  std::string public_key;
};

NodeKeyPair generate_node_key();

using NodeKeyBytes = std::array<uint8_t, 32>;

// Either half of a pair.
Result<NodeKeyBytes> parse_node_key(std::string_view text);
std::string node_key_text(const NodeKeyBytes& key);
NodeKeyBytes node_public_key(const NodeKeyBytes& secret);

// A secret that only the holders of these two keys can work out, the same from either end. Those
// for different purposes are unrelated.
Result<Digest> shared_key(const NodeKeyBytes& my_secret, const NodeKeyBytes& their_public,
                          std::string_view purpose);

// Such a secret, as text. It earns a caller its own place in the queue for handshakes, and nothing
// more.
Result<std::string> knock_between(const NodeKeyBytes& my_secret, const NodeKeyBytes& their_public);

}  // namespace toruscast
