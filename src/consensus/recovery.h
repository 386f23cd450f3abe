// How a controller finds out, at every start, what it may already have said.
#pragma once

#include "broadcast/stream.h"
#include "consensus/restart_check.h"
#include "fetch/fetcher.h"

namespace toruscast {

// It cannot tell whether its disk is old, so it never trusts it to be complete. It has its
// neighbours promise a new incarnation, and adopts the best chain that they hold: highest
// incarnation, then longest. Meanwhile the decided part of its stream comes back to it by majority.
class Recovery {
 public:
  // What it waits for, in order. Each step works this out anew, so a link that goes down or a
  // refusal that begins a new round takes it back to an earlier phase.
  enum class Phase {
    kBidding,               // for a majority to note its bid
    kPreparing,             // for a quorum to promise
    kFetchingEarlierEpoch,  // for its stream as far as the last renumbering
    kFetchingFence,         // for its stream as far as the last revocation
    kFetchingTails,         // for a chain as good as those of a quorum
    kConfirming,            // a little for the others, and to hear that the promises still stand
    kAskingSentinels,       // for them to show that the chain has all that is settled
    kDone,
    // It cannot go on from these by itself.
    kOutOfNumbers,   // Its key's generation has no incarnation left.
    kEpochEnding,    // The best chain ends this epoch, but that entry is only staged.
    kEpochEnded,     // That entry is decided.
    kRevokedReceipt  // The best chain ends the epoch before, with a key that is now revoked.
  };

  struct Outcome {
    Incarnation incarnation;
    ChainWalk tail;  // undecided, from the stream's next() on
  };

  Recovery(Context& context, const Stream& stream, RestartCheck& check, Time now);

  void link_down(Port port);
  void receive(Port port, const Noted& noted);
  void receive(Port port, const Promise& promise);
  void receive(Port port, const Rechecked& rechecked);
  void receive(Port port, const Fetched& fetched);

  // An outcome once it is safe to go on.
  std::optional<Outcome> step(Time now);
  // The operator's consent to go on with the answers of a bare majority, without a quorum of the
  // sentinels, or from a receipt that is older than a revocation. False unless it waits for one of
  // these.
  bool force();
  Phase phase() const { return phase_; }
  Time wake_at() const { return wake_at_; }
  std::string obstacle() const;
  // The seq of the message that has ended this epoch, if it has found that to be decided and to be
  // the last. There is then no outcome.
  std::optional<Seq> end_of_epoch() const;

 private:
  struct Neighbour {
    bool was_bid = false;
    bool noted = false;
    bool asked = false;
    bool answered = false;
    bool granted = false;
    std::optional<Standing> standing;  // as it last said
    bool forgot = false;               // it has lost its disk or restarted, and has yet to catch up
    // Its tip lacks this controller's countersignature, or has been signed again, so a thief may
    // have made it. Or the nodes would refuse one of its topics. That chain is never adopted, and
    // the answer counts only once the trees or another chain have overtaken it.
    bool is_unproven = false;
    // Moments are told by how many promises had come. Its own has stood from the first of these
    // to the second.
    uint64_t stands_since = 0;
    uint64_t stands_until = 0;
    std::optional<Time> rechecked_at;  // when it was sent a Recheck that it has yet to answer
    Incarnation promised;
    std::pair<Incarnation, Index> tip_rank;  // it is kept when the chain is pruned
    ChainWalk chain;                         // from its tip
    bool crowded_out = false;                // the other chains have left no room for its own
  };

  uint64_t bid_step() const;
  bool is_out_of_numbers() const;
  void begin_round(Incarnation incarnation, Time now);
  bool is_outbid(Time now);
  Incarnation higher_bid() const;
  bool bid_is_known() const;
  void ask(Port port, Time now);
  bool extend(Port port, EntryPtr entry);
  bool borrow_entry(Port port);
  bool make_room(Neighbour& neighbour, size_t bytes);
  size_t count_fetched_bytes() const;
  void pass_turn(Time now);
  void prune(Neighbour& neighbour) const;
  bool is_anchored() const;
  Seq last_decided_seq() const;
  bool lacks_earlier_epoch() const;
  Phase advance(Time now);
  Phase judge(const ChainWalk& tail);
  bool lacks_fence() const;
  bool is_withholding(const Neighbour& neighbour) const;
  bool has_fallen_silent(const Neighbour& neighbour) const;
  bool is_overdue(const Neighbour& neighbour) const;
  bool could_be_forced() const;
  std::string obstacle_to_adopting() const;
  std::string obstacle_to_promises() const;
  bool is_complete(const Neighbour& neighbour) const;
  const Neighbour* best() const;
  bool is_accounted_for(const Neighbour& neighbour) const;
  bool answer_counts(const Neighbour& neighbour) const;
  bool is_quorum(auto counts) const;
  bool is_quorum_at_one_moment() const;
  bool are_marks_durable(Time now);
  bool waited(Time since, Duration wait, Time now);

  Context& context_;
  const Stream& stream_;
  EntryValidator validator_{context_.settings, stream_.controller()};
  RestartCheck& check_;
  std::vector<Neighbour> neighbours_;  // by port
  Fetcher fetcher_;

  // All chains together may hold kMaxTailBytes besides their tips, and an entry that several have
  // counts once. That is enough for any one of them. So if they differ too much they take turns,
  // and the neighbour whose turn it is may have the others cut back to their tips.
  size_t fetched_bytes_ = 0;
  size_t turn_ = 0;  // a port
  Time turn_began_;
  unsigned wasted_turns_ = 0;  // rounds that had promises enough, but never their chains

  Incarnation incarnation_;
  uint64_t nonce_;
  Lsn recorded_;  // of the incarnation, on this node's own disk
  unsigned rounds_ = 0;
  uint64_t promises_ = 0;  // how many have come, in all rounds, plus one for each last Recheck
  bool forced_ = false;
  Phase phase_ = Phase::kBidding;
  bool trusts_revoked_end_ = false;
  Time round_began_;
  std::optional<Time> quorum_since_;
  std::optional<uint64_t> last_recheck_;  // its number, once it has stopped waiting for the rest
  Index next_seen_;
  Time progress_at_;
  Time wake_at_ = Time::max();
};

}  // namespace toruscast
