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

// A source has one such range for each fence, oldest first.
bool is_fenced(const WithheldValues& range) { return range.last_seq != Seq(UINT64_MAX); }

}  // namespace

RevocationStep revocation_step(const reply::Streams& description, Source source) {
  RevocationStep step;
  for (const auto& [revoked, fence] : description.fences.value) {
    if (revoked == source) step.fence = fence;
  }
  for (const WithheldValues& range : description.withheld.value)
    step.awaits_fence |= range.source == source && !is_fenced(range);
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
    const uint64_t number =
        std::ranges::count_if(description.withheld_orders.value, [&](const WithheldValues& range) {
          return range.source == place->first && is_fenced(range);
        });
    if (place->second.past_fences.contains(number)) continue;
    if (const auto first = client::find_entry(socket_, {source, fence + 1}))
      place->second.past_fences[number] = first->first_seq;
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
  const auto& [source, seq] = order;
  uint64_t fences_passed = 0;
  for (const auto& [number, first_seq] : cursor_.places.at(source).past_fences) {
    if (seq >= first_seq) fences_passed = number;
  }
  uint64_t number = 0;
  for (const WithheldValues& range : description_.withheld_orders.value) {
    if (range.source != source) continue;
    const bool is_past = is_fenced(range) && ++number <= fences_passed;
    if (range.after < seq && seq <= range.last_seq && (range.is_exact || !is_past)) return true;
  }
  return false;
}

}  // namespace toruscast::cli
