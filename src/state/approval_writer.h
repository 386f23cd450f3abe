// A controller's end of approvals: it judges those that come with a publish, and makes the messages
// that carry them. See docs/guide/approvals.md.
#pragma once

#include "consensus/refusal.h"
#include "state/approval_gate.h"

namespace toruscast::state {

// The key and data of a message that goes ahead of the changes.
struct WrittenApproval {
  std::string key;
  Bytes data;
};

// For one publish.
class ApprovalWriter {
 public:
  // `draft` has all that the controller has admitted, and is left as it was. In a takeover each
  // change takes the approvals that its earlier owner has for it.
  ApprovalWriter(const ApprovedTopics::Term& term, Source own, Table& draft,
                 const Settings& settings, const Keeper& keeper, bool is_takeover);

  tl::expected<std::vector<WrittenApproval>, Refusal> write(std::span<const MessageView> changes,
                                                            ByteSpan approvals_text);

 private:
  Result<ApprovalRecord> record_for(const MessageView& change) const;
  Result<ApprovalRecord> record_for_copy(const MessageView& copy) const;
  // Each of these two gives the record its signatures. The first takes the newest that the policy
  // needs, out of the publisher's approvals, and its error is in words for that publisher.
  Result<> choose_signatures(std::string_view key, ApprovalRecord& record) const;
  Result<> inherit(const MessageView& change, ApprovalRecord& record) const;
  // The record to write: this one, or the tree's if it only repeats that.
  Result<ApprovalRecord> check_is_newer(ApprovalRecord record, std::string_view key) const;

  const ApprovedTopics::Term& term_;
  const Source own_;
  const Rows& rows_;
  const Settings& settings_;
  const ApprovalGate gate_;
  const bool is_takeover_;
  const ManifestVersion since_;
  ApprovalTree& tree_;
  std::vector<Approval> approvals_;
};

}  // namespace toruscast::state
