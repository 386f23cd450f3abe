#include "apply/revocation_check.h"

#include "client/env.h"
#include "client/state_keys.h"

namespace toruscast::cli {
namespace {

// A busy `apply` asks ten times a second, and one that is mostly idle asks once for each order.
constexpr Duration kRevocationsStaleAfter = 100ms;
// A node that keeps taking longer than that to answer is also as slow to learn of a revocation. Its
// answer lasts as long as it has taken, up to this, or `apply` would do little but wait for it.
constexpr Duration kRevocationsOldAfter = 1s;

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
  const Time asked_at = client::env().now();
  if (asked_at < stale_at_) return;
  reply::Streams description = client::describe_topics(socket_, {});
  answered_at_ = client::env().now();
  const Duration wait = answered_at_ - asked_at;
  const Duration usual_wait = std::min(wait, std::exchange(last_wait_, wait));
  for (const auto& [source, fence] : description.fences.value) {
    const auto place = cursor_.places.find(source);
    if (place == cursor_.places.end()) continue;
    auto& [known_fence, first_seq] = place->second.past_fence;
    if (known_fence == fence && first_seq > Seq()) continue;
    const auto first = client::find_entry(socket_, {source, fence + 1});
    known_fence = fence;
    first_seq = first ? first->first_seq : Seq();
  }
  // A range ends with the log, so the answer does not cover what a node has yet to fetch.
  const bool lacks_a_fence = std::ranges::any_of(description.streams, [&](const auto& stream) {
    return stream.newest.index < revocation_step(description, stream.source).fence;
  });
  if (description.fences != description_.fences || description.withheld != description_.withheld)
    ++changes_;
  description_ = std::move(description);
  stale_at_ = answered_at_;
  if (!lacks_a_fence)
    stale_at_ += std::clamp(usual_wait, kRevocationsStaleAfter, kRevocationsOldAfter);
}

bool RevocationCheck::is_old() const {
  return client::env().now() >= answered_at_ + kRevocationsOldAfter;
}

bool RevocationCheck::withholds(MessageName order) const {
  const auto [fence, first_seq] = cursor_.places.at(order.first).past_fence;
  const bool is_past_fence =
      fence == step(order.first).fence && first_seq > Seq() && order.second >= first_seq;
  return std::ranges::any_of(description_.withheld_orders.value, [&](const WithheldValues& range) {
    return range.source == order.first && range.after < order.second &&
           order.second <= range.last_seq && (range.is_exact || !is_past_fence);
  });
}

}  // namespace toruscast::cli
