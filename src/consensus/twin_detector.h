// Tells a controller that another process runs under its name, from its neighbours' refusals.
#pragma once

#include "broadcast/context.h"

namespace toruscast {

// Its verdict lasts only as long as the refusals do, so the copy that is left goes on by itself.
class TwinDetector {
 public:
  explicit TwinDetector(const Context& context) : context_(context), linked_at_(context.now) {}

  void note_refusal(Port port) { refused_until_[port.value] = context_.now + kRefusalLasts; }
  void link_down() { linked_at_ = context_.now; }

  // It takes the word of more neighbours than may lie. A copy at the wrong address may reach fewer.
  // So one will do if there has long been no link at all, and a lie could therefore stop nothing.
  bool has_twin() const {
    size_t refusals = 0;
    bool has_had_link = context_.now < linked_at_ + kRefusalLasts;
    for (Port port : context_.ports) {
      const bool is_up = context_.port_status[port.value].up;
      has_had_link |= is_up;
      refusals += !is_up && context_.now < refused_until_[port.value];
    }
    return refusals > (has_had_link ? context_.settings.fault_budget : 0);
  }

 private:
  // A refused link is dialled again several times within this.
  static constexpr Duration kRefusalLasts = 3s;

  const Context& context_;
  Time linked_at_;                               // when a link last fell
  std::array<Time, kMaxLinks> refused_until_{};  // by port
};

}  // namespace toruscast
