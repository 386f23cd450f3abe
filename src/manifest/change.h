// The step from one version of the manifest to the next. The signing tool and every node judge it
// by the same function, apply_change().
#pragma once

#include "manifest/manifest.h"

namespace toruscast {

// From this level on, a renumbering keeps the controllers that have been removed.
constexpr Level kLevelOfKeptStreams{2};

struct SiteSignature {
  NodeKeyBytes site_key{};
  std::array<uint8_t, 64> signature{};
  bool operator==(const SiteSignature&) const = default;
};

// Sets `good_state_until` on a source's latest fence.
struct GoodState {
  Source source;
  std::string receipt;  // from `toruscast good-state`; if empty, all that state is withheld
  bool operator==(const GoodState&) const = default;
};

// Where the sentinels have agreed to fence a stream that is stopping.
struct StreamEnd {
  Source source;
  EntryId last;
  bool has_good_state = false;  // whether Revocation::good_state_until holds
  // It is no part of fields(). A format that has any findings lists those of all its ends at last.
  StateFindings findings{};

  bool has_findings() const { return findings != StateFindings(); }
  bool operator==(const StreamEnd&) const = default;
  auto fields() { return std::tie(source, last.index, last.digest, has_good_state); }
};

// There are two kinds. Operators sign the usual kind. One that revokes a controller takes two
// versions: it is followed by a fence step, which the sentinels make, and which nobody signs.
struct ManifestChange {
  ClusterId cluster{};
  ManifestVersion version;  // the one that it makes
  Digest parent{};          // Manifest::digest of the version before

  std::optional<Topology> topology;  // with another shape, `node_keys` lists every key anew
  std::optional<SitePolicy> site;
  std::vector<std::pair<NodeId, NodeKeyBytes>> node_keys;
  std::vector<ControllerPolicy> controllers;  // each is added, or replaces that of its source
  std::vector<Source> removed;
  // Each takes away the controller's signing key and its node key. This change or a later one may
  // give it new ones, and so a successor.
  std::vector<Revocation> revoked;
  std::vector<GoodState> good_state;
  std::vector<SiteSignature> signatures;

  // A fence step has these in place of all that. Its rounds count from 1. Steps of several rounds
  // may be certified, but they all have the same `ends`, and so make the same manifest.
  uint64_t fence_round = 0;
  std::vector<StreamEnd> ends;  // by rising source; empty in a signing tool that has not been told

  // In a renumbering: the removed controllers stay listed, and the trees of their streams begin at
  // this node, since their own hosts may have left. Without it, as at level 1, they are dropped.
  std::optional<NodeId> root_of_removed{};

  bool is_fence_step() const { return fence_round > 0; }
  // Covers all but the signatures. Site keys sign it, and sentinels vote for it.
  Digest id() const;
  // The version with which it has taken its whole effect.
  ManifestVersion last_version() const { return revoked.empty() ? version : version + 1; }
  bool changes_nothing() const;
  bool operator==(const ManifestChange&) const = default;
};

// A change of `parent` that is yet to be filled in and signed.
ManifestChange change_after(const Manifest& parent);
ManifestChange fence_step_after(const Manifest& parent, std::vector<StreamEnd> ends = {},
                                uint64_t round = 1);

// The unsigned change that gives `parent` the topology, site policy, node keys and running
// controllers of `wanted`, and revokes those given. `wanted` may be a mere draft.
ManifestChange diff(const Manifest& parent, const Manifest& wanted,
                    std::vector<Revocation> revoked = {});

// Adds a signature, in place of an earlier one by the same key.
void sign_change(ManifestChange& change, const NodeKeyBytes& secret_site_key);

// The next version, or the reason to refuse the change. It needs enough of the parent's site keys,
// and enough of its own.
Result<ManifestPtr> apply_change(const Manifest& parent, const ManifestChange& change);
// The same without a look at the signatures, for a tool that is about to sign.
Result<ManifestPtr> preview_change(const Manifest& parent, const ManifestChange& change);
// Refuses what may not be pushed to a running cluster: a fence step, another topology, a level that
// this release lacks, and more than fits one message. A sentinel must ask this too, before it votes
// for what was published.
Result<> check_pushable(const ManifestChange& change);
// A cluster at a level that this release has dropped takes no change but the rise to the newest.
// Only new changes are judged by this, since a history may hold any that an older release made.
Result<> check_leaves_dropped_level(const Manifest& parent, const ManifestChange& change);

// What the change does, in one line for each difference, for the operator who is to sign it.
// `versions` are all from the first to its parent. Nodes are called by their names in `hosts`, or
// else by their ids.
std::vector<std::string> describe_change(std::span<const ManifestPtr> versions,
                                         const ManifestChange& change,
                                         std::span<const std::string> hosts = {});

}  // namespace toruscast
