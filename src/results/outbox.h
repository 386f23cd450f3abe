#pragma once

#include <list>

#include "ports/links.h"
#include "results/frames.h"

namespace toruscast::results {

// The queries and answers that wait for each link. What does not fit is dropped, since the
// controller asks again. So results take a bounded share of a link, whatever a liar sends.
class Outbox {
 public:
  static constexpr size_t kBytesPerLink = 128 * KiB;
  static constexpr int64_t kBytesPerS = 4 * MiB;

  Outbox(const Shape& shape, Links& links) : shape_(shape), links_(links) {}

  void link_up(Port port) { queues_[port.value].is_up = true; }
  void link_down(Port port);

  // To each neighbour that may take it from `self`, but for the one that it came from.
  void send_along(const Route& route, const Bytes& frame, NodeId root, NodeId self,
                  std::optional<Port> parent);
  // Answers to one query that follow each other share a frame.
  void send_answer(Port port, Source source, uint64_t number, ByteSpan answer);
  void send_swept(Port port, Source source, uint64_t number, ByteSpan answers);
  // Any other frame, whole.
  void send(Port port, Bytes frame);
  // Returns when to call it again.
  Time flush(Time now);

 private:
  struct Item {
    Source source;
    bool is_swept = false;
    std::optional<uint64_t> answers_to;  // if unset, the bytes are a whole frame
    Bytes bytes;

    size_t cost() const { return bytes.size() + 2 * sizeof(Item); }
  };
  struct Queue {
    bool is_up = false;
    std::list<Item> items;
    size_t bytes = 0;
    RateLimit rate = RateLimit::per_second(kBytesPerS, kBytesPerLink);

    bool takes(size_t more) const { return is_up && bytes + more <= kBytesPerLink; }
  };

  void add_answers(Port port, Item kind, ByteSpan answers);
  void push(Queue& queue, Item item);

  const Shape& shape_;
  Links& links_;
  std::array<Queue, kMaxLinks> queues_;
  size_t items_ = 0;  // in all queues
};

}  // namespace toruscast::results
