#include "state/approval_index.h"

#include "broadcast/approved_topics.h"
#include "wire/codec.h"
#include "wire/reserved_keys.h"

namespace toruscast::state {
namespace {

// No tree begins in version 0.
uint64_t dropped_rank_id(std::string_view topic) {
  return approval_tree_id(topic, ManifestVersion());
}

}  // namespace

std::optional<uint64_t> dropped_rank_in(const ApprovalRoots& roots, std::string_view topic) {
  const auto found = roots.find(dropped_rank_id(topic));
  if (found == roots.end()) return std::nullopt;
  uint64_t rank = 0;
  Reader{found->second}(rank);
  return rank;
}

void raise_dropped_rank(ApprovalRoots& roots, std::string_view topic, uint64_t rank) {
  Bytes bytes;
  Writer{bytes}(std::max(rank, dropped_rank_in(roots, topic).value_or(0)));
  std::ranges::copy(bytes, roots[dropped_rank_id(topic)].begin());
}

IndexedApproval IndexedApproval::of(const StoredMessage& message) {
  std::optional<ApprovalMessage> decoded = ApprovalMessage::decode(message);
  if (!decoded) return {};
  return {std::make_shared<const ApprovalRecord>(std::move(decoded->record)),
          is_copy_approval_key(message.key)};
}

void ApprovalIndex::add(const Slot& slot, std::string_view topic, IndexedApproval approval) {
  const ApprovalRecordPtr record = approval.record;
  if (!record || !rows_.try_emplace(slot, topic, approval).second || approval.is_of_copy) return;
  trees_[{std::string(topic), record->tree}].set(record->subject, record);
}

void ApprovalIndex::remove(const Slot& slot) {
  const auto row = rows_.extract(slot);
  if (!row || row.mapped().second.is_of_copy) return;
  const auto& [topic, approval] = row.mapped();
  const auto tree = trees_.find({topic, approval.record->tree});
  tree->second.set(approval.record->subject, nullptr);
  if (tree->second.records().empty()) trees_.erase(tree);
}

const ApprovalTree& ApprovalIndex::tree(std::string_view topic, ManifestVersion since) const {
  static const ApprovalTree kEmpty;
  const auto found = trees_.find({std::string(topic), since});
  return found == trees_.end() ? kEmpty : found->second;
}

uint64_t ApprovalIndex::highest_rank(const Digest& root) const {
  for (const ApprovalTree& tree : trees_ | std::views::values) {
    if (tree.root() != root) continue;
    uint64_t highest = 0;
    for (const ApprovalRecordPtr& record : tree.records() | std::views::values) {
      if (!record->is_inherited) highest = std::max(highest, record->rank());
    }
    return highest;
  }
  return kUnknownRank;
}

ApprovalRecordPtr ApprovalIndex::record_in(const Slot& slot) const {
  const auto found = rows_.find(slot);
  return found == rows_.end() ? nullptr : found->second.second.record;
}

}  // namespace toruscast::state
