#include "wire/signing.h"

#include <sodium.h>

#include <array>

#include "wire/key_text.h"

namespace toruscast {
namespace {

constexpr std::string_view kEd25519 = "ed25519";

class Ed25519Signer final : public Signer {
 public:
  explicit Ed25519Signer(ByteSpan seed) {
    INVARIANT(sodium_init() >= 0);
    crypto_sign_seed_keypair(public_key_.data(), secret_key_.data(), seed.data());
  }
  ~Ed25519Signer() override { sodium_memzero(secret_key_.data(), secret_key_.size()); }

  Bytes sign(ByteSpan statement) const override {
    Bytes signature(crypto_sign_BYTES);
    crypto_sign_detached(signature.data(), nullptr, statement.data(), statement.size(),
                         secret_key_.data());
    return signature;
  }
  ByteSpan public_key() const { return public_key_; }

 private:
  std::array<uint8_t, crypto_sign_PUBLICKEYBYTES> public_key_;
  std::array<uint8_t, crypto_sign_SECRETKEYBYTES> secret_key_;
};

class Ed25519Verifier final : public Verifier {
 public:
  explicit Ed25519Verifier(Bytes key) : key_(std::move(key)) { INVARIANT(sodium_init() >= 0); }

  bool verify(ByteSpan statement, ByteSpan signature) const override {
    return signature.size() == crypto_sign_BYTES &&
           crypto_sign_verify_detached(signature.data(), statement.data(), statement.size(),
                                       key_.data()) == 0;
  }

 private:
  Bytes key_;
};

}  // namespace

SigningKeyPair generate_signing_key() {
  INVARIANT(sodium_init() >= 0);
  std::array<uint8_t, crypto_sign_SEEDBYTES> seed;
  randombytes_buf(seed.data(), seed.size());
  return {key_to_text(kEd25519, seed), key_to_text(kEd25519, Ed25519Signer(seed).public_key())};
}

Result<std::shared_ptr<const Signer>> parse_signer(std::string_view secret_key) {
  const auto seed = key_from_text(kEd25519, secret_key);
  if (!seed || seed->size() != crypto_sign_SEEDBYTES) {
    return fail("not a signing key: expected \"ed25519:\" and 32 bytes in base64");
  }
  return std::make_shared<Ed25519Signer>(*seed);
}

Result<std::shared_ptr<const Verifier>> parse_verifier(std::string_view public_key) {
  auto key = key_from_text(kEd25519, public_key);
  if (!key || key->size() != crypto_sign_PUBLICKEYBYTES) {
    return fail("not a public signing key: expected \"ed25519:\" and 32 bytes in base64");
  }
  return std::make_shared<Ed25519Verifier>(std::move(*key));
}

}  // namespace toruscast
