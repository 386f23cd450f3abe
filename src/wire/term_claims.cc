#include "wire/term_claims.h"

#include "wire/hash.h"

namespace toruscast {
namespace {

ByteSpan find_claims(ByteSpan stamp) {
  Reader in(stamp);
  in.raw(sizeof(Digest));
  while (!in.rest().empty()) {
    ByteSpan name;
    uint64_t number = 0;
    in(name, number);
    if (name.empty() && number == kTermClaimsFollow) break;
  }
  return in.rest();
}

}  // namespace

void append_term_claims(Bytes& stamp, const TermClaims& claims) {
  if (claims.empty()) return;
  Writer out(stamp);
  out(ByteSpan(), kTermClaimsFollow);
  for (const TermClaim& claim : claims) out(claim);
}

TermClaims read_term_claims(ByteSpan stamp, Generation generation) {
  Reader in(find_claims(stamp));
  TermClaims claims(std::min(in.rest().size() / kTermClaimBytes, kMaxTermClaims));
  for (TermClaim& claim : claims) {
    in(claim);
    claim.generation = std::min(claim.generation, generation);
  }
  return claims;
}

bool keeps_term_claims(const TermClaims& later, const TermClaims& earlier) {
  for (size_t slot = 0; slot < earlier.size(); ++slot) {
    // planted: an-entry-may-lower-a-claim
    if ((slot < later.size() ? later[slot] : TermClaim()) < earlier[slot]) return false;
  }
  return true;
}

}  // namespace toruscast
