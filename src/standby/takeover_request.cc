#include "standby/takeover_request.h"

namespace toruscast::standby {

Result<std::optional<LoggedRecord>> TakeoverRequest::poll(StandbyService& service, Time now) {
  const auto wait_for = [this](std::string obstacle) {
    obstacle_ = std::move(obstacle);
    return std::nullopt;
  };
  const ControllerParts& parts = service.parts();
  if (!std::exchange(has_challenged_, true)) parts.quorum.challenge();
  Takeover* takeover = service.takeover(topic_);
  // On old news it might think that it is the owner already, or lack the version that lists it.
  const bool is_fresh = takeover ? parts.owners.age(topic_, now) <= now - asked_at_
                                 : parts.quorum.has_manifest_as_of() >= asked_at_;
  if (!term_ && !is_fresh)
    return wait_for("too few sentinels confirm that this node is up to date; see its status");
  if (!takeover) {
    return fail("{}", parts.settings.controller(parts.own)->right(topic_) == TopicRight::kState
                          ? "no controller has that topic in its `standby_topics`"
                          : "this controller does not have that topic in its `standby_topics`");
  }

  const Result<Ownership> ownership = parts.owners.ownership(topic_);
  if (!ownership) return wait_for(ownership.error());
  const LoggedRecord* owner = ownership->owner();
  if (!term_) {
    const auto term = takeover->claim(accepts_risk_, asker_);
    if (!term && term.error().kind == Refusal::kInvalid) return tl::unexpected(term.error().reason);
    if (!term) return wait_for(term.error().reason);
    term_ = *term;
    was_owner_ = owner && owner->held == term_;
  }
  if (ownership->newest > term_ && ownership->newest.source != parts.own) {
    return ownership->revoked == ownership->newest
               ? fail("{}", ownership->explain())
               : fail("source {} has claimed the topic since", ownership->newest.source);
  }
  if (!owner || owner->held < term_) return wait_for(takeover->obstacle());
  const bool is_whole = parts.quorum.holds(parts.own).state >= owner->seq;
  if (is_whole && parts.owners.is_final(topic_, *owner, Index(), now)) return *owner;
  return wait_for("too few sentinels have confirmed the keys; see `toruscast torus`");
}

}  // namespace toruscast::standby
