#include "broadcast/round_trips.h"

#include <algorithm>
#include <utility>

#include "broadcast/claims.h"
#include "broadcast/context.h"

namespace toruscast {
namespace {

using std::chrono::microseconds;

// Pings then ride along with other frames, and an idle node sends none.
constexpr Duration kPingEvery = 20ms;
constexpr size_t kEntriesPerPing = 4;
// What was measured before such a lull says nothing of the queues now.
constexpr Duration kLull = 1s;
constexpr Duration kLongestRoundTrip = 1s;

// The estimate keeps near the slower round trips. One alone, such as that across a pause of this
// node, can do little: it counts for at most a multiple of the estimate.
constexpr int kRising = 4;
constexpr Duration kFallingTime = 16 * kPingEvery;
constexpr int kMostTimesEstimate = 4;
// The least round trip rises towards the others over this many pings, in case the link has changed.
constexpr int kMemoryOfLeast = 8192;

constexpr Duration kShortestParityTimeout = 4ms;
constexpr Duration kLongestParityTimeout = 200ms;
constexpr Duration kShortestSpareTimeout = 10ms;
constexpr Duration kLongestSpareTimeout = 400ms;

uint32_t to_microseconds(Duration time) { return static_cast<uint32_t>(time / 1us); }

Duration lessened(uint32_t told_us) {
  return std::min<Duration>(microseconds(told_us), kLongestRoundTrip) * 3 / 4;
}

}  // namespace

void RoundTrips::receive(Port port, const Ping& ping) {
  Link& link = links_[port.value];
  link.to_answer = ping.number;
  link.told = {lessened(ping.round_trip_us), lessened(ping.queueing_us)};
  link.told_at = context_.now;
}

void RoundTrips::receive(Port port, const Pong& pong) {
  Link& link = links_[port.value];
  if (pong.number == link.number) link.answered = true;
}

void RoundTrips::step() {
  const Time now = context_.now;
  if (now > last_pings_ + kLull && across_ > 0s) {
    for (Link& link : links_) std::tie(link.smoothed, link.told) = std::pair(0s, Figures());
    sum_up();
  }
  const bool is_due = entries_ >= kEntriesPerPing && now >= last_pings_ + kPingEvery;
  if (is_due) {
    entries_ = 0;
    falling_ = std::max<int64_t>(2, kFallingTime / (now - std::exchange(last_pings_, now)));
    sum_up();
  }
  for (Port port : context_.ports) {
    Link& link = links_[port.value];
    if (std::exchange(link.answered, false) && link.pinged_at) {
      const Duration took = now - *std::exchange(link.pinged_at, std::nullopt);
      link.least = took < link.least ? took : link.least + (took - link.least) / kMemoryOfLeast;
      const Duration counted = std::min(
          {took, kMostTimesEstimate * std::max<Duration>(link.smoothed, 1ms), kLongestRoundTrip});
      link.smoothed += (counted - link.smoothed) / (counted > link.smoothed ? kRising : falling_);
    }
    if (!(link.to_answer || (is_due && !link.pinged_at)) || !context_.can_send(port)) continue;
    if (link.to_answer)
      context_.links.send(port, Pong{*std::exchange(link.to_answer, std::nullopt)});
    if (!is_due || link.pinged_at) continue;
    link.pinged_at = now;
    context_.links.send(port, Ping{++link.number, to_microseconds(slowest_.round_trip),
                                   to_microseconds(slowest_.queueing)});
  }
}

void RoundTrips::sum_up() {
  Claims<Duration> round_trips;
  Claims<Duration> queueing;
  for (Port port : context_.ports) {
    Link& link = links_[port.value];
    // A neighbour that is stuck sends no pings, and would never take its figures back.
    if (context_.now > link.told_at + kLull) link.told = {};
    round_trips.add(std::max(link.smoothed, link.told.round_trip));
    queueing.add(std::max(link.smoothed - std::min(link.least, link.smoothed), link.told.queueing));
  }
  const size_t rank = context_.settings.fault_budget + 1;
  slowest_ = {round_trips.reached_by(rank), queueing.reached_by(rank)};
  across_ = slowest_.round_trip * context_.settings.shape.diameter();
}

// A request may have to cross the torus and its answer to come back. To ask much sooner than that
// saves little time, and where all is slow, it adds to the load that is the cause.
Duration RoundTrips::parity_timeout() const {
  return std::clamp(across_ * 3 / 2, kShortestParityTimeout, kLongestParityTimeout);
}

// Parity adds half to an entry's bytes, and the spares add four and a half times as much.
Duration RoundTrips::spare_timeout() const {
  return std::clamp(across_ * 6, kShortestSpareTimeout, kLongestSpareTimeout);
}

}  // namespace toruscast
