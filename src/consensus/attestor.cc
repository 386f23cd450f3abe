#include "consensus/attestor.h"

#include "wire/codec.h"

namespace toruscast {

Proofs views(const OwnedProofs& proofs) {
  Proofs spans;
  std::ranges::copy(proofs, spans.begin());
  return spans;
}

size_t count(const OwnedProofs& proofs) {
  return std::ranges::count_if(proofs, [](const Bytes& proof) { return !proof.empty(); });
}

Attestor::Attestor(const Settings& settings, const Controller& controller)
    : settings_(settings),
      controller_(controller),
      self_(*settings.shape.port_to(controller.node, settings.self)) {}

Bytes Attestor::attest(const Statement& statement, const Nonces& nonces) const {
  Bytes proof;
  Writer out(proof);
  for (size_t port = 0; port < settings_.shape.links(); ++port) out(nonces[port]);
  out.raw(controller_.authenticator->prove(encode(statement, self_, proof)));
  return proof;
}

Nonces Attestor::nonces_in(ByteSpan proof) const {
  Nonces nonces{};
  Reader in(proof);
  for (size_t port = 0; port < settings_.shape.links(); ++port) in(nonces[port]);
  return nonces;
}

OwnedProofs Attestor::valid(const Statement& statement, const Proofs& proofs,
                            const Nonces& present) const {
  OwnedProofs kept;
  for (Port author; author.value < settings_.shape.links() && !is_certificate(kept, present);
       ++author) {
    const ByteSpan proof = proofs[author.value];
    if (proof.size() > nonce_bytes() && proof.size() <= kMaxProofBytes &&
        controller_.authenticator->check(author,
                                         encode(statement, author, proof.first(nonce_bytes())),
                                         proof.subspan(nonce_bytes()))) {
      kept[author.value].assign(proof.begin(), proof.end());
    }
  }
  return kept;
}

bool Attestor::is_certificate(const OwnedProofs& valid, const Nonces& present) const {
  // planted: acknowledged-when-three-have-staged
  return has_agreeing(valid, present, settings_.shape.majority());
}

bool Attestor::is_release(const OwnedProofs& valid, const Nonces& present) const {
  // planted: release-by-three
  return has_agreeing(valid, present, settings_.release_quorum());
}

// There are few acceptors, so it tries every subset of the authors. A set is a mask of ports.
bool Attestor::has_agreeing(const OwnedProofs& valid, const Nonces& present, size_t quorum) const {
  if (count(valid) < quorum) return false;
  std::array<Nonces, kMaxLinks> listed{};
  unsigned authors = 0;
  for (size_t author = 0; author < kMaxLinks; ++author) {
    if (valid[author].empty()) continue;
    listed[author] = nonces_in(valid[author]);
    // planted: statements-outlast-their-run
    if (listed[author][author] == present[author]) authors |= 1u << author;
  }
  std::array<unsigned, kMaxLinks> knows{};  // by author: those whose own nonce it lists
  for (size_t author = 0; author < kMaxLinks; ++author) {
    for (size_t other = 0; other < kMaxLinks; ++other)
      knows[author] |= unsigned{listed[author][other] == listed[other][other]} << other;
  }
  for (unsigned set = authors; set != 0; set = (set - 1) & authors) {
    unsigned known_to_all = set;
    for (size_t author = 0; author < kMaxLinks; ++author) {
      if ((set >> author & 1) != 0) known_to_all &= knows[author];
    }
    if (known_to_all == set && size_t(std::popcount(set)) >= quorum) return true;
  }
  return false;
}

Bytes Attestor::prove(const Poll& poll) const {
  return controller_.authenticator->prove(encode(poll));
}

bool Attestor::is_authentic(const Poll& poll) const {
  return controller_.authenticator->check(poll.from, encode(poll), poll.proof);
}

Bytes Attestor::encode(const Statement& statement, Port author, ByteSpan nonces) const {
  Bytes bytes;
  bytes.reserve(192);
  Writer out(bytes);
  // planted: certificates-outlast-a-revocation
  out(std::string_view(statement.disowned_after ? "disowned" : "accepted"), settings_.cluster,
      controller_.source, controller_.generation(), author, nonces, statement.entry.index,
      statement.entry.digest, statement.disowned_after.value_or(Incarnation()));
  return bytes;
}

Bytes Attestor::encode(Poll poll) const {
  Bytes bytes;
  Writer{bytes}(std::string_view("poll"), settings_.cluster, controller_.source);
  poll.proof = {};
  encode_frame(poll, bytes);
  return bytes;
}

}  // namespace toruscast
