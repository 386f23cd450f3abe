#include "consensus/peer_poll.h"

#include "consensus/detour.h"

namespace toruscast {
namespace {

// How often a peer is asked while this acceptor waits for something, and otherwise.
constexpr Duration kAskWhileWaiting = 50ms;
constexpr Duration kAskWhileIdle = 1s;
// Each wait is longer by up to this much. Polls that kept in step with those of another source
// could meet the same full link every time, on the part of their way that this node does not see.
constexpr Duration kMostJitter = 10ms;
// A full link drops a Poll, so the next peer is then asked this much later.
constexpr Duration kDrainTime = 2ms;

}  // namespace

PeerPoll::PeerPoll(Context& context, Stream& stream, AcceptorLog& log)
    : context_(context),
      stream_(stream),
      log_(log),
      self_(log.attestor().self()),
      controller_port_(*stream.source_port()) {
  peers_.fill({.challenge = log.nonces()[self_.value],
               .questions = RateLimit::per_second(kPollsPerS / 4, kPollBurst / 4)});
  for (auto& each : to_read_) each.fill(RateLimit::per_second(kPollsPerS, kPollBurst));
  to_pass_on_ = to_read_;
}

// Those who passed it on have not checked it, so nothing here counts as their bad frame.
void PeerPoll::receive(Port via, const Detour& detour) {
  const Shape& shape = context_.settings.shape;
  const std::optional<Frame> frame = decode_frame(detour.frame);
  const Poll* poll = frame ? std::get_if<Poll>(&*frame) : nullptr;
  if (!poll || poll->from == self_ || std::max(poll->from, poll->to).value >= shape.links() ||
      poll->proof.size() > kMaxProofBytes) {
    return;
  }
  const bool is_from_author = poll->from == detour.from;
  const bool is_by_detour = via == detour.from && has_detour(shape, self_, via);
  if (!is_by_detour && !(via == controller_port_ && is_from_author)) return;

  if (poll->to != self_) {
    if (is_by_detour && is_from_author && has_detour(shape, self_, poll->to) &&
        to_pass_on_[via.value][poll->to.value].try_spend(context_.now)) {
      send(poll->to, poll->to, detour.frame);
    }
  } else if (to_read_[via.value][poll->from.value].try_spend(context_.now) &&
             log_.attestor().is_authentic(*poll)) {
    hear(*poll);
    if (poll->asks) send(via, detour.from, make_poll(poll->from, poll->challenge, /*asks=*/false));
  }
}

void PeerPoll::hear(const Poll& poll) {
  Peer& peer = peers_[poll.from.value];
  std::optional<Answer>& answer = answers_[poll.from.value];
  if (poll.echo == peer.challenge) {
    if (log_.nonces()[poll.from.value] != poll.nonce) {
      log_.set_nonce(poll.from, poll.nonce);
      peer = {.challenge = peer.challenge + 1, .questions = peer.questions};
      answer.reset();
      has_news_ = true;
    }
    if (!answer && std::exchange(peer.echo, poll.challenge) != poll.challenge)
      peer.asked_at = Time::min();
  }
  if (poll.nonce != log_.nonces()[poll.from.value] || poll.number <= peer.number) return;
  peer.number = poll.number;
  if (poll.your_nonce != log_.nonces()[self_.value]) return;
  const bool has_same_promise = answer && answer->report.promised == poll.report.promised;
  has_news_ |= !has_same_promise;
  // planted: a-later-lie-counts-from-the-start-of-its-run
  answer = {.report = poll.report,
            .nonce = poll.nonce,
            .heard_since = polls_made_,
            .promised_since = has_same_promise ? answer->promised_since : polls_made_,
            .until = poll.your_number};
}

// A staged entry may be waiting for two acceptors to learn each other's nonces.
Time PeerPoll::step(bool wants_answers) {
  const bool waits = wants_answers || log_.find_staged(stream_.next());
  const Duration interval = waits ? kAskWhileWaiting : kAskWhileIdle;
  const size_t links_up = std::ranges::count_if(context_.port_status, &PortStatus::up);
  const bool has_new_way = std::exchange(links_up_, links_up) < links_up;
  const bool asks_again = std::exchange(has_news_, false) && wants_answers;
  Time wake = Time::max();
  const size_t first = turn_;
  for (size_t i = 0; i < context_.ports.size(); ++i) {
    const Port port = context_.ports[(first + i) % context_.ports.size()];
    Peer& peer = peers_[port.value];
    if (port == self_ || (answers_[port.value] && !wants_answers)) continue;
    if (answers_[port.value] ? asks_again : has_new_way) peer.asked_at = Time::min();
    if (context_.now >= std::max(peer.asked_at + interval, drained_at_) &&
        peer.questions.try_spend(context_.now)) {
      ask(port);
      const uint64_t scrambled = log_.nonces()[self_.value] * polls_made_ * 0x9e3779b97f4a7c15;
      peer.asked_at = context_.now + kMostJitter * int64_t(scrambled >> 56) / 256;
      turn_ = port.value + 1;
    }
    wake = std::min(
        wake, std::max({peer.asked_at + interval, drained_at_, peer.questions.available_at()}));
  }
  return wake;
}

void PeerPoll::ask(Port peer) {
  const Shape& shape = context_.settings.shape;
  const Bytes poll = make_poll(peer, peers_[peer.value].echo, /*asks=*/true);
  send(controller_port_, peer, poll);
  for (Port next : context_.ports) {
    if (has_detour(shape, self_, next) && (next == peer || has_detour(shape, next, peer)))
      send(next, next, poll);
  }
  const auto is_full = [&](Port port) {
    return context_.port_status[port.value].up && !context_.can_send(port);
  };
  if (std::ranges::any_of(context_.ports, is_full)) drained_at_ = context_.now + kDrainTime;
}

Bytes PeerPoll::make_poll(Port peer, uint64_t echo, bool asks) {
  Poll poll{
      .from = self_,
      .to = peer,
      .asks = asks,
      .nonce = log_.nonces()[self_.value],
      .number = ++polls_made_,
      .challenge = peers_[peer.value].challenge,
      .echo = echo,
      .your_nonce = log_.nonces()[peer.value],
      .report = log_.report(),
      .your_number = log_.is_promise_durable() && !doubts_since_ ? peers_[peer.value].number : 0};
  const Bytes proof = log_.attestor().prove(poll);
  poll.proof = proof;
  Bytes bytes;
  encode_frame(poll, bytes);
  return bytes;
}

void PeerPoll::send(Port via, Port to, ByteSpan poll) {
  if (context_.can_send(via)) context_.links.send(via, Detour{stream_.source(), self_, to, poll});
}

}  // namespace toruscast
