#include "read/message_judge.h"

#include "read/disguised_state.h"
#include "state/approval_gate.h"
#include "state/lookup.h"
#include "state/revocation.h"
#include "wire/reserved_keys.h"

namespace toruscast::read {

bool MessageJudge::is_in_doubt(Seq seq) const {
  return controller_ && (controller_->is_being_revoked() ||
                         state::is_distrusted(*controller_, entry_.index(), seq));
}

bool MessageJudge::needs_approvals(std::string_view topic) const {
  return parts_.settings.approved_topics.find(topic, parts_.settings.manifest) != nullptr;
}

bool MessageJudge::is_state(Seq seq, std::string_view topic) {
  if (!kept_) kept_ = state::decode_stamp(entry_.stamp()).topics;
  return kept_->contains(topic) || is_disguised_state(entry_, seq, topic, parts_) ||
         needs_approvals(topic);
}

MessageJudge::Verdict MessageJudge::judge(Seq seq, const StoredMessage& message) {
  const std::string_view topic = message.topic;
  // A rollout's record is only a prompt, and no other reserved key reaches a subscriber.
  if (needs_approvals(topic) && !is_reserved_key(message.key)) {
    const state::ApprovalGate gate(topic, parts_.settings, parts_.keeper);
    if (const Result<> approved = gate.check_logged(entry_, seq, message); !approved)
      return {Verdict::kUnapproved, approved.error()};
  }
  if (!is_in_doubt(seq)) return {};
  if (!is_state(seq, topic) &&
      controller_->right_under(entry_.header().manifest, topic) != TopicRight::kState)
    return {};
  if (controller_->is_being_revoked()) return {Verdict::kAwaitsFence};
  return {Verdict::kRevoked, state::explain_withholding(*controller_, "this message")};
}

uint8_t MessageJudge::state_flags(Seq seq, std::string_view topic) const {
  const bool is_in_force =
      controller_ && state::is_in_force(*controller_, parts_.keeper.table(entry_.source()), topic,
                                        entry_.index(), seq);
  return reply::Delivery::kState | (is_in_force ? 0 : reply::Delivery::kOutOfForce) |
         (is_in_doubt(seq) ? reply::Delivery::kWithheld : 0);
}

}  // namespace toruscast::read
