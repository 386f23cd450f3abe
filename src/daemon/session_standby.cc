// The handler of `toruscast take-over`.
#include "daemon/session.h"

namespace toruscast {

Session::Progress Session::handle(const request::TakeOver& request, Turn turn) {
  const auto finish = [this](const Reply& reply) {
    const Progress progress = answer(reply);
    takeover_.reset();
    waits_for_entry_ = false;
    return progress;
  };
  standby::StandbyService* service = core_.replica().standby();
  if (!service) {
    return finish(reply::Refused{fmt::format(
        "node {} is not a controller; run this on the topic's standby", core_.settings().self)});
  }
  if (!takeover_) {
    takeover_ = std::make_unique<standby::TakeoverRequest>(
        std::string(request.topic), request.accepts_risk, turn.now, origin());
  }
  const bool had_claimed = takeover_->has_claimed();
  const auto owner = takeover_->poll(*service, turn.now);
  const bool has_claimed = takeover_->has_claimed();
  if (has_claimed && !had_claimed) {
    log_operation(fmt::format("take-over {:?}{}", request.topic,
                              request.accepts_risk ? " --accept-risk" : ""));
  }
  if (!owner) return finish(reply::Refused{owner.error()});
  if (*owner)
    return finish(reply::TookOver{(*owner)->source(), !has_claimed, (*owner)->may_lack_keys});
  if (turn.now < takeover_->asked_at() + request.timeout_ms * 1ms) {
    waits_for_entry_ = true;
    return Progress::kWaiting;
  }
  if (!has_claimed) return finish(reply::Refused{"nothing was done: " + takeover_->obstacle()});
  return finish(reply::Unknown{"the takeover has not ended, and goes on by itself: " +
                               takeover_->obstacle()});
}

}  // namespace toruscast
