// What a controller's neighbour does for it. See docs/design/consensus.md.
#pragma once

#include <deque>

#include "consensus/catch_up.h"
#include "consensus/termination.h"
#include "ports/stopped_acceptor.h"

namespace toruscast {

// It stages the controller's proposals on disk, and puts an entry into its tree only once a
// majority of the acceptors have done so. That keeps a controller from contradicting itself,
// whether it has lost its disk or lies.
class Acceptor final : public StoppedAcceptor {
 public:
  Acceptor(Context& context, Stream& stream, Port port);
  // Call it when the settings have changed. Returns the acceptor that goes on, which is a new run
  // if this node has a new key.
  static std::unique_ptr<Acceptor> adopt(std::unique_ptr<Acceptor> acceptor);

  void link_down();
  void receive(const Bid& bid);
  void receive(const Prepare& prepare);
  void receive(const Recheck& recheck);
  void receive(const Fetch& fetch);
  void receive(const Lead& lead);
  void receive(const Accept& accept);
  void receive(const Certificate& certificate);
  void receive(const Query& query);
  void receive(const Release& release);
  void receive(Port via, const Detour& detour);

  // What keeps it from counting as a sound acceptor since it started, if anything.
  std::optional<std::string> obstacle() const;
  bool force_recovery() { return catch_up_.force(); }

  // Call it before the stream decides, and after. Returns when to call it again.
  Time step();
  // Just after a step: until when another would do nothing, unless a frame comes for this acceptor,
  // its link falls, or its stream takes a step.
  Time idle_until() const;
  // The part of a step that puts committed entries into the tree. True if any vote is new.
  bool cast_votes();

  // Whether the controller has been revoked, and this acceptor casts no more votes.
  bool has_stopped() const { return committed_at_stop_.has_value(); }
  std::optional<StopPosition> position() const override;
  void fetch(const EntryId& entry) override { termination_.accept_late(entry); }

 private:
  struct Answer {
    Lsn lsn;
    uint64_t nonce;
    bool granted;
  };
  struct Unsynced {
    Lsn lsn;
    EntryId entry;
  };

  struct RefusedLead {
    Lead lead;
    std::optional<uint32_t> ping;  // once it has been told
    bool has_raised_alarm = false;
  };

  // A controller that recovers. It lasts as long as the link.
  struct Candidate {
    std::optional<Bid> bid;
    std::optional<Prepare> prepare;
    std::optional<Lsn> noted;  // of a bid that is yet to be answered
    std::optional<Answer> answer;
    std::optional<Answer> withheld;
    std::optional<Answer> provisional;  // it was sent before this node had caught up
    std::optional<Recheck> recheck;
    std::optional<Fetch> fetch;
    std::optional<RefusedLead> refused_lead;
    bool owes_excuse = false;  // its bid has to wait, and it has not been told yet
  };

  // A controller that leads. It lasts as long as the link.
  struct Leader {
    Lead lead;
    Lsn promised_at;

    std::deque<EntryPtr> proposals;  // undecided, and without gaps
    size_t proposal_bytes = 0;
    size_t staged = 0;  // how many of them have been dealt with
    Index last_proposed;
    bool is_refused = false;    // for a proposal's signature or topic, so nothing more is staged
    bool sent_garbage = false;  // in place of a proposal, so no more of them are parsed

    std::deque<Unsynced> unsynced;  // vouched for, and not yet answered
    EntryId answered;               // the highest that it has said Accepted of
    Nonces listed{};                // in that statement
    Time restate_at;                // when it may say that again, with other nonces

    std::optional<EntryId> lock;  // in the way of the next proposal
    Time lock_due;                // when to say Locked
    std::vector<EntryId> released;
    std::deque<EntryId> queries;

    Index last_certificate;  // the highest that it has sent, whether or not it held
    Time wants_all_proofs_until;
    std::optional<Progress> told;
    Time told_at;
  };

  Time catch_up();
  bool is_current(Incarnation incarnation);

  // For a candidate, in acceptor_recovery.cc.
  void serve_candidate();
  void refuse_lead();
  void drop_unfounded_promise();
  bool take_request();
  bool may_note() const;
  void note(const Bid& bid);
  void promise(const Prepare& prepare);
  void send_noted();
  void send_promise();
  void send_rechecked();
  void send_fetched();  // also for a leader

  // For a leader.
  void drop_decided_proposals();
  void follow_leader();
  bool try_to_stage(EntryPtr& entry);
  bool check_proposal(const Entry& entry);
  bool is_locked_against(const Entry& entry);
  void send_accepted();
  void send_progress();
  void answer_queries();

  Context& context_;
  Store& store_;
  Stream& stream_;
  const Source source_;
  const Port port_;  // to the controller
  const uint32_t node_key_tag_;
  Time stop_voting_at_ = Time::max();  // set once the controller has been revoked
  std::optional<EntryId> committed_at_stop_;

  AcceptorLog log_;
  Termination termination_;
  PeerPoll poll_;
  CatchUp catch_up_;
  Time poll_at_;  // when the poll next has a peer to ask
  RateLimit requests_;
  RateLimit queries_;
  EntryValidator validator_{context_.settings, stream_.controller()};
  Candidate candidate_;
  std::optional<Leader> leader_;
  bool has_followed_ = false;  // a leader in this run, so it may have disowned an entry
};

}  // namespace toruscast
