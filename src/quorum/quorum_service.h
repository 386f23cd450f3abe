// Joins the parts of the quorum at one node. It has no sockets, files, threads or clock.
#pragma once

#include <set>

#include "base/source_map.h"
#include "broadcast/service.h"
#include "quorum/ack_relay.h"
#include "quorum/ack_tally.h"
#include "quorum/issuer.h"
#include "quorum/sentinel_dating.h"
#include "quorum/stream_tracker.h"

namespace toruscast::quorum {

struct Uncontested;

struct SentinelStatus {
  NodeId node;
  std::optional<Duration> age;  // of its newest word that this node can date
  bool has_lost_disk = false;   // and has not yet caught up in every stream
  bool is_behind = false;       // it lacks entries that many others have had for some seconds
  ManifestVersion manifest;
  Ballot ballot;

  bool is_heard() const { return age && *age <= kFreshFor; }
  bool works() const { return is_heard() && !has_lost_disk && !is_behind; }
};

struct QuorumStatus {
  std::vector<SentinelStatus> sentinels;
  size_t quorum = 0;
  std::optional<size_t> forced_quorum;
  uint64_t signature_checks = 0;  // of statements and of responses
  uint64_t statements_checked = 0;
  uint64_t challenges = 0;  // this node's own, counted for each sentinel
};

struct QuorumOptions {
  uint64_t era = 0;  // see Version
  bool has_lost_disk = false;
  std::set<Source> intact{};     // The streams that are known to have lost no end even so.
  bool is_loss_partial = false;  // The loss was damage, which has left some of the log's entries.
  InspectState inspect_state{};  // Without it the node keeps no state.
};

// What a sentinel's newest statement says about the version after this node's.
struct HeardBallot {
  ManifestVersion version;  // its own
  Ballot ballot;            // with no choice, if it has yet to adopt this node's version
  // The statement stood until this time. Time::min() if this node lacks the sentinel's version.
  Time as_of = Time::min();
};

class QuorumService final : public Service, public Quorum {
 public:
  // The settings name at least one sentinel. They, the store and the links must outlive it.
  QuorumService(const Settings& settings, Store& store, Links& links, QuorumOptions options,
                Time now);

  FrameRange frames() const override { return Frames::kRange; }
  bool receive(Port port, ByteSpan frame) override;
  void link_up(Port port) override;
  void link_down(Port port) override;
  Time step(Time now) override;

  // It has frames of its own, and must be stepped after this.
  Service& ack_service() { return ack_relay_; }
  void note_link_queueing(Port port, Duration wait) { ack_relay_.note_queueing(port, wait); }
  // On a controller: show it each entry that this run has sealed, before that leaves the node.
  void note_sealed(const Entry& entry, Time now);

  // The settings have changed in place: they may have more streams, and other sentinels' keys.
  void adopt(Time now);
  // Show it each entry that is appended to the log, or restored.
  void note_logged(const Entry& entry);
  // So much time has passed that the clock has not counted.
  void note_suspension(Duration length);
  // The node is this far behind for lack of cores, or else it is zero.
  void note_starved_lag(Duration lag) {
    const bool is_starved = !self_ && lag >= (is_starved_ ? kRestFromLag / 2 : kRestFromLag);
    has_work_ |= std::exchange(is_starved_, is_starved) != is_starved;
  }
  // To the far side of the torus and back, as this node's links suggest.
  void note_round_trip(Duration across) { round_trip_ = std::min(across, kHeartbeatInterval); }
  // A reader waits for statements that hold this entry, so the node asks for interim ones. Call it
  // in each turn of the wait. Returns whether a step must follow.
  bool await(Source source, Index index, Time now);
  // The neighbour has yet to read what was sent to it this long ago.
  void note_link_wait(Port port, Duration wait) {
    has_work_ |= gossip_.set_clogged(port, wait > kCloggedAfter);
  }
  // The operator's consent that this node take the sentinels that it hears for a quorum. It
  // lasts until a true quorum is heard. It fails unless that would help.
  Result<> force(Time now);

