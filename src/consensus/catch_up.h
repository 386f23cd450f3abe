// What an acceptor does at every start, before it vouches, disowns or promises anything. See
// docs/design/consensus.md.
#pragma once

#include "consensus/peer_poll.h"
#include "fetch/chain_walk.h"
#include "fetch/fetcher.h"

namespace toruscast {

// It cannot tell whether its disk is old. So it asks the other acceptors, and abstains until its
// own disk covers the promises and the locks of enough of them. Whatever it has forgotten is then
// either on its disk again, or can never become part of a certificate.
class CatchUp {
 public:
  CatchUp(Context& context, Stream& stream, AcceptorLog& log, const PeerPoll& poll);

  void receive(const Fetched& fetched);
  // `lead` is that of the controller which it follows, or null. Returns when to call it again.
  Time step(const Lead* lead);
  // The operator's consent to go on with the answers of a bare majority, this node included, and
  // without the locks that it cannot take over. False unless it waits, and has those answers.
  bool force();
  bool wants_answers() const;
  // Whether a peer has promised more than this node, which the controller can mend.
  bool lacks_a_promise() const;
  // If no peer knows of this node's promise or of a bid for it, the promise that they have instead.
  // They must have said so after a Poll with a higher number than `since`.
  std::optional<Incarnation> promise_to_fall_back_on(uint64_t since) const;
  // Whether a controller may be told of a promise now, or only once this node has caught up.
  bool may_grant() const { return log_.standing() != kRestarted || is_in_conflict_; }
  // False while the mark that its disk is complete waits for a sync.
  bool is_mark_durable() const { return marked_at_ <= context_.store.durable(); }
  std::string obstacle() const;

 private:
  // A peer's last lock and the entries below it, on their way to this node's disk.
  struct Transfer {
    Port peer;
    ChainWalk chain;  // Its entries are let go when the peer's turn ends.
    Time began_at;
    Time moved_at;
  };

  size_t needed() const;
  bool covers(const AcceptorReport& report) const;
  void note_covered();
  bool is_quorum(const PeerPoll::Answers& answers, auto test) const;
  bool covers_a_quorum() const;
  bool is_vouched_for_by(const Lead* lead) const;
  bool has_long_needed(Incarnation promise);
  void inherit_promise(const Lead* lead);
  void mark_complete();
  bool may_have_lost(const AcceptorReport& report) const;
  bool may_inherit(const AcceptorReport& report) const;
  bool is_seconded(const AcceptorReport& report) const;
  void begin_transfer();
  bool is_turn_over() const;
  void end_turn();
  Time continue_transfer();
  void add_to_transfer(EntryPtr entry);
  bool is_transfer_outvoted() const;
  void stage_transfer();

  Context& context_;
  Stream& stream_;
  AcceptorLog& log_;
  const PeerPoll& poll_;

  PeerPoll::Answers covered_;  // each peer's last answer that this node's disk has covered
  // Its first one after that. On a busy stream this node may never draw level with the latest.
  PeerPoll::Answers pending_;
  std::optional<Time> forced_at_;
  std::optional<Time> needs_promise_since_;  // the highest that a peer has
  std::optional<Time> outbid_since_;         // its peers have had a promise for it to inherit
  std::optional<Time> has_enough_since_;     // answers, if it took over every lock that they name
  std::optional<Lsn> covered_at_;  // the log had been written up to here when it covered a quorum
  Index next_;                     // the stream's, at the last step
  Time moved_at_;                  // when that last changed
  Time controller_seen_at_;        // at the other end of a link that was up
  Lsn marked_at_;
  Fetcher fetcher_;
  std::optional<Transfer> transfer_;
  std::map<Port, Transfer> paused_;  // until their peers' next turns
  PortSet had_turn_;                 // in this round
  // Its own lock has kept it from taking over a peer's. Only a leader can release that.
  bool is_in_conflict_ = false;
  bool has_refused_entry_ = false;  // for the status
  EntryValidator validator_{context_.settings, stream_.controller()};
};

}  // namespace toruscast
