#include "wire/authenticator.h"

#include <sodium.h>

#include "base/result.h"

namespace toruscast {
namespace {

using Tag = std::array<uint8_t, 16>;

// Keyed BLAKE2b (RFC 7693), which is a MAC by itself. Unlike OpenSSL's HMAC it allocates nothing.
Tag mac(const Digest& key, ByteSpan bytes) {
  Tag tag;
  INVARIANT(crypto_generichash_blake2b(tag.data(), tag.size(), bytes.data(), bytes.size(),
                                       key.data(), key.size()) == 0);
  return tag;
}

class MacAuthenticator final : public Authenticator {
 public:
  explicit MacAuthenticator(const std::vector<std::vector<Digest>>& shared_keys)
      : keys_(shared_keys) {
    INVARIANT(sodium_init() >= 0);
  }

  Bytes prove(ByteSpan statement) const override {
    Bytes proof;
    proof.reserve(keys_.size() * sizeof(Tag));
    for (const std::vector<Digest>& keys : keys_) {
      for (const Digest& key : keys) {
        const Tag tag = mac(key, statement);
        proof.insert(proof.end(), tag.begin(), tag.end());
      }
    }
    return proof;
  }

  // The author may list more keys or fewer than this node does, so the tag can be anywhere.
  bool check(Port author, ByteSpan statement, ByteSpan proof) const override {
    for (const Digest& key : keys_[author.value]) {
      const Tag tag = mac(key, statement);
      for (size_t at = 0; at + tag.size() <= proof.size(); at += tag.size()) {
        if (crypto_verify_16(&proof[at], tag.data()) == 0) return true;
      }
    }
    return false;
  }

 private:
  std::vector<std::vector<Digest>> keys_;  // by port
};

}  // namespace

std::shared_ptr<const Authenticator> make_authenticator(
    const std::vector<std::vector<Digest>>& shared_keys) {
  return std::make_shared<MacAuthenticator>(shared_keys);
}

}  // namespace toruscast
