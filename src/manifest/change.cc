#include "manifest/change.h"

#include "manifest/encoding.h"
#include "torus/sentinels.h"
#include "wire/codec.h"
#include "wire/good_state.h"
#include "wire/schemes.h"

namespace toruscast {
namespace {

Bytes labelled(std::string_view label, const Digest& digest) {
  Bytes bytes;
  Writer{bytes}(label, digest);
  return bytes;
}

Bytes signed_text(const ManifestChange& change) {
  return labelled("toruscast manifest change", change.id());
}

Result<> check_place(const Manifest& parent, const ManifestChange& change) {
  if (change.cluster != cluster_id(parent.cluster)) {
    return fail("the change is for another cluster than {}", parent.cluster);
  }
  if (change.version <= parent.version) {
    return fail("the change is old: it makes version {}, and the manifest is at version {}",
                change.version, parent.version);
  }
  if (change.version != parent.version + 1) {
    return fail(
        "the change makes version {}, but the manifest is only at version {}; push the earlier "
        "changes first",
        change.version, parent.version);
  }
  if (change.parent != parent.digest) {
    return fail("the change follows another version {} than this cluster's", parent.version);
  }
  return {};
}

Result<> check_signatures(const ManifestChange& change, const SitePolicy& site,
                          std::string_view which) {
  const Bytes text = signed_text(change);
  const size_t good = std::ranges::count_if(site.site_keys, [&](const NodeKeyBytes& key) {
    const auto given = std::ranges::find(change.signatures, key, &SiteSignature::site_key);
    return given != change.signatures.end() &&
           kEd25519.verifier(key)->verify(text, given->signature);
  });
  if (good >= site.signatures_needed) return {};
  return fail(
      "the change has too few signatures: {} of the {} site keys signed it, and it needs {}", good,
      which, site.signatures_needed);
}

Result<> set_fences(Manifest& next, const ManifestChange& step) {
  if (!next.awaits_fence()) return fail("no controller is waiting for its fence");
  if (!step.changes_nothing() || !step.signatures.empty()) {
    return fail("a fence step can do nothing but set fences");
  }
  size_t named = 0;
  for (auto& listed : next.controllers) {
    if (!listed->revocation) continue;
    ControllerRecord record = *listed;
    GenerationFence& fence = record.fences.emplace_back(GenerationFence{
        .unused_seqs = record.revocation->unused_seqs, .epoch = next.topology.epoch});
    if (!step.ends.empty()) {
      if (named == step.ends.size() || step.ends[named].source != record.policy.source) {
        return fail("the fence step leaves out source {}", record.policy.source);
      }
      const StreamEnd& end = step.ends[named++];
      fence.last = end.last;
      if (end.has_good_state) fence.good_state_until = record.revocation->good_state_until;
    }
    record.revocation.reset();
    record.state = !record.policy.signing_key.empty() ? ControllerState::kRunning
                   : record.policy.topics.empty()     ? ControllerState::kRemoved
                                                      : ControllerState::kRevoked;
    listed = std::make_shared<const ControllerRecord>(std::move(record));
  }
  if (named != step.ends.size()) return fail("the fence step names a source that is not stopping");
  return {};
}

Result<ControllerRecord> record_of(const Manifest& manifest, Source source) {
  if (const ControllerRecord* record = manifest.controller(source)) return *record;
  return fail("the manifest has no source {}", source);
}

Result<> remove_controller(Manifest& next, Source source) {
  Result<ControllerRecord> record = record_of(next, source);
  TRY(record);
  if (record->revocation) {
    // It needs its fence first. The fence step removes one that has no topics.
    record->policy.topics.clear();
    record->policy.state_topics.clear();
    record->policy.standby_topics.clear();
  } else {
    record->state = ControllerState::kRemoved;
  }
  next.put(*std::move(record));
  return {};
}

// The node key goes too, since it lies in the same folder as the signing key.
Result<> revoke_controller(Manifest& next, const Revocation& revocation) {
  Result<ControllerRecord> record = record_of(next, revocation.source);
  TRY(record);
  if (record->policy.signing_key.empty()) {
    return fail("source {} is revoked already, and has no successor", revocation.source);
  }
  record->state = ControllerState::kStopping;
  record->revocation = revocation;
  record->revoked_keys.push_back(std::exchange(record->policy.signing_key, {}));
  if (const NodeKeyBytes& key = next.node_keys[record->policy.node]; key != kNoNodeKey) {
    record->revoked_keys.push_back(node_key_text(key));
  }
  next.node_keys.set(record->policy.node, kNoNodeKey);
  next.put(*std::move(record));
  return {};
}

void move_removed_controllers(Manifest& next, std::optional<NodeId> root) {
  const auto is_removed = [](const auto& each) { return each->state == ControllerState::kRemoved; };
  if (!root) std::erase_if(next.controllers, is_removed);
  for (auto& listed : next.controllers) {
    if (!is_removed(listed)) continue;
    ControllerRecord record = *listed;
    ControllerPolicy& policy = record.policy;
    policy.node = *root;
    // A receipt holds only in the epoch after its own, but the stream is still at least that long.
    policy.resume_after =
        std::max(policy.resume_after, std::exchange(policy.earlier_epoch_end, {}));
    listed = std::make_shared<const ControllerRecord>(std::move(record));
  }
}

Result<> set_topology(Manifest& next, const Topology& topology, std::optional<NodeId> root) {
  const bool renumbers = topology.epoch != next.topology.epoch;
  if (next.awaits_fence()) return fail("revoke a controller in a change of its own");
  if (topology.epoch < next.topology.epoch) {
    return fail("the epoch cannot go back from {} to {}", next.topology.epoch, topology.epoch);
  }
  if (topology.shape != next.topology.shape) {
    if (!renumbers) return fail("another shape takes a new epoch; see renumbering.md");
    next.node_keys = NodeKeys(topology.shape.nodes());
  }
  next.topology = topology;
  if (renumbers) move_removed_controllers(next, root);
  return {};
}

Result<> set_node_key(Manifest& next, NodeId node, const NodeKeyBytes& key) {
  if (node.value >= next.node_keys.size()) {
    return fail("{} has no node {}", next.topology.shape.to_string(), node);
  }
  if (next.has_revoked(node_key_text(key))) {
    return fail("the key of node {} has been revoked; make a new one", node);
  }
  next.node_keys.set(node, key);
  return {};
}

Result<> set_policy(Manifest& next, const ControllerPolicy& policy, bool renumbers) {
  ControllerRecord record = record_of(next, policy.source).value_or(ControllerRecord{policy});
  if (record.policy.node != policy.node && !renumbers) {
    return fail("source {} can move from node {} to node {} only in a renumbering", policy.source,
                record.policy.node, policy.node);
  }
  if (next.has_revoked(policy.signing_key)) {
    return fail("the signing key of controller {} has been revoked; make a new one", policy.node);
  }
  record.policy = policy;
  const bool stays_revoked =
      record.state == ControllerState::kRevoked && policy.signing_key.empty();
  if (!record.revocation && !stays_revoked) record.state = ControllerState::kRunning;
  next.put(std::move(record));
  return {};
}

Result<> set_good_state(Manifest& next, const GoodState& good) {
  Result<ControllerRecord> record = record_of(next, good.source);
  TRY(record);
  if (record->fences.empty()) return fail("source {} has no fence", good.source);
  GenerationFence& fence = record->fences.back();
  fence.good_state_until = Seq();
  if (fence.last && !good.receipt.empty()) {
    const std::optional<Seq> seq = read_good_state_receipt(good.receipt, *fence.last);
    if (!seq) {
      return fail("{} is not what `toruscast good-state` prints for the fence of source {}",
                  good.receipt, good.source);
    }
    fence.good_state_until = *seq;
  }
  next.put(*std::move(record));
  return {};
}

// A rise comes alone, so that it holds nothing which an older release cannot read. That release can
// then verify that it has been left behind. Only a renumbering that needs the rise may bring it
// along, since no node runs then.
Result<> check_level(const Manifest& parent, ManifestChange change) {
  if (change.root_of_removed && change.site.value_or(parent.site).level < kLevelOfKeptStreams)
    return fail("a renumbering keeps removed controllers only from level {}", kLevelOfKeptStreams);
  if (!change.site || change.site->level == parent.site.level) return {};
  if (change.site->level < parent.site.level) {
    return fail("the level cannot fall from {} to {}, since nodes may have written its formats",
                parent.site.level, change.site->level);
  }
  if (change.root_of_removed) return {};
  change.site->level = parent.site.level;
  if (change.site == parent.site) change.site.reset();
  if (!change.changes_nothing()) return fail("raise the level in a change of its own");
  return {};
}

Result<> edit(Manifest& next, const ManifestChange& change) {
  if (next.awaits_fence()) return fail("the sentinels have yet to fence a revoked controller");
  TRY(check_level(next, change));
  const bool renumbers = change.topology && change.topology->epoch != next.topology.epoch;
  if (change.root_of_removed && !renumbers) return fail("only a renumbering can move a stream");
  if (change.revoked.size() > kMaxRevocationsPerChange) {
    return fail("one change can revoke at most {} controllers", kMaxRevocationsPerChange);
  }
  // These come first, so that the same change can give out the places and keys that they free.
  for (const Revocation& revocation : change.revoked) TRY(revoke_controller(next, revocation));
  for (const Source source : change.removed) TRY(remove_controller(next, source));
  if (change.topology) TRY(set_topology(next, *change.topology, change.root_of_removed));
  if (change.site) next.site = *change.site;
  for (const auto& [node, key] : change.node_keys) TRY(set_node_key(next, node, key));
  for (const ControllerPolicy& policy : change.controllers) {
    TRY(set_policy(next, policy, renumbers));
  }
  for (const GoodState& good : change.good_state) TRY(set_good_state(next, good));
  return {};
}

// Such a version could never be followed by another, nor by its own fence.
Result<> check_quorum_is_left(const Manifest& parent, const Manifest& next) {
  const auto with_keys = [](const Manifest& manifest) -> size_t {
    return std::ranges::count_if(sentinels_of(manifest.topology.shape), [&](NodeId node) {
      return manifest.node_keys[node] != kNoNodeKey;
    });
  };
  const size_t left = with_keys(next);
  const size_t quorum = sentinel_quorum(next.topology.shape);
  if (left >= std::min(quorum, with_keys(parent))) return {};
  return fail("only {} sentinels would have a key, and a quorum is {}; give the others new keys",
              left, quorum);
}

void drop_pre_manifest_rules(Manifest& next) {
  for (auto& listed : next.controllers) {
    if (listed->pre_manifest == PreManifestRules()) continue;
    ControllerRecord record = *listed;
    record.pre_manifest = {};
    listed = std::make_shared<const ControllerRecord>(std::move(record));
  }
}

}  // namespace

Digest ManifestChange::id() const {
  ManifestChange bare = *this;
  bare.signatures.clear();
  return sha256(encode_change(bare));
}

bool ManifestChange::changes_nothing() const {
  return !topology && !site && node_keys.empty() && controllers.empty() && removed.empty() &&
         revoked.empty() && good_state.empty() && !root_of_removed;
}

ManifestChange change_after(const Manifest& parent) {
  return {.cluster = cluster_id(parent.cluster),
          .version = parent.version + 1,
          .parent = parent.digest};
}

ManifestChange fence_step_after(const Manifest& parent, std::vector<StreamEnd> ends,
                                uint64_t round) {
  ManifestChange step = change_after(parent);
  step.fence_round = round;
  step.ends = std::move(ends);
  return step;
}

void sign_change(ManifestChange& change, const NodeKeyBytes& secret_site_key) {
  SiteSignature mine{.site_key = node_public_key(secret_site_key)};
  std::ranges::copy(kEd25519.signer(secret_site_key)->sign(signed_text(change)),
                    mine.signature.begin());
  std::erase_if(change.signatures, [&](const auto& old) { return old.site_key == mine.site_key; });
  change.signatures.push_back(mine);
}

Result<ManifestPtr> preview_change(const Manifest& parent, const ManifestChange& change) {
  TRY(check_place(parent, change));
  Manifest next = parent;
  next.version = change.version;
  if (change.is_fence_step()) {
    TRY(set_fences(next, change));
    next.digest = sha256(labelled("toruscast fence step", parent.digest));
  } else {
    if (!change.ends.empty()) return fail("only a fence step can set fences");
    TRY(edit(next, change));
    next.digest = change.id();
  }
  drop_pre_manifest_rules(next);
  TRY(check_manifest(next));
  if (!change.node_keys.empty() || !change.revoked.empty()) TRY(check_quorum_is_left(parent, next));
  return std::make_shared<const Manifest>(std::move(next));
}

Result<ManifestPtr> apply_change(const Manifest& parent, const ManifestChange& change) {
  if (change.is_fence_step()) return preview_change(parent, change);
  TRY(check_place(parent, change));
  TRY(check_signatures(change, parent.site, "present"));
  const Result<ManifestPtr> next = preview_change(parent, change);
  TRY(next);
  // Otherwise a mistyped key could leave a manifest that nobody can change.
  if (change.site) TRY(check_signatures(change, *change.site, "new"));
  return next;
}

Result<> check_leaves_dropped_level(const Manifest& parent, const ManifestChange& change) {
  if (parent.site.level >= supported_levels().oldest || change.changes_nothing()) return {};
  if (change.site && change.site->level >= supported_levels().oldest) return {};
  return fail(
      "the cluster is at level {0}, from which release {1} makes no change but the rise to level "
      "{2}. Put `level = {2}` at the top of the inventory, and change nothing else until that is "
      "in force; see upgrades.md",
      parent.site.level, release(), supported_levels().newest);
}

Result<> check_pushable(const ManifestChange& change) {
  if (change.is_fence_step()) return fail("only the sentinels can make a fence step");
  if (change.topology) {
    return fail(
        "the epoch, the shape and the fault budget change only while the cluster is stopped");
  }
  if (change.site) TRY(check_level_is_known(change.site->level));
  if (const size_t bytes = encode_change(change).size(); bytes > kMaxDataBytes) {
    return fail("the change has {} bytes, and a message holds {}; make it in several steps", bytes,
                kMaxDataBytes);
  }
  return {};
}

}  // namespace toruscast
