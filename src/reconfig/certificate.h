// What the sentinels sign for a change, and what makes their votes a certificate.
#pragma once

#include "broadcast/apply_manifest.h"
#include "reconfig/frames.h"

namespace toruscast::reconfig {

Bytes vote_text(const Manifest& parent, quorum::SentinelId sentinel, const Digest& change_id);

// Judges votes for a successor of one version, by that version's node keys. Those of the successor
// must not count, or site keys alone could bring in sentinels that vote for themselves.
class VoteChecker {
 public:
  // Both must outlive it.
  VoteChecker(const Manifest& parent, const VerifierFactory& make_verifier);

  // Null if that node has no key.
  std::shared_ptr<const Verifier> key_of(NodeId node) const;
  bool is_valid(const Vote& vote, const Digest& change_id) const;
  // It stops at the first bad signature, and checks none unless there are enough of them.
  Result<> check_certificate(std::span<const Vote> votes, const Digest& change_id) const;

 private:
  const Manifest& parent_;
  const VerifierFactory& make_verifier_;
  const std::vector<NodeId> sentinels_;
};

}  // namespace toruscast::reconfig
