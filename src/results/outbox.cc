#include "results/outbox.h"

namespace toruscast::results {
namespace {

constexpr size_t kFullFrameBytes = 4 * KiB;

}  // namespace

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

void Outbox::send_query(const ResultQuery& query, NodeId root, NodeId self,
                        std::optional<Port> parent) {
  const Bytes frame = encode_as_frame(query);
  for (Port port; port.value < shape_.links(); ++port) {
    Queue& queue = queues_[port.value];
    const NodeId child = shape_.neighbour(self, port);
    if (port != parent && queue.takes(frame.size()) &&
        query.route.allows_parent(shape_, root, child, shape_.opposite(port))) {
      push(queue, {.bytes = frame});
    }
  }
}

void Outbox::send_answer(Port port, Source source, uint64_t number, ByteSpan answer) {
  Queue& queue = queues_[port.value];
  if (!queue.takes(answer.size())) return;
  if (queue.items.empty() || queue.items.back().source != source ||
      queue.items.back().answers_to != number ||
      queue.items.back().bytes.size() >= kFullFrameBytes) {
    push(queue, {.source = source, .answers_to = number});
  }
  Writer(queue.items.back().bytes).raw(answer);
  queue.bytes += answer.size();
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
          item.answers_to
              ? encode_as_frame(ResultAnswers{item.source, *item.answers_to, item.bytes})
              : item.bytes;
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
