#include "broadcast/lag_balancer.h"

namespace toruscast {
namespace {

// Sources whose lags differ by less than this share the links as usual. So a node that is only
// briefly behind on one source delays no other.
constexpr Duration kLagTolerance = 300ms;
// A source that has decided nothing for this long is not waited for. A round trip comes on top,
// since its next entry waits in the queues of the full links.
constexpr Duration kStalledAfter = 500ms;
// A storm fills the queues for less than this time. No source shares such a lag, unless it has used
// this part of the retention. See journal/storms.md.
constexpr Duration kHarmlessLag = 2s;
constexpr double kHarmlessPart = 1.0 / 16;
// Once this part of a source's retention has passed, all other sources wait for it.
constexpr double kEndangeredPart = 0.5;

// The whole guarantees of many sources could take all that a slow node has.
RateLimit allowance_of(const Controller& controller) {
  const int64_t bytes_per_s = std::max<uint64_t>(1, controller.rate.guaranteed_bytes_per_s / 4);
  return RateLimit::per_second(bytes_per_s, bytes_per_s);
}

bool is_trimmed_clearly_sooner(const Context::FurthestBehind& one,
                               const Context::FurthestBehind& other) {
  return one.lag > LagBalancer::kAdvertTolerance && other.retention_used > 0 &&
         one.retention_used * (one.lag - LagBalancer::kAdvertTolerance) / one.lag >
             other.retention_used;
}

// A node hears of all the entries of an outage at its end, so its own lags cannot tell which are
// the oldest. They count only where the neighbours' word leaves doubt.
bool is_further_behind(const Context::FurthestBehind& one, const Context::FurthestBehind& other,
                       Duration tolerance) {
  return is_trimmed_clearly_sooner(one, other) ||
         (one.lag > other.lag + tolerance && !is_trimmed_clearly_sooner(other, one));
}

}  // namespace

LagBalancer::LagBalancer(Context& context, const Controller& controller)
    : context_(context), controller_(controller), allowance_(allowance_of(controller)) {}

void LagBalancer::adopt() { allowance_ = allowance_of(controller_); }

void LagBalancer::track(Index next, Index head, double retention_used) {
  retention_used_ = head < next ? 0 : retention_used;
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
    arrivals_.clear();
  }
  arrivals_.track(next, head, context_.now);
}

Duration LagBalancer::lag() const {
  return behind_since_ && next_ <= head_ ? context_.now - arrivals_.of(next_) : Duration();
}

void LagBalancer::note_decided(const Entry& entry, bool is_outpaced) {
  next_ = entry.index() + 1;
  Context::FurthestBehind& furthest = context_.furthest_behind;
  const bool is_vacant = context_.now >= furthest.until;
  if (!is_vacant && allowance_.available_at() <= context_.now) {
    allowance_.spend(entry.bytes().size(), context_.now);
  }
  if (!is_outpaced && !(context_.is_held_up() && lag() > kLagTolerance)) return;
  const Time stalled_at = context_.now + kStalledAfter + context_.round_trips.round_trip();
  const Context::FurthestBehind own{controller_.source, controller_.weight, lag(), retention_used_,
                                    stalled_at};
  if (is_vacant || furthest.source == controller_.source || is_further_behind(own, furthest, 0s))
    furthest = own;
}

// A source that waits for the disk has not stalled, however long a commit takes.
void LagBalancer::note_wait_for_disk() {
  context_.waits_for_disk_until = context_.now + NodeLag::kMemory;
  Context::FurthestBehind& furthest = context_.furthest_behind;
  if (furthest.source == controller_.source && context_.now < furthest.until)
    furthest.until = context_.waits_for_disk_until;
}

bool LagBalancer::must_wait() {
  const Context::FurthestBehind& furthest = context_.furthest_behind;
  if (context_.now >= furthest.until || furthest.source == controller_.source) return false;
  if (furthest.lag < kHarmlessLag && furthest.retention_used < kHarmlessPart) return false;
  // A controller needs its neighbours, so they keep it waiting only to avoid a loss.
  const bool goes_first =
      controller_.weight > furthest.weight || context_.settings.port_to(controller_.node);
  // A slow disk or a lack of cores holds the light sources up only to avoid a gap.
  const bool is_short = context_.is_congested() ||
                        (context_.is_held_up() && furthest.retention_used >= kHarmlessPart);
  return (!goes_first || furthest.retention_used > kEndangeredPart) &&
         is_further_behind(furthest, {.lag = lag(), .retention_used = retention_used_},
                           kLagTolerance) &&
         is_short && !context_.can_afford(allowance_);
}

}  // namespace toruscast
