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
  // An acceptor that `forgot` may have said the opposite before it lost its disk. Its proof admits
  // that, and counts half. So it takes four such acceptors to do what two liars can.
  Bytes attest(const Statement& statement, bool forgot = false) const;
  // Those of the proofs that hold, until they are a certificate.
  OwnedProofs valid(const Statement& statement, const Proofs& proofs) const;
  // A majority, or else all the acceptors, however many of them forgot.
  bool is_certificate(const OwnedProofs& valid) const;
  bool is_release(const OwnedProofs& valid) const;

 private:
  Bytes encode(const Statement& statement, Port author, bool forgot) const;

  const Settings& settings_;
  const Controller& controller_;
  const Port self_;
};

}  // namespace toruscast
