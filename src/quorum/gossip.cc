#include "quorum/gossip.h"

namespace toruscast::quorum {
namespace {

const RateLimit kFullSparingAllowance = RateLimit::per_second(kSparingPerS, kSparingBurst);

uint32_t bits_of(SentinelSet sentinels) { return static_cast<uint32_t>(sentinels.to_ulong()); }

}  // namespace

Gossip::Gossip(const Settings& settings, Links& links, SignatureChecker& checker)
    : settings_(settings),
      links_(links),
      checker_(checker),
      origins_(settings.sentinels.size()),
      peers_(settings.shape.links()) {
  for (Peer& peer : peers_) {
    peer.allowances.fill(RateLimit::per_second(kForwardedPerS, kForwardedBurst));
  }
}

void Gossip::link_up(Port port) {
  peers_[port.value].up = true;
  peers_[port.value].may_lack.set();
  peers_[port.value].sparing_allowances.fill(kFullSparingAllowance);
}

// The allowances stay, or a neighbour could renew them by hanging up.
void Gossip::link_down(Port port) {
  Peer& peer = peers_[port.value];
  without_feeder_ |= peer.feeds;
  peer = {.allowances = peer.allowances};
}

// Notes that the neighbour has come this far, and tells whether that is further than this node.
bool Gossip::is_news(Port port, SentinelId sentinel, Progress progress) {
  Peer& peer = peers_[port.value];
  peer.has[sentinel] = std::max(peer.has[sentinel], progress);
  if (progress > origins_[sentinel].progress()) return true;
  peer.has_sent_duplicate = true;
  return false;
}

bool Gossip::is_too_long(const SignedStatement& frame) const {
  return frame.statement.size() >
         most_statement_bytes(settings_.controllers.size() + kMaxUnknownSources);
}

// A bad signature is not held against the link, since the neighbour may have another manifest.
bool Gossip::receive(Port port, const SignedStatement& frame) {
  const SentinelId sentinel = frame.sentinel;
  if (sentinel >= origins_.size()) return false;
  if (!checker_.may_check(port, sentinel) || is_too_long(frame)) return true;
  const Version version = version_of(frame.statement);
  statements_checked_ += version > origins_[sentinel].statement.version;
  // planted: statements-are-not-checked
  if (version > origins_[sentinel].statement.version &&
      !checker_.check(port, sentinel, signed_text(settings_, sentinel, frame.statement),
                      frame.signature)) {
    return true;
  }
  if (!is_news(port, sentinel, {version, 0})) return true;
  std::optional<Statement> statement = decode_statement(frame.statement);
  if (!statement) return false;
  adopt(sentinel, std::move(*statement), encode_as_frame(frame));
  note_news(sentinel, port);
  return true;
}

// The feeder stays as it is, since the neighbour that brought this may take its news from here.
// A bad signature is not charged to its port either, or a liar further up could silence it.
void Gossip::take_enclosure(SentinelId sentinel, ByteSpan enclosure) {
  const auto frame = decode_as<SignedStatement>(enclosure);
  if (!frame || frame->sentinel != sentinel || is_too_long(*frame)) return;
  if (version_of(frame->statement) <= origins_[sentinel].statement.version) return;
  ++statements_checked_;
  const Bytes text = signed_text(settings_, sentinel, frame->statement);
  // planted: enclosures-are-not-checked
  if (!checker_.verify(sentinel, text, frame->signature)) return;
  std::optional<Statement> statement = decode_statement(frame->statement);
  if (!statement) return;
  adopt(sentinel, std::move(*statement), encode_as_frame(*frame));
  for (Peer& peer : peers_) peer.may_lack.set(sentinel);
}

// A false preimage is not held against the link either. A lying sentinel may have given the
// neighbour another statement of the same version.
bool Gossip::receive(Port port, const Heartbeat& heartbeat) {
  const SentinelId sentinel = heartbeat.sentinel;
  if (sentinel >= origins_.size() || heartbeat.count > kHeartbeatsPerStatement ||
      heartbeat.version.number == 0) {
    return false;
  }
  Origin& origin = origins_[sentinel];
  if (heartbeat.version > origin.statement.version) return true;
  if (!is_news(port, sentinel, {heartbeat.version, heartbeat.count})) return true;
  const unsigned steps = heartbeat.count - origin.heartbeat.count;
  // planted: heartbeats-are-not-checked
  if (hash_repeatedly(heartbeat.preimage, steps) != origin.heartbeat.preimage) return true;
  origin.heartbeat = heartbeat;
  note_news(sentinel, port);
  return true;
}

bool Gossip::receive(Port port, const Subscription& subscription) {
  Peer& peer = peers_[port.value];
  const SentinelSet added = SentinelSet(subscription.sentinels) & ~peer.wants;
  for (size_t sentinel = 0; sentinel < origins_.size(); ++sentinel) {
    if (added[sentinel] && !peer.is_clogged)
      peer.sparing_allowances[sentinel] = kFullSparingAllowance;
  }
  peer.wants = subscription.sentinels;
  peer.wants_promptly = subscription.sentinels & ~subscription.sparingly.value;
  peer.wants_interim = subscription.sentinels & ~subscription.without_interim.value;
  peer.may_lack |= peer.wants;
  if (subscription.manifest > std::max(peer.manifest, kFirstManifest)) {
    peer.manifest = subscription.manifest;
    peer.has = {};
    peer.may_lack.set();
  }
  return true;
}

void Gossip::adopt_keys() {
  for (Peer& peer : peers_) peer.must_subscribe = peer.up;
  for (Origin& origin : origins_) {
    const auto kept = decode_as<SignedStatement>(origin.frame);
    if (!kept) continue;
    const Bytes text = signed_text(settings_, kept->sentinel, kept->statement);
    if (checker_.verify(kept->sentinel, text, kept->signature)) continue;
    origin.statement.version = {};
    origin.heartbeat = {};
    origin.frame = {};
  }
}

void Gossip::keep(SentinelId self, Statement statement) {
  const Bytes bytes = encode_statement(statement);
  const Bytes signature = settings_.node_signer->sign(signed_text(settings_, self, bytes));
  adopt(self, std::move(statement), encode_as_frame(SignedStatement{self, bytes, signature}));
}

void Gossip::publish(SentinelId self, Statement statement) {
  keep(self, std::move(statement));
  note_news(self, std::nullopt);
}

void Gossip::publish(const Heartbeat& heartbeat) {
  origins_[heartbeat.sentinel].heartbeat = heartbeat;
  note_news(heartbeat.sentinel, std::nullopt);
}

void Gossip::adopt(SentinelId sentinel, Statement statement, Bytes frame) {
  Origin& origin = origins_[sentinel];
  origin.heartbeat = {sentinel, statement.version, 0, statement.anchor};
  origin.statement = std::move(statement);
  origin.frame = std::move(frame);
  news_.statements.set(sentinel);
  news_.any.set(sentinel);
}

void Gossip::note_news(SentinelId sentinel, std::optional<Port> from) {
  news_.any.set(sentinel);
  without_feeder_.reset(sentinel);
  for (Port port; port.value < peers_.size(); ++port) {
    peers_[port.value].may_lack.set(sentinel);
    peers_[port.value].feeds[sentinel] = port == from;
  }
}

uint64_t Gossip::time_us(SentinelId sentinel) const {
  const Origin& origin = origins_[sentinel];
  return origin.statement.time_us + origin.heartbeat.count * uint64_t{kHeartbeatInterval / 1us};
}

// A subscription grows at once, but shrinks only when it has brought a duplicate. A wish for prompt
// or interim statements goes on only to the feeder, which had the news sooner, so it cannot circle.
// Only a node's own wish for overdue interim statements goes to all, and that ends by itself.
// A node that has lost its feeder asks everybody until the next news. Returns false if it waits for
// room on the link.
bool Gossip::subscribe(Port port, const Needs& needs) {
  Peer& peer = peers_[port.value];
  const SentinelSet relied_on = needs.is_resting ? SentinelSet() : peer.feeds | without_feeder_;
  const SentinelSet wanted = needs.is_resting ? SentinelSet() : relied_on | needs.overdue;
  SentinelSet interim = needs.interim;
  SentinelSet promptly = needs.is_lagging ? needs.interim : SentinelSet().set();
  for (const Peer& other : peers_) {
    if (&other == &peer || !other.up) continue;
    interim |= other.wants_interim;
    promptly |= other.wants_promptly;
  }
  interim = (interim & relied_on) | (needs.interim & wanted);
  promptly &= relied_on;
  const bool may_shrink = std::exchange(peer.has_sent_duplicate, false) || needs.is_resting;
  if (!peer.must_subscribe && (wanted & ~peer.asked).none() && interim == peer.asked_interim &&
      promptly == (peer.asked_promptly & relied_on) &&
      !(may_shrink && (wanted != peer.asked || promptly != peer.asked_promptly))) {
    return true;
  }
  if (!links_.has_room(port)) return false;
  peer.asked = wanted;
  peer.asked_interim = interim;
  peer.asked_promptly = promptly;
  peer.must_subscribe = false;
  const Subscription subscription{bits_of(wanted),
                                  settings_.manifest,
                                  {bits_of(wanted & ~interim)},
                                  {bits_of(wanted & ~promptly)}};
  links_.send(port, ServiceFrame{encode_as_frame(subscription)});
  return true;
}

Time Gossip::send(const Needs& needs, Time now) {
  Time wake = Time::max();
  for (Port port; port.value < peers_.size(); ++port) {
    const Peer& peer = peers_[port.value];
    if (!peer.up) continue;
    if (!subscribe(port, needs)) {
      wake = now;
      continue;
    }
    for (SentinelId sentinel = 0; sentinel < origins_.size() && peer.may_lack.any(); ++sentinel) {
      if (peer.may_lack[sentinel]) wake = std::min(wake, send_news(port, sentinel, now));
    }
  }
  return wake;
}

// The first statement of a run goes to every neighbour, subscribed or not. So one of an earlier run
// with a higher version finds its way back to the sentinel, which then jumps past it.
Time Gossip::send_news(Port port, SentinelId sentinel, Time now) {
  Peer& peer = peers_[port.value];
  const Origin& origin = origins_[sentinel];
  const Version& version = origin.statement.version;
  Progress& has = peer.has[sentinel];
  const bool is_new_run = has.first.era != version.era || has.first.run != version.run;
  const bool is_interim =
      origin.heartbeat.count == 0 && series_of(version.number) == series_of(has.first.number);
  const SentinelSet& wanted = is_interim ? peer.wants_interim : peer.wants;
  if (has < origin.progress() && (wanted[sentinel] || is_new_run)) {
    if (!links_.has_room(port)) return now;
    RateLimit& allowance = peer.allowances[sentinel];
    RateLimit& sparing = peer.sparing_allowances[sentinel];
    const bool spares =
        has.first < version && !is_new_run && (peer.is_clogged || !peer.wants_promptly[sentinel]);
    if (spares && now < sparing.available_at()) return sparing.available_at();
    if (!allowance.try_spend(now)) return allowance.available_at();
    if (spares) sparing.spend(1, now);
    if (has.first < version) links_.send(port, ServiceFrame{origin.frame});
    if (origin.heartbeat.count > 0) {
      links_.send(port, ServiceFrame{encode_as_frame(origin.heartbeat)});
    }
    has = origin.progress();
  }
  peer.may_lack.reset(sentinel);
  return Time::max();
}

}  // namespace toruscast::quorum
