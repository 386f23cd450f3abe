#include "state/approval_trees.h"

#include "broadcast/rank_marks.h"
#include "state/revocation.h"
#include "wire/reserved_keys.h"

namespace toruscast::state {
namespace {

// The versions that have dropped the controller's keys of the topic, while it needed approvals.
std::vector<ManifestVersion> drops_of(const Controller& controller,
                                      const ApprovedTopics::Term& term) {
  std::vector<ManifestVersion> drops;
  const auto changes = controller.topic_changes.find(term.policy.topic);
  if (changes == controller.topic_changes.end()) return drops;
  for (const auto& [version, before, after] : changes->second) {
    if (version > term.required_since && before >= TopicRight::kState && after < TopicRight::kState)
      drops.push_back(version);
  }
  return drops;
}

// Whether that key comes with a fence, before which the controller may have had a tree.
bool fences_tree(const ControllerKey& key, const Controller& controller,
                 const ApprovedTopics::Term& term) {
  return key.starts_after && key.first_version > term.required_since &&
         controller.right_under(key.first_version - 1, term.policy.topic) >= TopicRight::kState;
}

// The versions in which a tree of the controller may have ended, in no order.
std::vector<ManifestVersion> ends_of(const Controller& controller,
                                     const ApprovedTopics::Term& term) {
  std::vector<ManifestVersion> ends = drops_of(controller, term);
  for (const ControllerKey& key : controller.keys) {
    if (fences_tree(key, controller, term)) ends.push_back(key.first_version);
  }
  return ends;
}

// 0 if there is none.
ManifestVersion last_end(const Controller& controller, const ApprovedTopics::Term& term) {
  const std::vector<ManifestVersion> ends = ends_of(controller, term);
  return ends.empty() ? ManifestVersion() : std::ranges::max(ends);
}

// Only the controller's own stamp says what ranks the trees had, and a repeated stamp does not say
// so yet. An attacker may have named a rank that no approval can reach. So after a revocation, a
// value with a lower rank may be published again.
void add_dropped_trees(const Controller& controller, const Table& table,
                       const ApprovedTopics::Term& term, ApprovalTrees& trees) {
  const std::vector<ManifestVersion> drops = drops_of(controller, term);
  for (const ManifestVersion drop : drops) {
    if (drop > table.version()) continue;
    const uint64_t rank =
        table.manifest() < drop ? kUnknownRank : table.dropped_rank(term.policy.topic).value_or(0);
    if (rank == 0) continue;
    if (rank == kUnknownRank || is_revoked_stamp(controller, drops.front())) {
      trees.missing.push_back({controller.source, drop, /*is_coming=*/false, rank});
    } else {
      trees.dropped.push_back({controller.source, drop, rank});
    }
  }
}

// The last fence whose tree a successor has not kept, or 0. One that has no tree to wait for keeps
// the topic from its very first entry, and so has lost nothing.
ManifestVersion last_loss(const Controller& controller, const Table& table,
                          const ApprovedTopics::Term& term) {
  ManifestVersion loss;
  if (table.dropped_rank(term.policy.topic) != kUnknownRank) return loss;
  const auto kept = table.topics().find(term.policy.topic);
  for (const ControllerKey& key : controller.keys) {
    if (!fences_tree(key, controller, term) || table.at() <= key.starts_after->index) continue;
    const Index first = key.starts_after->index + 1;
    if (kept == table.topics().end() || kept->second > first ||
        (kept->second == first && key.findings.has_false_stamp))
      loss = std::max(loss, key.first_version);
  }
  return loss;
}

ManifestVersion given_in(const Controller& controller, std::string_view topic) {
  ManifestVersion given = controller.first_version;
  const auto changes = controller.topic_changes.find(topic);
  if (changes == controller.topic_changes.end()) return given;
  for (const auto& [version, before, after] : changes->second) {
    if (before < TopicRight::kState && after >= TopicRight::kState) given = version;
  }
  return given;
}

}  // namespace

ManifestVersion keys_began_in(Source source, std::string_view topic, const Settings& settings) {
  const auto group = settings.standby_groups.find(topic);
  ManifestVersion began(UINT32_MAX);
  for (const Controller& each : settings.controllers) {
    if (each.source == source ||
        (group != settings.standby_groups.end() && group->second.members.contains(each.source)))
      began = std::min(began, given_in(each, topic));
  }
  return began;
}

bool may_have_ranks(const Controller& controller, std::string_view topic,
                    const Settings& settings) {
  const ApprovedTopics::Term* term = settings.approved_topics.find(topic, settings.manifest);
  return term && (controller.right(topic) != TopicRight::kNone ||
                  controller.state_dropped_in(topic) > term->required_since);
}

bool is_being_fetched(Source source, const Keeper& keeper) {
  return !keeper.is_fetching_in_vain() &&
         !(keeper.table(source).is_proven() && keeper.lacking(source).empty());
}

ApprovalTrees find_trees(const ApprovedTopics::Term& term, const Settings& settings,
                         const Keeper& keeper) {
  const std::string& topic = term.policy.topic;
  ApprovalTrees trees;
  for (const Controller& controller : settings.controllers) {
    if (!may_have_ranks(controller, topic, settings)) continue;
    const Source source = controller.source;
    const Table& table = keeper.table(source);
    const ManifestVersion version = table.version();
    add_dropped_trees(controller, table, term, trees);
    if (const ManifestVersion loss = last_loss(controller, table, term); loss > ManifestVersion())
      trees.missing.push_back({source, loss, /*is_coming=*/false});
    const RankMarks marks = rank_marks_in(table.approval_roots(), term, version);
    if (marks.of_earlier > 0)
      trees.lost_ranks.push_back({source, marks.earlier_ended_in, false, marks.of_earlier});

    // The rules of validity check no root of a topic that the controller does not have.
    const ManifestVersion since = tree_since(term, controller, version);
    const Digest root = controller.right_under(version, topic) == TopicRight::kNone
                            ? Digest()
                            : table.approval_root(topic, since);
    if (root == Digest()) {
      if (marks.of_tree > 0)
        trees.lost_ranks.push_back({source, last_end(controller, term), false, marks.of_tree});
      continue;
    }
    const bool is_dropped = controller.has_dropped_state(topic, version);
    if (const ApprovalTree& tree = table.approvals().tree(topic, since); tree.root() == root) {
      trees.held.push_back({source, &tree, is_dropped});
      continue;
    }
    // An attacker may have left a table that no node can fetch. Once it is revoked, that must not
    // stop the values that are approved afterwards.
    const bool has_ended = is_dropped || table.at() <= controller.fence() ||
                           is_revoked_stamp(controller, table.manifest());
    MissingTree tree{source, has_ended ? last_end(controller, term) : ManifestVersion(),
                     is_being_fetched(source, keeper)};
    trees.missing.push_back(tree);
    tree.highest_rank = marks.of_tree;
    if (has_ended) trees.lost_ranks.push_back(tree);
  }
  return trees;
}

std::optional<std::string> due_barrier(const ApprovedTopics::Term& term, Source own,
                                       const Settings& settings) {
  const std::string& topic = term.policy.topic;
  ManifestVersion last;
  for (const Controller& controller : settings.controllers) {
    if (controller.source == own && !settings.standby_groups.contains(topic)) continue;
    for (const ManifestVersion end : ends_of(controller, term)) last = std::max(last, end);
  }
  if (last <= keys_began_in(own, topic, settings)) return std::nullopt;
  return barrier_key(last.value);
}

bool is_published_since(ManifestVersion version, Source source, Seq seq,
                        const ApprovedTopics::Term& term, const Settings& settings,
                        const Keeper& keeper) {
  if (version <= keys_began_in(source, term.policy.topic, settings)) return true;
  const Rows& rows = keeper.table(source).rows();
  const auto follows = [&](ManifestVersion end) {
    if (end < version) return false;
    const auto row = rows.find(slot_of(term.policy.topic, barrier_key(end.value)));
    return row != rows.end() && row->second.seq < seq;
  };
  return std::ranges::any_of(settings.controllers, [&](const Controller& controller) {
    return std::ranges::any_of(ends_of(controller, term), follows);
  });
}

}  // namespace toruscast::state
