#include "rollout/participant.h"

#include <utility>

#include "rollout/tuning.h"

namespace toruscast::rollout {

using enum Participant::State;

Participant Participant::after_restart(Source source, const Trial& trial, Time now) {
  Participant participant;
  participant.offer_ = {.source = source, .trial = trial};
  participant.decline();
  participant.revert_from(now + kRestartGrace);
  return participant;
}

void Participant::on_record(Offer offer, Time now) {
  const Trial& trial = offer.trial;
  const Duration lease = std::min<uint64_t>(trial.lease_ms, kLongestLease / 1ms) * 1ms;
  const Time deadline = offer.anchored_after + lease;
  // A controller that used to own the key still has its record, which must not displace a live one.
  if (offer.source != offer_.source &&
      (!is_at_rest() || (offer_.trial.is_open() && now < deadline_)))
    return;

  const bool is_same = trial.id == offer_.trial.id;
  deadline_ = is_same ? std::max(deadline_, deadline) : deadline;
  if (!is_same || !offer.is_target || trial.phase == Trial::kWithdrawn) give_up(now);
  if (trial.phase == Trial::kKept && state_ == kHolding) {
    state_ = kIdle;
    has_kept_ = true;
  }
  offer_ = std::move(offer);
}

bool Participant::wants_to_try(Time now) const {
  return offer_.trial.is_open() && offer_.is_target && offer_.trial.id != tried_ &&
         now < deadline_ && is_at_rest();
}

void Participant::begin_trial() {
  state_ = kTrying;
  tried_ = offer_.trial.id;
  is_over_ = false;
  backoff_ = {};
}

bool Participant::give_up(Time now) {
  if (!is_on_trial()) return false;
  is_over_ = true;
  if (state_ == kHolding) revert_from(now);
  return true;
}

void Participant::revert_from(Time at) {
  state_ = kMustRevert;
  revert_at_ = at;
}

void Participant::on_exit(bool has_succeeded, Time now) {
  in_force_.clear();
  if (state_ == kTrying) {
    // A run that has failed may have done half of its work.
    if (!has_succeeded || is_over_) return revert_from(now);
    in_force_ = offer_.trial.keep_id();
    has_kept_ = offer_.trial.phase == Trial::kKept;
    state_ = has_kept_ ? kIdle : kHolding;
  } else if (has_succeeded) {
    state_ = kIdle;
  } else if (state_ == kHolding) {
    revert_from(now);
  } else if (state_ == kReverting) {
    backoff_ = std::clamp(2 * backoff_, kFirstRevertRetry, kSlowestRevertRetry);
    revert_from(now + backoff_);
  }
}

bool Participant::on_new_value(std::string_view publish_id) {
  if (in_force_.empty() || std::exchange(in_force_, {}) != publish_id) return false;
  state_ = kIdle;
  return true;
}

std::optional<Participant::Answer> Participant::take_answer() {
  const Trial& trial = offer_.trial;
  Answer answer;
  if (trial.is_open() && !offer_.is_target) {
    answer = {trial.probe, true};
  } else if (trial.is_open() && trial.id == tried_ && state_ != kTrying) {
    answer = {trial.probe, state_ == kHolding};
  } else if (trial.phase == Trial::kWithdrawn && offer_.is_target && is_at_rest()) {
    answer = {offer_.record, state_ == kIdle};
  }
  const bool is_new =
      answer.record > Seq() && std::exchange(answered_, answer.record) != answer.record;
  return is_new ? std::optional(answer) : std::nullopt;
}

}  // namespace toruscast::rollout
