// How the acceptors of one source learn each other's nonces, and what each has promised and locked.
// See docs/design/consensus.md.
#pragma once

#include "consensus/acceptor_log.h"

namespace toruscast {

// A Poll goes by every short way at once: through the controller, by a Detour, and by way of a
// third acceptor. Any of those may drop it or replay it, so it is repeated until it is answered.
class PeerPoll {
 public:
  // What a peer last said, after it had learnt this run's nonce. Moments are told by the numbers of
  // this node's own Polls, so that answers from different times are never added up.
  struct Answer {
    AcceptorReport report;
    uint64_t nonce = 0;           // of the peer's run
    uint64_t heard_since = 0;     // that run had answered before any later Poll was made
    uint64_t promised_since = 0;  // likewise, it had the promise that it reports
    uint64_t until = 0;           // it made the report after this Poll

    bool was_running_at(uint64_t moment) const { return heard_since < moment && moment <= until; }
    bool had_promised_at(uint64_t moment) const {
      return promised_since < moment && moment <= until;
    }
  };
  using Answers = std::array<std::optional<Answer>, kMaxLinks>;  // by the controller's port

  PeerPoll(Context& context, Stream& stream, AcceptorLog& log);

  void receive(Port via, const Detour& detour);
  // Asks the peers that do not know this run yet, or all of them if it `wants_answers`. Returns
  // when to call it again.
  Time step(bool wants_answers);
  const Answers& answers() const { return answers_; }
  // While this node doubts its own promise, its answers count for no moment, so no peer's mark can
  // come to rest on that promise.
  void set_doubt(bool doubts) {
    doubts_since_ = doubts ? std::optional(doubts_since_.value_or(polls_made_)) : std::nullopt;
  }
  // The number of the last Poll before the doubt began.
  std::optional<uint64_t> doubts_since() const { return doubts_since_; }

 private:
  struct Peer {
    // A Poll that echoes this was made after the peer's nonce last changed here. Only such a one
    // changes the nonce again, so no replay can bring back that of an earlier run.
    uint64_t challenge = 0;
    uint64_t echo = 0;    // the peer's own challenge
    uint64_t number = 0;  // the highest of the peer's Polls
    Time asked_at = Time::min();
    RateLimit questions;
  };

  void hear(const Poll& poll);
  void ask(Port peer);
  Bytes make_poll(Port peer, uint64_t echo, bool asks);
  void send(Port via, Port to, ByteSpan poll);

  Context& context_;
  Stream& stream_;
  AcceptorLog& log_;
  const Port self_;
  const Port controller_port_;
  std::array<Peer, kMaxLinks> peers_;  // by the controller's port to them
  Answers answers_;
  bool has_news_ = false;  // of a run or a promise, so the answers in hand may be too early
  uint64_t polls_made_ = 0;
  std::optional<uint64_t> doubts_since_;
  size_t links_up_ = 0;  // at the last step
  size_t turn_ = 0;      // the peer to be asked first
  Time drained_at_;
  // By the port that a Poll came in on, and then by its author or by its addressee. So a liar uses
  // up only the allowances of the ways that lead through it.
  using Allowances = std::array<std::array<RateLimit, kMaxLinks>, kMaxLinks>;
  Allowances to_read_;
  Allowances to_pass_on_;
};

}  // namespace toruscast
