#include "wire/hash.h"

#include <openssl/evp.h>

#include <memory>

#include "base/result.h"

namespace toruscast {

Digest sha256(ByteSpan bytes) {
  // Looking the algorithm up costs more than hashing a header, so do it once.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  thread_local const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(
      EVP_MD_CTX_new(), EVP_MD_CTX_free);

  Digest digest;
  INVARIANT(EVP_DigestInit_ex2(context.get(), algorithm, nullptr) == 1 &&
            EVP_DigestUpdate(context.get(), bytes.data(), bytes.size()) == 1 &&
            EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) == 1);
  return digest;
}

}  // namespace toruscast
