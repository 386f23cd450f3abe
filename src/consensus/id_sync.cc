#include "consensus/id_sync.h"

#include "wire/codec.h"

namespace toruscast {

const Controller* hosted_controller(const Settings& settings) {
  if (const Controller* own = settings.own_controller()) return own;
  const auto removed = std::ranges::find(settings.controllers, settings.self, &Controller::node);
  return removed == settings.controllers.end() ? nullptr : &*removed;
}

IdSync::IdSync(Context& context, const Controller& controller)
    : context_(context),
      controller_(controller),
      source_(controller.source),
      history_(context.store.id_history(source_)),
      ports_(context.ports) {
  if (controller.node != context.settings.self) {
    ports_ = {*context.settings.port_to(controller.node)};
  }
}

void IdSync::receive(Port port, const IdsWanted& wanted) {
  peers_[port.value].wants = {wanted.number, wanted.digest};
}

// Another peer may have supplied the start of this page already.
void IdSync::receive(Port, const IdsSent& sent) {
  Reader in(sent.records);
  for (uint64_t number = sent.last; history_.missing(); --number) {
    IdRecord record;
    id_record_fields(in, record);
    if (!in.ok()) return;
    if (number <= history_.missing()->number && !history_.fill(record)) return;
  }
}

void IdSync::step() {
  const auto missing = history_.missing();
  for (Port port : ports_) {
    Peer& peer = peers_[port.value];
    if (missing && peer.asked_for != missing && context_.can_send(port) &&
        context_.shares(port, controller_)) {
      context_.links.send(port, IdsWanted{source_, missing->number, missing->digest});
      peer.asked_for = missing;
    }
    if (peer.wants && history_.holds(*peer.wants) && context_.links.has_room_for_repair(port) &&
        context_.has_budget(port)) {
      answer(port, std::exchange(peer.wants, {})->number);
    }
  }
}

void IdSync::answer(Port port, uint64_t last) {
  Bytes records;
  Writer out(records);
  for (uint64_t number = last; number > 0 && last - number < kIdsPerFrame; --number) {
    const IdRecord record = history_.record(number);
    id_record_fields(out, record);
  }
  context_.reads[port.value].spend(records.size());
  context_.links.send(port, IdsSent{source_, last, records});
}

}  // namespace toruscast
