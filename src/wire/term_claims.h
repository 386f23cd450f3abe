// The highest terms that a controller has ever claimed for its topics that have standbys. See
// docs/guide/standby.md.
//
// Each of its entries repeats them in its stamp, and an entry that lowers one does not continue the
// stream. So the newest entry tells any node whether that controller may have owned a topic. Its
// table cannot tell that, since a compromised controller can make the table say anything.
#pragma once

#include <vector>

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast {

struct TermClaim {
  // It comes first, so that a successor can go on from any term that an attacker has claimed.
  Generation generation;
  ManifestVersion version;
  uint32_t number = 0;

  auto operator<=>(const TermClaim&) const = default;
  auto fields() { return std::tie(generation, version, number); }
};

// By StandbyGroup::Member::claim_slot. A claim that is all zeros, or past the end, is none.
using TermClaims = std::vector<TermClaim>;
constexpr size_t kMaxTermClaims = kMaxStateTopics;
constexpr size_t kTermClaimBytes = 2 + 4 + 4;
// After its fingerprint, a stamp is a series of names with numbers. An empty name with this number
// ends that series, and the rest of the stamp is the claims.
constexpr uint64_t kTermClaimsFollow = 2;

// Ends the stamp with them, unless there are none.
void append_term_claims(Bytes& stamp, const TermClaims& claims);
// Any bytes at all are safe. `generation` is that of the stamp's entry, and no claim counts as one
// of a later generation.
TermClaims read_term_claims(ByteSpan stamp, Generation generation);
// Whether no claim is lower in `later`.
bool keeps_term_claims(const TermClaims& later, const TermClaims& earlier);

}  // namespace toruscast
