#include "publish/approval_check.h"

#include <set>

#include "wire/approval.h"
#include "wire/reserved_keys.h"

namespace toruscast::publish {
namespace {

constexpr auto kMostApproverClockLead = 10min;

std::vector<Approval> readable_approvals(ByteSpan text) {
  return approvals_from_text(as_text(text)).value_or(std::vector<Approval>());
}

}  // namespace

Result<> check_approval_dates(ByteSpan approvals_text, WallTime now) {
  if (approvals_text.empty()) return {};
  const uint64_t now_us = now.time_since_epoch() / 1us;
  for (const Approval& approval : readable_approvals(approvals_text)) {
    const uint64_t signed_us = approval.signature.signed_unix_us;
    if (signed_us <= now_us + kMostApproverClockLead / 1us) continue;
    return fail(
        "the approval by {} is dated {} minutes ahead of this controller's clock; set the clock "
        "where it was made, and approve again",
        node_key_text(approval.signature.approver), (signed_us - now_us) / 60'000'000);
  }
  return {};
}

// A retry is answered with its first try, whatever has been approved since.
Result<> check_approvals_ahead(const MessageView& message, const Parts& parts) {
  const auto approvals = parts.digester.prepare(message, {&message, 1}, PublishedBy::kClient);
  if (approvals || approvals.error().kind != Refusal::kInvalid || parts.node.may_be_retry(message))
    return {};
  return tl::unexpected(approvals.error().reason);
}

Result<> check_approvals_of_unread(const MessageView& message, uint64_t size, const Parts& parts) {
  // A rollout saves the key's present value under the approvals that it already has.
  if (is_copy_key(message.key)) return {};
  std::set<Digest> contents;
  for (const Approval& approval : readable_approvals(message.approvals)) {
    if (approval.key == message.key && approval.content != kDeletedContent)
      contents.insert(approval.content);
  }
  if (contents.empty()) contents.insert(sha256({}));
  Result<> verdict;
  for (const Digest& content : contents) {
    const Bytes blob = BlobRef{size, content}.encode();
    MessageView claimed = message;
    claimed.blob = blob;
    if ((verdict = check_approvals_ahead(claimed, parts))) break;
  }
  return verdict;
}

}  // namespace toruscast::publish
