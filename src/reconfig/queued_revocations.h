// Revocations that are pushed while an earlier one waits for its fence.
#pragma once

#include <deque>
#include <set>

#include "reconfig/candidates.h"
#include "reconfig/manifest_store.h"

namespace toruscast::reconfig {

// No version can be certified until that fence has come, and a second attacker must not be free
// meanwhile. So every node checks such a change as it logs it, stages nothing more for the
// controllers that it revokes, and withholds their state. That needs no agreement: a neighbour may
// always be slow, and a node may always withhold. It ends once a version that revokes the
// controller is adopted.
//
// Nodes may log two drafts of one version in either order, and cannot tell which will be certified.
// So each queues the first, and obeys the revocations of both. It goes on obeying those of the
// draft that loses, until they are signed again.
class QueuedRevocations {
 public:
  static constexpr char kFileName[] = "queued-revocations";

  QueuedRevocations(const ManifestPtr& adopted, Disk& disk);
  // Keeps only the changes that can still follow the version which the node has adopted.
  void follow(const ManifestPtr& adopted);

  // Show it each entry that is appended to the log, or restored.
  void note_logged(const Entry& entry);
  // Returns when to call it again.
  Time step(Time now);

  // With any other changes that they follow.
  const std::vector<ManifestChange>& changes() const { return changes_; }
  // Whether it is one of those, or a rival of one.
  bool has(const Digest& id) const { return ids_.contains(id); }
  bool revokes(Source source) const { return good_seq(source).has_value(); }
  // The lowest that any of its revocations names. Nothing if there is none.
  std::optional<Seq> good_seq(Source source) const;
  // Those that are revoked only by drafts which can no longer be certified.
  std::vector<Source> left_by_lost_drafts() const;
  // The version that one more would have to follow. Null if nothing waits.
  const ManifestPtr& last_version() const { return last_; }

  bool has_unsaved_file() const { return saved_edition_ != edition_; }
  Bytes begin_saving();
  void note_saved() { saved_edition_ = saving_edition_; }

 private:
  // A version other than `last_` that a change may follow. Only site keys can add one.
  struct Branch {
    ManifestPtr parent;
    Candidates candidates;
  };

  // Both return false unless the change is new, and follows a version that they know.
  bool append(const ManifestChange& change);
  bool add_rival(const ManifestChange& change);
  Time review_rivals(Time now);
  void note_revocations(const ManifestChange& change, const Manifest& parent);
  bool has_draft_that_revokes(Source source) const;

  ManifestPtr last_;
  std::vector<ManifestChange> changes_;
  Candidates candidates_;
  std::vector<ManifestChange> rivals_;  // each comes after any that it follows
  std::set<Digest> ids_;                // of `changes_` and `rivals_`
  std::deque<Branch> branches_;
  // The generations that those changes end, and the running ones that lost drafts would have ended.
  // Each has its good seq.
  std::map<std::pair<Source, Generation>, Seq> revoked_;
  Time now_;
  uint64_t edition_ = 0;  // rises with each change that is queued
  uint64_t saving_edition_ = 0;
  uint64_t saved_edition_ = 0;
};

}  // namespace toruscast::reconfig
