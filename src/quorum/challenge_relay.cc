#include "quorum/challenge_relay.h"

namespace toruscast::quorum {
namespace {

constexpr size_t kTokenBytes = sizeof(ShortDigest);
constexpr size_t kMaxPathBytes = 64 * KiB;
// This holds the positions of several hundred streams. A challenger subscribes to a larger one.
constexpr size_t kMaxEnclosureBytes = 32 * KiB;
// A path may be this many steps longer than the shortest, and four times as many after each
// timeout. Without the bound a liar could pad a path until the next node had no room for its step.
constexpr size_t kDetourSteps = 8;

size_t distance(const Shape& shape, NodeId a, NodeId b) {
  const Coordinates from = shape.coordinates(a);
  const Coordinates to = shape.coordinates(b);
  size_t hops = 0;
  for (size_t axis = 0; axis < shape.axes(); ++axis) {
    const uint32_t apart = std::max(from[axis], to[axis]) - std::min(from[axis], to[axis]);
    hops += std::min(apart, shape.side(axis) - apart);
  }
  return hops;
}

// Each step is the numbers of tokens that were hashed before and after this one, and then those.
std::optional<ShortDigest> follow_path(ShortDigest token, ByteSpan path, size_t most_steps) {
  Reader in(path);
  for (size_t steps = 0; !in.done(); ++steps) {
    uint8_t before = 0;
    uint8_t after = 0;
    in(before, after);
    if (steps == most_steps || size_t{before} + after > kMaxLinks) return std::nullopt;
    FixedBuffer<(kMaxLinks + 1) * kTokenBytes> members;
    members.append(in.raw(before * kTokenBytes));
    members.append(token);
    members.append(in.raw(after * kTokenBytes));
    if (!in.ok()) return std::nullopt;
    token = short_hash(members.bytes());
  }
  return token;
}

}  // namespace

ChallengeRelay::ChallengeRelay(const Settings& settings, SentinelId sentinel, Links& links,
                               SignatureChecker& checker, SecretSequence& nonces)
    : settings_(settings),
      sentinel_(sentinel),
      links_(links),
      checker_(checker),
      nonces_(nonces),
      distance_(distance(settings.shape, settings.self, settings.sentinels[sentinel].node)) {
  for (Port port; port.value < settings.shape.links(); ++port) {
    const NodeId neighbour = settings.shape.neighbour(settings.self, port);
    nearer_[port.value] =
        distance(settings.shape, neighbour, settings.sentinels[sentinel].node) < distance_;
  }
}

void ChallengeRelay::link_up(Port port) {
  has_news_ |= !next_hop();
  up_.set(port.value);
}

void ChallengeRelay::link_down(Port port) {
  up_.reset(port.value);
  tokens_[port.value].reset();
  for (Batch& batch : open_) batch.served.set(port.value);
  if (port == route_) route_.reset();
  has_news_ = true;
}

void ChallengeRelay::receive(Port port, const Challenge& challenge) {
  has_news_ |= std::exchange(tokens_[port.value], challenge.token) != challenge.token;
}

void ChallengeRelay::challenge() {
  tokens_[kOwn].emplace();
  ++own_requests_;
  has_news_ = true;
}

bool ChallengeRelay::receive(Port port, const Response& response) {
  const auto found = std::ranges::find(open_, response.token, &Batch::token);
  if (found == open_.end() || !checker_.may_check(port, sentinel_)) return false;
  if (response.path.size() > kMaxPathBytes) return false;
  const std::optional<ShortDigest> root =
      follow_path(response.token, response.path, distance_ + (kDetourSteps << 2 * doublings_));
  if (!root) return false;
  // planted: responses-are-not-checked
  if (!checker_.check(port, sentinel_, signed_text(settings_, response, *root), response.signature))
    return false;

  const Batch batch = *found;
  open_.erase(open_.begin(), found + 1);
  reading_ = {batch.made_at, response.run, response.number, response.time_us};
  // Only a newer response changes the route. So each route leads to a node that has seen at least
  // as new a one, and the routes form no loop, as in DSDV.
  if (response.run != newest_run_ || response.time_us > newest_time_us_) {
    route_ = port;
    newest_run_ = response.run;
    newest_time_us_ = response.time_us;
  }
  waiting_since_.reset();
  answered_batch_at_ = batch.made_at;
  const bool has_asked = is_challenging();
  if (batch.own_request == own_requests_) tokens_[kOwn].reset();
  serve_members(batch, response);
  return has_asked;
}

// A response that finds no room on a link is dropped, and the neighbour's timeout makes up for it.
void ChallengeRelay::serve_members(const Batch& batch, Response response) {
  const ByteSpan rest = response.path;
  if (response.enclosure.value.size() > kMaxEnclosureBytes) response.enclosure = {};
  const auto count = [&](size_t from, size_t to) {
    return static_cast<uint8_t>(std::count_if(&batch.members[from], batch.members.data() + to,
                                              [](const auto& each) { return each.has_value(); }));
  };
  for (Port port; port.value < kMaxLinks; ++port) {
    const std::optional<ShortDigest>& token = batch.members[port.value];
    if (!token || batch.served[port.value]) continue;
    if (tokens_[port.value] == token) tokens_[port.value].reset();
    for (Batch& later : open_) {
      if (later.members[port.value] == token) later.served.set(port.value);
    }
    if (!links_.has_room(port)) continue;
    Bytes path;
    Writer out(path);
    out(count(0, port.value), count(port.value + 1, batch.members.size()));
    for (const auto& other : batch.members) {
      if (other && &other != &token) out(*other);
    }
    out.raw(rest);
    response.token = *token;
    response.path = path;
    links_.send(port, ServiceFrame{encode_as_frame(response)});
  }
}

bool ChallengeRelay::is_anyone_waiting() const {
  return std::ranges::any_of(tokens_, [](const auto& token) { return token.has_value(); });
}

// Every batch has a nonce of this node, so a node that only relays gets a reading too.
ChallengeRelay::Batch ChallengeRelay::make_batch(Time now) {
  has_news_ = false;
  allowance_.spend(1, now);
  spacing_.spend(1, now);
  Batch batch{.members = tokens_, .made_at = now, .own_request = own_requests_};
  batch.members[kOwn] = nonces_.next();
  FixedBuffer<(kMaxLinks + 1) * kTokenBytes> members;
  for (const auto& member : batch.members) {
    if (member) members.append(*member);
  }
  batch.token = short_hash(members.bytes());
  return batch;
}

Time ChallengeRelay::response_due_at() const {
  return has_news_ && is_anyone_waiting() ? next_batch_at() : Time::max();
}

void ChallengeRelay::respond(Response response, Time now) {
  const Batch batch = make_batch(now);
  response.sentinel = sentinel_;
  const Bytes signature =
      settings_.node_signer->sign(signed_text(settings_, response, batch.token));
  response.signature = signature;
  serve_members(batch, response);
}

std::optional<Port> ChallengeRelay::next_hop() const {
  if (route_) return route_;
  for (Port port; port.value < kMaxLinks; ++port) {
    if (up_[port.value] && nearer_[port.value]) return port;
  }
  return std::nullopt;
}

// It allows for a wait at each hop. So of all the nodes behind a fault, the nearest goes round it,
// and the others are answered before they have sent anything more.
Duration ChallengeRelay::timeout() const {
  const auto hops = static_cast<int>(next_hop() ? distance_ : 0);
  return (kChallengeTimeout + hops * kChallengeTimeoutPerHop) * (1 << doublings_);
}

// A timeout makes six neighbours wait, and each of them may time out in turn. Where hops are slow
// that would never end, so the timeout shrinks only after a response that had ample time to spare.
void ChallengeRelay::fit_timeout(Duration round_trip) {
  if (doublings_ > 0 && kRoundTripsPerTimeout * round_trip <= timeout() / 2) --doublings_;
}

Time ChallengeRelay::forward(bool is_sentinel_heard, Time now) {
  if (const auto made_at = std::exchange(answered_batch_at_, std::nullopt))
    fit_timeout(now - *made_at);
  if (!is_sentinel_heard || !is_anyone_waiting()) {
    if (!is_sentinel_heard) doublings_ = 0;
    open_.clear();
    waiting_since_.reset();
    has_news_ = true;
    return Time::max();
  }
  if (!waiting_since_) waiting_since_ = now;
  PortSet ports;
  if (now >= *waiting_since_ + timeout()) {
    doublings_ = std::min(doublings_ + 1, kMaxTimeoutDoublings);
    waiting_since_ = now;
    if (open_.size() == kMaxOpenChallenges) open_.pop_front();
    ports = up_;
  } else if (has_news_ && open_.size() < kMaxOpenChallenges && next_hop()) {
    if (now < next_batch_at()) return next_batch_at();
    ports.set(next_hop()->value);
  }
  if (ports.any()) {
    const Bytes frame =
        encode_as_frame(Challenge{sentinel_, open_.emplace_back(make_batch(now)).token});
    for (Port port; port.value < kMaxLinks; ++port) {
      if (ports[port.value] && links_.has_room(port)) links_.send(port, ServiceFrame{frame});
    }
  }
  return *waiting_since_ + timeout();
}

}  // namespace toruscast::quorum
