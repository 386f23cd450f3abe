#include "results/outbox.h"

namespace toruscast::results {

void Outbox::link_down(Port port) {
  Queue& queue = queues_[port.value];
  items_ -= queue.items.size();
  queue = {.rate = queue.rate};
}

void Outbox::push(Queue& queue, Item item) {
  queue.bytes += item.cost();
  queue.items.push_back(std::move(item));
  ++items_;
}

void Outbox::send_along(const Route& route, const Bytes& frame, NodeId root, NodeId self,
                        std::optional<Port> parent) {
  for (Port port; port.value < shape_.links(); ++port) {
    Queue& queue = queues_[port.value];
    const NodeId child = shape_.neighbour(self, port);
    if (port != parent && queue.takes(frame.size()) &&
        route.allows_parent(shape_, root, child, shape_.opposite(port))) {
      push(queue, {.bytes = frame});
    }
  }
}

void Outbox::add_answers(Port port, Item kind, ByteSpan answers) {
  Queue& queue = queues_[port.value];
  if (!queue.takes(answers.size())) return;
  const Item* last = queue.items.empty() ? nullptr : &queue.items.back();
  if (!last || last->source != kind.source || last->answers_to != kind.answers_to ||
      last->is_swept != kind.is_swept ||
      last->bytes.size() + answers.size() > kMaxSweptFrameBytes) {
    push(queue, std::move(kind));
  }
  Writer(queue.items.back().bytes).raw(answers);
  queue.bytes += answers.size();
}

void Outbox::send_answer(Port port, Source source, uint64_t number, ByteSpan answer) {
  add_answers(port, {.source = source, .answers_to = number}, answer);
}

void Outbox::send_swept(Port port, Source source, uint64_t number, ByteSpan answers) {
  add_answers(port, {.source = source, .is_swept = true, .answers_to = number}, answers);
}

void Outbox::send(Port port, Bytes frame) {
  Queue& queue = queues_[port.value];
  if (queue.takes(frame.size())) push(queue, {.bytes = std::move(frame)});
}

Time Outbox::flush(Time now) {
  Time wake = Time::max();
  for (Port port; items_ > 0 && port.value < shape_.links(); ++port) {
    Queue& queue = queues_[port.value];
    while (!queue.items.empty() && links_.has_room(port)) {
      if (now < queue.rate.available_at()) {
        wake = std::min(wake, queue.rate.available_at());
        break;
      }
      const Item& item = queue.items.front();
      const Bytes frame =
          !item.answers_to ? item.bytes
          : item.is_swept
              ? encode_as_frame(SweptAnswers{item.source, *item.answers_to, item.bytes})
              : encode_as_frame(ResultAnswers{item.source, *item.answers_to, item.bytes});
      links_.send(port, ServiceFrame{frame});
      queue.rate.spend(static_cast<int64_t>(item.cost()), now);
      queue.bytes -= item.cost();
      queue.items.pop_front();
      --items_;
    }
  }
  return wake;
}

}  // namespace toruscast::results
