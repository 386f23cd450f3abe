// What a node may hand over of a topic that needs approvals. See docs/design/approvals.md.
//
// The rules of validity hold one stream at a time, and only from the version that requires
// approvals. This covers the rest: older entries, rollouts' copies, and other controllers' tables.
#pragma once

#include "state/keeper.h"

namespace toruscast::state {

// It points into the keeper's tables, so make one for each question.
class ApprovalGate {
 public:
  ApprovalGate(std::string_view topic, const Settings& settings, const Keeper& keeper);

  // The other methods let everything pass if the topic needs no approvals.
  bool is_closed() const { return term_ != nullptr; }

  // It fails while the node lacks part of any controller's approvals. Ask this before the rest.
  Result<> check_is_sure(std::optional<Source> but_for = {}) const;

  // Each of these says why the node withholds it.

  // For a row of that source's table. A rollout's copy must hold the key's value or a newer one,
  // unless it is read `as_history`.
  Result<> check_value(Source source, const StoredMessage& message, bool as_history = false) const;
  // The same for a row of a user's key, without reading its value.
  Result<> check_row(Source source, const Slot& slot) const;
  // For a message of a user's key in the log.
  Result<> check_logged(const Entry& entry, Seq seq, const StoredMessage& message) const;
  // For the answer that a key has no value.
  Result<> check_absence(const Slot& slot) const;

  bool is_deletion_approved(const Slot& slot) const;
  // The keys that have an approved value, which none of these sources has. Each comes with a source
  // that does.
  std::vector<std::pair<Source, Slot>> missing_from(std::span<const Source> sources) const;

  // Null if that source has no approval of the key that counts.
  ApprovalRecordPtr record_of(Source source, const Slot& slot) const;
  // The same for a rollout's copy. Its signatures have not been checked.
  ApprovalRecordPtr record_of_copy(Source source, const Slot& slot) const;
  // Fails if any other controller has a newer approval of that key, for another content.
  Result<> check_is_newest(Source source, const Slot& slot, const ApprovalRecord& record) const;

 private:
  struct Member {
    Source source;
    const ApprovalTree* tree;
  };

  Result<> check_copy(Source source, const StoredMessage& message, bool as_history) const;
  // The newest approval of the key that counts, or null, and who has it.
  std::pair<ApprovalRecordPtr, Source> newest(const Slot& slot,
                                              std::optional<Source> but_for = {}) const;

  const Settings& settings_;
  const Keeper& keeper_;
  const ApprovedTopics::Term* term_;
  std::vector<Member> members_;  // the controllers whose trees have the roots in their stamps
  std::vector<Source> unsure_;
};

}  // namespace toruscast::state
