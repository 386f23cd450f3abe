// A controller's signature: the second lock. It never stands in for a majority.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "wire/node_key.h"

namespace toruscast {

// A signature's commitment is known before the statement is, and together with the statement it
// leaves only one signature that any key could make. The countersignature cannot cover the
// signature, which covers it, so it covers the commitment. See journal/bugs/entry-signed-again.md.
class Signer {
 public:
  struct Seal {
    Bytes countersignature;
    Bytes signature;
  };

  virtual ~Signer() = default;
  virtual Bytes sign(ByteSpan statement) const = 0;
  // Both signatures of a stretch with these digests.
  Seal seal(const Digest& cluster, ByteSpan signed_digests) const;
  // A second signature, by the controller's node key. It is empty if this signer lacks that key.
  virtual Bytes countersign(ByteSpan /*statement*/) const { return {}; }
  // Whether a signature takes milliseconds, and not microseconds.
  virtual bool is_slow() const { return false; }

 protected:
  using MakeStatement = std::function<Bytes(ByteSpan commitment)>;

 private:
  friend class Countersigner;
  // Signs a statement that depends on the signature's own commitment. Two different ones under one
  // seed would reveal an Ed25519 key. So no caller may choose either: seal() derives both from the
  // same arguments. An override must be private too.
  virtual Bytes sign_committed(ByteSpan /*seed*/, const MakeStatement& make) const {
    return sign(make({}));
  }
};

// What a stretch's signatures cover. The signature has the countersignature in the middle, so that
// nobody can replace that, though most nodes do not check it. The countersignature has the
// signature's commitment there.
Bytes seal_statement(const Digest& cluster, ByteSpan signed_digests, ByteSpan middle = {});

// What the controller itself seals with. Its countersignature tells its entries from those of a
// thief who has only the signing key.
std::shared_ptr<const Signer> with_node_key(std::shared_ptr<const Signer> signing_key,
                                            std::shared_ptr<const Signer> node_key);

// An entry's digest covers its signature. So a scheme must be strongly unforgeable: without the
// key, nobody can turn a signature into other bytes that verify.
class Verifier {
 public:
  virtual ~Verifier() = default;
  virtual bool verify(ByteSpan statement, ByteSpan signature) const = 0;
  // The signature's commitment, if this key has made it.
  virtual Bytes commitment_of(ByteSpan /*signature*/) const { return {}; }
};

// Keys are one line of text, "algorithm:base64". A public key may go on with a comma and the public
// half of its exchange key.
struct SigningKeyPair {
  std::string secret_key;
  std::string public_key;
};

// Ed25519 is the default because it is much quicker to sign, which every publish waits for, and has
// the larger security margin. RSA is three times quicker to check, but few seals are checked.
enum class Algorithm { kRsa, kEd25519 };
constexpr Algorithm kDefaultAlgorithm = Algorithm::kEd25519;

SigningKeyPair generate_signing_key(Algorithm algorithm = kDefaultAlgorithm);
Result<std::shared_ptr<const Signer>> parse_signer(std::string_view secret_key);
Result<std::shared_ptr<const Verifier>> parse_verifier(std::string_view public_key);

// The exchange key follows from the signing key. With it, the signing key's holder agrees a key for
// MACs with each node. Its public half is part of the same text, so that nobody can replace a
// signing key and leave its exchange key in force.
NodeKeyBytes secret_exchange_key(std::string_view secret_key);
std::optional<NodeKeyBytes> public_exchange_key(std::string_view public_key);

}  // namespace toruscast
