// One run of the operator's program, from when `apply` learns of it until it has ended.
#pragma once

#include "apply/handler.h"
#include "apply/value_check.h"
#include "wire/prerequisites.h"

namespace toruscast::cli {

// The same for all copies of an order that has a publish id, whichever controllers have sent them.
using OrderPrint = std::pair<uint64_t, uint64_t>;

struct Run {
  // Of a turn for a state topic, only the topic is known until it starts.
  client::Delivery delivery;
  bool is_serial = false;
  ValueCheck check;                // of an order's large value
  std::optional<Handler> handler;  // once it has started
  std::weak_ptr<Run> same_key_before;
  bool holds_up_others = false;  // as the node was last told
  std::string unmet{};           // If an order must fail in place of its run, this is the cause.
  std::optional<OrderPrint> print{};
  // Copies of this order that have come while it runs, without their data. They share its result.
  std::vector<client::Delivery> copies{};
  // It is running, and still has its data, which a repeat of it would need.
  bool keeps_data = false;

  bool is_order() const { return delivery.kind == client::Delivery::kOrdered; }
  MessageName name() const { return {Source(delivery.source), Seq(delivery.seq)}; }
};

}  // namespace toruscast::cli
