// The highest ranks that a controller's trees of approvals have had. See docs/design/approvals.md.
#pragma once

#include "broadcast/approved_topics.h"
#include "wire/approval_tree.h"
#include "wire/stamp.h"

namespace toruscast {

// From level 4 on, a stamp has these for each topic that its controller has changed with approvals.
// They follow from the entry and the one before, so the rules of validity check them. They outlast
// the tree itself, which a drop of the topic or a false stamp can take from every node.
struct RankMarks {
  uint64_t of_tree = 0;     // of the last tree that it has changed
  uint64_t of_earlier = 0;  // of the trees before that one
  ManifestVersion earlier_ended_in;

  // For each record in an entry of that version. The record begins a tree if that was empty.
  void note(const ApprovalRecord& record, bool begins_tree, const Controller& controller,
            ManifestVersion version);
  bool operator==(const RankMarks&) const = default;
  auto fields() { return std::tie(of_tree, of_earlier, earlier_ended_in); }
};

// For the stamp of an entry of that version. They are zeros unless the term's rules held for it.
RankMarks rank_marks_in(const state::ApprovalRoots& roots, const ApprovedTopics::Term& term,
                        ManifestVersion version);
// Zeros take no room.
void set_rank_marks(state::ApprovalRoots& roots, const ApprovedTopics::Term& term, RankMarks marks);

}  // namespace toruscast
