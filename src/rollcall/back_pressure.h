// Keeps a controller from running further ahead than the cluster can follow. It has no sockets,
// files, threads or clock. See docs/design/back-pressure.md.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "base/time.h"
#include "consensus/admission_control.h"
#include "rollcall/byte_offsets.h"
#include "rollcall/capacity_meter.h"
#include "rollcall/history_window.h"
#include "rollcall/report.h"
#include "rollcall/shared_rate.h"
#include "rollcall/value_backstop.h"

namespace toruscast::rollcall {

// A sliding window over the whole cluster. Each node's report gives a limit on the bytes that the
// controller may admit: the node's position, plus what it has shown that it takes in a fraction of
// a second. Until the next report, the limit moves on at that node's rate. The controller obeys the
// lowest limit, leaving out a slow minority and the nodes that are away. That node is the
// pace-setter.
//
// Each node also has a backstop, which is its position plus a share of what the logs keep. The
// backstops of a slow minority bind only above the site's declared rate, or above half of what an
// overloaded cluster takes. So a few liars or broken nodes can deny only the surplus.
// Nor is a controller held to its share while nearly all nodes lack only recent messages.
//
// Whatever the limits are, the controller may send at its guaranteed rate.
class BackPressure final : public AdmissionControl {
 public:
  struct Options {
    size_t nodes = 1;
    size_t fault_budget = 0;
    uint64_t guaranteed_bytes_per_s = 0;
    uint64_t site_bytes_per_s = 0;   // of all controllers together
    double own_part = 1;             // of that rate, by this controller's weight
    uint64_t most_window_bytes = 0;  // this source's share of what the logs keep
    bool has_backstop = true;        // false if the logs keep less than that share
    Duration retain_age{};           // or 0 if the logs have no such limit
    Duration usual_round{};          // the longest that a roll call takes while hops are quick
  };

  struct Status {
    bool is_held_back = false;
    Duration held_back_for{};  // in all, since the start
    uint64_t window_bytes = 0;
    uint64_t rounds = 0;
    std::vector<NodeId>
        held_back_by;              // the slowest first; empty unless one that lags holds it back
    std::vector<NodeId> left_out;  // away, or catching up, as of the last round
    std::vector<NodeId> falling_behind;  // they lack more than their share, and it goes on anyway
  };

  // Why the controller has stopped waiting for a node, which may then fall past retention.
  enum class GivenUp : uint8_t { kSilent, kStandsStill, kPastRetention, kBelowDeclaredRate };
  using GivenUpNodes = std::map<GivenUp, std::vector<NodeId>>;

  explicit BackPressure(const Options& options);
  static size_t most_bytes(size_t nodes);

  bool may_admit() override;
  // The first report of a burst shows no rate yet, so any lag in it seems long.
  bool is_cluster_lagging() const override { return lagging_rounds_ > 1; }
  void note_admitted(Seq seq, size_t bytes, size_t stored_bytes, bool opens_entry) override;
  void note_no_room() override { meter_.note_full(now_); }
  // Call for each entry of another controller that this node decides.
  void note_other_stream(size_t bytes, size_t stored_bytes);

  // Whether another large value may be offered. If not, ask again after the next step.
  bool may_send_value();
  // Call for each large value in an entry that this node decides, of its own stream or another.
  void note_value(Seq seq, uint64_t bytes);
  void note_other_value(uint64_t bytes) { values_.note_other_value(bytes); }

  // Call in every step, with the last seq that the controller has committed. Returns when to call
  // it again.
  Time step(Time now, Seq committed);

  // Changes these three options, for a new version of the manifest.
  void set_rates(uint64_t guaranteed_bytes_per_s, uint64_t site_bytes_per_s, double own_part);
  // Changes these two options, as when the disk has less room than it had.
  void set_share(uint64_t most_window_bytes, bool has_backstop);
  // How much of this controller's large values a node may lack.
  void set_value_share(ValueBackstop::Share share) { values_.set_share(share); }
  // Messages are recent until so much has been logged after them.
  void set_history_window(uint64_t bytes) { history_.set_size(bytes); }
  // Says that a round may take this long, so that no round has to show it first.
  void expect_round_time(Duration time);
  bool wants_round() const { return wants_round_; }
  // The controller's log no longer has the messages up to `trimmed`.
  void begin_round(Time now, Seq trimmed);
  // Call before end_round(), with the lowest position of the nodes that too few trees reach to be
  // believed, and that have sent no MAC. A liar may have made it up, so it denies only what exceeds
  // the site's rate.
  void note_hidden_position(std::optional<Seq> lowest) { hidden_position_ = lowest; }
  // By node, the latest that is known of it. False if many reports were late, or many missing.
  bool end_round(std::span<const std::optional<Position>> positions, Time now);

  Status status() const;
  // The nodes that it has given up since the last call.
  bool has_given_up() const { return has_given_up_; }
  GivenUpNodes take_given_up();

 private:
  struct Round {
    Time begun;
    uint64_t admitted = 0;
    uint64_t committed = 0;
    uint64_t saved_by_compression = 0;
    Seq trimmed;
  };

  // Limits on admitted_.end(), as of the last round.
  struct Backstops {
    uint64_t cluster = 0;  // the lowest once a slow minority is passed over
    uint64_t slowest = 0;  // the lowest of all; it binds above the site's rate
    // The lowest of the nodes that are not far past theirs; it binds above half of the capacity.
    uint64_t nearby = 0;
  };

