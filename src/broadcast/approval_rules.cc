#include "broadcast/approval_rules.h"

#include "broadcast/rank_marks.h"
#include "wire/approval_tree.h"
#include "wire/reserved_keys.h"
#include "wire/stamp.h"

namespace toruscast {
namespace {

// One topic's tree in one entry.
struct TreeInEntry {
  const Entry& entry;
  const ApprovedTopics::Term& term;
  ManifestVersion since;
  state::Stamp stamp;

  const std::string& topic() const { return term.policy.topic; }
  bool has_messages() const {
    return entry.has_topic([this](std::string_view each) { return each == topic(); });
  }
  Digest root_in(const state::Stamp& any) const {
    return any.approval_root(approval_tree_id(topic(), since));
  }
};

bool all_trees(const Entry& entry, const Controller& controller, const Settings& settings,
               const auto& is_good) {
  const ManifestVersion version = entry.header().manifest;
  return std::ranges::all_of(settings.approved_topics.terms(), [&](const auto& term) {
    return !term.covers(version) ||
           controller.right_under(version, term.policy.topic) == TopicRight::kNone ||
           is_good(TreeInEntry{entry, term, tree_since(term, controller, version),
                               state::decode_stamp(entry.stamp())});
  });
}

// The root after the message, if that may come at `root`. A repeat takes no signature check, so a
// thief can cost the nodes only as many of those as it has fresh approvals.
std::optional<Digest> root_after(const ApprovalMessage& message, const Digest& root,
                                 const TreeInEntry& tree, const Settings& settings) {
  const auto& [record, proof] = message;
  const ApprovalLeaf leaf = record.leaf();
  if (record.tree != tree.since || proof.root(record.subject) != root) return std::nullopt;
  if (record.others.is_set() && !tree.term.is_at_fourth_level()) return std::nullopt;
  if (proof.end == leaf) return root;
  // A rank of 0 says that the key has never had an approval in this tree.
  const uint64_t last_rank = proof.end.subject == leaf.subject ? proof.end.rank : 0;
  if (record.is_unsigned()) return last_rank == 0 ? proof.root_with(leaf) : std::nullopt;
  if (leaf.rank <= last_rank) return std::nullopt;
  const bool has_enough = record.is_inherited
                              ? settings.approved_topics.ever_met(tree.term, record.signatures)
                              : meets(tree.term.policy, record.signatures);
  if (!has_enough || !record.has_good_signatures(settings.cluster, record.subject))
    return std::nullopt;
  return proof.root_with(leaf);
}

Digest first_root(const TreeInEntry& tree) {
  if (!tree.has_messages()) return tree.root_in(tree.stamp);
  for (const StoredMessage& message : tree.entry.messages()) {
    if (message.topic != tree.topic() || !is_approval_key(message.key)) continue;
    const std::optional<ApprovalMessage> first = ApprovalMessage::decode(message);
    return first ? first->proof.root(first->record.subject) : Digest();
  }
  return tree.root_in(tree.stamp);
}

// The other reserved keys may hold anything, since they are judged when they are read.
bool has_approvals_in(const TreeInEntry& tree, const Settings& settings) {
  if (tree.root_in(tree.stamp) != Digest() && !tree.stamp.topics.contains(tree.topic()))
    return false;
  if (!tree.has_messages()) return true;
  std::optional<Digest> root = first_root(tree);
  std::map<Digest, ApprovalRecord> approved;  // those whose messages are yet to come, by subject
  for (const StoredMessage& message : tree.entry.messages()) {
    if (message.topic != tree.topic()) continue;
    if (is_approval_key(message.key)) {
      const std::optional<ApprovalMessage> approval = ApprovalMessage::decode(message);
      if (!approval || tree.stamp.repeated_from != ManifestVersion() ||
          !approved.emplace(approval->record.subject, approval->record).second ||
          !(root = root_after(*approval, *root, tree, settings)))
        return false;
    } else if (!is_reserved_key(message.key)) {
      const auto approval = approved.extract(approval_subject(message.topic, message.key));
      if (!approval) return false;
      const ApprovalRecord& record = approval.mapped();
      if (record.content != content_of(message) ||
          message.change.is_deletion != (record.content == kDeletedContent) ||
          !(record.is_unsigned() || is_for_all_and_for_good(message)))
        return false;
    }
  }
  return approved.empty() && root == tree.root_in(tree.stamp);
}

// A revoked controller may have left a table that nobody has, so its successor may begin empty for
// as long as it repeats that controller's stamp.
bool may_begin_empty(const Controller& controller, ManifestVersion last_chosen_under,
                     ManifestVersion version) {
  return std::ranges::any_of(controller.keys, [&](const ControllerKey& key) {
    return key.starts_after && last_chosen_under < key.first_version &&
           key.first_version <= version;
  });
}

bool continues_tree(const TreeInEntry& tree, const Entry& previous, const Controller& controller) {
  const ManifestVersion version = tree.entry.header().manifest;
  const ManifestVersion last_version = previous.header().manifest;
  const state::Stamp last = state::decode_stamp(previous.stamp());
  // Nobody has checked what an entry from before the tree says of it.
  const Digest last_root = last_version < tree.since ? Digest() : tree.root_in(last);
  const Digest root = first_root(tree);
  if (root == Digest()) {
    return last_root == Digest() ||
           may_begin_empty(controller, last.chosen_under(last_version), version);
  }
  const auto kept_from = [&](const state::Stamp& stamp) {
    const auto kept = stamp.topics.find(tree.topic());
    return kept == stamp.topics.end() ? std::nullopt : std::optional(kept->second);
  };
  return root == last_root && kept_from(tree.stamp) == kept_from(last) &&
         tree.stamp.chosen_under(version) >= last.chosen_under(last_version);
}

// This holds also for a controller that has lost the topic. `previous` is null for the first entry.
bool continues_rank_marks(const Entry& entry, const Entry* previous,
                          const ApprovedTopics::Term& term, const Controller& controller) {
  const auto marks_of = [&](const Entry& any) {
    return rank_marks_in(state::decode_stamp(any.stamp()).approval_roots, term,
                         any.header().manifest);
  };
  const ManifestVersion version = entry.header().manifest;
  if (!term.covers(version) || !term.is_at_fourth_level()) return true;
  RankMarks marks = previous ? marks_of(*previous) : RankMarks();
  if (entry.has_topic([&](std::string_view each) { return each == term.policy.topic; })) {
    for (const StoredMessage& message : entry.messages()) {
      if (message.topic != term.policy.topic || !is_approval_key(message.key)) continue;
      if (const std::optional<ApprovalMessage> each = ApprovalMessage::decode(message))
        marks.note(each->record, each->proof == ApprovalProof(), controller, version);
    }
  }
  return marks == marks_of(entry);
}

}  // namespace

bool has_approvals(const Entry& entry, const Controller& controller, const Settings& settings) {
  return all_trees(entry, controller, settings,
                   [&](const TreeInEntry& tree) { return has_approvals_in(tree, settings); });
}

bool continues_approvals(const Entry& entry, const Entry* previous, const Controller& controller,
                         const Settings& settings) {
  // Such an entry waits for its version, and is judged again.
  if (entry.header().manifest > settings.manifest) return true;
  const auto continues_marks = [&](const ApprovedTopics::Term& term) {
    return continues_rank_marks(entry, previous, term, controller);
  };
  if ((previous || entry.index() == Index(1)) &&
      !std::ranges::all_of(settings.approved_topics.terms(), continues_marks))
    return false;
  return all_trees(entry, controller, settings, [&](const TreeInEntry& tree) {
    if (previous) return continues_tree(tree, *previous, controller);
    return entry.index() > Index(1) || first_root(tree) == Digest();
  });
}

}  // namespace toruscast
