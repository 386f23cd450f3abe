// The topics whose values need approvals, as the versions of the manifest so far describe them.
#pragma once

#include "broadcast/controller.h"
#include "manifest/manifest.h"

namespace toruscast {

class ApprovedTopics {
 public:
  // One topic's policy, for as long as it has stayed the same.
  struct Term {
    ApprovalPolicy policy;
    ManifestVersion required_since;  // The topic has needed approvals in every version from this.
    ManifestVersion first;
    ManifestVersion last{std::numeric_limits<uint32_t>::max()};
    // The first version of that run at level 4, or 0. The rise to that level begins a term.
    ManifestVersion fourth_level_since{};

    bool is_at_fourth_level() const { return fourth_level_since > ManifestVersion(); }
    bool covers(ManifestVersion version) const { return first <= version && version <= last; }
  };

  // Call it for each version in turn. True if that one changes any policy.
  bool follow(const Manifest& manifest);

  const std::vector<Term>& terms() const { return terms_; }
  // Null if the topic needs no approvals in that version.
  const Term* find(std::string_view topic, ManifestVersion version) const;
  // Whether the signatures meet that term's policy, or one before it in the same unbroken run.
  bool ever_met(const Term& term, std::span<const ApproverSignature> signatures) const;

 private:
  std::vector<Term> terms_;
};

// The version in which the controller's tree of that topic began, as seen from `version`. A tree
// begins empty when approvals are first required, and whenever the manifest drops the keys.
ManifestVersion tree_since(const ApprovedTopics::Term& term, const Controller& controller,
                           ManifestVersion version);
// How stamps name that tree.
uint64_t approval_tree_id(std::string_view topic, ManifestVersion since);

}  // namespace toruscast
