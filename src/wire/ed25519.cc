#include <sodium.h>

#include <array>

#include "wire/codec.h"
#include "wire/ed25519_keys.h"
#include "wire/schemes.h"

namespace toruscast {
namespace {

using Scalar = std::array<uint8_t, crypto_core_ed25519_SCALARBYTES>;
using WideScalar = std::array<uint8_t, crypto_core_ed25519_NONREDUCEDSCALARBYTES>;
constexpr size_t kPointBytes = crypto_core_ed25519_BYTES;

Scalar hash_to_scalar(std::initializer_list<ByteSpan> parts) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  for (const ByteSpan part : parts) crypto_hash_sha512_update(&state, part.data(), part.size());
  WideScalar hash;
  crypto_hash_sha512_final(&state, hash.data());
  Scalar scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), hash.data());
  sodium_memzero(hash.data(), hash.size());
  return scalar;
}

// A signature is a point R and a scalar S. The key, R and the statement leave only one S.
Bytes commitment(ByteSpan public_key, ByteSpan signature) {
  Bytes bytes;
  Writer{bytes}(public_key, signature.first(std::min(signature.size(), kPointBytes)));
  return bytes;
}

class Ed25519Signer final : public Signer {
 public:
  explicit Ed25519Signer(ByteSpan seed) {
    INVARIANT(sodium_init() >= 0);
    crypto_sign_seed_keypair(public_key_.data(), secret_key_.data(), seed.data());
    // The two forms of the curve share their secret scalar.
    WideScalar wide{};
    crypto_sign_ed25519_sk_to_curve25519(wide.data(), secret_key_.data());
    crypto_core_ed25519_scalar_reduce(secret_scalar_.data(), wide.data());
    sodium_memzero(wide.data(), wide.size());
  }
  ~Ed25519Signer() override {
    sodium_memzero(secret_key_.data(), secret_key_.size());
    sodium_memzero(secret_scalar_.data(), secret_scalar_.size());
  }

  Bytes sign(ByteSpan statement) const override {
    Bytes signature(crypto_sign_BYTES);
    crypto_sign_detached(signature.data(), nullptr, statement.data(), statement.size(),
                         secret_key_.data());
    return signature;
  }

  ByteSpan public_key() const { return public_key_; }

 private:
  // The steps of RFC 8032, section 5.1.6, but the secret nonce is derived from the seed and not
  // from the statement. libsodium's own signing cannot give out R before it has the statement.
  Bytes sign_committed(ByteSpan seed, const MakeStatement& make) const override {
    Scalar nonce = hash_to_scalar({as_bytes("toruscast committed nonce"), secret_key_, seed});
    Bytes signature(crypto_sign_BYTES);
    INVARIANT(crypto_scalarmult_ed25519_base_noclamp(signature.data(), nonce.data()) == 0);
    const Bytes statement = make(commitment(public_key_, signature));
    const Scalar challenge =
        hash_to_scalar({ByteSpan(signature).first(kPointBytes), public_key_, statement});
    uint8_t* const response = signature.data() + kPointBytes;
    crypto_core_ed25519_scalar_mul(response, challenge.data(), secret_scalar_.data());
    crypto_core_ed25519_scalar_add(response, response, nonce.data());
    sodium_memzero(nonce.data(), nonce.size());
    return signature;
  }

  std::array<uint8_t, crypto_sign_PUBLICKEYBYTES> public_key_;
  std::array<uint8_t, crypto_sign_SECRETKEYBYTES> secret_key_;
  Scalar secret_scalar_;
};

class Ed25519Verifier final : public Verifier {
 public:
  explicit Ed25519Verifier(Bytes key) : key_(std::move(key)) { INVARIANT(sodium_init() >= 0); }

  bool verify(ByteSpan statement, ByteSpan signature) const override {
    return signature.size() == crypto_sign_BYTES &&
           crypto_sign_verify_detached(signature.data(), statement.data(), statement.size(),
                                       key_.data()) == 0;
  }
  Bytes commitment_of(ByteSpan signature) const override { return commitment(key_, signature); }

 private:
  Bytes key_;
};

KeyBytes generate() {
  const Bytes seed = generate_ed25519_secret();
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
