#include "results/service.h"

namespace toruscast::results {

size_t ResultService::most_bytes(const Settings& settings) {
  const size_t nodes = settings.shape.nodes();
  const bool is_controller =
      std::ranges::count(settings.controllers, settings.self, &Controller::node) > 0;
  return settings.shape.links() * Outbox::kBytesPerLink + Responder::most_bytes(nodes) +
         CursorVersions::most_bytes(settings) + (is_controller ? Collector::most_bytes(nodes) : 0);
}

ResultService::ResultService(const Settings& settings, Links& links, LocalResults& local)
    : settings_(settings),
      outbox_(settings.shape, links),
      responder_(settings, outbox_, local),
      cursor_versions_(settings, links) {
  if (settings.signer && settings.mac_keys) collector_.emplace(settings, outbox_, local);
}

const Controller* ResultService::controller_of(Source source) const {
  const auto found = std::ranges::find(settings_.controllers, source, &Controller::source);
  return found == settings_.controllers.end() ? nullptr : &*found;
}

bool ResultService::receive(Port port, ByteSpan frame) {
  return ResultFrames::dispatch(frame, [&](const auto& kind) { return handle(port, kind); });
}

// A controller that this node's config lacks may be being added.
bool ResultService::handle(Port port, const ResultQuery& query) {
  const Controller* controller = controller_of(query.order.source);
  return !controller || responder_.receive(port, *controller, query, last_step_);
}

bool ResultService::handle(Port port, const ResultAnswers& answers) {
  const Controller* controller = controller_of(answers.source);
  if (!controller) return true;
  if (controller->node != settings_.self) return responder_.receive(port, *controller, answers);
  return !collector_ || collector_->receive(port, answers);
}

void ResultService::link_up(Port port) {
  outbox_.link_up(port);
  cursor_versions_.link_up(port);
}

void ResultService::link_down(Port port) {
  outbox_.link_down(port);
  cursor_versions_.link_down(port);
}

Time ResultService::step(Time now) {
  last_step_ = now;
  cursor_versions_.send();
  const Time responder = responder_.step(now);
  const Time collector = collector_ ? collector_->step(now) : Time::max();
  return std::min({responder, collector, outbox_.flush(now)});
}

}  // namespace toruscast::results
