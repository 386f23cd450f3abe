#include "wire/approval_tree.h"

#include "wire/codec.h"
#include "wire/reserved_keys.h"

namespace toruscast {
namespace {

constexpr size_t kSubjectBits = 8 * sizeof(Digest);

bool bit_of(const Digest& subject, size_t depth) {
  return (subject[depth / 8] >> (7 - depth % 8) & 1) != 0;
}

Digest with_bit(Digest prefix, size_t depth, bool bit) {
  prefix[depth / 8] |= (bit ? 0x80 : 0) >> depth % 8;
  return prefix;
}

size_t common_bits(const Digest& a, const Digest& b) {
  const size_t byte = std::ranges::mismatch(a, b).in1 - a.begin();
  return byte == a.size() ? kSubjectBits : 8 * byte + std::countl_zero(uint8_t(a[byte] ^ b[byte]));
}

// The first byte keeps a leaf from passing for an inner node.
Digest hash_leaf(const ApprovalLeaf& leaf) {
  return leaf == ApprovalLeaf() ? Digest() : sha256(FixedBuffer<73>(uint8_t{0}, leaf).bytes());
}

Digest hash_children(const Digest& own, const Digest& sibling, bool is_right) {
  return sha256(
      FixedBuffer<65>(uint8_t{1}, is_right ? sibling : own, is_right ? own : sibling).bytes());
}

Digest hash_up(Digest digest, std::span<const Digest> siblings, const Digest& subject) {
  for (size_t depth = siblings.size(); depth-- > 0;)
    digest = hash_children(digest, siblings[depth], bit_of(subject, depth));
  return digest;
}

}  // namespace

uint64_t ApprovalRecord::rank() const {
  if (signatures.empty()) return 0;
  return std::ranges::min(signatures, {}, &ApproverSignature::signed_unix_us).signed_unix_us;
}

bool ApprovalRecord::is_completed_by(const ApprovalRecord& other) const {
  return other.rank() >= rank() ||
         std::ranges::find_first_of(signatures, other.signatures,
                                    &ApproverSignature::is_made_with) != signatures.end();
}

ApprovalLeaf ApprovalRecord::leaf() const {
  Bytes bytes;
  Writer{bytes}(*this, others);
  return {subject, rank(), sha256(bytes)};
}

bool ApprovalRecord::has_good_signatures(const ClusterId& cluster, const Digest& of_subject) const {
  bool is_named = !others.is_set();
  for (const ApproverSignature& each : signatures) {
    if (others.is_set() && each.is_good_for(cluster, of_subject, content, others.value)) {
      is_named = true;
    } else if (!each.is_good_for(cluster, of_subject, content)) {
      return false;
    }
  }
  return is_named;
}

Digest ApprovalProof::root(const Digest& subject) const {
  return hash_up(hash_leaf(end), siblings, subject);
}

std::optional<Digest> ApprovalProof::root_with(const ApprovalLeaf& leaf) const {
  std::vector<Digest> path = siblings;
  if (end != ApprovalLeaf() && end.subject != leaf.subject) {
    const size_t fork = common_bits(end.subject, leaf.subject);
    if (fork < path.size()) return std::nullopt;
    path.resize(fork);
    path.push_back(hash_leaf(end));
  }
  return hash_up(hash_leaf(leaf), path, leaf.subject);
}

Bytes ApprovalMessage::encode() const {
  Bytes bytes;
  Writer{bytes}(record, proof, record.others);
  return bytes;
}

std::optional<ApprovalMessage> ApprovalMessage::decode(const StoredMessage& message) {
  if (!is_approval_key(message.key) && !is_copy_approval_key(message.key)) return std::nullopt;
  ApprovalMessage decoded;
  const ApprovalRecord& record = decoded.record;
  Bytes scratch;
  Reader in(decompress(message.data, scratch));
  in(decoded.record, decoded.proof, decoded.record.others);
  const bool is_sound =
      in.done() && users_key(message.key) == as_text(record.subject) &&
      (!record.is_unsigned() || (record.is_inherited && !record.others.is_set())) &&
      record.others.value.size() < kMaxApprovedChanges &&
      record.signatures.size() <= kMaxApprovalsNeeded &&
      decoded.proof.siblings.size() <= kSubjectBits &&
      (record.content == kDeletedContent
           ? approval_subject(message.topic, record.deleted_key) == record.subject
           : record.deleted_key.empty());
  return is_sound ? std::optional(std::move(decoded)) : std::nullopt;
}

ApprovalRecordPtr ApprovalTree::find(const Digest& subject) const {
  const auto found = records_.find(subject);
  return found == records_.end() ? nullptr : found->second;
}

// The rank of an inherited record may be forged.
bool ApprovalTree::completes(const ApprovalRecord& record, const SubjectPrefix& other) const {
  Digest first{};
  std::ranges::copy(other, first.begin());
  const auto found = records_.lower_bound(first);
  return found != records_.end() && prefix_of(found->first) == other &&
         !found->second->is_inherited && record.is_completed_by(*found->second);
}

// Only subtrees of two leaves or more have their digests kept.
void ApprovalTree::set(const Digest& subject, ApprovalRecordPtr record) {
  Digest prefix{};
  for (size_t depth = 0; depth < kSubjectBits && first_two(prefix, depth)[1]; ++depth) {
    digests_.erase({depth, prefix});
    prefix = with_bit(prefix, depth, bit_of(subject, depth));
  }
  if (record) {
    records_[subject] = std::move(record);
  } else {
    records_.erase(subject);
  }
}

std::array<const ApprovalRecord*, 2> ApprovalTree::first_two(const Digest& prefix,
                                                             size_t depth) const {
  std::array<const ApprovalRecord*, 2> found{};
  auto next = records_.lower_bound(prefix);
  for (const ApprovalRecord*& each : found) {
    if (next == records_.end() || common_bits(next->first, prefix) < depth) break;
    each = (next++)->second.get();
  }
  return found;
}

Digest ApprovalTree::digest_of(const Digest& prefix, size_t depth) const {
  const auto [first, second] = first_two(prefix, depth);
  if (!second) return first ? hash_leaf(first->leaf()) : Digest();
  if (const auto known = digests_.find({depth, prefix}); known != digests_.end())
    return known->second;
  const Digest digest = hash_children(digest_of(prefix, depth + 1),
                                      digest_of(with_bit(prefix, depth, true), depth + 1), false);
  return digests_[{depth, prefix}] = digest;
}

ApprovalProof ApprovalTree::prove(const Digest& subject) const {
  ApprovalProof proof;
  Digest prefix{};
  for (size_t depth = 0;; ++depth) {
    const auto [first, second] = first_two(prefix, depth);
    if (!second) {
      if (first) proof.end = first->leaf();
      return proof;
    }
    const bool bit = bit_of(subject, depth);
    proof.siblings.push_back(digest_of(with_bit(prefix, depth, !bit), depth + 1));
    prefix = with_bit(prefix, depth, bit);
  }
}

}  // namespace toruscast
