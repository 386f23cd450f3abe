#include "broadcast/rank_marks.h"

namespace toruscast {
namespace {

// They stand in the place of a root. No tree begins in this version.
uint64_t rank_marks_id(const ApprovedTopics::Term& term) {
  return approval_tree_id(term.policy.topic, ManifestVersion(UINT32_MAX));
}

}  // namespace

void RankMarks::note(const ApprovalRecord& record, bool begins_tree, const Controller& controller,
                     ManifestVersion version) {
  if (begins_tree && of_tree > 0) {
    of_earlier = std::max(of_earlier, std::exchange(of_tree, 0));
    earlier_ended_in = record.tree;
    for (const ControllerKey& key : controller.keys) {
      if (key.starts_after && key.first_version <= version)
        earlier_ended_in = std::max(earlier_ended_in, key.first_version);
    }
  }
  if (!record.is_inherited) of_tree = std::max(of_tree, record.rank());
}

RankMarks rank_marks_in(const state::ApprovalRoots& roots, const ApprovedTopics::Term& term,
                        ManifestVersion version) {
  if (!term.is_at_fourth_level() || version < term.fourth_level_since) return {};
  const auto found = roots.find(rank_marks_id(term));
  if (found == roots.end()) return {};
  RankMarks marks;
  ManifestVersion since;
  Reader{found->second}(marks, since);
  return since == term.fourth_level_since ? marks : RankMarks();
}

void set_rank_marks(state::ApprovalRoots& roots, const ApprovedTopics::Term& term,
                    RankMarks marks) {
  if (marks == RankMarks()) return;
  Bytes bytes;
  Writer{bytes}(marks, term.fourth_level_since);
  std::ranges::copy(bytes, roots[rank_marks_id(term)].begin());
}

}  // namespace toruscast
