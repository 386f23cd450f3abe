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

// The nonce of each acceptor's run, by the controller's port to it; 0 where it is not known.
using Nonces = std::array<uint64_t, kMaxLinks>;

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
  // The proof lists the nonces that its author holds.
  Bytes attest(const Statement& statement, const Nonces& nonces) const;
  Nonces nonces_in(ByteSpan proof) const;
  // Those of the proofs that hold, until they are a certificate.
  OwnedProofs valid(const Statement& statement, const Proofs& proofs, const Nonces& present) const;
  // Statements add up only if their authors list the same nonces for each other. So one from before
  // a restart never meets one from a peer that has since told the new run that it had no such lock.
  // Such a peer may begin to lie later, so the reader too counts only the runs that are `present`.
  bool is_certificate(const OwnedProofs& valid, const Nonces& present) const;
  bool is_release(const OwnedProofs& valid, const Nonces& present) const;

  // A Poll is not bound to the generation, since the acceptors learn of a revocation one by one.
  Bytes prove(const Poll& poll) const;
  bool is_authentic(const Poll& poll) const;

 private:
  size_t nonce_bytes() const { return sizeof(uint64_t) * settings_.shape.links(); }
  bool has_agreeing(const OwnedProofs& valid, const Nonces& present, size_t quorum) const;
  Bytes encode(const Statement& statement, Port author, ByteSpan nonces) const;
  Bytes encode(Poll poll) const;

  const Settings& settings_;
  const Controller& controller_;
  const Port self_;
};

}  // namespace toruscast
