#include "results/order.h"

#include "wire/codec.h"

namespace toruscast::results {

KeyHash hash_key(std::string_view key) {
  const Digest digest = sha256(as_bytes(key));
  KeyHash hash;
  Reader{digest}(hash);
  return hash;
}

}  // namespace toruscast::results
