#include "lab/sim/manifest_audit.h"

#include "manifest/encoding.h"

#include "reconfig/ballot_marks.h"

namespace toruscast::lab {

bool ManifestAudit::note_published(ByteSpan message) {
  const Result<ManifestChange> change = decode_change(message);
  if (change) published_[change->id()] = change->version;
  return change && signed_.contains(change->id());
}

void ManifestAudit::forget_damage() {
  const auto is_open = [this](const auto& each) { return each.second > newest_adopted(); };
  if (std::ranges::any_of(published_, is_open)) return;
  damaged_.clear();
  wiped_.clear();
}

std::string ManifestAudit::check_adoption(NodeId node, const ManifestHistory& history,
                                          ManifestVersion version) {
  const Digest& digest = history.at(version)->digest;
  const auto [first, is_new] = adopted_.try_emplace(version, digest);
  if (first->second != digest)
    return fmt::format("two manifests: n{} has adopted another version {}", node, version);
  const ManifestChange& change = *history.change_to(version);
  if (is_new) history_ = history;
  if (change.ends != history_->change_to(version)->ends)
    return fmt::format("two fences: n{} has adopted another in version {}", node, version);
  if (!is_new || change.is_fence_step()) return {};
  if (!signed_.contains(change.id()))
    return fmt::format("forged manifest: n{} has adopted an unsigned version {}", node, version);
  if (!published_.contains(change.id()))
    return fmt::format("forged manifest: no controller has published version {}", version);
  return {};
}

// Any number may be wiped beside the fault budget. Otherwise two quorums must share a sound one.
bool ManifestAudit::is_within_budget(const Settings& settings,
                                     const std::set<NodeId>& rogues) const {
  const auto count = [&](const auto& holds) {
    return static_cast<size_t>(std::ranges::count_if(settings.sentinels, holds, &Sentinel::node));
  };
  const auto misleads = [&](NodeId node) {
    return rogues.contains(node) || damaged_.contains(node);
  };
  const auto is_unsound = [&](NodeId node) { return misleads(node) || wiped_.contains(node); };
  return count(misleads) <= settings.fault_budget ||
         count(is_unsound) < 2 * settings.sentinel_quorum - settings.sentinels.size();
}

std::string ManifestAudit::check_step(const Settings& settings, const quorum::QuorumService& quorum,
                                      const std::set<NodeId>& rogues) {
  if (signed_.empty()) return {};
  const auto lacked = in_force_at_.upper_bound(settings.manifest);
  if (lacked != in_force_at_.end() && quorum.has_manifest_as_of() > lacked->second &&
      is_within_budget(settings, rogues)) {
    return fmt::format("falsely fresh: n{} lacks version {}, and is fresh as of after its push",
                       settings.self, lacked->first);
  }

  const auto own = std::ranges::find(settings.sentinels, settings.self, &Sentinel::node);
  if (own == settings.sentinels.end()) return {};
  const auto sentinel = static_cast<quorum::SentinelId>(own - settings.sentinels.begin());
  const quorum::Ballot ballot = quorum.ballots()[sentinel].ballot;
  if (!reconfig::has_vote(ballot)) return {};
  votes_[*ballot.choice][sentinel] = ballot.vote;

  // The liars could complete this certificate, whether or not they have.
  size_t voices = 0;
  for (quorum::SentinelId each = 0; each < settings.sentinels.size(); ++each) {
    voices +=
        votes_[*ballot.choice].contains(each) || rogues.contains(settings.sentinels[each].node);
  }
  if (voices < settings.sentinel_quorum || !is_within_budget(settings, rogues)) return {};
  const ManifestVersion version = settings.manifest + 1;
  if (certifiable_.try_emplace(version, *ballot.choice).first->second == *ballot.choice) return {};
  return fmt::format("two certificates: the vote of n{} completes a second one for version {}",
                     settings.self, version);
}

}  // namespace toruscast::lab
