#include "wire/approval.h"

#include "wire/key_text.h"
#include "wire/schemes.h"

namespace toruscast {
namespace {

constexpr std::string_view kApprovalLabel = "toruscast-approval";

Bytes approved_statement(const ClusterId& cluster, const Digest& subject, const Digest& content,
                         uint64_t unix_us, const OtherChanges& others) {
  const std::string_view label = others.empty() ? "toruscast approval 1" : "toruscast approval 2";
  Bytes bytes;
  Writer{bytes}(label, cluster, subject, content, unix_us);
  if (!others.empty()) Writer{bytes}(others);
  return bytes;
}

// Leaves out comments, white space and the byte order marks of files that have been joined.
std::string bare_approvals(std::string_view text) {
  std::string bare;
  bool is_comment = false;
  for (const char c : text) {
    is_comment = c != '\n' && c != '\r' && (is_comment || c == '#');
    if (!is_comment && uint8_t(c) > ' ' && uint8_t(c) < 0x80) bare += c;
  }
  return bare;
}

}  // namespace

// Each chunk of a large value is checked against that same SHA-256: blobs/chunks.h.
Digest content_of(const MessageView& message) {
  if (message.change.is_deletion) return kDeletedContent;
  const std::optional<BlobRef> blob = BlobRef::decode(message.blob);
  return blob ? blob->sha256 : sha256(message.data);
}

Digest content_of(const StoredMessage& message) {
  Bytes scratch;
  return content_of(decompress(message, scratch));
}

Digest approval_subject(std::string_view topic, std::string_view key) {
  Bytes bytes;
  Writer{bytes}(topic, key);
  return sha256(bytes);
}

SubjectPrefix prefix_of(const Digest& subject) {
  SubjectPrefix prefix;
  std::copy_n(subject.begin(), prefix.size(), prefix.begin());
  return prefix;
}

bool ApproverSignature::is_good_for(const ClusterId& cluster, const Digest& subject,
                                    const Digest& content, const OtherChanges& others) const {
  const auto verifier = kEd25519.verifier(approver);
  return verifier &&
         verifier->verify(approved_statement(cluster, subject, content, signed_unix_us, others),
                          signature);
}

bool meets(const ApprovalPolicy& policy, std::span<const ApproverSignature> signatures) {
  const auto has_signed = [&](const NodeKeyBytes& approver) {
    return std::ranges::count(signatures, approver, &ApproverSignature::approver) > 0;
  };
  const size_t signers = std::ranges::count_if(policy.approvers, has_signed);
  return signers >= policy.needed && signers == signatures.size();
}

void Approval::sign(const NodeKeyBytes& secret, uint64_t unix_us,
                    const OtherChanges& other_changes) {
  signature = {node_public_key(secret), unix_us};
  others = {static_cast<uint8_t>(other_changes.size())};
  const Bytes statement = approved_statement(cluster_id(cluster), approval_subject(topic, key),
                                             content, unix_us, other_changes);
  std::ranges::copy(kEd25519.signer(secret)->sign(statement), signature.signature.begin());
}

void sign_together(std::span<Approval> changes, const NodeKeyBytes& secret, uint64_t unix_us) {
  INVARIANT(changes.size() <= kMaxApprovedChanges);
  for (Approval& each : changes) {
    each.signature = {node_public_key(secret), unix_us};
    each.others = {static_cast<uint8_t>(changes.size() - 1)};
  }
  for (Approval& each : changes) each.sign(secret, unix_us, others_of(each, changes));
}

OtherChanges others_of(const Approval& approval, std::span<const Approval> all) {
  OtherChanges others;
  if (!approval.others.is_set()) return others;
  for (const Approval& each : all) {
    if (each.signature.is_made_with(approval.signature) && each.key != approval.key)
      others.push_back(prefix_of(approval_subject(each.topic, each.key)));
  }
  std::ranges::sort(others);
  others.erase(std::ranges::unique(others).begin(), others.end());
  return others;
}

std::string approval_to_text(const Approval& approval) {
  Bytes bytes;
  Writer{bytes}(approval);
  return key_to_text(kApprovalLabel, bytes);
}

Result<std::vector<Approval>> approvals_from_text(std::string_view text) {
  if (text.find('\0') != text.npos)
    return fail("it has NUL bytes, as UTF-16 does; save it as UTF-8");
  const std::string bare = bare_approvals(text);
  const std::string label = std::string(kApprovalLabel) + ':';
  std::vector<Approval> approvals;
  for (size_t at = bare.find(label); at != bare.npos;) {
    const size_t next = bare.find(label, at + 1);
    const Bytes bytes = key_from_text(kApprovalLabel, std::string_view(bare).substr(at, next - at))
                            .value_or(Bytes());
    Reader in(bytes);
    in(approvals.emplace_back());
    if (!in.done()) return fail("it is damaged or cut short; copy it again");
    at = next;
  }
  if (approvals.empty()) return fail("it holds no approval; make one with `toruscast approve`");
  return approvals;
}

}  // namespace toruscast
