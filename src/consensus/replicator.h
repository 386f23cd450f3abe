// The leading controller's side of its links: proposals out, and the acceptors' statements carried
// from each to the others. See docs/design/consensus.md.
#pragma once

#include <deque>

#include "broadcast/stream.h"
#include "consensus/attestor.h"
#include "fetch/chain_walk.h"
#include "fetch/fetcher.h"

namespace toruscast {

class Replicator final : public Flow {
 public:
  Replicator(Context& context, Stream& stream, Incarnation incarnation);

  // The next entry of the chain. At least one comes before the first step().
  void propose(EntryPtr entry);

  void link_down(Port port);
  void receive(Port port, const Accepted& accepted);
  void receive(Port port, const Progress& progress);
  void receive(Port port, const Locked& locked);
  void receive(Port port, const Disowned& disowned);
  void receive(Port port, const Fetched& fetched);

  // Sends all but the proposals.
  void step();
  // The proposals, as a Flow.
  bool has_next(Port port) const override;
  bool send_next(Port port) override;

  // A majority of the acceptors know that the chain is committed up to here.
  Index committed() const;
  // And they would still know that after a power cut, for the messages up to this one.
  Seq durably_committed() const { return durably_committed_; }
  // A majority have delivered it up to here, so their trees carry it whatever they forget in a
  // crash.
  Index settled() const;
  size_t unsettled_bytes() const { return proposal_bytes_; }
  // Whether this much more would keep what is unsettled within reach of every acceptor's window.
  bool has_room_for(size_t entries, size_t bytes) const;
  // The acceptors whose word could complete the certificate of the last proposal.
  PortSet awaited() const;
  // More acceptors than may lie have another history, or another leader.
  bool is_forked() const;
  // Whether this acceptor has said, on its present connection, that it has this history.
  bool is_followed_by(Port port) const {
    const std::optional<Progress>& progress = followers_[port.value].progress;
    return progress && !progress->diverged;
  }
  // The acceptors that say they wait for a Release.
  std::vector<NodeId> locked() const;
  // The acceptors that have not accepted what was proposed a while ago.
  std::vector<NodeId> slow() const;

 private:
  // One statement, as the acceptors' proofs of it come in.
  struct Collection {
    OwnedProofs proofs;
    std::bitset<kMaxLinks> unsent;  // the acceptors that have not had all of these
    void add(Port author, ByteSpan proof);
  };

  struct Proposal {
    EntryPtr entry;
    Time proposed_at;
    Collection accepted;
  };

  struct Lock {
    EntryId entry;
    std::bitset<kMaxLinks> unasked;
    Collection disowned;
  };

  // One acceptor, for as long as its link lasts.
  struct Follower {
    bool told = false;  // of this incarnation
    std::optional<Progress> progress;
    Index cursor;                   // the next entry to propose
    std::deque<size_t> unanswered;  // the sizes of the undecided entries before the cursor
    size_t unanswered_bytes = 0;
    // The last entry that it has said Accepted of. It says so again when a peer has restarted.
    Index accepted;
    bool has_restated = false;  // and the others have yet to be sent that
    Index certified;            // the highest entry whose certificate it has been sent
    std::optional<Lock> lock;
    bool has_shown_tail = false;
  };

  Index head() const { return proposals_.back().entry->index(); }
  Proposal* find(Index index);
  Index reached_by_majority(auto field) const;
  bool is_ready_for(Collection& collection, size_t quorum, Port port);
  void ask_for_tail();
  void pass_on_restated(Port port);
  void send_certificates(Port port);
  void resolve_lock(Port port);
  EntryPtr read_for(Port port, Index index);
  bool has_room_for_trimmed() const;
  EntryPtr fetch_trimmed(Port asker, Index index, Index end);

  Context& context_;
  Stream& stream_;
  const Incarnation incarnation_;

  // Those that are unsettled or not yet in the log, and always the last.
  std::deque<Proposal> proposals_;
  size_t proposal_bytes_ = 0;
  Seq durably_committed_;
  // The last proposal as of `marked_at_`, and as of the mark before, which is over a second old.
  Index marked_;
  Index overdue_;
  Time marked_at_;
  // The end of the adopted tail, for as long as nothing after it may be sent.
  std::optional<EntryId> unstaged_tail_;
  Time ask_for_tail_at_;
  size_t empty_in_tail_ = 0;
  // Entries that the log has trimmed or leapt over and an acceptor lacks, up to one that the log
  // still had. They stay once it has them, or a liar could have the others send them again and
  // again. They give way only to proposals.
  ChainWalk trimmed_;
  Fetcher fetcher_{kMaxLinks};
  std::vector<Follower> followers_;           // by port
  std::array<Time, kMaxLinks> restate_at_{};  // by port: when it may next have them sent again
  std::vector<RateLimit> queries_;            // by the port that asks, across connections
};

}  // namespace toruscast
