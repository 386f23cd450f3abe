#include "wire/ed25519_keys.h"

#include <sodium.h>

#include "base/result.h"

namespace toruscast {

bool could_be_public_key(ByteSpan key) {
  INVARIANT(sodium_init() >= 0);
  return key.size() == crypto_core_ed25519_BYTES &&
         crypto_core_ed25519_is_valid_point(key.data()) == 1;
}

// To pass over one secret in sixteen costs a tenth of a bit of its 256.
Bytes generate_ed25519_secret() {
  INVARIANT(sodium_init() >= 0);
  Bytes secret(crypto_sign_SEEDBYTES);
  do {
    randombytes_buf(secret.data(), secret.size());
  } while (could_be_public_key(secret));
  return secret;
}

}  // namespace toruscast
