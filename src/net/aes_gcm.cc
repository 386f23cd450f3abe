#include "net/aes_gcm.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <optional>

#ifdef TORUSCAST_IPSEC_MB
#define NO_COMPAT_IMB_API_053  // whose macros clash with the names in OpenSSL
#include <intel-ipsec-mb.h>

// The library exports these, but its header declares only their siblings for older processors. Its
// manager would find them too, but setting that up makes 3 MiB of other code resident.
extern "C" {
decltype(aes_gcm_pre_128_sse) aes_gcm_pre_128_vaes_avx512;
decltype(aes_gcm_enc_128_sse) aes_gcm_enc_128_vaes_avx512;
decltype(aes_gcm_dec_128_sse) aes_gcm_dec_128_vaes_avx512;
}
#endif

#include "base/result.h"

namespace toruscast {
namespace {

using Tag = std::array<uint8_t, AesGcm::kTagBytes>;

class OpenSslGcm final : public AesGcm {
 public:
  explicit OpenSslGcm(const Key& key) {
    INVARIANT(context_ &&
              EVP_EncryptInit_ex2(context_.get(), EVP_aes_128_gcm(), key.data(), nullptr, nullptr));
  }

  void encrypt(const Nonce& nonce, ByteSpan associated, std::span<uint8_t> text) override {
    EVP_CIPHER_CTX* context = context_.get();
    const int size = text.size() - kTagBytes;
    int count = 0;
    INVARIANT(EVP_EncryptInit_ex2(context, nullptr, nullptr, nonce.data(), nullptr) &&
              EVP_EncryptUpdate(context, nullptr, &count, associated.data(), associated.size()) &&
              EVP_EncryptUpdate(context, text.data(), &count, text.data(), size) &&
              EVP_EncryptFinal_ex(context, &text[size], &count) &&
              EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, &text[size]) > 0);
  }

  bool decrypt(const Nonce& nonce, ByteSpan associated, ByteSpan text, uint8_t* plain) override {
    EVP_CIPHER_CTX* context = context_.get();
    const int size = text.size() - kTagBytes;
    Tag tag;
    copy_bytes(text.last(kTagBytes), tag.data());
    int count = 0;
    return EVP_DecryptInit_ex2(context, nullptr, nullptr, nonce.data(), nullptr) &&
           EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) > 0 &&
           EVP_DecryptUpdate(context, nullptr, &count, associated.data(), associated.size()) &&
           EVP_DecryptUpdate(context, plain, &count, text.data(), size) &&
           EVP_DecryptFinal_ex(context, plain + size, &count) > 0;
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

#ifdef TORUSCAST_IPSEC_MB

struct GcmFunctions {
  decltype(&aes_gcm_pre_128_sse) expand_key;
  decltype(&aes_gcm_enc_128_sse) encrypt;
  decltype(&aes_gcm_dec_128_sse) decrypt;
};

// The library asks only the processor, but a kernel may have turned AVX off, as one mitigation of
// Downfall does. The AVX2 code gains less than the other, but still 3% of a relay's CPU time.
std::optional<GcmFunctions> functions_for_this_processor() {
  const auto has = [](uint64_t flags) { return (imb_get_feature_flags() & flags) == flags; };
  if (__builtin_cpu_supports("avx512f") && has(IMB_CPUFLAGS_AVX512_T2))
    return {
        {aes_gcm_pre_128_vaes_avx512, aes_gcm_enc_128_vaes_avx512, aes_gcm_dec_128_vaes_avx512}};
  if (__builtin_cpu_supports("avx2") && has(IMB_CPUFLAGS_AVX2))
    return {{aes_gcm_pre_128_avx_gen4, aes_gcm_enc_128_avx_gen4, aes_gcm_dec_128_avx_gen4}};
  return std::nullopt;
}

class IpsecMbGcm final : public AesGcm {
 public:
  IpsecMbGcm(const GcmFunctions& functions, const Key& key) : functions_(functions) {
    functions_.expand_key(key.data(), &key_);
  }
  ~IpsecMbGcm() override {
    sodium_memzero(&state_, sizeof state_);
    sodium_memzero(&key_, sizeof key_);
  }

  void encrypt(const Nonce& nonce, ByteSpan associated, std::span<uint8_t> text) override {
    const size_t size = text.size() - kTagBytes;
    functions_.encrypt(&key_, &state_, text.data(), text.data(), size, nonce.data(),
                       associated.data(), associated.size(), &text[size], kTagBytes);
  }

  bool decrypt(const Nonce& nonce, ByteSpan associated, ByteSpan text, uint8_t* plain) override {
    const size_t size = text.size() - kTagBytes;
    // The library reports nothing if it rejects an argument. The tag then stays wrong.
    Tag tag{static_cast<uint8_t>(~text[size])};
    functions_.decrypt(&key_, &state_, plain, text.data(), size, nonce.data(), associated.data(),
                       associated.size(), tag.data(), kTagBytes);
    return crypto_verify_16(tag.data(), &text[size]) == 0;
  }

  void add_to(WorkingSet& set) const override { set.add(*this); }

 private:
  const GcmFunctions functions_;
  gcm_context_data state_{};
  alignas(64) gcm_key_data key_{};
};

#endif

}  // namespace

std::unique_ptr<AesGcm> AesGcm::fastest(const Key& key) {
  if (std::unique_ptr<AesGcm> cipher = from_ipsec_mb(key)) return cipher;
  return from_openssl(key);
}

std::unique_ptr<AesGcm> AesGcm::from_openssl(const Key& key) {
  return std::make_unique<OpenSslGcm>(key);
}

std::unique_ptr<AesGcm> AesGcm::from_ipsec_mb([[maybe_unused]] const Key& key) {
#ifdef TORUSCAST_IPSEC_MB
  static const auto functions = functions_for_this_processor();
  if (functions) return std::make_unique<IpsecMbGcm>(*functions, key);
#endif
  return nullptr;
}

}  // namespace toruscast
