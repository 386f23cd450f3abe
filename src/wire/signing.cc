#include "wire/signing.h"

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

SigningKeyPair generate_signing_key(Algorithm algorithm) {
  const Scheme& scheme = algorithm == Algorithm::kRsa ? kRsa : kEd25519;
  const KeyBytes key = scheme.generate();
  return {key_to_text(scheme.name, key.secret_key), key_to_text(scheme.name, key.public_key)};
}

Result<std::shared_ptr<const Signer>> parse_signer(std::string_view secret_key) {
  return parse(secret_key, "signing key", &Scheme::signer);
}

Result<std::shared_ptr<const Verifier>> parse_verifier(std::string_view public_key) {
  return parse(public_key, "public signing key", &Scheme::verifier);
}

}  // namespace toruscast
