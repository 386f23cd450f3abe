#include "state/approval_gate.h"

#include "state/revocation.h"
#include "wire/reserved_keys.h"

namespace toruscast::state {
namespace {

auto lacks_approvals() {
  return fail(
      "the topic needs approvals, and this node withholds a value that was published without "
      "them. Publish it again with --approval");
}

// An attacker may have left a table that no node can fetch, or one whose rows belie its root. Once
// it is revoked, that must not stop the keys of other controllers.
bool may_never_be_whole(const Controller& controller, const Keeper& keeper) {
  const Table& table = keeper.table(controller.source);
  if (!table.is_proven()) return has_unchecked_stamp(controller, table);
  return table.at() <= controller.fence() && keeper.lacking(controller.source).empty();
}

// The rules of validity have checked the last such approval before that seq.
std::optional<ApprovalRecord> record_before(const Entry& entry, Seq seq, std::string_view topic,
                                            const Slot& slot) {
  const std::string key = approval_key(as_text(slot));
  std::optional<ApprovalRecord> found;
  Seq next = entry.header().first_seq;
  for (const StoredMessage& message : entry.messages()) {
    if (std::exchange(next, next + 1) == seq) break;
    if (message.topic != topic || message.key != key) continue;
    if (auto decoded = ApprovalMessage::decode(message)) found = std::move(decoded->record);
  }
  return found;
}

}  // namespace

ApprovalGate::ApprovalGate(std::string_view topic, const Settings& settings, const Keeper& keeper)
    : settings_(settings),
      keeper_(keeper),
      term_(settings.approved_topics.find(topic, settings.manifest)) {
  if (!term_) return;
  for (const Controller& controller : settings.controllers) {
    if (controller.right(topic) == TopicRight::kNone) continue;
    const Table& table = keeper.table(controller.source);
    const ManifestVersion since = tree_since(*term_, controller, settings.manifest);
    const Digest root = table.approval_root(topic, since);
    if (root == Digest()) continue;
    const ApprovalTree& tree = table.approvals().tree(topic, since);
    if (tree.root() == root) {
      members_.push_back({controller.source, &tree});
    } else if (!may_never_be_whole(controller, keeper)) {
      unsure_.push_back(controller.source);
    }
  }
}

Result<> ApprovalGate::check_is_sure(std::optional<Source> but_for) const {
  for (const Source source : unsure_) {
    if (source == but_for) continue;
    return fail("this node lacks part of source {}'s approvals, and is asking its neighbours",
                source);
  }
  return {};
}

ApprovalRecordPtr ApprovalGate::record_of(Source source, const Slot& slot) const {
  const auto member = std::ranges::find(members_, source, &Member::source);
  ApprovalRecordPtr record = member == members_.end() ? nullptr : member->tree->find(slot);
  if (!record || !record->is_inherited) return record;
  if (record->is_unsigned()) return nullptr;
  // Otherwise the keys of former approvers would be enough for a thief.
  const auto is_origin = [&](const Member& other) {
    const ApprovalRecordPtr its = other.tree->find(slot);
    return its && !its->is_inherited && its->content == record->content &&
           its->rank() >= record->rank();
  };
  return std::ranges::any_of(members_, is_origin) ? record : nullptr;
}

ApprovalRecordPtr ApprovalGate::record_of_copy(Source source, const Slot& slot) const {
  return keeper_.table(source).approvals().record_in(
      slot_of(term_->policy.topic, copy_approval_key(as_text(slot))));
}

std::pair<ApprovalRecordPtr, Source> ApprovalGate::newest(const Slot& slot,
                                                          std::optional<Source> but_for) const {
  std::pair<ApprovalRecordPtr, Source> best;
  for (const auto& [source, tree] : members_) {
    const ApprovalRecordPtr record = tree->find(slot);
    if (source == but_for || !record || record->is_inherited) continue;
    if (!best.first || record->rank() > best.first->rank()) best = {record, source};
  }
  return best;
}

Result<> ApprovalGate::check_is_newest(Source source, const Slot& slot,
                                       const ApprovalRecord& record) const {
  const auto [rival, its_source] = newest(slot, source);
  if (!rival || rival->rank() <= record.rank() || rival->content == record.content) return {};
  return fail(
      "source {} has had a newer approval for that key. Publish that change here too, or have "
      "this one approved again",
      its_source);
}

Result<> ApprovalGate::check_row(Source source, const Slot& slot) const {
  if (!term_) return {};
  const ApprovalRecordPtr record = record_of(source, slot);
  if (!record || record->content == kDeletedContent) return lacks_approvals();
  return check_is_newest(source, slot, *record);
}

Result<> ApprovalGate::check_value(Source source, const StoredMessage& message,
                                   bool as_history) const {
  if (!term_ || is_record_key(message.key)) return {};
  if (!is_for_all_and_for_good(message)) return lacks_approvals();
  if (is_reserved_key(message.key)) return check_copy(source, message, as_history);
  const Slot slot = slot_of(message.topic, message.key);
  TRY(check_row(source, slot));
  return record_of(source, slot)->content == content_of(message) ? Result<>() : lacks_approvals();
}

// Otherwise a thief could put an older table on trial, on every node and for as long as it likes.
Result<> ApprovalGate::check_copy(Source source, const StoredMessage& message,
                                  bool as_history) const {
  const Slot slot = slot_of(message.topic, users_key(message.key));
  const Digest content = content_of(message);
  const ApprovalRecordPtr current = newest(slot).first;
  if (current && current->content == content) return {};
  const ApprovalRecordPtr record = record_of_copy(source, slot_of(message.topic, message.key));
  if (!record || record->content != content) return lacks_approvals();
  const bool counts = as_history ? settings_.approved_topics.ever_met(*term_, record->signatures)
                                 : meets(term_->policy, record->signatures) &&
                                       (!current || record->rank() > current->rank());
  return counts && record->has_good_signatures(settings_.cluster, slot) ? Result<>()
                                                                        : lacks_approvals();
}

Result<> ApprovalGate::check_logged(const Entry& entry, Seq seq,
                                    const StoredMessage& message) const {
  if (!term_) return {};
  if (entry.header().manifest < term_->required_since) return lacks_approvals();
  const Slot slot = slot_of(message.topic, message.key);
  const std::optional<ApprovalRecord> record = record_before(entry, seq, message.topic, slot);
  if (!record || record->is_unsigned()) return lacks_approvals();
  TRY(check_is_sure(/*but_for=*/entry.source()));
  if (record->is_inherited) {
    const ApprovalRecordPtr origin = newest(slot, entry.source()).first;
    if (!origin || origin->content != record->content) return lacks_approvals();
  }
  return check_is_newest(entry.source(), slot, *record);
}

Result<> ApprovalGate::check_absence(const Slot& slot) const {
  const auto [record, source] = newest(slot);
  if (!record || record->content == kDeletedContent) return {};
  return fail(
      "source {} has had an approved value for that key, and no deletion has been approved since. "
      "Publish it here too",
      source);
}

bool ApprovalGate::is_deletion_approved(const Slot& slot) const {
  const ApprovalRecordPtr record = newest(slot).first;
  return !term_ || (record && record->content == kDeletedContent);
}

std::vector<std::pair<Source, Slot>> ApprovalGate::missing_from(
    std::span<const Source> sources) const {
  std::vector<std::pair<Source, Slot>> missing;
  for (const auto& [source, tree] : members_) {
    for (const Slot& slot : tree->records() | std::views::keys) {
      const auto has_it = [&](Source each) {
        return keeper_.table(each).rows().contains(slot) && check_row(each, slot);
      };
      if (std::ranges::none_of(sources, has_it) && !check_absence(slot))
        missing.emplace_back(source, slot);
    }
  }
  return missing;
}

}  // namespace toruscast::state
