// One source's stream at one node: copies in, a majority, the log, copies out.
#pragma once

#include "broadcast/agenda.h"
#include "broadcast/backfill.h"
#include "broadcast/bulk_receiver.h"
#include "broadcast/bulk_sender.h"
#include "broadcast/entry_validator.h"
#include "broadcast/gap_policy.h"
#include "broadcast/head_tracker.h"
#include "broadcast/lag_balancer.h"
#include "broadcast/mac_tree.h"
#include "broadcast/pull_server.h"
#include "broadcast/puller.h"
#include "broadcast/source_limiter.h"
#include "broadcast/spare_trees.h"
#include "broadcast/stream_stats.h"

namespace toruscast {

// A step decides what it can and keeps the windows open. All else is the review, which weighs the
// extents, pulls, skips and backfills. A stream that keeps up has one only at a tick.
class Stream final : public Flow {
 public:
  Stream(Context& context, const Controller& controller, Agenda::Item& agenda);
  Stream(const Stream&) = delete;
  ~Stream() { context_.links.forget(*this); }

  const Controller& controller() const { return controller_; }
  Source source() const { return source_; }
  std::optional<Port> source_port() const { return own_.root_port(); }  // if it is a neighbour
  Index next() const { return own_.tally().next(); }
  // The decided entry before next(). Null at the start of the stream, and after a gap.
  const EntryPtr& previous() const { return previous_; }
  // More trees than may lie say that the source has sent this much.
  Index head() const { return heads_.head(); }
  bool has_moved_since(Time time) const { return stats_.has_moved_since(time); }
  // It has yet to decide the entry at which a gap ends.
  bool is_after_gap() const { return !previous_ && next() > Index{1}; }
  bool is_behind_retention() const { return gaps_.is_behind_retention(); }
  // Whether this node pulls all its entries, as every node does while the controller is held back.
  bool is_pulled() const { return puller_.is_behind(); }
  // Whether it has the votes for the next entry, and waits only for the bytes or for its turn.
  bool needs_no_votes() const { return yields_ || puller_.awaits_bytes() || bulk_.awaits_bytes(); }
  MacTree& macs() { return macs_; }
  Relay& relay() { return own_.relay(); }
  TreeFamily& own_trees() { return own_; }

  // The settings have a new version, which does not begin this stream anew.
  void adopt();
  // Whether that neighbour and this node speak of the stream. See Context::shares().
  bool is_shared_with(Port port) const { return context_.adopted[port.value] >= restarted_at_; }

  // Hints that it is about to get frames or a step; and a review.
  void prefetch() const;
  void prefetch_for_review() const { backfill_.prefetch(); }

  void link_down(Port port);
  void receive(Port port, const Copy& copy);
  void receive(Port port, const Retract& retract);
  void receive(Port port, const Window& window);
  void receive(Port port, const Pull& pull);
  void receive(Port port, const Pulled& pulled);
  void receive(Port port, const BulkRequest& request);
  void receive(Port port, const BulkPiece& piece);
  void receive(Port port, const RangeAdvert& told);
  void receive(Port port, const SealMacs& macs) { macs_.receive(port, macs, next()); }
  void receive(Port port, const BackfillRequest& request);
  void receive(Port port, const BackfillReply& reply);
  // At the controller's neighbour: `entry` is committed, and is this node's vote in the tree that
  // begins here. False if the lane has no room for it yet.
  bool vote(const Entry& entry);
  bool has_voted(Index index) const;
  // At the controller's neighbour: it knows that the entries up to this one are committed.
  void set_committed(Index index);

  // Logs and returns the next entry, if it has a majority in one family and the controller's
  // signature.
  EntryPtr decide();
  // Logs the next entry. The source calls this itself, once it is committed.
  void accept(const EntryPtr& entry, Family by = kOwnFamily);
  uint64_t decided_bytes() const { return own_.decided_bytes(); }  // as one lane counts them
  void set_lane_bytes(size_t bytes);
  // At the source, which needs its own stream sent to it only while it recovers.
  void close_window();
  // It does again once it has stepped down, since its neighbours may finish its last entries.
  void open_window();
  // Frees what the spares hold. They open again once an entry is overdue.
  void close_spares();

  // The source's rate, at its controller and at its neighbours. Ask before sealing or staging an
  // entry, and charge it afterwards. If the answer is no, a step follows when it would be yes.
  bool within_rate() { return context_.has_come(limiter_.paid_at()); }
  // planted: rates-count-compressed-bytes
  void charge(const Entry& entry) { charge_entry(entry.counted_size()); }
  void charge_entry(size_t bytes) { limiter_.charge(bytes, context_.now); }
  void charge_bytes(size_t bytes) { limiter_.charge_bytes(bytes, context_.now); }

  // How much of their retention the neighbours have spent since the entry that it lacks.
  double retention_used() const { return heads_.head() < next() ? 0 : heads_.retention_used(); }
  // False if it is not behind retention.
  bool consent_to_skip();
  bool give_up_shared_hole() { return backfill_.give_up_shared_hole(); }
  void raise_alarm(std::string alarm) { alarm_ = std::move(alarm); }
  void report_equivocation(const Entry& entry);
  // The node has been paused for this long, until now.
  void note_pause(Time now, Duration pause);

