// One client's wait for this controller to own a topic.
#pragma once

#include "standby/standby_service.h"

namespace toruscast::standby {

// It claims one term at most, so two operators who ask two controllers cannot outbid each other
// for ever.
class TakeoverRequest {
 public:
  TakeoverRequest(std::string topic, bool accepts_risk, Time now, Origin asker = {})
      : topic_(std::move(topic)), accepts_risk_(accepts_risk), asked_at_(now), asker_(asker) {}

  // The controller's record, once no takeover can lose the keys that its term began with. Nothing
  // until then: call it again after the next step.
  Result<std::optional<LoggedRecord>> poll(StandbyService& service, Time now);

  Time asked_at() const { return asked_at_; }
  // If not, the request has changed nothing.
  bool has_claimed() const { return term_ && !was_owner_; }
  const std::string& obstacle() const { return obstacle_; }

 private:
  const std::string topic_;
  const bool accepts_risk_;
  const Time asked_at_;
  const Origin asker_;
  bool has_challenged_ = false;
  bool was_owner_ = false;
  std::optional<Term> term_;
  std::string obstacle_;
};

}  // namespace toruscast::standby
