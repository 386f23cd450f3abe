#include "wire/signing.h"

#include "wire/codec.h"
#include "wire/key_text.h"
#include "wire/schemes.h"

namespace toruscast {
namespace {

template <class Key>
Result<std::shared_ptr<const Key>> parse(std::string_view text, std::string_view what,
                                         std::shared_ptr<const Key> (*Scheme::*make)(ByteSpan)) {
  for (const Scheme* scheme : {&kRsa, &kEd25519}) {
    const std::optional<Bytes> bytes = key_from_text(scheme->name, text);
    if (auto key = bytes ? (scheme->*make)(*bytes) : nullptr) return key;
  }
  return fail(
      "not a {}: expected \"rsa:\" and 2048 to 4096 bits of PKCS #1 with an exponent of at least "
      "65537, or \"ed25519:\" and 32 bytes, "
      "in base64",
      what);
}

}  // namespace

Bytes seal_statement(const Digest& cluster, ByteSpan signed_digests, ByteSpan middle) {
  constexpr std::string_view kLabel = "toruscast stretch 2";
  Bytes bytes;
  bytes.reserve(kLabel.size() + cluster.size() + sizeof(uint32_t) + middle.size() +
                signed_digests.size());
  Writer out(bytes);
  out.raw(as_bytes(kLabel));
  out(cluster, middle);
  out.raw(signed_digests);
  return bytes;
}

Signer::Seal Signer::seal(const Digest& cluster, ByteSpan signed_digests) const {
  Seal seal;
  seal.signature =
      sign_committed(seal_statement(cluster, signed_digests), [&](ByteSpan commitment) {
        seal.countersignature = countersign(seal_statement(cluster, signed_digests, commitment));
        return seal_statement(cluster, signed_digests, seal.countersignature);
      });
  return seal;
}

// The signed statement holds the countersignature. So the seed must tell the node key too, and that
// key must have only one signature for each statement.
class Countersigner final : public Signer {
 public:
  Countersigner(std::shared_ptr<const Signer> signing_key, std::shared_ptr<const Signer> node_key)
      : signing_key_(std::move(signing_key)), node_key_(std::move(node_key)), node_key_tag_(tag()) {
    INVARIANT(tag() == node_key_tag_);
  }

  Bytes sign(ByteSpan statement) const override { return signing_key_->sign(statement); }
  Bytes countersign(ByteSpan statement) const override {
    Bytes signature = node_key_->sign(statement);
    INVARIANT(!signature.empty());
    return signature;
  }
  bool is_slow() const override { return signing_key_->is_slow(); }

 private:
  Bytes tag() const { return node_key_->sign(as_bytes("toruscast node key tag")); }
  Bytes sign_committed(ByteSpan seed, const MakeStatement& make) const override {
    Bytes tagged;
    Writer{tagged}(ByteSpan(node_key_tag_), seed);
    return signing_key_->sign_committed(tagged, make);
  }

  const std::shared_ptr<const Signer> signing_key_;
  const std::shared_ptr<const Signer> node_key_;
  const Bytes node_key_tag_;
};

std::shared_ptr<const Signer> with_node_key(std::shared_ptr<const Signer> signing_key,
                                            std::shared_ptr<const Signer> node_key) {
  return std::make_shared<Countersigner>(std::move(signing_key), std::move(node_key));
}

SigningKeyPair generate_signing_key(Algorithm algorithm) {
  const Scheme& scheme = algorithm == Algorithm::kRsa ? kRsa : kEd25519;
  const KeyBytes key = scheme.generate();
  const std::string secret_key = key_to_text(scheme.name, key.secret_key);
  return {secret_key, key_to_text(scheme.name, key.public_key) + ',' +
                          node_key_text(node_public_key(secret_exchange_key(secret_key)))};
}

Result<std::shared_ptr<const Signer>> parse_signer(std::string_view secret_key) {
  return parse(secret_key, "signing key", &Scheme::signer);
}

Result<std::shared_ptr<const Verifier>> parse_verifier(std::string_view public_key) {
  const size_t comma = public_key.find(',');
  if (comma != public_key.npos && !public_exchange_key(public_key)) {
    return fail("what follows its comma is not \"ed25519:\" and 32 bytes in base64");
  }
  return parse(public_key.substr(0, comma), "public signing key", &Scheme::verifier);
}

NodeKeyBytes secret_exchange_key(std::string_view secret_key) {
  Bytes labelled;
  Writer{labelled}(std::string_view("toruscast exchange key"), secret_key);
  return sha256(labelled);
}

std::optional<NodeKeyBytes> public_exchange_key(std::string_view public_key) {
  const size_t comma = public_key.find(',');
  if (comma == public_key.npos) return std::nullopt;
  const Result<NodeKeyBytes> key = parse_node_key(public_key.substr(comma + 1));
  return key ? std::optional(*key) : std::nullopt;
}

}  // namespace toruscast
