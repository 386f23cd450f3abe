// An approver's signature on one value of one key. See docs/guide/approvals.md.
#pragma once

#include <span>
#include <vector>

#include "wire/codec.h"
#include "wire/entry.h"
#include "wire/node_key.h"

namespace toruscast {

constexpr size_t kMaxApprovers = 32;
// So many signatures fit into an entry beside the largest message.
constexpr size_t kMaxApprovalsNeeded = 6;
// So many changes fit into an entry beside their approvals.
constexpr size_t kMaxApprovedChanges = 32;

// What the manifest asks of one topic's values.
struct ApprovalPolicy {
  std::string topic;
  std::vector<NodeKeyBytes> approvers;  // Ed25519, in the same form as node keys
  uint32_t needed = 0;

  bool operator==(const ApprovalPolicy&) const = default;
};

// What a change does to its key: the SHA-256 of the new value, or kDeletedContent.
constexpr Digest kDeletedContent{};
Digest content_of(const MessageView& message);
Digest content_of(const StoredMessage& message);

// No approval covers an expiry, targets or a wait, with which a thief could keep a table from
// nodes.
bool is_for_all_and_for_good(const auto& message) {
  return message.expires_unix_ms == 0 && message.targets.empty() && message.after.empty();
}

// The digest of a topic and a key. It is the key's slot in a table.
Digest approval_subject(std::string_view topic, std::string_view key);

// The first bytes of the subjects of the other keys that a transaction changes, in rising order. It
// is empty for a change that has been approved by itself.
using SubjectPrefix = std::array<uint8_t, 8>;
using OtherChanges = std::vector<SubjectPrefix>;
SubjectPrefix prefix_of(const Digest& subject);

struct ApproverSignature {
  NodeKeyBytes approver{};
  // By the approver's own clock. It puts a key's values in order, and no node's clock judges it.
  uint64_t signed_unix_us = 0;
  std::array<uint8_t, 64> signature{};

  bool is_good_for(const ClusterId& cluster, const Digest& subject, const Digest& content,
                   const OtherChanges& others = {}) const;
  // Whether one approver has made both at once, and so for one transaction.
  bool is_made_with(const ApproverSignature& other) const {
    return approver == other.approver && signed_unix_us == other.signed_unix_us;
  }
  bool operator==(const ApproverSignature&) const = default;
  auto fields() { return std::tie(approver, signed_unix_us, signature); }
};

// Whether enough different approvers of the policy have signed, and nobody else. It does not
// check the signatures' bytes.
bool meets(const ApprovalPolicy& policy, std::span<const ApproverSignature> signatures);

// As `toruscast approve` writes it. The names are there so that a refusal can give its cause.
struct Approval {
  std::string cluster;
  std::string topic;
  std::string key;
  Digest content{};
  ApproverSignature signature;
  // The number of the transaction's other changes, whose approvals were made with this one.
  Extension<1, uint8_t> others{};

  void sign(const NodeKeyBytes& secret, uint64_t unix_us, const OtherChanges& other_changes = {});
  bool operator==(const Approval&) const = default;
  auto fields() { return std::tie(cluster, topic, key, content, signature, others); }
};

// Signs them as one transaction, so that none of them counts without the rest.
void sign_together(std::span<Approval> changes, const NodeKeyBytes& secret, uint64_t unix_us);
// What the approval's signature names, as far as the approvals in `all` show.
OtherChanges others_of(const Approval& approval, std::span<const Approval> all);

// One line, without its end.
std::string approval_to_text(const Approval& approval);
// All the approvals in the text of one file or several. From a `#` on, a line is a comment, and
// white space does not matter. Any bytes at all are safe. The errors do not name the file.
Result<std::vector<Approval>> approvals_from_text(std::string_view text);

}  // namespace toruscast
