#include "consensus/attestor.h"

#include "wire/codec.h"

namespace toruscast {
namespace {

bool says_forgot(ByteSpan proof) { return proof.front() != 0; }

// Rounded down.
size_t weight(const OwnedProofs& proofs) {
  size_t halves = 0;
  for (const Bytes& proof : proofs) {
    if (!proof.empty()) halves += says_forgot(proof) ? 1 : 2;
  }
  return halves / 2;
}

}  // namespace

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

Bytes Attestor::attest(const Statement& statement, bool forgot) const {
  Bytes proof = controller_.authenticator->prove(encode(statement, self_, forgot));
  proof.insert(proof.begin(), forgot);
  return proof;
}

OwnedProofs Attestor::valid(const Statement& statement, const Proofs& proofs) const {
  OwnedProofs kept;
  for (Port author; author.value < settings_.shape.links() && !is_certificate(kept); ++author) {
    const ByteSpan proof = proofs[author.value];
    if (proof.size() > 1 && proof.size() <= kMaxProofBytes &&
        controller_.authenticator->check(author, encode(statement, author, says_forgot(proof)),
                                         proof.subspan(1))) {
      kept[author.value].assign(proof.begin(), proof.end());
    }
  }
  return kept;
}

bool Attestor::is_certificate(const OwnedProofs& valid) const {
  return weight(valid) >= settings_.shape.majority() || count(valid) == settings_.shape.links();
}

bool Attestor::is_release(const OwnedProofs& valid) const {
  return weight(valid) >= settings_.release_quorum();
}

Bytes Attestor::encode(const Statement& statement, Port author, bool forgot) const {
  Bytes bytes;
  bytes.reserve(128);
  Writer out(bytes);
  out(std::string_view(statement.disowned_after ? "disowned" : "accepted"), settings_.cluster,
      controller_.source, controller_.generation(), author, forgot, statement.entry.index,
      statement.entry.digest, statement.disowned_after.value_or(Incarnation()));
  return bytes;
}

}  // namespace toruscast
