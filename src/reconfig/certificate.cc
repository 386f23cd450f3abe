#include "reconfig/certificate.h"

#include "torus/sentinels.h"

namespace toruscast::reconfig {

// The change's id covers the cluster and the version.
Bytes vote_text(const Manifest& parent, quorum::SentinelId sentinel, const Digest& change_id) {
  Bytes text;
  Writer{text}(std::string_view("toruscast manifest vote"), parent.digest, sentinel, change_id);
  return text;
}

VoteChecker::VoteChecker(const Manifest& parent, const VerifierFactory& make_verifier)
    : parent_(parent),
      make_verifier_(make_verifier),
      sentinels_(sentinels_of(parent.topology.shape)) {}

std::shared_ptr<const Verifier> VoteChecker::key_of(NodeId node) const {
  const NodeKeyBytes& key = parent_.node_keys[node];
  return key == kNoNodeKey ? nullptr : make_verifier_(node_key_text(key));
}

bool VoteChecker::is_valid(const Vote& vote, const Digest& change_id) const {
  if (vote.sentinel >= sentinels_.size()) return false;
  const auto verifier = key_of(sentinels_[vote.sentinel]);
  if (!verifier) return false;
  // planted: votes-are-not-checked
  return verifier->verify(vote_text(parent_, vote.sentinel, change_id), as_bytes(vote.signature));
}

Result<> VoteChecker::check_certificate(std::span<const Vote> votes,
                                        const Digest& change_id) const {
  const size_t needed = sentinel_quorum(parent_.topology.shape);
  // planted: a-few-votes-make-a-certificate
  if (votes.size() < needed)
    return fail("its certificate has {} votes, and needs {}", votes.size(), needed);
  // planted: a-vote-counts-twice
  if (std::ranges::adjacent_find(votes, std::greater_equal(), &Vote::sentinel) != votes.end())
    return fail("its certificate repeats a vote, or is out of order");
  for (const Vote& vote : votes) {
    if (!is_valid(vote, change_id)) return fail("its certificate has a false vote");
  }
  return {};
}

}  // namespace toruscast::reconfig
