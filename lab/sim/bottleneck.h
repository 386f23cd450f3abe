// A first-in, first-out queue that is served at a fixed rate, such as a cable or a network card.
#pragma once

#include <functional>
#include <list>
#include <utility>

#include "lab/sim/clock.h"

namespace toruscast::lab {

// `Item` has a member `wire_bytes`. An item leaves once all of its bytes have been served. The
// queue has no bound: the sender's socket buffer is what limits it.
template <class Item>
class Bottleneck {
 public:
  Bottleneck(Clock& clock, std::function<void(Item)> on_leave)
      : clock_(clock), on_leave_(std::move(on_leave)) {}
  Bottleneck(const Bottleneck&) = delete;

  // 0 means no limit. The new rate also applies to what is queued already.
  void set_rate(uint64_t bytes_per_s) {
    if (std::exchange(bytes_per_s_, bytes_per_s) != bytes_per_s) serve_front();
  }

  void push(Item item) {
    if (bytes_per_s_ == 0) return on_leave_(std::move(item));
    queue_.push_back(std::move(item));
    if (queue_.size() == 1) serve_front();
  }

  void drop_if(const auto& is_lost) {
    const bool loses_front = !queue_.empty() && is_lost(queue_.front());
    queue_.remove_if(is_lost);
    if (loses_front) serve_front();
  }

 private:
  void serve_front() {
    ++service_;
    while (bytes_per_s_ == 0 && !queue_.empty()) release_front();
    if (queue_.empty()) return;
    const Duration time = Duration(Duration(1s).count() * queue_.front().wire_bytes / bytes_per_s_);
    clock_.after(time, [this, service = service_] {
      if (service != service_) return;
      release_front();
      serve_front();
    });
  }

  void release_front() {
    Item item = std::move(queue_.front());
    queue_.pop_front();
    on_leave_(std::move(item));
  }

  Clock& clock_;
  const std::function<void(Item)> on_leave_;
  uint64_t bytes_per_s_ = 0;
  uint64_t service_ = 0;  // tells the event of the present front from those that were overtaken
  std::list<Item> queue_;
};

}  // namespace toruscast::lab