  Index settled(Source source) const override;
  Seq settled_seq(Source source) const override;
  std::optional<Time> fresh_as_of(Source source) const override;
  std::optional<Time> fresh_as_of(Source source,
                                  const std::function<bool(const EntryId&)>& has) const override;
  std::optional<Time> has_manifest_as_of() const override;
  std::optional<ManifestVersion> lacked_manifest() const override;
  bool is_in_doubt() const override { return issuer_ && !issuer_->doubted().empty(); }
  size_t size() const override { return quorum(); }
  size_t heard_since(Time time) const override;
  size_t covered_since(Source source, Time time) const override;
  bool is_vouched_for_since(Source source, Time time) const override;
  Index held_by_quorum(Source source) const override;
  Index settled_anywhere(Source source) const override;
  Index trimmed_elsewhere(Source source) const override;
  Index logged_elsewhere(Source source) const override;
  Index logged_elsewhere_before(Source source, Time time) const override;
  Index logged_beyond_plane(Source source) const override;
  size_t dissenters(Source source) const override;
  void challenge() override;
  // The same, but it spares the sentinels whose newest word is known to have stood a round
  // trip after this time.
  void challenge_older_than(Time time);

  QuorumHolds holds(Source source) const;
  // Whether more sentinels than may lie have seen a false stamp from the generation that signed
  // this entry.
  bool has_seen_false_stamp(const Controller& controller, Index entry) const;

  // An acknowledgement rests on these four, which never count a forced quorum. The sentinels that
  // such a quorum leaves out are a true one among themselves, and cannot know what it has settled.
  Seq unforced_settled_seq(Source source) const;
  QuorumHolds unforced_holds(Source source) const;
  // As unforced_settled_seq(), but without the acks, which may be a second ahead.
  Seq settled_by_statements(Source source) const;
  // By the acks, the runs of a quorum contain every message from `first` up to the result.
  Seq acked_whole_from(Source source, Seq first) const;

  // Brings it up to date with the newest statements. The settings have all its streams.
  void advance(Uncontested& progress, Time now);

  // When a quorum of the sentinels were last known to be running, whatever they held. It is the
  // time of the start until they have been heard.
  Time last_heard() const;
  // This log has more of the source than is settled, and nothing of it has settled for some time.
  bool has_stopped_settling(Source source) const;
  // If so, what it has found settled or fresh may rest on less than a quorum.
  bool was_ever_forced() const { return was_ever_forced_; }
  bool is_forced() const { return forced_quorum_.has_value(); }
  QuorumStatus status(Time now) const;
  // The run of its newest statement. Nothing unless the sentinel is heard.
  std::optional<uint64_t> run_of(SentinelId sentinel, Time now) const {
    if (newest_as_of_[sentinel] < now + suspended_ - kFreshFor) return std::nullopt;
    return gossip_.statement(sentinel).version.run;
  }
  std::optional<Port> port_towards(SentinelId sentinel) const { return gossip_.feeder(sentinel); }

  // This many sentinels include an honest member of every quorum.
  size_t witnesses() const {
    return remotes_.size() - settings_.sentinel_quorum + settings_.fault_budget + 1;
  }
  std::vector<HeardBallot> ballots() const;  // by sentinel
  // On a sentinel: its statements say this from now on. Returns whether a step must follow.
  bool state_ballot(const Ballot& ballot);

 private:
  // What this node knows of one sentinel, besides its statement.
  struct Remote {
    ChallengeRelay relay;
    SentinelDating dating;
    uint64_t run = 0;  // of its newest statement
    Time heard_at = Time::min();
  };
  // Something that may hold for a sentinel's statement, and the last time at which it did.
  struct Agreement {
    SentinelSet newest;
    SentinelTimes earlier_as_of = no_times();
  };
  struct Stream {
    StreamTracker tracker;
    std::vector<SentinelSet> planes;  // those in each plane through its controller
    ManifestVersion first_version;
    Index next;                            // of this node's log
    Index awaited;                         // the last entry that should be stated here promptly
    Index held_by_quorum_before{};         // when this node last judged whether it lags
    std::array<Index, 2> common_before{};  // common_end() at the last two reviews
    std::optional<Index> unsettled_after;  // at the last review, if the log had more
    int reviews_without_progress = 0;
    bool has_caught_up = false;  // at some time in this run
    // Once this node has been forced: what `tracker` would say if it had not.
    std::unique_ptr<StreamTracker> unforced{};

    const StreamTracker& unforced_tracker() const { return unforced ? *unforced : tracker; }
  };
  // An entry that somebody waits for, and when this node first saw it unsettled.
  struct Wait {
    Index index;
    std::optional<Time> since;
  };

