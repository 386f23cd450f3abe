#include "broadcast/approved_topics.h"

#include "wire/codec.h"
#include "wire/release.h"

namespace toruscast {

bool ApprovedTopics::follow(const Manifest& manifest) {
  const ManifestVersion version = manifest.version;
  const std::vector<ApprovalPolicy>& wanted = manifest.site.approvals;
  const bool is_at_fourth_level = manifest.site.level >= kFourthLevel;
  bool has_changed = false;
  for (Term& term : terms_) {
    if (!term.covers(version) || (std::ranges::count(wanted, term.policy) > 0 &&
                                  term.is_at_fourth_level() == is_at_fourth_level))
      continue;
    term.last = version - 1;
    has_changed = true;
  }
  for (const ApprovalPolicy& policy : wanted) {
    if (find(policy.topic, version)) continue;
    const Term* before = find(policy.topic, version - 1);
    Term term{policy, before ? before->required_since : version, version};
    if (is_at_fourth_level) {
      term.fourth_level_since =
          before && before->is_at_fourth_level() ? before->fourth_level_since : version;
    }
    terms_.push_back(std::move(term));
    has_changed = true;
  }
  return has_changed;
}

const ApprovedTopics::Term* ApprovedTopics::find(std::string_view topic,
                                                 ManifestVersion version) const {
  const auto found = std::ranges::find_if(
      terms_, [&](const Term& term) { return term.covers(version) && term.policy.topic == topic; });
  return found == terms_.end() ? nullptr : &*found;
}

bool ApprovedTopics::ever_met(const Term& term,
                              std::span<const ApproverSignature> signatures) const {
  return std::ranges::any_of(terms_, [&](const Term& each) {
    return each.policy.topic == term.policy.topic && term.required_since <= each.first &&
           each.first <= term.first && meets(each.policy, signatures);
  });
}

ManifestVersion tree_since(const ApprovedTopics::Term& term, const Controller& controller,
                           ManifestVersion version) {
  ManifestVersion since = term.required_since;
  const auto changes = controller.topic_changes.find(term.policy.topic);
  if (changes == controller.topic_changes.end()) return since;
  for (const TopicChange& change : changes->second) {
    if (change.version <= version && change.after < TopicRight::kState)
      since = std::max(since, change.version);
  }
  return since;
}

uint64_t approval_tree_id(std::string_view topic, ManifestVersion since) {
  Bytes bytes;
  Writer{bytes}(topic, since);
  uint64_t id = 0;
  Reader{sha256(bytes)}(id);
  return id;
}

}  // namespace toruscast
