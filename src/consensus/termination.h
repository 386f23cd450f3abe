// Cooperative termination: the acceptors finish what their controller began, without it.
#pragma once

#include "consensus/fetch_server.h"
#include "consensus/late_accept.h"
#include "fetch/fetcher.h"

namespace toruscast {

// They talk by Detour frames, which may be dropped on the way, so everything is repeated until it
// has had its effect. See docs/design/consensus.md.
class Termination {
 public:
  // A longer trail is followed in parts, each from the certificate again.
  static constexpr size_t kMaxTrailDigests = 8192;

  Termination(Context& context, Stream& stream, AcceptorLog& log);

  // Returns the frame inside if it is a Fetched, which may be for another part of the acceptor.
  std::optional<Fetched> receive(Port via, const Detour& detour);
  void note_proposal() { proposed_at_ = context_.now; }
  // For an acceptor that has just caught up, and has no leader.
  void vouch_for_inherited();
  // Fetches the chain up to this entry, and accepts it as if its proposal had come late.
  void accept_late(const EntryId& entry) { late_.begin(entry); }
  // Returns when to call it again.
  Time step(bool has_leader);
  Time idle_until() const { return server_.is_idle() ? gossip_at_ : Time::min(); }

 private:
  std::optional<Frame> open_or_relay(Port peer, const Detour& inner);
  void receive(const Certificate& certificate);
  bool is_at_hand(Index index);
  void receive(const Fetched& fetched);

  void gossip();
  void endorse(const EntryId& entry, OwnedProofs proofs);
  Time fetch_missing();
  Time fetch(Fetcher& fetcher, std::optional<Index> wanted);
  void send(Port peer, const Frame& frame);

  Context& context_;
  Stream& stream_;
  AcceptorLog& log_;
  std::vector<Port> peers_;  // the acceptors on the other axes, by the controller's port to them
  FetchServer server_;

  bool has_leader_ = false;  // at the last step
  Time gossip_at_;
  Time proposed_at_ = Time::min();  // when the leader last proposed an entry
  Index next_;                      // the stream's, at the last step
  Time moved_at_;                   // when that last changed

  // The digests of committed entries that it lacks. The trail grows downwards from a certificate
  // until it meets the stream, and the entries are then fetched again on the way up.
  std::optional<ChainWalk> trail_;
  Fetcher trail_fetcher_;

  LateAccept late_;
  Fetcher late_fetcher_;
};

}  // namespace toruscast
