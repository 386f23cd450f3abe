// OpenSSL 3.0 would have us use EVP, which allocates and frees a context for every hash. With cold
// caches that costs more than hashing a header. These functions run the same code without it.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "wire/hash.h"

#include <blake3.h>
#include <openssl/sha.h>

#include "base/result.h"

namespace toruscast {

Digest sha256(ByteSpan bytes) {
  SHA256_CTX context;
  Digest digest;
  INVARIANT(SHA256_Init(&context) == 1 &&
            SHA256_Update(&context, bytes.data(), bytes.size()) == 1 &&
            SHA256_Final(digest.data(), &context) == 1);
  return digest;
}

Digest blake3(ByteSpan bytes) {
  if (!XV("X_B3", 0)) return sha256(bytes);
  blake3_hasher hasher;
  blake3_hasher_init(&hasher);
  blake3_hasher_update(&hasher, bytes.data(), bytes.size());
  Digest digest;
  blake3_hasher_finalize(&hasher, digest.data(), digest.size());
  return digest;
}

}  // namespace toruscast
