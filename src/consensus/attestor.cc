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

Bytes Attestor::attest(const Statement& statement) const {
  return controller_.authenticator->prove(encode(statement, self_));
}

OwnedProofs Attestor::valid(const Statement& statement, const Proofs& proofs) const {
  OwnedProofs kept;
  for (Port author; author.value < settings_.shape.links() && !is_certificate(kept); ++author) {
    const ByteSpan proof = proofs[author.value];
    if (!proof.empty() && proof.size() <= kMaxProofBytes &&
        controller_.authenticator->check(author, encode(statement, author), proof)) {
      kept[author.value].assign(proof.begin(), proof.end());
    }
  }
  return kept;
}

Bytes Attestor::encode(const Statement& statement, Port author) const {
  Bytes bytes;
  bytes.reserve(128);
  Writer out(bytes);
  out(std::string_view(statement.disowned_after ? "disowned" : "accepted"), settings_.cluster,
      controller_.source, controller_.generation(), author, statement.entry.index,
      statement.entry.digest, statement.disowned_after.value_or(Incarnation()));
  return bytes;
}

}  // namespace toruscast
