// The approvals among one table's rows, decoded. It is empty unless a topic needs approvals.
#pragma once

#include "state/value.h"
#include "wire/approval_tree.h"
#include "wire/stamp.h"

namespace toruscast::state {

// The controller lacked a tree that it dropped, or is a successor that has not kept one.
constexpr uint64_t kUnknownRank = UINT64_MAX;
// Once a controller has dropped a tree that was not empty, its stamps have that tree's highest rank
// in the place of a root, for as long as the topic needs approvals.
std::optional<uint64_t> dropped_rank_in(const ApprovalRoots& roots, std::string_view topic);
void raise_dropped_rank(ApprovalRoots& roots, std::string_view topic, uint64_t rank);

// What the index takes from a value. Its record is null if the value is no approval.
struct IndexedApproval {
  ApprovalRecordPtr record;
  bool is_of_copy = false;

  static IndexedApproval of(const StoredMessage& message);
};

class ApprovalIndex {
 public:
  // The row in that slot has this value.
  void add(const Slot& slot, std::string_view topic, IndexedApproval approval);
  // The row in that slot goes, or is replaced.
  void remove(const Slot& slot);

  // An empty one if there is none.
  const ApprovalTree& tree(std::string_view topic, ManifestVersion since) const;
  ApprovalTree& tree_to_change(std::string_view topic, ManifestVersion since) {
    return trees_[{std::string(topic), since}];
  }
  // Of the tree with that root, or kUnknownRank if it has none such.
  uint64_t highest_rank(const Digest& root) const;
  // What the row in that slot says. No rule of validity has checked it if it is a copy's.
  ApprovalRecordPtr record_in(const Slot& slot) const;

 private:
  using TreeName = std::pair<std::string, ManifestVersion>;

  std::map<Slot, std::pair<std::string, IndexedApproval>> rows_;  // each with its topic
  std::map<TreeName, ApprovalTree> trees_;
};

}  // namespace toruscast::state
