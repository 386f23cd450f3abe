// Tells a controller that another process runs under its name, from its neighbours' refusals.
#pragma once

#include "broadcast/context.h"

namespace toruscast {

// Its verdict lasts only as long as the refusals do, so the copy that is left goes on by itself.
class TwinDetector {
 public:
  explicit TwinDetector(const Context& context)
      : context_(context), had_majority_at_(context.now) {}

  void note_refusal(Port port) { refused_until_[port.value] = context_.now + kRefusalLasts; }
  // Call it once the port's status says that the link is down.
  void link_down() {
    if (links_up() + 1 >= context_.settings.shape.majority()) had_majority_at_ = context_.now;
  }

  // It takes the word of more neighbours than may lie. A copy at the wrong address may reach fewer.
  // So one will do if it has long had too few links to commit anything, and a lie could therefore
  // stop nothing.
  bool has_twin() const {
    const size_t refusals = std::ranges::count_if(context_.ports, [this](Port port) {
      return !context_.port_status[port.value].up && context_.now < refused_until_[port.value];
    });
    const bool could_commit = links_up() >= context_.settings.shape.majority() ||
                              context_.now < had_majority_at_ + kRefusalLasts;
    return refusals > (could_commit ? context_.settings.fault_budget : 0);
  }

 private:
  // A refused link is dialled again several times within this.
  static constexpr Duration kRefusalLasts = 3s;

  size_t links_up() const { return std::ranges::count_if(context_.port_status, &PortStatus::up); }

  const Context& context_;
  Time had_majority_at_;                         // of its links, until one of them fell
  std::array<Time, kMaxLinks> refused_until_{};  // by port
};

}  // namespace toruscast
