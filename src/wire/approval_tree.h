// The newest approval of each key of one topic, as a Merkle tree whose root is in every stamp.
//
// Each change comes with the path to its leaf. So whoever has the entry before can check that the
// change replaces an older approval, and needs no table for that. See docs/design/approvals.md.
#pragma once

#include <map>
#include <memory>

#include "wire/approval.h"

namespace toruscast {

struct ApprovalLeaf {
  Digest subject{};
  uint64_t rank = 0;
  Digest record{};  // its digest

  bool operator==(const ApprovalLeaf&) const = default;
  auto fields() { return std::tie(subject, rank, record); }
};

// The approvals of one change, as a stream holds them.
struct ApprovalRecord {
  ManifestVersion tree;  // in which its tree began
  Digest subject{};
  Digest content{};
  std::string deleted_key;  // so that a standby can repeat a deletion
  // A takeover has copied it, and its approvers have been replaced since they signed. It counts
  // only while the controller that it came from has it too.
  bool is_inherited = false;
  std::vector<ApproverSignature> signatures;
  // From level 4 on. At least one of the signatures names these, and the rest name none. It is no
  // part of fields(), and comes last in the leaf's digest and in an ApprovalMessage.
  Extension<1, OtherChanges> others{};

  // The time of its oldest signature, which no single approver can raise.
  uint64_t rank() const;
  // With this a takeover copies or removes a row whose key was never approved in its tree. It
  // counts for no reader, so the value is withheld as its original was.
  bool is_unsigned() const { return signatures.empty(); }
  // Whether the record of one of those other keys is of this transaction, or of a later change.
  bool is_completed_by(const ApprovalRecord& other) const;
  ApprovalLeaf leaf() const;
  bool has_good_signatures(const ClusterId& cluster, const Digest& of_subject) const;
  bool operator==(const ApprovalRecord&) const = default;
  auto fields() { return std::tie(tree, subject, content, deleted_key, is_inherited, signatures); }
};
using ApprovalRecordPtr = std::shared_ptr<const ApprovalRecord>;

// The path from the root towards a subject, down to the first subtree that has at most one leaf.
struct ApprovalProof {
  std::vector<Digest> siblings;  // the root's other child first
  ApprovalLeaf end;              // that leaf, which may be another subject's; or zeros

  // The root of the tree that it is from.
  Digest root(const Digest& subject) const;
  // The root of that tree once it has this leaf. Nothing if it is no path towards that leaf.
  std::optional<Digest> root_with(const ApprovalLeaf& leaf) const;
  bool operator==(const ApprovalProof&) const = default;
  auto fields() { return std::tie(siblings, end); }
};

// The data of a message under approval_key() or copy_approval_key(). The second has no proof.
struct ApprovalMessage {
  ApprovalRecord record;
  ApprovalProof proof;

  Bytes encode() const;
  // Nothing unless it is well formed, and its key names its subject. Any bytes at all are safe.
  static std::optional<ApprovalMessage> decode(const StoredMessage& message);
};

// A binary trie over the subjects' bits. An empty subtree has zeros for its digest, and one with a
// single leaf has that leaf's.
class ApprovalTree {
 public:
  using Records = std::map<Digest, ApprovalRecordPtr>;

  const Records& records() const { return records_; }
  ApprovalRecordPtr find(const Digest& subject) const;  // null if it has none
  // Whether it has a record with that prefix which completes `record`.
  bool completes(const ApprovalRecord& record, const SubjectPrefix& other) const;
  // A null record takes the subject out.
  void set(const Digest& subject, ApprovalRecordPtr record);

  // These hash only the paths that have changed since the last call.
  Digest root() const { return digest_of({}, 0); }
  ApprovalProof prove(const Digest& subject) const;

 private:
  // Of the subtree whose subjects begin with `depth` bits of `prefix`. Its other bits are 0.
  Digest digest_of(const Digest& prefix, size_t depth) const;
  // The first two records of that subtree. Each is null if there is none.
  std::array<const ApprovalRecord*, 2> first_two(const Digest& prefix, size_t depth) const;

  Records records_;
  mutable std::map<std::pair<uint8_t, Digest>, Digest> digests_;  // by depth and prefix
};

}  // namespace toruscast
