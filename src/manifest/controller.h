// What the manifest says about one controller.
#pragma once

#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/limits.h"
#include "base/source_rate.h"
#include "wire/entry.h"
#include "wire/node_key.h"

namespace toruscast {

// What the site's operators choose for a controller. A change replaces it whole.
struct ControllerPolicy {
  Source source;
  NodeId node;
  std::vector<std::string> topics;
  std::vector<std::string> state_topics;  // some of `topics`
  SourceRate rate;
  uint32_t weight = 1;  // its share of a link that is full
  // The public key of the entries that name this version. A revoked controller has none until it is
  // given a successor.
  std::string signing_key;
  // It sent this much before it had its present neighbours, so they cannot vouch for it.
  Seq resume_after;
  Seq earlier_epoch_end;  // the seq of its receipt for the epoch before, or 0 if it has none
  Seq cancelled_end;      // up to this seq, the end of an epoch is a message like any other
  // More of `topics`: those that it keeps as state once it has taken them over.
  std::vector<std::string> standby_topics{};

  bool operator==(const ControllerPolicy&) const = default;
};

// Ends one generation of a stream. Whatever the revoked controller signed past it is void.
struct GenerationFence {
  // The last entry that stands. Only a signing tool, which is offline, may not know it.
  std::optional<EntryId> last;
  // Of the state from before the fence, nodes hand over only the values up to this seq.
  Seq good_state_until;
  uint64_t unused_seqs = kSafeUnusedSeqs;  // the successor's first entry leaves so many out
  uint64_t epoch = 1;                      // in which it was set

  bool operator==(const GenerationFence&) const = default;
};

// What a revoked controller has done to its state, as more than half of the sentinels found it at
// the fence. Logs forget that, and the manifest does not. By default nothing is known.
struct StateFindings {
  bool has_false_stamp = false;  // so no node can ever have the table that it names
  bool knows_deletions = false;
  // If so, these are all the keys that it left deleted after the good seq, by rising short slot.
  std::vector<uint64_t> deleted{};
  // From level 4 on, with a false stamp: the fingerprint of the table that the entries really
  // leave, or zeros. It is no part of fields(), and the formats list it after all the other
  // findings.
  Digest true_fingerprint{};

  bool has_true_fingerprint() const { return true_fingerprint != Digest(); }
  bool operator==(const StateFindings&) const = default;
  auto fields() { return std::tie(has_false_stamp, knows_deletions, deleted); }
};

// For this long after they learn of a revocation, the controller's neighbours still finish the
// entries that were under way. Then they cast no more votes, and say where they stopped. No
// promise rests on this time. It lets the sentinels reach the end, where they can judge the state.
constexpr Duration kRevokedDrainTime = 1500ms;
constexpr size_t kMaxRevocationsPerChange = 64;

// The signed order to revoke a controller. It cannot name the fence, since the attacker may go on
// publishing while it is being signed.
struct Revocation {
  Source source;
  Seq good_state_until;  // holds only if the sentinels find the stamp at the fence to be true
  uint64_t unused_seqs = kSafeUnusedSeqs;

  bool operator==(const Revocation&) const = default;
};

// What it takes to judge the entries that were sealed before the cluster had a manifest. They count
// as entries of version 1, and later versions have none of this.
struct PreManifestRules {
  struct SigningKey {
    std::string public_key;
    Generation generation;
    Seq last_seq{std::numeric_limits<uint64_t>::max()};  // it vouches for nothing after this

    bool operator==(const SigningKey&) const = default;
  };
  struct RetiredTopic {
    std::string topic;
    Seq last_seq{std::numeric_limits<uint64_t>::max()};

    bool operator==(const RetiredTopic&) const = default;
  };
  std::vector<SigningKey> signing_keys;  // besides ControllerPolicy::signing_key
  std::vector<NodeKeyBytes> node_keys;   // besides the present one, for countersignatures only
  std::vector<RetiredTopic> retired_topics;

  bool operator==(const PreManifestRules&) const = default;
};

enum class ControllerState : uint8_t {
  kRunning,
  kRemoved,   // Its stream stays valid, and goes on if it is added again.
  kStopping,  // It is revoked, and the next version has the fence. Its neighbours stage nothing.
  kRevoked,   // It is fenced, and has no successor yet.
};

// A controller's policy, and what has followed from the changes so far.
struct ControllerRecord {
  ControllerPolicy policy;
  // No entry may name a version in which its controller is not running.
  ControllerState state = ControllerState::kRunning;
  std::vector<GenerationFence> fences;   // one for each earlier generation, oldest first
  std::optional<Revocation> revocation;  // set exactly while it is stopping
  // The signing keys and node keys that revocations took from it. No version may name them again.
  std::vector<std::string> revoked_keys;
  PreManifestRules pre_manifest;

  bool is_running() const { return state == ControllerState::kRunning; }
  Generation generation() const { return Generation(static_cast<uint16_t>(fences.size())); }
  bool operator==(const ControllerRecord&) const = default;
};

}  // namespace toruscast
