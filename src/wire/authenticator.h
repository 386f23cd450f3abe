// How one of a controller's neighbours proves a statement to the others, past the controller.
#pragma once

#include <memory>
#include <vector>

#include "base/ids.h"
#include "wire/hash.h"

namespace toruscast {

// The neighbours are named by the controller's ports to them.
class Authenticator {
 public:
  virtual ~Authenticator() = default;
  // Shorter than kMaxProofBytes.
  virtual Bytes prove(ByteSpan statement) const = 0;
  virtual bool check(Port author, ByteSpan statement, ByteSpan proof) const = 0;
};

// A proof is one HMAC for each of these keys, as in PBFT. `shared_keys` has, for each neighbour and
// for this node itself, the key that only the two know; or several, while a node key is replaced.
std::shared_ptr<const Authenticator> make_authenticator(
    const std::vector<std::vector<Digest>>& shared_keys);

}  // namespace toruscast
