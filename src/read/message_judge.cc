#include "read/message_judge.h"

#include "read/disguised_state.h"
#include "read/topic_owner.h"
#include "state/lookup.h"
#include "state/revocation.h"
#include "wire/reserved_keys.h"

namespace toruscast::read {

// A transaction is judged by its last message, so that a good seq never divides it.
Seq MessageJudge::judged_seq(Seq seq) const {
  if (entry_.index() > controller_->fence()) return seq;
  const auto message =
      std::ranges::next(entry_.messages().begin(), seq - entry_.header().first_seq);
  return seq + (*message).change.after;
}

bool MessageJudge::is_in_doubt(Seq seq) const {
  return controller_ && (controller_->is_being_revoked() ||
                         state::is_distrusted(*controller_, entry_.index(), judged_seq(seq)));
}

bool MessageJudge::needs_approvals(std::string_view topic) const {
  return parts_.settings.approved_topics.find(topic, parts_.settings.manifest) != nullptr;
}

// Whether it has yet to hear where the topic's other streams stand, or who owns the topic.
bool MessageJudge::is_behind_on(std::string_view topic) const {
  const auto is_unheard = [&](const Controller& each) {
    return &each != controller_ && state::may_have_ranks(each, topic, parts_.settings) &&
           !parts_.quorum.fresh_as_of(each.source);
  };
  return std::ranges::any_of(parts_.settings.controllers, is_unheard) ||
         (parts_.owners.has_group(topic) && !parts_.owners.ownership(topic) &&
          !parts_.keeper.is_fetching_in_vain());
}

bool MessageJudge::is_state(Seq seq, std::string_view topic) {
  const state::Table& table = parts_.keeper.table(entry_.source());
  if (!kept_ && !table.has_stamp_like(entry_.stamp()))
    kept_ = state::decode_stamp(entry_.stamp()).topics;
  return (kept_ ? *kept_ : table.topics()).contains(topic) ||
         is_disguised_state(entry_, seq, topic, parts_) || needs_approvals(topic);
}

MessageJudge::Verdict MessageJudge::judge(Seq seq, const StoredMessage& message) {
  const std::string_view topic = message.topic;
  // A rollout's record is only a prompt, and no other reserved key reaches a subscriber.
  if (needs_approvals(topic) && !is_reserved_key(message.key)) {
    const state::ApprovalVerdict approved =
        gate_for(topic, parts_).check_logged(entry_, seq, message, is_behind_on(topic));
    if (approved.kind == state::ApprovalVerdict::kNotYet) return {Verdict::kNotYet};
    if (!approved) return {Verdict::kUnapproved, approved.reason};
  }
  if (!controller_ || !(may_lack_revocations_ || is_in_doubt(seq))) return {};
  if (!is_state(seq, topic) &&
      controller_->right_under(entry_.header().manifest, topic) != TopicRight::kState)
    return {};
  if (!is_in_doubt(seq)) return {Verdict::kNotYet};
  if (controller_->is_being_revoked()) return {Verdict::kAwaitsFence};
  return {Verdict::kRevoked, state::explain_withholding(*controller_, "this message")};
}

uint8_t MessageJudge::state_flags(Seq seq, std::string_view topic) const {
  const bool is_in_force =
      controller_ && state::is_in_force(*controller_, parts_.keeper.table(entry_.source()), topic,
                                        entry_.index(), judged_seq(seq));
  return reply::Delivery::kState | (is_in_force ? 0 : reply::Delivery::kOutOfForce) |
         (is_in_doubt(seq) ? reply::Delivery::kWithheld : 0);
}

}  // namespace toruscast::read
