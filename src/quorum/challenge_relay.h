// Carries nonces to one sentinel, and its signed responses back.
#pragma once

#include <deque>

#include "ports/links.h"
#include "quorum/signature_checker.h"

namespace toruscast::quorum {

// The sentinel's clock read `time_us`, and its newest statement had this number, at some moment
// after `nonce_at` on this node's clock.
struct Reading {
  Time nonce_at;
  uint64_t run = 0;
  uint64_t number = 0;
  uint64_t time_us = 0;
};

// A node hashes a nonce of its own together with the newest token of each neighbour that waits, and
// sends the result on as its token. The sentinel signs the token that it makes in the same way. On
// the way back each node adds what it hashed, as in a Merkle proof. So one signature serves any
// number of nodes, no node needs another's key, and a liar's tokens take the place only of its own.
//
// A challenge goes to one neighbour on a shortest path. If that brings no response in time it goes
// to all, and the first to respond is used from then on.
class ChallengeRelay {
 public:
  ChallengeRelay(const Settings& settings, SentinelId sentinel, Links& links,
                 SignatureChecker& checker, SecretSequence& nonces);

  void link_up(Port port);
  void link_down(Port port);
  void receive(Port port, const Challenge& challenge);
  // Returns whether it is a true response that this node has asked for, and not only relayed.
  bool receive(Port port, const Response& response);

  // This node wants a reading whose nonce is drawn from now on.
  void challenge();
  bool is_challenging() const { return tokens_[kOwn].has_value(); }
  uint64_t challenges() const { return own_requests_; }
  // The newest, if any has come since the last call.
  std::optional<Reading> take_reading() { return std::exchange(reading_, std::nullopt); }

  // On the sentinel itself: when to respond next. Time::max() if nobody waits.
  Time response_due_at() const;
  // Signs the response's run, number and time, and sends it to all that wait.
  void respond(Response response, Time now);
  // On any other node, call this in each step. It returns when to call it again.
  Time forward(bool is_sentinel_heard, Time now);

 private:
  // By port, and then this node's own nonce.
  static constexpr size_t kOwn = kMaxLinks;
  using Tokens = std::array<std::optional<ShortDigest>, kMaxLinks + 1>;

  struct Batch {
    Tokens members;
    ShortDigest token{};
    Time made_at;
    uint64_t own_request = 0;  // as `own_requests_` was
    PortSet served;
  };

  bool is_anyone_waiting() const;
  Time next_batch_at() const {
    return std::max(allowance_.available_at(), spacing_.available_at());
  }
  Batch make_batch(Time now);
  std::optional<Port> next_hop() const;
  Duration timeout() const;
  void fit_timeout(Duration round_trip);
  void serve_members(const Batch& batch, Response response);

  const Settings& settings_;
  const SentinelId sentinel_;
  Links& links_;
  SignatureChecker& checker_;
  SecretSequence& nonces_;
  const size_t distance_;  // in hops
  PortSet nearer_;         // the ports on a shortest path

  PortSet up_;
  // Of those that wait. This node's own is only a mark: each batch gets a new nonce.
  Tokens tokens_;
  uint64_t own_requests_ = 0;
  bool has_news_ = false;   // for the next batch
  std::deque<Batch> open_;  // oldest first
  RateLimit allowance_ = RateLimit::per_second(kChallengesPerS, kChallengeBurst);
  RateLimit spacing_ = RateLimit::per_second(kChallengesPerSInBurst, 2);
  std::optional<Port> route_;
  std::optional<Time> waiting_since_;
  std::optional<Time> answered_batch_at_;  // when it was made, if one was answered in this step
  int doublings_ = 0;
  uint64_t newest_run_ = 0;  // of the response that set the route
  uint64_t newest_time_us_ = 0;
  std::optional<Reading> reading_;
};

}  // namespace toruscast::quorum
