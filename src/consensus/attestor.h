// The statements that acceptors make to each other, and their authenticators.
#pragma once

#include "broadcast/settings.h"
#include "wire/frames.h"

namespace toruscast {

// Accepted; or Disowned, if it names the incarnation that its author has promised.
struct Statement {
  EntryId entry;
  std::optional<Incarnation> disowned_after;
};

using OwnedProofs = std::array<Bytes, kMaxLinks>;
Proofs views(const OwnedProofs& proofs);
size_t count(const OwnedProofs& proofs);

// One acceptor's means to make statements and to check them. They are bound to the cluster, the
// source and its generation.
class Attestor {
 public:
  Attestor(const Settings& settings, const Controller& controller);

  // The controller's port to this acceptor.
  Port self() const { return self_; }
  Bytes attest(const Statement& statement) const;
  // Those of the proofs that hold, up to a majority.
  OwnedProofs valid(const Statement& statement, const Proofs& proofs) const;
  bool is_certificate(const OwnedProofs& valid) const {
    return count(valid) >= settings_.shape.majority();
  }

 private:
  Bytes encode(const Statement& statement, Port author) const;

  const Settings& settings_;
  const Controller& controller_;
  const Port self_;
};

}  // namespace toruscast
