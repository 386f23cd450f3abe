// Keys for simulated nodes.
#pragma once

#include "broadcast/settings.h"

namespace toruscast::lab {

struct KeyPair {
  std::shared_ptr<const Signer> signer;
  std::shared_ptr<const Verifier> verifier;
};

// Always the same key for the same arguments. Real keys are few, so controllers share them, but two
// generations in a row never do.
KeyPair make_key(std::optional<Algorithm> algorithm, NodeId owner, Generation generation);

// What the controller seals with: this signing key, and its node key of that generation.
std::shared_ptr<const Signer> controller_signer(std::shared_ptr<const Signer> signing_key,
                                                NodeId owner, Generation generation);

// That node's own key. Each edition is another, and a cluster begins with edition 0.
KeyPair sentinel_key(NodeId owner, uint32_t edition = 0);

// Gives the node the sentinels' and the controllers' node keys, an authenticator for each
// controller beside it, and the keys for the MACs of seals. The MACs are real, under keys that
// follow from the two nodes' ids. A simulated liar uses only its own.
void add_authenticators(Settings& settings);
// The part of that which is secret, for node keys of these editions.
void add_shared_keys(Settings& settings, const std::function<uint32_t(NodeId)>& edition_of);

}  // namespace toruscast::lab