  // A step is: decide() while it can, report(), and then have the scheduler wake it.
  void stir() { agenda_.ask(Agenda::Need::kReview); }
  // Tells the neighbours of its window and extent: at once if they wait for it, else on a `tick`.
  void report(Time now, bool tick);
  bool has_next(Port port) const override;
  bool send_next(Port port) override;

  // It has decided an entry that a revocation has since made void, so nothing valid follows its
  // log.
  bool is_past_fence() const;
  // Most of its trees carry a signed entry that does not follow this log, so the stream has forked.
  bool is_contradicted() const;
  // All but the verdict, which is for Readiness to give. While `disk_lags`, entries that are
  // decided but not yet on disk count as lacking.
  SourceStatus status(Time now, bool disk_lags) const;
  size_t tally_bytes() const { return own_.tally().bytes() + spare_bytes(); }
  size_t spare_bytes() const { return spares_.tally_bytes(); }

 private:
  bool is_own() const { return controller_.node == context_.settings.self; }
  Tree source_tree() const { return routes().in[source_port()->value]; }
  const Routes& routes() const { return own_.routes(); }
  void ask_for_step() { agenda_.ask(Agenda::Need::kStep); }
  void prefetch_for_decision();
  void reconsider();
  EntryPtr decide_by(TreeFamily& family);
  EntryPtr decide_in_bulk();
  Validity check(const Entry& entry, const Entry& voucher);
  EntryPtr staged_next() const;
  void compare_with_staged(const Entry& decided);
  void follow_store();

  // In stream_report.cc.
  bool keeps_up() const;
  void review(Time now, bool tick);
  bool is_outpaced() const;
  bool choose_demand();
  void weigh_source_range();
  std::optional<Index> first_lacked_by_neighbours() const;
  void track_head(Time now);
  void mind_retention(Time now);
  void review_by(Time time) { review_at_ = std::min(review_at_, time); }
  bool has_room(Port port);
  void report_windows(Port port, bool tick);
  void report_window(TreeFamily& family, Port port, bool urgent, Index overdue = {});
  void report_range(Port port, bool tick);
  RangeAdvert range_for(Port port) const;
  bool speaks_of_void_entries(const RangeAdvert& extent) const;

  // In stream_status.cc.
  bool is_owed() const;
  uint64_t lag_entries() const;
  std::optional<Duration> retention_left(Time now) const;
  bool next_is_credible() const;
  std::optional<Undecided> undecided(Time now) const;

  Context& context_;
  Agenda::Item& agenda_;
  const Controller& controller_;
  const Source source_;
  const ManifestVersion restarted_at_;
  TreeFamily own_;
  SpareTrees spares_;
  SourceLimiter limiter_;
  EntryPtr previous_;
  EntryValidator validator_;
  std::optional<RangeAdvert> source_range_;  // as the source claims it

  bool window_open_ = true;
  // The last entry had come whole from the controller, so the next will probably need no shards.
  bool had_it_staged_ = false;
  // The arguments of TreeFamily::set_demand().
  std::tuple<TreeSet, bool, uint8_t> demand_{TreeSet().set(), false, 0};
  bool kept_up_ = false;  // at the last step
  Time review_at_ = Time::max();
  Index floor_at_report_;
  Index next_at_report_;
  Index next_at_tick_;
  bool heard_of_lag_ = false;  // since the last report, a tree has named a head far past the log

  // At the controller's neighbour: what it knows to be committed now, at the last tick, and at the
  // one before. Its tree names the oldest, so that entries which are merely on their way make no
  // node take itself to lag.
  Index committed_;
  Index committed_at_tick_;
  Index long_committed_;
  std::optional<Time> waiting_since_;  // for next(), which somebody has spoken of
  bool yields_ = false;  // at the last try it decided nothing, in favour of a source further behind
  bool waits_for_disk_ = false;      // the same, because its share of the log's backlog is full
  bool waits_for_manifest_ = false;  // the same, because the entry names a later version
  LagBalancer lag_balancer_;
  std::string objection_;  // to the majority's entry at next()
  StreamStats stats_;
  PullServer pull_server_;
  HeadTracker heads_;
  GapPolicy gaps_;
  Puller puller_;
  EntryRun run_;
  BulkSender bulk_sender_;
  BulkReceiver bulk_;

  struct Advertised {
    std::optional<RangeAdvert> extent;
    int changes_since_tick = 0;
    Time tells_retention_from = Time::max();  // The child has no use for that any sooner.
  };
  std::array<Advertised, kMaxLinks> advertised_;  // by port
  Backfill backfill_;
  std::string alarm_;
  // A family's entry at next(), if it is.
  std::optional<std::pair<const TreeFamily*, Digest>> of_another_history_;
  MacTree macs_;  // It comes last, because prefetch() leaves out the table at its end.
};

}  // namespace toruscast
