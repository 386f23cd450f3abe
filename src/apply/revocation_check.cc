#include "apply/revocation_check.h"

#include "client/env.h"
#include "client/state_keys.h"

namespace toruscast::cli {
namespace {

// A busy `apply` asks ten times a second, and one that is mostly idle asks once for each order.
constexpr Duration kRevocationsStaleAfter = 100ms;

}  // namespace

RevocationStep revocation_step(const reply::Streams& description, Source source) {
  RevocationStep step;
  for (const auto& [revoked, fence] : description.fences.value) {
    if (revoked == source) step.fence = fence;
  }
  for (const WithheldValues& range : description.withheld.value)
    step.awaits_fence |= range.source == source && range.last_seq == Seq(UINT64_MAX);
  return step;
}

void RevocationCheck::refresh() {
  const Time now = client::env().now();
  if (now < stale_at_) return;
  reply::Streams description = client::describe_topics(socket_, {});
  for (const auto& [source, fence] : description.fences.value) {
    if (successors_.contains(source) && successors_.at(source).fence == fence) continue;
    successors_.erase(source);
    if (const auto first = client::find_entry(socket_, {source, fence + 1}))
      successors_[source] = {fence, first->first_seq};
  }
  // A range ends with the log, so the answer does not cover what a node has yet to fetch.
  const bool lacks_a_fence = std::ranges::any_of(description.streams, [&](const auto& stream) {
    return stream.newest.index < revocation_step(description, stream.source).fence;
  });
  description_ = std::move(description);
  stale_at_ = lacks_a_fence ? now : now + kRevocationsStaleAfter;
}

bool RevocationCheck::withholds(MessageName order) const {
  const auto successor = successors_.find(order.first);
  const bool is_past_fence =
      successor != successors_.end() && order.second >= successor->second.first_seq;
  return std::ranges::any_of(description_.withheld_orders.value, [&](const WithheldValues& range) {
    return range.source == order.first && range.after < order.second &&
           order.second <= range.last_seq && (range.is_exact || !is_past_fence);
  });
}

}  // namespace toruscast::cli
