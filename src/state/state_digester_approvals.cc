// The part of the StateDigester that concerns topics which need approvals.
#include "broadcast/rank_marks.h"
#include "state/revocation.h"
#include "state/state_digester.h"
#include "wire/reserved_keys.h"

namespace toruscast::state {
namespace {

// A healthy neighbour answers within a second. To give up costs new approvals of every value.
constexpr Duration kTreePatience = 15s;

}  // namespace

ApprovalRoots StateDigester::roots_under(ManifestVersion version, const Stamp& stamp) const {
  ApprovalRoots roots;
  for (const auto& [topic, kept_from] : stamp.topics) {
    const ApprovedTopics::Term* term = settings_.approved_topics.find(topic, version);
    if (!term || controller_.right_under(version, topic) == TopicRight::kNone) continue;
    const uint64_t id = approval_tree_id(topic, tree_since(*term, controller_, version));
    if (const Digest root = stamp.approval_root(id); root != Digest()) roots[id] = root;
  }
  for (const ApprovedTopics::Term& term : settings_.approved_topics.terms()) {
    const std::string& topic = term.policy.topic;
    if (!term.covers(version)) continue;
    set_rank_marks(roots, term, rank_marks_in(stamp.approval_roots, term, version));
    if (const auto rank = dropped_rank_in(stamp.approval_roots, topic))
      raise_dropped_rank(roots, topic, *rank);
    const auto changes = controller_.topic_changes.find(topic);
    if (changes == controller_.topic_changes.end()) continue;
    for (const TopicChange& change : changes->second) {
      if (change.version > version || change.after >= TopicRight::kState) continue;
      const Digest root = stamp.approval_root(
          approval_tree_id(topic, tree_since(term, controller_, change.version - 1)));
      if (root == Digest() || change.version <= term.required_since) continue;
      const uint64_t logged = keeper_.table(controller_.source).approvals().highest_rank(root);
      const uint64_t drafted = draft_ ? draft_->approvals().highest_rank(root) : kUnknownRank;
      raise_dropped_rank(roots, topic, std::min(logged, drafted));
    }
  }
  return roots;
}

// A rank that no drop accounts for is an attacker's, and must not bind after a later drop.
ApprovalRoots StateDigester::roots_of_successor(const Stamp& revoked, ManifestVersion version,
                                                bool keeps_trees) const {
  ApprovalRoots roots = keeps_trees ? revoked.approval_roots : ApprovalRoots();
  for (const ApprovedTopics::Term& term : settings_.approved_topics.terms()) {
    const std::string& topic = term.policy.topic;
    const uint64_t id = approval_tree_id(topic, tree_since(term, controller_, version));
    if (!term.covers(version)) continue;
    set_rank_marks(roots, term, rank_marks_in(revoked.approval_roots, term, version));
    const bool has_dropped = controller_.state_dropped_in(topic) > ManifestVersion() &&
                             is_revoked_stamp(controller_, controller_.state_dropped_in(topic));
    if (const auto rank = dropped_rank_in(revoked.approval_roots, topic))
      raise_dropped_rank(roots, topic, has_dropped ? *rank : kUnknownRank);
    if (!keeps_trees && revoked.approval_roots.contains(id))
      raise_dropped_rank(roots, topic, kUnknownRank);
  }
  return roots;
}

// The draft has just taken the message.
void StateDigester::note_approval(const StoredMessage& message) {
  const auto [record, proof] = *ApprovalMessage::decode(message);
  roots_[approval_tree_id(message.topic, record.tree)] =
      draft_->approvals().tree(message.topic, record.tree).root();
  const ApprovedTopics::Term* term = settings_.approved_topics.find(message.topic, chosen_under_);
  if (!term || !term->is_at_fourth_level()) return;
  RankMarks marks = rank_marks_in(roots_, *term, chosen_under_);
  marks.note(record, proof == ApprovalProof(), controller_, chosen_under_);
  set_rank_marks(roots_, *term, marks);
}

bool StateDigester::has_repeated_trees() const {
  const ApprovalIndex& fetched = keeper_.table(controller_.source).approvals();
  return std::ranges::all_of(repeated_.topics | std::views::keys, [&](const std::string& topic) {
    const auto tree = tree_in(repeated_, topic);
    return !tree || fetched.tree(topic, tree->first).root() == tree->second;
  });
}

std::optional<std::pair<ManifestVersion, Digest>> StateDigester::tree_in(
    const Stamp& stamp, std::string_view topic) const {
  const ManifestVersion version = controller_.terms_since;
  const ApprovedTopics::Term* term = settings_.approved_topics.find(topic, version);
  if (!term || controller_.right_under(version, topic) == TopicRight::kNone) return std::nullopt;
  const ManifestVersion since = tree_since(*term, controller_, version);
  const Digest root = stamp.approval_root(approval_tree_id(topic, since));
  return root == Digest() ? std::nullopt : std::optional(std::pair(since, root));
}

// The attacker may have named a table that nobody has, so the wait ends once no more of it comes.
Time StateDigester::step(Time now) {
  if (!awaits_trees_) return Time::max();
  const Source own = controller_.source;
  const std::pair progress(keeper_.table(own).rows().size(), keeper_.lacking(own).size());
  if (std::exchange(fetched_, progress) != progress) give_up_trees_at_ = now + kTreePatience;
  if (now < give_up_trees_at_) return give_up_trees_at_;
  has_given_up_trees_ = true;
  awaits_trees_ = false;
  return now;
}

bool StateDigester::lacks_approvals(std::string_view topic, const Slot& slot) const {
  const ApprovedTopics::Term* term = settings_.approved_topics.find(topic, settings_.manifest);
  if (!term) return false;
  const ManifestVersion since = tree_since(*term, controller_, settings_.manifest);
  const ApprovalRecordPtr record = draft_->approvals().tree(topic, since).find(slot);
  return !record || record->is_unsigned() ||
         !ApprovalGate(topic, settings_, keeper_)
              .check_is_newest(controller_.source, slot, *record);
}

tl::expected<std::vector<MessageView>, Refusal> StateDigester::approvals_for(
    const MessageView& request, std::span<const MessageView> changes, PublishedBy by) {
  const auto refuse = [](Refusal::Kind kind, std::string reason) {
    return tl::unexpected(Refusal{kind, std::move(reason)});
  };
  const std::string_view topic = request.topic;
  const ApprovedTopics::Term* term = settings_.approved_topics.find(topic, settings_.manifest);
  if (!term) {
    if (request.approvals.empty()) return {};
    return refuse(Refusal::kInvalid,
                  "the manifest requires no approvals for this topic, so no node would check "
                  "them; add an [[approval]] to the inventory, or leave them out");
  }

  const ManifestVersion since = tree_since(*term, controller_, settings_.manifest);
  const Digest root = Stamp{.approval_roots = roots_}.approval_root(approval_tree_id(topic, since));
  // The draft may have been made before the values of its rows had come.
  if (const ApprovalIndex& fetched = keeper_.table(controller_.source).approvals();
      draft_ && draft_->approvals().tree(topic, since).root() != root &&
      fetched.tree(topic, since).root() == root) {
    draft_->approvals() = fetched;
  }
  if (!draft_ || draft_->approvals().tree(topic, since).root() != root) {
    return refuse(Refusal::kNotReady,
                  "this controller lacks part of its approvals, and is asking its neighbours");
  }

  ApprovalWriter writer(*term, controller_.source, *draft_, settings_, keeper_,
                        by == PublishedBy::kTakeover && request.approvals.empty());
  auto written = writer.write(changes, request.approvals);
  if (!written) return tl::unexpected(std::move(written.error()));
  written_ = *std::move(written);
  std::vector<MessageView> approvals;
  for (const auto& [key, data] : written_)
    approvals.push_back({.topic = topic, .key = key, .data = data, .origin = request.origin});
  return approvals;
}

}  // namespace toruscast::state
