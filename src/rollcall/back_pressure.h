// Keeps a controller from running so far ahead that the logs would trim what a node still lacks. It
// has no sockets, files, threads or clock. See docs/design/back-pressure.md.
#pragma once

#include <optional>
#include <span>

#include "consensus/admission_control.h"
#include "rollcall/overload_floor.h"
#include "rollcall/progress_tracker.h"
#include "rollcall/shared_rate.h"

namespace toruscast::rollcall {

// Flow control towards every node. SendHistory counts the bytes logged, NodeProgress turns each
// node's reports into a limit on that count, and ProgressTracker picks the limits that matter. This
// class admits messages up to those, and decides when to call the roll.
//
// As many nodes as the fault budget may be lying. So the limits of that many, the slowest, bind
// only above the site's declared rate, or above half of what an overloaded cluster takes. Past any
// limit the controller may still send its guaranteed rate, or what the nodes can bear of that.
class BackPressure final : public AdmissionControl {
 public:
  using Options = PressureOptions;

  struct Status {
    bool is_held_back = false;
    Duration held_back_for{};  // in all, since the start
    uint64_t window_bytes = 0;
    uint64_t rounds = 0;
    std::vector<NodeId> held_back_by;    // the slowest first; empty if it only awaits a report
    std::vector<NodeId> slow;            // the same, of those whose windows are half full
    std::vector<NodeId> left_out;        // away, or catching up, as of the last round
    std::vector<NodeId> falling_behind;  // they are past their limits, and it goes on anyway
  };

  explicit BackPressure(const Options& options);
  BackPressure(const BackPressure&) = delete;
  static size_t most_bytes(size_t nodes);

  bool may_admit(size_t undelivered_bytes) override;
  bool is_cluster_lagging() const override { return is_cluster_lagging_; }
  bool is_overloaded() const override;
  void note_admitted(Seq seq, size_t bytes, size_t stored_bytes, bool opens_entry) override;
  void note_no_room() override { has_lacked_room_ = true; }
  // Call for each entry of another controller that this node decides.
  void note_other_stream(size_t bytes, size_t stored_bytes);
  // Call too if that entry is marked as backlogged.
  void note_other_backlog() { overload_.note_others_held(now_); }
  // Call for each entry with messages of its own stream. A controller that has lost its disk learns
  // only from those that it fetches how its last run ended.
  void note_own_entry(Seq last, bool is_backlogged);
  // Call now and then with how many such entries a quorum has, and this node has yet to decide.
  void note_lacking(uint64_t entries);

  // Whether another large value may be offered. If not, ask again after the next step. The bytes
  // are those of the values that are offered already.
  bool may_send_value(uint64_t bytes_under_way = 0);
  // Call for each large value in an entry that this node decides, of its own stream or another.
  void note_value(Seq seq, uint64_t bytes);
  void note_other_value(uint64_t bytes) { values_.note_other_value(bytes); }

  // Call in every step, with the last seq that the controller has committed. Returns when to call
  // it again.
  Time step(Time now, Seq committed);

  // Changes these three options, for a new version of the manifest.
  void set_rates(uint64_t guaranteed_bytes_per_s, uint64_t site_bytes_per_s, double own_part);
  // Changes these two options, as when the disk has less room than it had.
  void set_window(uint64_t window_bytes, bool has_window);
  // How many there are, and the most that one of this controller's neighbours accepts entries for.
  void set_controllers(size_t count, size_t at_a_neighbour) {
    sender_.options.controllers = count;
    controllers_at_a_neighbour_ = at_a_neighbour;
  }
  void set_down_nodes_reported(bool are) { sender_.options.are_down_nodes_reported = are; }
  // How much of this controller's large values a node may lack.
  void set_value_share(ValueWindow::Share share) { values_.set_share(share); }

  bool wants_round() const { return !history().is_in_round() && now_ >= next_round_at(); }
  // The controller's log no longer has the messages up to `trimmed`.
  void begin_round(Time now, Seq trimmed);
  // Call before end_round(), with the lowest position of the nodes that too few trees reach to be
  // believed, and that have sent no MAC. A liar may have made it up, so it denies only what exceeds
  // the site's rate.
  void note_hidden_position(std::optional<Seq> lowest) { tracker_.set_hidden_position(lowest); }
  // By node, the latest that is known of it. False if many reports were late, or many missing.
  bool end_round(std::span<const std::optional<Position>> positions, Time now);
  // The next call will be put differently, and may then hear of nodes that this one did not.
  void call_again_soon() { calls_again_soon_ = true; }

  Status status() const;
  // The nodes that it has given up since the last call.
  bool has_given_up() const { return tracker_.has_given_up(); }
  GivenUpNodes take_given_up() { return tracker_.take_given_up(); }

 private:
  const Options& options() const { return sender_.options; }
  const SendHistory& history() const { return sender_.history; }
  const ProgressTracker::Limits& limits() const { return tracker_.limits(); }
  double offset() const { return double(history().offset()); }

  double limit_of_slowest() const;
  bool has_room() const;
  uint64_t backdate_after_lull();
  void fit_guarantee();
  void update_bearable_rates();
  void note_waits(Duration passed);
  void measure_cluster(bool was_any_window_full);
  Time next_round_at() const;
  Time next_room() const;

  Sender sender_;
  size_t controllers_at_a_neighbour_ = 1;
  Time now_;
  Seq last_noted_;  // by note_own_entry()

  TokenBucket guarantee_;
  double bearable_bytes_per_s_ = kNoLimit;
  SharedRate site_rate_;
  OverloadFloor overload_;
  ValueWindow values_;
  ProgressTracker tracker_;

  // These are as of the last round.
  bool is_cluster_lagging_ = false;  // more than a minority lag
  bool has_slow_nodes_ = false;
  uint64_t cluster_total_bytes_ = 0;  // what all but the slowest had
  Duration held_back_gap_{};          // between two calls, while a message waits
  // These are about the time since the last round began.
  bool calls_again_soon_ = false;
  Duration without_room_for_{};

  // These are about the time since the last step.
  bool has_refused_ = false;
  bool has_refused_value_ = false;
  bool has_lacked_room_ = false;

  bool is_blocked_ = false;             // it has refused a message, and has had no room since
  bool was_at_majority_limit_ = false;  // at the last step, and not for want of a report
  Time held_back_at_ = Time::min();
  Time held_back_by_slowest_at_ = Time::min();
  double obeyed_limit_ = kNoLimit;  // at that time
  Time value_sent_at_;
  Time value_held_back_at_ = Time::min();
  Duration held_back_for_{};
};

}  // namespace toruscast::rollcall