  // An entry with a message on a state topic.
  struct Change {
    Source source;
    Index index;
    bool has_waiting_publisher = false;  // on this node, to whom acks are not enough
  };

  size_t quorum() const { return forced_quorum_.value_or(settings_.sentinel_quorum); }
  const AckTally* acks_of(Source source) const;
  StreamTracker::Mark settled_mark(Source source) const;
  QuorumHolds with_acks(QuorumHolds holds, Source source) const;
  std::optional<Time> quorum_time(const SentinelTimes& times) const;
  SentinelTimes times_of(const Agreement& agreement) const;
  std::optional<Time> as_of(const Agreement& agreement) const;
  Index common_end(const StreamTracker& tracker, SentinelSet among) const;
  Index logged_by(const StreamTracker& tracker, SentinelSet among) const;
  SentinelSet heard(Time now) const;
  SentinelTimes has_manifest_times(bool trusting) const;
  SentinelTimes covered_as_of(const StreamTracker& tracker, bool trusting) const;

  void challenge_unless_as_of(Time time);
  bool expect(Source source, Index index);
  void state_to_all(Source source, Index index);
  void hurry_changes(Time now);
  Duration interim_spacing() const { return std::min(round_trip_, kLongestInterimSpacing); }
  bool takes_interim(Time now) const { return now < interim_until_ && !is_lagging_; }

  void take_ack(const Ack& ack);
  void take_response(Port port, const Response& response);
  Time work(Time now);
  void take_news(Time now);
  void add_streams();
  void add_unforced_trackers();
  void take_statement(SentinelId sentinel);
  void compare_manifest(SentinelId sentinel);
  Position position_of(SentinelId sentinel, const Stream& stream) const;
  void date(SentinelId sentinel, bool has_news, Time now);
  void date_own_statement(Time now);
  Time adjust_forced_quorum(Time now);
  Time update_streams(Time now);
  Time end_doubts(Time now);
  Time respond(Time now);
  Time step_relays(Time now);
  SentinelSet yet_to_state(Source source, Index index) const;
  void judge_lag(Time now);
  Time spread(Time now);
  void check_caught_up(Time now);
  void review(Time now);

  const Settings& settings_;
  Store& store_;
  const Time started_;
  std::optional<SentinelId> self_;

  // All times in here count the suspensions too, and so are this much ahead of the caller's.
  Duration suspended_{};
  bool has_work_ = true;
  Time wake_at_;
  Lsn durable_;  // as of the last step
  // Until when each sentinel's newest statement is known to have been its newest.
  SentinelTimes newest_as_of_ = no_times();
  SentinelTimes earlier_as_of_ = no_times();  // the same for those before it

  SignatureChecker checker_;
  SecretSequence nonces_;
  Gossip gossip_;
  std::vector<Remote> remotes_;  // by sentinel
  SentinelSet busy_relays_;
  std::optional<Issuer> issuer_;
  AckRelay ack_relay_;
  std::unique_ptr<AckTally> ack_tally_;  // once this node's controller has sealed an entry

  SourceMap<std::optional<Stream>> streams_;
  std::set<Source> to_update_;
  SentinelSet current_;  // heard(), as of the last update
  std::map<Source, Wait> waits_;
  std::vector<Change> changes_;  // logged since the last step
  RateLimit lone_changes_ = RateLimit::per_second(kLoneChangesPerS, kLoneChangeBurst);
  Time interim_until_ = Time::min();
  Duration round_trip_{};
  bool is_lagging_ = false;
  bool is_starved_ = false;
  Time rests_until_ = Time::min();
  Time judge_lag_at_;
  Agreement has_manifest_;           // This node has the sentinel's version.
  Agreement has_manifest_of_sound_;  // the same, unless the sentinel is among `amnesiacs_`
  SentinelSet amnesiacs_;  // They are in doubt about all streams, and so about the version too.
  SentinelSet doubters_;   // in any stream
  bool is_loss_partial_ = false;
  Time challenged_in_doubt_at_ = Time::min();
  PortSet up_;
  std::optional<Time> connected_at_;  // since when a majority of the links are up
  bool is_force_pending_ = false;
  std::optional<size_t> forced_quorum_;
  bool was_ever_forced_ = false;
  Time review_at_;
  Time check_caught_up_at_ = started_ + kFreshFor;
};

}  // namespace toruscast::quorum
