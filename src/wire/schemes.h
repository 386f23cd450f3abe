// The signature schemes behind signing.h.
#pragma once

#include "wire/signing.h"

namespace toruscast {

struct KeyBytes {
  Bytes secret_key;
  Bytes public_key;
};

struct Scheme {
  std::string_view name;
  KeyBytes (*generate)();
  // Null if the bytes are no such key.
  std::shared_ptr<const Signer> (*signer)(ByteSpan secret_key);
  std::shared_ptr<const Verifier> (*verifier)(ByteSpan public_key);
};

extern const Scheme kRsa;
extern const Scheme kEd25519;

}  // namespace toruscast
