// What a controller that keeps state writes at the end of each entry. See
// docs/reference/wire-format.md.
#pragma once

#include <map>
#include <string>

#include "base/ids.h"
#include "wire/hash.h"
#include "wire/term_claims.h"

namespace toruscast::state {

// The topics that are kept, each with the index of the first entry that counts towards it.
using Topics = std::map<std::string, Index, std::less<>>;

// The topics that used to be kept, each with the last seq that was sent while it was. Those
// messages may have been replaced or withdrawn, so they must not be replayed as if they were
// orders.
using DroppedTopics = std::map<std::string, Seq, std::less<>>;
// In place of that seq, if the controller no longer publishes the topic at all.
constexpr Seq kRetired{UINT64_MAX};

// The root of each tree of approvals that is not empty, by approval_tree_id().
using ApprovalRoots = std::map<uint64_t, Digest>;

struct Stamp {
  Topics topics;
  Digest fingerprint{};  // of the controller's table, with this entry in it
  DroppedTopics dropped;
  // If the stamp only repeats one from an earlier version of the manifest, that version; else 0.
  ManifestVersion repeated_from;
  ApprovalRoots approval_roots{};

  Digest approval_root(uint64_t id) const {
    const auto found = approval_roots.find(id);
    return found == approval_roots.end() ? Digest() : found->second;
  }

  // The version under which its topics were chosen, given that of its entry.
  ManifestVersion chosen_under(ManifestVersion entry) const {
    return repeated_from == ManifestVersion() ? entry : std::min(repeated_from, entry);
  }
};

// The claims are read back with Entry::term_claims().
Bytes encode_stamp(const Stamp& stamp, const TermClaims& claims = {});
// What is empty, malformed or has too many topics keeps no topic.
Stamp decode_stamp(ByteSpan bytes);

}  // namespace toruscast::state
