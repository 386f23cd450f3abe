#include "net/traffic_key.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include "base/result.h"

namespace toruscast {
namespace {

// HKDF-Expand-Label with an empty context.
void expand_label(TrafficSecret& secret, std::string label, std::span<uint8_t> out) {
  static EVP_KDF* const kdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(kdf),
                                                                          EVP_KDF_CTX_free);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256", prefix = "tls13 ";
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  INVARIANT(context && EVP_KDF_derive(context.get(), out.data(), out.size(), parameters) > 0);
}

}  // namespace

TrafficKey::TrafficKey(const TrafficSecret& secret) : secret_(secret) { derive_key(); }

TrafficKey::~TrafficKey() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void TrafficKey::encrypt(std::span<uint8_t> record) {
  cipher_->encrypt(next_nonce(), record.first(tls::kHeaderBytes),
                   record.subspan(tls::kHeaderBytes));
}

bool TrafficKey::decrypt(ByteSpan record, uint8_t* plain) {
  return cipher_->decrypt(next_nonce(), record.first(tls::kHeaderBytes),
                          record.subspan(tls::kHeaderBytes), plain);
}

void TrafficKey::update() {
  TrafficSecret next;
  expand_label(secret_, "traffic upd", next);
  secret_ = next;
  OPENSSL_cleanse(next.data(), next.size());
  derive_key();
}

void TrafficKey::derive_key() {
  AesGcm::Key key;
  expand_label(secret_, "key", key);
  expand_label(secret_, "iv", iv_);
  cipher_ = AesGcm::fastest(key);
  OPENSSL_cleanse(key.data(), key.size());
  sequence_ = 0;
}

AesGcm::Nonce TrafficKey::next_nonce() {
  AesGcm::Nonce nonce = iv_;
  uint64_t sequence = sequence_++;
  for (auto byte = nonce.rbegin(); sequence != 0; ++byte, sequence >>= 8) *byte ^= sequence;
  return nonce;
}

}  // namespace toruscast
