#include "results/service.h"

namespace toruscast::results {

size_t ResultService::most_bytes(const Settings& settings) {
  const size_t nodes = settings.shape.nodes();
  const bool is_controller =
      std::ranges::count(settings.controllers, settings.self, &Controller::node) > 0;
  return settings.shape.links() * Outbox::kBytesPerLink + Responder::most_bytes(nodes) +
         SweepResponder::most_bytes(settings.controllers.size()) +
         (is_controller ? Collector::most_bytes(nodes) : 0);
}

ResultService::ResultService(const Settings& settings, Links& links, LocalResults& local)
    : settings_(settings),
      local_(local),
      outbox_(settings.shape, links),
      responder_(settings, outbox_, local),
      sweep_responder_(settings, outbox_, local) {
  adopt();
}

void ResultService::adopt() {
  if (!settings_.running_controller() || !settings_.signer || !settings_.mac_keys) {
    sweeper_.reset();
    collector_.reset();
  } else if (collector_) {
    collector_->renew_keys();
  } else {
    sweeper_.emplace(settings_, outbox_, local_, collector_.emplace(settings_, outbox_, local_));
  }
}

bool ResultService::receive(Port port, ByteSpan frame) {
  return ResultFrames::dispatch(frame, [&](const auto& kind) { return handle(port, kind); });
}

// A controller that this node lacks may be in a later version of the manifest.
bool ResultService::handle(Port port, const ResultQuery& query) {
  const Controller* controller = settings_.controller(query.order.source);
  return !controller || responder_.receive(port, *controller, query, last_step_);
}

bool ResultService::handle(Port port, const ResultAnswers& answers) {
  const Controller* controller = settings_.controller(answers.source);
  if (!controller) return true;
  if (controller->node != settings_.self) return responder_.receive(port, *controller, answers);
  return !collector_ || collector_->receive(port, answers);
}

bool ResultService::handle(Port port, const ResultSweep& sweep) {
  const Controller* controller = settings_.controller(sweep.source);
  return !controller || sweep_responder_.receive(port, *controller, sweep, last_step_);
}

bool ResultService::handle(Port port, const SweptAnswers& answers) {
  const Controller* controller = settings_.controller(answers.source);
  if (!controller) return true;
  if (controller->node != settings_.self)
    return sweep_responder_.receive(port, answers, last_step_);
  return !sweeper_ || !sweep_responder_.admits(port, answers, last_step_) ||
         sweeper_->receive(answers);
}

void ResultService::link_up(Port port) { outbox_.link_up(port); }

void ResultService::link_down(Port port) { outbox_.link_down(port); }

Time ResultService::step(Time now) {
  last_step_ = now;
  const Time responder = std::min(responder_.step(now), sweep_responder_.step(now));
  const Time sweeper = sweeper_ ? sweeper_->step(now) : Time::max();
  const Time collector = collector_ ? collector_->step(now) : Time::max();
  return std::min({responder, sweeper, collector, outbox_.flush(now)});
}

}  // namespace toruscast::results
