#include <sodium.h>

#include <array>

#include "wire/schemes.h"

namespace toruscast {
namespace {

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

KeyBytes generate() {
  INVARIANT(sodium_init() >= 0);
  Bytes seed(crypto_sign_SEEDBYTES);
  randombytes_buf(seed.data(), seed.size());
  const Ed25519Signer signer(seed);
  return {seed, {signer.public_key().begin(), signer.public_key().end()}};
}

std::shared_ptr<const Signer> signer(ByteSpan seed) {
  if (seed.size() != crypto_sign_SEEDBYTES) return nullptr;
  return std::make_shared<Ed25519Signer>(seed);
}

std::shared_ptr<const Verifier> verifier(ByteSpan key) {
  if (key.size() != crypto_sign_PUBLICKEYBYTES) return nullptr;
  return std::make_shared<Ed25519Verifier>(Bytes(key.begin(), key.end()));
}

}  // namespace

const Scheme kEd25519{"ed25519", generate, signer, verifier};

}  // namespace toruscast
