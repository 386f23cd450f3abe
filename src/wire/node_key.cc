#include "wire/node_key.h"

#include <sodium.h>

#include <algorithm>

#include "wire/codec.h"
#include "wire/ed25519_keys.h"
#include "wire/key_text.h"

namespace toruscast {
namespace {

constexpr std::string_view kAlgorithm = "ed25519";

struct ExpandedKey {
  explicit ExpandedKey(const NodeKeyBytes& seed) {
    INVARIANT(sodium_init() >= 0);
    crypto_sign_seed_keypair(public_key.data(), secret.data(), seed.data());
  }
  NodeKeyBytes public_key;
  std::array<uint8_t, crypto_sign_SECRETKEYBYTES> secret;
};

}  // namespace

NodeKeyPair generate_node_key() {
  NodeKeyBytes secret;
  std::ranges::copy(generate_ed25519_secret(), secret.begin());
  return {node_key_text(secret), node_key_text(node_public_key(secret))};
}

Result<NodeKeyBytes> parse_node_key(std::string_view text) {
  const std::optional<Bytes> bytes = key_from_text(kAlgorithm, text);
  NodeKeyBytes key;
  if (!bytes || bytes->size() != key.size()) {
    return fail("a node key is \"{}:\" and then {} bytes in base64", kAlgorithm, key.size());
  }
  std::ranges::copy(*bytes, key.begin());
  return key;
}

std::string node_key_text(const NodeKeyBytes& key) { return key_to_text(kAlgorithm, key); }

NodeKeyBytes node_public_key(const NodeKeyBytes& secret) { return ExpandedKey(secret).public_key; }

Result<Digest> shared_key(const NodeKeyBytes& my_secret, const NodeKeyBytes& their_public,
                          std::string_view purpose) {
  NodeKeyBytes mine, theirs, shared;
  crypto_sign_ed25519_sk_to_curve25519(mine.data(), ExpandedKey(my_secret).secret.data());
  if (crypto_sign_ed25519_pk_to_curve25519(theirs.data(), their_public.data()) != 0 ||
      crypto_scalarmult(shared.data(), mine.data(), theirs.data()) != 0) {
    return fail("it is not an Ed25519 public key");
  }
  Bytes labelled;
  Writer{labelled}(purpose, shared);
  return sha256(labelled);
}

Result<std::string> knock_between(const NodeKeyBytes& my_secret, const NodeKeyBytes& their_public) {
  return shared_key(my_secret, their_public, "toruscast knock").map([](const Digest& key) {
    return to_hex(key).substr(0, 32);
  });
}

}  // namespace toruscast
