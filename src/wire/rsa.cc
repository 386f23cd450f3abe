// RSASSA-PSS (RFC 8017) with SHA-256 and an empty salt, so that signing is deterministic.
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/rsa.h>

#include <mutex>

#include "base/limits.h"
#include "wire/hash.h"
#include "wire/schemes.h"

namespace toruscast {
namespace {

constexpr int kBits = 2048;
// The smallest that FIPS 186 allows.
constexpr unsigned kExponent = 65537;

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Operation = std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)>;

bool has_sound_exponent(const EVP_PKEY* key) {
  size_t exponent = 0;
  return EVP_PKEY_get_size_t_param(key, "e", &exponent) == 1 && exponent >= kExponent &&
         exponent % 2 == 1;
}

// Setting an operation up costs more than checking a signature, so each key keeps its own.
Operation prepare(ByteSpan der, decltype(d2i_PublicKey) parse, decltype(EVP_PKEY_sign_init) begin) {
  const uint8_t* rest = der.data();
  const Key key(parse(EVP_PKEY_RSA, nullptr, &rest, der.size()), EVP_PKEY_free);
  const bool sized = key && EVP_PKEY_get_bits(key.get()) >= kBits &&
                     EVP_PKEY_get_size(key.get()) <= int{kMaxSignatureBytes};
  Operation operation(sized ? EVP_PKEY_CTX_new(key.get(), nullptr) : nullptr, EVP_PKEY_CTX_free);
  EVP_PKEY_CTX* context = operation.get();
  if (!context || !has_sound_exponent(key.get()) || begin(context) != 1 ||
      EVP_PKEY_CTX_set_rsa_padding(context, RSA_PKCS1_PSS_PADDING) != 1 ||
      EVP_PKEY_CTX_set_signature_md(context, EVP_sha256()) != 1 ||
      EVP_PKEY_CTX_set_rsa_pss_saltlen(context, 0) != 1) {
    ERR_clear_error();
    operation.reset();
  }
  return operation;
}

Bytes to_der(const EVP_PKEY* key, decltype(i2d_PublicKey) write) {
  Bytes der(write(key, nullptr));
  uint8_t* end = der.data();
  write(key, &end);
  return der;
}

// A key has one signature for each statement, so a commitment need only name the key.
Bytes commitment(const Operation& operation) {
  const Digest digest = sha256(to_der(EVP_PKEY_CTX_get0_pkey(operation.get()), i2d_PublicKey));
  return {digest.begin(), digest.end()};
}

class RsaSigner final : public Signer {
 public:
  explicit RsaSigner(Operation operation)
      : operation_(std::move(operation)), commitment_(commitment(operation_)) {}

  Bytes sign(ByteSpan statement) const override {
    const Digest digest = sha256(statement);
    Bytes signature(kMaxSignatureBytes);
    size_t size = signature.size();
    const std::lock_guard lock(mutex_);
    if (EVP_PKEY_sign(operation_.get(), signature.data(), &size, digest.data(), digest.size()) !=
        1) {
      return {};  // a damaged key, which signer() finds before it is used
    }
    signature.resize(size);
    return signature;
  }
  bool is_slow() const override { return true; }

 private:
  Bytes sign_committed(ByteSpan, const MakeStatement& make) const override {
    return sign(make(commitment_));
  }

  Operation operation_;
  const Bytes commitment_;
  mutable std::mutex mutex_;
};

class RsaVerifier final : public Verifier {
 public:
  explicit RsaVerifier(Operation operation)
      : operation_(std::move(operation)),
        signature_bytes_(EVP_PKEY_get_size(EVP_PKEY_CTX_get0_pkey(operation_.get()))) {}

  bool verify(ByteSpan statement, ByteSpan signature) const override {
    // RFC 8017 asks for this check, but OpenSSL takes a signature without its leading zeros too.
    // planted: signature-without-its-leading-zero
    if (signature.size() != signature_bytes_) return false;
    const Digest digest = sha256(statement);
    const std::lock_guard lock(mutex_);
    const bool valid = EVP_PKEY_verify(operation_.get(), signature.data(), signature.size(),
                                       digest.data(), digest.size()) == 1;
    if (!valid) ERR_clear_error();  // or TLS would take the error for its own
    return valid;
  }
  Bytes commitment_of(ByteSpan) const override { return commitment(operation_); }

 private:
  Operation operation_;
  size_t signature_bytes_;
  mutable std::mutex mutex_;
};

KeyBytes rsa_generate() {
  const Operation operation(EVP_PKEY_CTX_new_id(EVP_PKEY_RSA, nullptr), EVP_PKEY_CTX_free);
  int bits = kBits;
  unsigned exponent = kExponent;
  const OSSL_PARAM parameters[] = {OSSL_PARAM_int("bits", &bits), OSSL_PARAM_uint("e", &exponent),
                                   OSSL_PARAM_END};
  EVP_PKEY* made = nullptr;
  INVARIANT(operation && EVP_PKEY_keygen_init(operation.get()) == 1 &&
            EVP_PKEY_CTX_set_params(operation.get(), parameters) == 1 &&
            EVP_PKEY_generate(operation.get(), &made) == 1);
  const Key key(made, EVP_PKEY_free);
  return {to_der(made, i2d_PrivateKey), to_der(made, i2d_PublicKey)};
}

std::shared_ptr<const Signer> rsa_signer(ByteSpan der) {
  Operation operation = prepare(der, d2i_PrivateKey, EVP_PKEY_sign_init);
  if (!operation) return nullptr;
  auto made = std::make_shared<RsaSigner>(std::move(operation));
  return made->sign({}).empty() ? nullptr : made;
}

std::shared_ptr<const Verifier> rsa_verifier(ByteSpan der) {
  Operation operation = prepare(der, d2i_PublicKey, EVP_PKEY_verify_init);
  return operation ? std::make_shared<RsaVerifier>(std::move(operation)) : nullptr;
}

}  // namespace

const Scheme kRsa{"rsa", rsa_generate, rsa_signer, rsa_verifier};

}  // namespace toruscast
