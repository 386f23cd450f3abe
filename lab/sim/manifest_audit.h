// Holds the versions of the manifest that nodes adopt against what was signed, published and voted.
#pragma once

#include <map>
#include <set>

#include "quorum/quorum_service.h"
#include "reconfig/manifest_store.h"

namespace toruscast::lab {

// Each check returns the promise that is broken, or nothing.
class ManifestAudit {
 public:
  void note_signed(const ManifestChange& change) { signed_.insert(change.id()); }
  // Returns whether the message is a change that the site has signed.
  bool note_published(ByteSpan message);
  // A push has said so.
  void note_in_force(ManifestVersion version, Time now) { in_force_at_.try_emplace(version, now); }
  // A node knows that its disk is empty, but may not know of other damage.
  void note_damage(NodeId node) { damaged_.insert(node); }
  void note_wipe(NodeId node) { wiped_.insert(node); }
  // Every node has the newest version. Earlier damage may still have taken a choice for the next.
  void forget_damage();

  std::string check_adoption(NodeId node, const ManifestHistory& history, ManifestVersion version);
  // After each step of a node.
  std::string check_step(const Settings& settings, const quorum::QuorumService& quorum,
                         const std::set<NodeId>& rogues);

  ManifestVersion newest_adopted() const { return adopted_.rbegin()->first; }
  // The versions up to that one. It may go on with some that are certified, and not yet adopted.
  const std::optional<ManifestHistory>& history() const { return history_; }
  // Every vote for the change that a sentinel has ever given, which liars may have kept.
  const std::map<quorum::SentinelId, Bytes>& votes_for(const Digest& id) { return votes_[id]; }

 private:
  bool is_within_budget(const Settings& settings, const std::set<NodeId>& rogues) const;

  std::set<Digest> signed_;
  std::map<Digest, ManifestVersion> published_;
  std::map<ManifestVersion, Digest> certifiable_;
  std::map<Digest, std::map<quorum::SentinelId, Bytes>> votes_;
  std::map<ManifestVersion, Digest> adopted_{{kFirstManifest, {}}};
  std::optional<ManifestHistory> history_;
  std::map<ManifestVersion, Time> in_force_at_;
  std::set<NodeId> damaged_;
  std::set<NodeId> wiped_;
};

}  // namespace toruscast::lab
