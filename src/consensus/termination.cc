#include "consensus/termination.h"

#include "consensus/detour.h"

namespace toruscast {
namespace {

constexpr Duration kGossipInterval = 1s;
// The trees get this long to bring an entry by themselves, and a peer this long to answer a Fetch.
constexpr Duration kRefetchInterval = 100ms;

}  // namespace

Termination::Termination(Context& context, Stream& stream, AcceptorLog& log)
    : context_(context),
      stream_(stream),
      log_(log),
      server_(context, stream, log),
      gossip_at_(context.now + kGossipInterval),
      trail_fetcher_(context.ports.size(), kRefetchInterval),
      late_(context, stream, log),
      late_fetcher_(context.ports.size(), kRefetchInterval) {
  const Shape& shape = context.settings.shape;
  for (Port port : context.ports) {
    if (has_detour(shape, log.attestor().self(), port)) peers_.push_back(port);
  }
}

// The way to the acceptor on the controller's port p begins at this node's own port p.
void Termination::send(Port peer, const Frame& frame) {
  // planted: no-termination
  send_detour(context_, stream_, peer, peer, frame);
}

// The neighbour that forwarded it has not looked inside, so nothing here counts as its bad frame.
std::optional<Fetched> Termination::receive(Port via, const Detour& detour) {
  const bool is_direct = via == detour.from && std::ranges::count(peers_, via) > 0;
  // A leader supplies the entries itself, and its links have better things to carry.
  const bool is_by_controller = via == stream_.source_port() && !has_leader_;
  if (!(is_direct || is_by_controller) || !pay_for(context_, via, detour)) return {};
  std::optional<Frame> frame = decode_frame(detour.frame);
  const bool is_relayed = is_direct && frame && std::holds_alternative<Detour>(*frame);
  if (is_relayed) frame = open_or_relay(via, std::get<Detour>(*frame));
  if (!frame) return {};
  if (const auto* certificate = std::get_if<Certificate>(&*frame); certificate && is_direct) {
    receive(*certificate);
    // With three links, two acceptors that face each other are a majority, and have no other way to
    // talk.
    const Shape& shape = context_.settings.shape;
    if (shape.links() == 3 && shape.opposite(via) != via) send(shape.opposite(via), *certificate);
  }
  if (const auto* fetch = std::get_if<Fetch>(&*frame))
    server_.receive({via, detour.from, is_relayed, fetch->last});
  const auto* fetched = std::get_if<Fetched>(&*frame);
  if (!fetched) return {};
  receive(*fetched);
  if (late_.receive(*fetched)) late_fetcher_.reset();
  return *fetched;
}

// Returns the frame inside if it is for this node.
std::optional<Frame> Termination::open_or_relay(Port peer, const Detour& inner) {
  if (!is_frame<Fetch, Fetched>(inner.frame)) return {};
  if (inner.to == log_.attestor().self()) return decode_frame(inner.frame);
  if (inner.to == context_.settings.shape.opposite(peer)) server_.relay(inner);
  return {};
}

void Termination::receive(const Certificate& certificate) {
  OwnedProofs proofs = log_.learn(certificate);
  const bool wants_more = count(proofs) > 0 && !log_.is_certificate(proofs);
  if (wants_more && proofs[log_.attestor().self().value].empty() && is_at_hand(certificate.index)) {
    const EntryId entry{certificate.index, certificate.digest};
    const StagedEntry* held = log_.find_staged(entry.index);
    // A new lock is worth taking only on what may have been acknowledged.
    const bool is_locked = log_.is_staged(entry) && held->inherited;
    if (is_locked || (count(proofs) > context_.settings.fault_budget && !(held && held->vouched))) {
      late_.begin(entry);
    }
    endorse(entry, std::move(proofs));
  }
}

// It does not wait for a peer's statement. A restarting controller may have its promise by then,
// and if that run died too, the acceptors that could still vouch might be too few.
void Termination::vouch_for_inherited() {
  const AcceptorReport last = log_.report();
  const StagedEntry* held = log_.find_staged(last.index);
  if (!held || !held->inherited) return;
  late_.begin({last.index, last.digest});
  late_.step();
}

// Adds its own statement, if it can, and sends the result to those who can use it.
void Termination::endorse(const EntryId& entry, OwnedProofs proofs) {
  if (log_.stance(entry) != AcceptorLog::Stance::kAccepted) return;
  proofs[log_.attestor().self().value] = log_.attest({entry});
  const Certificate certificate{entry.index, entry.digest, views(proofs)};
  const bool complete = log_.is_certificate(log_.learn(certificate));
  for (Port peer : peers_) {
    if (complete || proofs[peer.value].empty()) send(peer, certificate);
  }
}

// A peer asks again, so it is never worth making all the sources wait for the disk.
bool Termination::is_at_hand(Index index) {
  return context_.store.is_at_hand(stream_.source(), index);
}

void Termination::receive(const Fetched& fetched) {
  const EntryPtr entry = trail_ ? trail_->verify(fetched.entry, next_) : nullptr;
  if (!entry) return;
  if (entry->index() <= stream_.next()) {
    stream_.vote(*entry);
  } else if (entry->id() == trail_->wanted()) {
    trail_->pass(*entry, kMaxTrailDigests);
  }
  trail_fetcher_.reset();
}

Time Termination::step(bool has_leader) {
  has_leader_ = has_leader;
  server_.step();
  if (std::exchange(next_, stream_.next()) != stream_.next()) moved_at_ = context_.now;
  if (context_.now >= gossip_at_) gossip();
  if (has_leader) late_.give_up();
  const Time wake = std::min(has_leader ? Time::max() : gossip_at_, fetch_missing());
  // Once it has accepted late, its own statement goes round with the next gossip.
  const std::optional<Index> wanted = late_.step();
  return late_.is_busy() ? std::min(wake, fetch(late_fetcher_, wanted)) : wake;
}

// With nothing wanted it only says when to look again.
Time Termination::fetch(Fetcher& fetcher, std::optional<Index> wanted) {
  return fetcher.ask_all(wanted.value_or(Index()), context_.now, [&](Port peer) {
    if (wanted && std::ranges::count(peers_, peer) > 0) send(peer, Fetch{*wanted, *wanted});
  });
}

// A leader normally supplies all the acceptors. But it may hang, or have trimmed what one of them
// lacks, so an acceptor that is stuck on a staged entry does not rely on it.
void Termination::gossip() {
  gossip_at_ = context_.now + kGossipInterval;
  const bool stuck = log_.find_staged(next_) && context_.now >= moved_at_ + kGossipInterval;
  if (has_leader_ && !stuck) return;

  const auto& highest = log_.highest();
  if (highest) {
    for (Port peer : peers_) send(peer, highest->frame());
  }
  for (const EntryPtr& entry : log_.last_accepted()) {
    if (!highest || highest->entry.index < entry->index()) endorse(entry->id(), {});
  }
}

Time Termination::fetch_missing() {
  if (trail_) trail_->drop_below(next_);
  if (trail_ && trail_->missing(next_).index < next_) trail_.reset();
  const auto& highest = log_.highest();
  if (!highest || highest->entry.index < next_ || stream_.has_voted(next_)) return Time::max();

  // An acceptor that is merely slow would fill its links with four more copies of all that it
  // lacks.
  if (stream_.needs_no_votes()) return context_.now + kRefetchInterval;
  // A leader that is still proposing will bring the entry, and copies from four peers would only
  // fill the links that it has to cross.
  if (const Time at = proposed_at_ + kGossipInterval; context_.now < at) return at;
  if (!trail_) {
    if (context_.now < moved_at_ + kRefetchInterval) return moved_at_ + kRefetchInterval;
    trail_.emplace(highest->entry);
    trail_fetcher_.reset();
  }
  return fetch(trail_fetcher_, trail_->missing(next_).index);
}

}  // namespace toruscast
