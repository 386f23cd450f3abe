// What a node may hand over of a topic that needs approvals. See docs/design/approvals.md.
//
// The rules of validity hold one stream at a time, and only from the version that requires
// approvals. This covers the rest: older entries, rollouts' copies, and other controllers' tables.
// A value is given only if it belongs to the present term, and no rank that might replace it is
// missing.
#pragma once

#include "state/approval_trees.h"

namespace toruscast::state {

// The term whose keys are read, on a topic that has standbys.
struct Tenure {
  Source owner;
  // The owner's rows up to this seq are left from before the term. No take-over may delete those
  // that have approvals.
  Seq copied_after;
  // The revoked members that never had a value in force which has not come down to this term.
  std::vector<Source> superseded{};
};

struct ApprovalVerdict {
  enum Kind {
    kGive,
    kWithhold,
    kNotYet,  // This node is still fetching what decides it. No reader may take that for an answer.
  };
  Kind kind = kGive;
  std::string reason{};

  explicit operator bool() const { return kind == kGive; }
  const std::string& error() const { return reason; }
};

// It points into the keeper's tables, so make one for each question.
class ApprovalGate {
 public:
  ApprovalGate(std::string_view topic, const Settings& settings, const Keeper& keeper,
               std::optional<Tenure> tenure = {});

  // If the topic needs no approvals, only the rows from before the term are withheld.
  bool is_closed() const { return term_ != nullptr; }

  // It fails while the node lacks part of a tree that may still change. No row is given then.
  Result<> check_is_sure(std::optional<Source> but_for = {}) const;
  // It also fails while any other tree is on its way.
  Result<> check_has_fetched(Source but_for) const;
  // Whether a tree that this node lacks may outrank that message.
  ApprovalVerdict check_missing_ranks(Source source, Seq seq, uint64_t rank = 0) const;

  // For a row of that source's table. A rollout's copy must hold the key's value or a newer one,
  // unless it is read `as_history`.
  ApprovalVerdict check_value(Source source, const Value& value, bool as_history = false) const;
  // The same for a row of a user's key, without reading its value.
  ApprovalVerdict check_row(Source source, const Slot& slot) const;
  // For a message of a user's key in the log. `is_behind` says that this node has yet to catch up
  // with the topic's other controllers.
  ApprovalVerdict check_logged(const Entry& entry, Seq seq, const StoredMessage& message,
                               bool is_behind = false) const;
  // For the answer that a key has no value.
  ApprovalVerdict check_absence(const Slot& slot) const;
  // For the answer that the topic has no other keys than those in the trees at hand.
  ApprovalVerdict check_knows_all_keys() const;
  // For telling a program that the source has deleted a key.
  ApprovalVerdict check_deletion(Source source, const Slot& slot) const;

  // The keys that have an approved value, which none of these sources has. Each comes with a source
  // that does. If any slots are `named`, it looks only at those.
  std::vector<std::pair<Source, Slot>> missing_from(std::span<const Source> sources,
                                                    std::span<const Slot> named) const;

  // Null if that source has no approval of the key that counts.
  ApprovalRecordPtr record_of(Source source, const Slot& slot) const;
  // The same for a rollout's copy. Its signatures have not been checked.
  ApprovalRecordPtr record_of_copy(Source source, const Slot& slot) const;
  // Fails if any other controller has or may have had a newer approval of that key, for another
  // content.
  Result<> check_is_newest(Source source, const Slot& slot, const ApprovalRecord& record) const;
  // Whether each other key of the record's transaction has had that change or a later one, in any
  // controller's tree or in `also`. A takeover copies the keys one by one, so no rule of validity
  // can ask for this.
  ApprovalVerdict check_is_whole(const ApprovalRecord& record,
                                 const ApprovalTree* also = nullptr) const;
  // Whether a tree that has gone had no higher rank, by the marks that every node has checked.
  ApprovalVerdict check_lost_ranks(Source source, uint64_t rank) const;
  // Fails if a keeper that has since been revoked had dropped a higher rank, unless that lies in
  // the future. Only a controller asks this, since the nodes' clocks would not agree.
  Result<> check_is_no_replay(Source source, uint64_t rank, uint64_t now_unix_us) const;

 private:
  ApprovalVerdict check_copy(Source source, const StoredMessage& message, bool as_history) const;
  Result<> check_dropped_ranks(Source source, uint64_t rank) const;
  // check_is_whole() and check_lost_ranks(), for that source's record of a key.
  ApprovalVerdict check_standing(Source source, const Slot& slot, const ApprovalRecord& record,
                                 const ApprovalTree* also = nullptr) const;
  ApprovalVerdict check_is_in_term(Source source, Seq seq) const;
  // For an inherited record that none of the trees at hand vouches for.
  ApprovalVerdict lacks_origin() const;
  bool is_superseded(const MissingTree& tree) const;
  // The seq of the row that holds the source's record of that key, or 0.
  Seq seq_of_record(Source source, const Slot& slot) const;
  // The newest approval of the key that counts, or null, and who has it.
  std::pair<ApprovalRecordPtr, Source> newest(const Slot& slot,
                                              std::optional<Source> but_for = {}) const;

  const Settings& settings_;
  const Keeper& keeper_;
  const ApprovedTopics::Term* term_;
  const std::optional<Tenure> tenure_;
  const ApprovalTrees trees_;
};

}  // namespace toruscast::state