  // What the controller knows of one node. Sizes that only steer are floats, to save memory.
  struct Follower {
    Seq decided;
    uint64_t position = 0;  // the same in bytes, plus what is forgiven
    uint32_t round = 0;     // of its last report, or 0
    float lag = 0;          // in bytes, at that report
    float taken = 0;        // bytes that it has lately decided...
    float took_s = 0;       // ...and in how long
    // So much of its lag is overlooked, because it is catching up from an outage.
    float forgiven = 0;
    float waited_s = 0;  // since it was last seen to advance or to be up to date
    // The lag at which the backstop holds, if it came back with nearly its share or more.
    float allowed_lag = 0;
    // What each message counts for that it lacks from before the controller's start.
    uint16_t earlier_message_bytes = 0;
    bool is_silent : 1 = false;  // the last round brought no news of it
    bool is_late : 1 = false;  // it has missed the last round, and is left out until it is in time
    bool is_away : 1 = false;
    // A liar may be on the only path of its reports, and delay them. So it has no window, and
    // counts as more than a minority only while it has itself said that it lags.
    bool is_hidden : 1 = false;
    bool is_left_behind : 1 = false;  // it is past its backstop, and the controller goes on
    bool is_gone : 1 = false;         // not even the backstop waits for it
    uint8_t untold : 4 = 0;           // a bit for each GivenUp that take_given_up() has yet to tell

    void note_progress(float bytes, Duration time, float new_lag);
    float rate() const { return took_s > 0 ? taken / took_s : 0; }
  };

  bool is_cluster_recent() const { return cluster_position_ >= history_.old_end(); }
  uint64_t cluster_backstop() const {
    return is_cluster_recent() ? UINT64_MAX : backstops_.cluster;
  }
  uint64_t most_lead() const {
    return std::max(options_.most_window_bytes, is_cluster_recent() ? history_.size() : 0);
  }
  bool is_recent(uint64_t backstop) const;
  uint64_t nearby_backstop() const;
  uint64_t minority_limit() const;
  uint64_t limit() const { return std::min(cluster_limit_, minority_limit()); }
  void step_meter(Time now);
  Time next_room(Time now) const;
  void step_trial(Time now, bool has_committed);
  uint64_t saved_since_report(const Follower& node) const;
  bool take_report(Follower& node, Seq decided, uint32_t round_number);
  void give_up(Follower& node, GivenUp reason);
  void note_left_behind();
  float patience_s(const Follower& node) const;
  size_t slow_minority() const;
  void leave_out_late_nodes();
  void choose_pace_setter(Time now);
  const Round* find_round(uint32_t number) const;
  float window_of(const Follower& node) const;
  bool keeps_up(const Follower& node) const;
  bool is_followed(const Follower& node) const;
  bool may_bind_cluster(const Follower& node) const;
  uint64_t limit_of(const Follower& node, Time now) const;
  float earlier_bytes_lacking(const Follower& node) const;
  Seq past_jumps(Seq seq) const;
  uint64_t earlier_messages_lacking(Seq decided) const;
  uint64_t backstop_of(const Follower& node) const;
  bool is_near_backstop(const Follower& node) const;
  void update_backstops();
  void update_cluster_position();
  Duration report_lifetime() const;

  Options options_;
  ByteOffsets admitted_;
  uint64_t saved_by_compression_ = 0;  // of all the admitted bytes
  float payload_part_ = 1;             // of what the latest messages may take in a log
  Seq first_admitted_;                 // 0 until this run has admitted a message
  uint64_t committed_ = 0;
  uint64_t other_streams_bytes_ = 0;
  Time now_;

  TokenBucket guarantee_;
  SharedRate site_rate_;
  SharedRate half_capacity_;  // it counts only until the meter's measurement expires
  CapacityMeter meter_;
  ValueBackstop values_;
  bool has_refused_value_ = false;  // since the last step
  Time value_held_back_at_ = Time::min();

  uint64_t cluster_limit_ = 0;  // the pace-setter's limit or a trial's, within backstops_.cluster
  Backstops backstops_;
  std::optional<Seq> hidden_position_;
  HistoryWindow history_;
  // What all but a slow minority have. Nothing, if the history window cannot speak for them.
  std::optional<uint64_t> cluster_position_ = 0;
  Follower pace_setter_;         // the node whose limit it obeys
  uint64_t lagging_rounds_ = 0;  // the last ones in a row in which the pace-setter did not keep up
  std::optional<Time> trial_began_;
  uint64_t reported_limit_ = 0;  // the furthest that the pace-setter's last report can allow
  bool wants_round_ = false;

  std::vector<Follower> followers_;  // by node; empty until the first round
  std::deque<Round> rounds_;         // the latest ones
  uint32_t last_round_ = 0;
  Time last_round_ended_;
  Duration round_time_;

  bool has_given_up_ = false;
  bool has_refused_ = false;  // since the last step
  bool is_blocked_ = false;   // it has refused a message, and has had no room since
  Time held_back_at_ = Time::min();
  Time held_back_by_lag_at_ = Time::min();  // and not just for want of a report
  Time site_rate_bound_at_ = Time::min();   // when a message last waited for the site's rate
  Duration held_back_for_{};
};

}  // namespace toruscast::rollcall
