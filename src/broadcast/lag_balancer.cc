#include "broadcast/lag_balancer.h"

namespace toruscast {
namespace {

// Sources whose lags differ by less than this share the links as usual. So a node that is only
// briefly behind on one source delays no other.
constexpr Duration kLagTolerance = 300ms;
// A source that has decided nothing for this long is not waited for. A round trip comes on top,
// since its next entry waits in the queues of the full links.
constexpr Duration kStalledAfter = 500ms;

// The whole guarantees of many sources could take all that a slow node has.
RateLimit allowance_of(const Controller& controller) {
  const int64_t bytes_per_s = std::max<uint64_t>(1, controller.rate.guaranteed_bytes_per_s / 4);
  return RateLimit::per_second(bytes_per_s, bytes_per_s);
}

}  // namespace

LagBalancer::LagBalancer(Context& context, const Controller& controller)
    : context_(context), controller_(controller), allowance_(allowance_of(controller)) {}

void LagBalancer::adopt() { allowance_ = allowance_of(controller_); }

void LagBalancer::track(Index next, Index head) {
  next_ = next;
  head_ = head;
  if (head < next) {
    behind_since_.reset();
    // Nobody goes on waiting for a source that has caught up.
    if (context_.furthest_behind.source == controller_.source) context_.furthest_behind.lag = {};
    return;
  }
  if (!behind_since_) {
    behind_since_ = context_.now;
    first_lacked_ = next;
    first_head_ = head;
    arrivals_.clear();
  }
  arrivals_.track(next, head, context_.now);
}

Duration LagBalancer::lag() const {
  return behind_since_ && next_ <= head_ ? context_.now - arrivals_.of(next_) : Duration();
}

// A guess at the age of the next entry. A node hears of all the entries of an outage at its end.
// They count as spread over a time before it, so that the sources go through theirs side by side.
Duration LagBalancer::age() const {
  if (!behind_since_ || next_ > std::min(head_, first_head_)) return lag();
  const double left = 1.0 * (first_head_ - next_) / (first_head_ - first_lacked_ + 1);
  return lag() + std::chrono::duration_cast<Duration>(left * (context_.now - *behind_since_));
}

void LagBalancer::note_decided(const Entry& entry, bool is_outpaced) {
  next_ = entry.index() + 1;
  Context::FurthestBehind& furthest = context_.furthest_behind;
  const bool is_vacant = context_.now >= furthest.until;
  if (!is_vacant && allowance_.available_at() <= context_.now) {
    allowance_.spend(entry.bytes().size(), context_.now);
  }
  if (is_outpaced && (is_vacant || furthest.source == controller_.source || age() > furthest.lag)) {
    const Time stalled_at = context_.now + kStalledAfter + context_.round_trips.round_trip();
    furthest = {controller_.source, controller_.weight, age(), stalled_at};
  }
}

bool LagBalancer::must_wait() {
  const Context::FurthestBehind& furthest = context_.furthest_behind;
  return context_.now < furthest.until && controller_.weight <= furthest.weight &&
         age() + kLagTolerance < furthest.lag && context_.is_congested() &&
         !context_.can_afford(allowance_);
}

}  // namespace toruscast
