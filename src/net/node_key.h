// A node's own Ed25519 key, with which it proves to its neighbours who it is.
#pragma once

#include <string>

namespace toruscast {

// One line of text each, "ed25519:base64".
struct NodeKeyPair {
  std::string secret_key;
  std::string public_key;
};

NodeKeyPair generate_node_key();

}  // namespace toruscast
