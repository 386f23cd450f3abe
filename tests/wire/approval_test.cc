#include <gmock/gmock.h>

#include <random>

#include "wire/approval_tree.h"

namespace toruscast {
namespace {

Approval sample_approval(std::string key = "table") {
  Approval approval{"halvard", "routes", std::move(key), sha256(as_bytes("value"))};
  approval.sign(NodeKeyBytes{1}, 1000);
  return approval;
}

TEST(Approval, BindsTheClusterTopicKeyContentAndTime) {
  const auto [cluster, topic, key, content, signature, others] = sample_approval();
  const Digest subject = approval_subject(topic, key);
  EXPECT_TRUE(signature.is_good_for(cluster_id(cluster), subject, content));
  EXPECT_FALSE(signature.is_good_for(cluster_id("other"), subject, content));
  EXPECT_FALSE(signature.is_good_for(cluster_id(cluster), approval_subject("other", key), content));
  EXPECT_FALSE(signature.is_good_for(cluster_id(cluster), approval_subject(topic, "k"), content));
  EXPECT_FALSE(signature.is_good_for(cluster_id(cluster), subject, kDeletedContent));
  ApproverSignature later = signature;
  ++later.signed_unix_us;
  EXPECT_FALSE(later.is_good_for(cluster_id(cluster), subject, content));
}

TEST(Approval, OneApproverDoesNotCountTwiceAndNoStrangerCounts) {
  const ApprovalPolicy policy{"routes", {{1}, {2}, {3}}, 2};
  using Signatures = std::vector<ApproverSignature>;
  EXPECT_TRUE(meets(policy, Signatures{{{3}}, {{1}}}));
  EXPECT_FALSE(meets(policy, Signatures{{{1}}}));
  EXPECT_FALSE(meets(policy, Signatures{{{1}}, {{1}}}));
  EXPECT_FALSE(meets(policy, Signatures{{{1}}, {{2}}, {{4}}}));
}

TEST(Approval, FilesMayBeJoinedWrappedAndSavedOnWindows) {
  const std::vector<Approval> both{sample_approval(), sample_approval("#\n\xff")};
  const std::string first = approval_to_text(both[0]);
  std::string second = approval_to_text(both[1]);
  EXPECT_EQ(approvals_from_text(first + second), both);
  second.insert(60, "\r\n  ");
  EXPECT_EQ(approvals_from_text("\xEF\xBB\xBF# one\r\n" + first + "\xEF\xBB\xBF# two\r\n" + second),
            both);
  EXPECT_THAT(approvals_from_text(first.substr(0, 100)).error(), testing::HasSubstr("cut short"));
  EXPECT_THAT(approvals_from_text("# " + first).error(), testing::HasSubstr("no approval"));
}

// Subjects that differ only in late bits give long paths with empty siblings.
TEST(ApprovalTree, AProofGivesTheRootsBeforeAndAfterItsChange) {
  std::mt19937 random(1);
  ApprovalTree tree;
  for (uint64_t rank = 1; rank <= 600; ++rank) {
    Digest subject{uint8_t(random() % 4 << 5)};
    subject[random() % 2 == 0 ? 1 : 31] = random() % 16;
    const auto record = std::make_shared<const ApprovalRecord>(
        ApprovalRecord{.subject = subject, .signatures = {{{}, rank}}});
    const ApprovalProof proof = tree.prove(subject);
    ASSERT_EQ(proof.root(subject), tree.root());
    ASSERT_EQ(proof.end != ApprovalLeaf() && proof.end.subject == subject, !!tree.find(subject));
    tree.set(subject, record);
    ASSERT_EQ(proof.root_with(record->leaf()), tree.root());
    if (rank % 5 == 0) tree.set(tree.records().begin()->first, nullptr);

    ApprovalTree anew;
    for (const auto& [each, its_record] : tree.records()) anew.set(each, its_record);
    ASSERT_EQ(anew.root(), tree.root());
  }
}

TEST(ApprovalTree, NoProofShowsAKeyToBeAbsentThatIsThere) {
  ApprovalTree tree;
  for (const uint8_t first : {0x00, 0x40, 0x80}) {
    tree.set({first}, std::make_shared<const ApprovalRecord>(
                          ApprovalRecord{.subject = {first}, .signatures = {{{}, 5}}}));
  }
  const Digest subject{0x40};
  ApprovalProof emptied = tree.prove(subject);
  emptied.end = {};
  EXPECT_NE(emptied.root(subject), tree.root());
  EXPECT_NE(tree.prove({0x00}).root(subject), tree.root());
  EXPECT_NE(tree.prove({0x80}).root(subject), tree.root());
}

}  // namespace
}  // namespace toruscast
