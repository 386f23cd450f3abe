#include "broadcast/round_trips.h"

#include <algorithm>
#include <utility>

#include "broadcast/claims.h"
#include "broadcast/context.h"
#include "base/trial.h"

namespace toruscast {
namespace {

using std::chrono::microseconds;

// Pings then ride along with other frames.
constexpr Duration kPingEvery = 20ms;
constexpr size_t kEntriesPerPing = 4;
// On slow links each ping takes a packet of its own, so they must not follow each other at once.
constexpr int kRoundTripsPerPing = 4;
// What was measured before such a lull says nothing of the queues now.
constexpr Duration kLull = 1s;
constexpr Duration kLongestRoundTrip = 1s;
// A node that decides little must learn of a slow link too, since that may be the reason. So it
// pings a link this often while copies come in on it, and until it is quick again.
constexpr Duration kProbeEvery = 250ms;
// A link with less delay than this is quick.
constexpr Duration kSlowDelay = 32ms;
// Every other link is pinged this often, so that the next entry does not meet unknown delays.
// planted: idle-links-are-not-pinged
constexpr Duration kIdleProbeEvery = 1s;
constexpr Duration kLongestProbeGap = kProbeEvery + kIdleProbeEvery;
constexpr Duration kLongestSilence = 2s;

// The estimate keeps near the slower round trips. One alone, such as that across a pause of this
// node, can do little: it counts for at most a multiple of the estimate.
constexpr int kRising = 4;
constexpr Duration kFallingTime = 16 * kPingEvery;
// planted: a-pause-counts-as-a-round-trip
constexpr int kMostTimesEstimate = 4;
// The least round trip rises towards the others over this many pings, in case the link has changed.
constexpr int kMemoryOfLeast = 8192;

constexpr Duration kShortestSpareTimeout = 10ms;
constexpr Duration kLongestSpareTimeout = 400ms;
// A round trip of this length is spent mostly in queues.
constexpr Duration kQueuedRoundTrip = 4ms;

uint32_t to_microseconds(Duration time) { return static_cast<uint32_t>(time / 1us); }

Duration lessened(uint32_t told_us) {
  return std::min<Duration>(microseconds(told_us), kLongestRoundTrip) * 3 / 4;
}

// A node pings all its idle links together, so that it wakes once.
Time next_idle_probe(Time after, const Settings& settings) {
  const Duration phase = settings.beat ? settings.beat->since_last(Time())
                                       : Duration(settings.nonce % kIdleProbeEvery.count());
  return after + kIdleProbeEvery - (after.time_since_epoch() + phase) % kIdleProbeEvery;
}

}  // namespace

void RoundTrips::receive(Port port, const Ping& ping) {
  Link& link = links_[port.value];
  link.to_answer = ping.number;
  link.told = {lessened(ping.round_trip_us), lessened(ping.queueing_us)};
  link.told_at = context_.now;
}

void RoundTrips::note_suspension(Duration length) {
  for (Link& link : links_) {
    if (link.confirmed_at) *link.confirmed_at -= length;
    if (link.pinged_at) *link.pinged_at -= length;
    link.probe_at -= length;
  }
}

Ping RoundTrips::figures() const {
  return {.round_trip_us = to_microseconds(slowest_.round_trip),
          .queueing_us = to_microseconds(slowest_.queueing)};
}

void RoundTrips::step() {
  const Time now = context_.now;
  if (now > last_pings_ + kLull && across_ > 0s) {
    for (Link& link : links_) std::tie(link.smoothed, link.told) = std::pair(0s, Figures());
    sum_up();
  }
  const Duration spacing = std::clamp(kRoundTripsPerPing * round_trip(), kPingEvery, kProbeEvery);
  const bool is_due = entries_ >= size_t(TRIAL(PING, kEntriesPerPing)) && now >= last_pings_ + spacing;
  if (is_due) {
    entries_ = 0;
    falling_ = std::max<int64_t>(2, kFallingTime / (now - std::exchange(last_pings_, now)));
    sum_up();
  }
  wake_at_ = Time::max();
  for (Port port : context_.ports) {
    Link& link = links_[port.value];
    if (link.pinged_at && context_.links.credit(port).is_acknowledged(link.number)) {
      link.confirmed_at = std::exchange(link.pinged_at, std::nullopt);
      link.last_round_trip = now - *link.confirmed_at;
      if (!link.is_probe) smooth(link, link.last_round_trip);
    }
    // On a slow link a probe is always under way, so it has to stand for the ping that is due.
    link.is_probe &= !is_due;
    const bool wants_ping = update_delay(port) || (is_due && !link.pinged_at);
    if (!(link.to_answer || wants_ping) || !context_.can_send(port)) continue;
    if (link.to_answer) context_.links.pong(port, *std::exchange(link.to_answer, std::nullopt));
    if (wants_ping) ping(port, /*is_probe=*/!is_due);
  }
}

// The answer to a later ping also answers an earlier one, which goes on being timed.
void RoundTrips::ping(Port port, bool is_probe) {
  Link& link = links_[port.value];
  link.probe_at = context_.now + (link.pinged_at ? kMaxLag : kProbeEvery);
  link.copies_at_ping = context_.port_status[port.value].copies;
  wake_at_ = std::min(wake_at_, link.probe_at);
  const uint32_t number = context_.links.ping(port, figures(), context_.now);
  if (link.pinged_at) return;
  link.pinged_at = context_.now;
  link.is_probe = is_probe;
  link.number = number;
}

void RoundTrips::smooth(Link& link, Duration took) const {
  link.least = took < link.least ? took : link.least + (took - link.least) / kMemoryOfLeast;
  const Duration counted = std::min(
      {took, kMostTimesEstimate * std::max<Duration>(link.smoothed, 1ms), kLongestRoundTrip});
  link.smoothed += (counted - link.smoothed) / (counted > link.smoothed ? kRising : falling_);
}

// Returns whether the link needs a ping.
bool RoundTrips::update_delay(Port port) {
  const Time now = context_.now;
  Link& link = links_[port.value];
  const Time idle_probe_at = next_idle_probe(link.probe_at, context_.settings);
  // A ping that finds no room on its link is waiting too.
  const bool is_blocked = now > idle_probe_at && link.number > 0 && !context_.can_send(port);
  const Duration waited = now - link.pinged_at.value_or(is_blocked ? idle_probe_at : now);
  // On a slow link each ping follows the last answer, and all since the ping before is in doubt.
  link.delay = link.last_round_trip > kProbeEvery ? link.last_round_trip + waited
                                                  : std::max(link.last_round_trip, waited);

  // The wait for a ping says nothing of the time before it was sent, as during a pause.
  link.delay = std::max(link.delay,
                        link.confirmed_at ? now - *link.confirmed_at - kLongestProbeGap : kMaxLag);

  if (link.pinged_at) {
    if (link.delay < kMaxLag) wake_at_ = std::min(wake_at_, now + kProbeEvery);
    // A neighbour that has swallowed one ping must not count as slow for good.
    return waited >= kLongestSilence && now >= link.probe_at;
  }
  const bool is_in_doubt =
      link.delay >= kSlowDelay || link.copies_at_ping != context_.port_status[port.value].copies;
  const Time due = is_in_doubt ? link.probe_at : idle_probe_at;
  if (now < due) wake_at_ = std::min(wake_at_, due);
  return now >= due;
}

void RoundTrips::sum_up() {
  Claims<Duration> round_trips;
  Claims<Duration> queueing;
  for (Port port : context_.ports) {
    Link& link = links_[port.value];
    // A neighbour that is stuck sends no pings, and would never take its figures back.
    if (context_.now > link.told_at + kLull) link.told = {};
    round_trips.add(std::max(link.smoothed, link.told.round_trip));
    const Duration extra = link.smoothed - std::min(link.least, link.smoothed);
    queueing.add(std::max(extra - context_.links.credit(port).queueing(), link.told.queueing));
  }
  // planted: one-neighbour-stretches-every-timeout
  // planted: two-neighbours-stretch-every-timeout
  const size_t rank = context_.settings.fault_budget + 1;
  slowest_ = {round_trips.reached_by(rank), queueing.reached_by(rank)};
  across_ = slowest_.round_trip * context_.settings.shape.diameter();
}

// The spares add four and a half times an entry's bytes, so they are opened only well after the
// time that it takes to cross the torus. A short round trip is the nodes' turns, which vary little,
// so twice that time is enough. Queues have long tails, and take six times.
Duration RoundTrips::spare_timeout() const {
  const double times = std::clamp(6.0 * round_trip() / kQueuedRoundTrip, 2.0, 6.0);
  const auto wait = std::chrono::duration_cast<Duration>(across_ * times);
  // planted: spares-open-without-a-wait
  // planted: spares-ignore-the-round-trip
  return std::clamp(wait, kShortestSpareTimeout, kLongestSpareTimeout);
}

}  // namespace toruscast
