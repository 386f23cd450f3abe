#include "wire/authenticator.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/result.h"

namespace toruscast {
namespace {

using Tag = std::array<uint8_t, 16>;

// HMAC-SHA-256, cut to 128 bits.
class Mac {
 public:
  explicit Mac(const Digest& key) : context_(EVP_MAC_CTX_new(hmac()), EVP_MAC_CTX_free) {
    char hash[] = "SHA256";
    const OSSL_PARAM parameters[] = {OSSL_PARAM_utf8_string("digest", hash, sizeof hash - 1),
                                     OSSL_PARAM_END};
    INVARIANT(context_ && EVP_MAC_init(context_.get(), key.data(), key.size(), parameters) == 1);
  }

  Tag of(ByteSpan bytes) const {
    Digest whole;
    size_t size = 0;
    INVARIANT(EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1 &&
              EVP_MAC_update(context_.get(), bytes.data(), bytes.size()) == 1 &&
              EVP_MAC_final(context_.get(), whole.data(), &size, whole.size()) == 1);
    Tag tag;
    std::copy_n(whole.begin(), tag.size(), tag.begin());
    return tag;
  }

 private:
  static EVP_MAC* hmac() {
    static EVP_MAC* const fetched = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
    return fetched;
  }

  std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> context_;
};

class MacAuthenticator final : public Authenticator {
 public:
  explicit MacAuthenticator(const std::vector<std::vector<Digest>>& shared_keys) {
    for (const std::vector<Digest>& keys : shared_keys)
      macs_.emplace_back(keys.begin(), keys.end());
  }

  Bytes prove(ByteSpan statement) const override {
    Bytes proof;
    for (const std::vector<Mac>& macs : macs_) {
      for (const Mac& mac : macs) {
        const Tag tag = mac.of(statement);
        proof.insert(proof.end(), tag.begin(), tag.end());
      }
    }
    return proof;
  }

  // The author may list more keys or fewer than this node does, so the tag can be anywhere.
  bool check(Port author, ByteSpan statement, ByteSpan proof) const override {
    for (const Mac& mac : macs_[author.value]) {
      const Tag tag = mac.of(statement);
      for (size_t at = 0; at + tag.size() <= proof.size(); at += tag.size()) {
        if (CRYPTO_memcmp(&proof[at], tag.data(), tag.size()) == 0) return true;
      }
    }
    return false;
  }

 private:
  std::vector<std::vector<Mac>> macs_;  // by port
};

}  // namespace

std::shared_ptr<const Authenticator> make_authenticator(
    const std::vector<std::vector<Digest>>& shared_keys) {
  return std::make_shared<MacAuthenticator>(shared_keys);
}

}  // namespace toruscast
