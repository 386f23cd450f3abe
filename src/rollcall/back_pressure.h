// Keeps a controller from running so far ahead that the logs would trim what a node still lacks. It
// has no sockets, files, threads or clock. See docs/design/back-pressure.md.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <span>

#include "base/time.h"
#include "consensus/admission_control.h"
#include "rollcall/byte_offsets.h"
#include "rollcall/overload_floor.h"
#include "rollcall/report.h"
#include "rollcall/shared_rate.h"
#include "rollcall/value_backstop.h"

namespace toruscast::rollcall {

// The logs trim all streams at the same age, so what counts is how much has been logged since the
// oldest message that a node lacks. The *fill* counts those bytes, of all streams. Each node has a
// *backstop*, which is the fill at which that message was admitted, plus a window of half of what
// the logs keep. The controller admits nothing once the fill has reached a backstop.
//
// A position is a seq of this stream, and shows nothing of what a node lacks from before a lull or
// a restart. So a node also says how much of its neighbours' retention it has used, and the worse
// of the two counts.
//
// As many nodes as the fault budget may be lying. So the backstops of that many, the slowest *few*,
// bind only above the site's declared rate, or above half of what an overloaded cluster takes.
// Whatever the backstops are, the controller may send at its guaranteed rate, or at what the nodes
// can bear of that.
class BackPressure final : public AdmissionControl {
 public:
  struct Options {
    size_t nodes = 1;
    size_t fault_budget = 0;
    uint64_t guaranteed_bytes_per_s = 0;
    uint64_t site_bytes_per_s = 0;  // of all controllers together
    double own_part = 1;            // of that rate, by this controller's weight
    uint64_t window_bytes = 0;
    bool has_backstop = true;     // false if the logs keep less than that window
    Duration retain_age{};        // or 0 if the logs have no such limit
    bool was_backlogged = false;  // The controller's last run ended while it was held back.
    bool has_history = false;     // Its log shows that the cluster was at work before this start.
  };

  struct Status {
    bool is_held_back = false;
    Duration held_back_for{};  // in all, since the start
    uint64_t window_bytes = 0;
    uint64_t rounds = 0;
    std::vector<NodeId> held_back_by;    // the slowest first; empty if it only awaits a report
    std::vector<NodeId> slow;            // the same, of those that are halfway to their backstops
    std::vector<NodeId> left_out;        // away, or catching up, as of the last round
    std::vector<NodeId> falling_behind;  // they are past their backstops, and it goes on anyway
  };

  // Why the controller has stopped waiting for a node, which may then fall past retention.
  enum class GivenUp : uint8_t { kSilent, kStandsStill, kPastRetention, kBelowDeclaredRate };
  using GivenUpNodes = std::map<GivenUp, std::vector<NodeId>>;

  explicit BackPressure(const Options& options);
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
  void set_window(uint64_t window_bytes, bool has_backstop);
  // How many there are, and the most that one of this controller's neighbours accepts entries for.
  void set_controllers(size_t count, size_t at_a_neighbour) {
    controllers_ = count;
    controllers_at_a_neighbour_ = at_a_neighbour;
  }
  // From level 4 on, the calls tell a node that is off from one that is slow to answer.
  void set_down_nodes_reported(bool are_reported) { are_down_nodes_reported_ = are_reported; }
  // How much of this controller's large values a node may lack.
  void set_value_share(ValueBackstop::Share share) { values_.set_share(share); }

  bool wants_round() const { return !is_in_round_ && now_ >= next_round_at(); }
  // The controller's log no longer has the messages up to `trimmed`.
  void begin_round(Time now, Seq trimmed);
  // Call before end_round(), with the lowest position of the nodes that too few trees reach to be
  // believed, and that have sent no MAC. A liar may have made it up, so it denies only what exceeds
  // the site's rate.
  void note_hidden_position(std::optional<Seq> lowest) { hidden_position_ = lowest; }
  // By node, the latest that is known of it. False if many reports were late, or many missing.
  bool end_round(std::span<const std::optional<Position>> positions, Time now);
  // The next call will be put differently, and may then hear of nodes that this one did not.
  void call_again_soon() { calls_again_soon_ = true; }

  Status status() const;
  // The nodes that it has given up since the last call.
  bool has_given_up() const { return has_given_up_; }
  GivenUpNodes take_given_up();

 private:
  static constexpr double kNever = std::numeric_limits<double>::infinity();
  // A node whose lag is unknown may be at its backstop already, and gets only this part of a
  // window.
  static constexpr double kPartBeforeReport = 1.0 / 8;
  // The guaranteed rate may take a node past its backstop by this part of a window.
  static constexpr double kOverdraft = 1.0 / 8;
  // Other streams' bytes add only this much to the fill. So together they may use seven eighths of
  // what the logs are sure to keep. The busiest controller is thus the first to wait, and each has
  // a share of the logs that follows its use.
  static constexpr double kWeightOfOthers = 4.0 / 7;

  struct Round {
    Time begun;
    uint64_t fill = 0;
    uint64_t earlier_fill = 0;  // from before the neighbours told the nodes what those now report
    uint64_t total = 0;
    Seq committed;
    Seq trimmed;
  };

  // Fills, as of the last round.
  struct Backstops {
    double cluster = kNever;   // the lowest once the slowest few are passed over
    double many = kNever;      // the same for a minority
    double slowest = kNever;   // the lowest of all; it binds above the site's rate
    double savable = kNever;   // the lowest of those not yet lost
    double overload = kNever;  // the same less some slack; it binds above the overload's floor
  };

  // What the controller knows of one node. Sizes are fills, and floats to save memory.
  struct Follower {
    Seq decided;
    double stated_backstop = kNever;  // by its word on its neighbours' retention
    uint32_t round = 0;               // of its last report, or 0
    float lag = 0;                    // when that round began
    float rate = 0;                   // at which it has lately advanced, for each second
    float waited_s = 0;  // since the first round that showed it neither advancing nor up to date
    // Its window, if it came back from an outage with nearly the usual one used up, or more.
    float allowed_lag = 0;
    float grace_s = 0;  // what is left of it, if it has returned past retention
    // What each message counts for that it lacks from before the controller's start.
    uint16_t earlier_message_bytes = 0;
    uint8_t pace = 0;            // as in its RetentionReport, or 0
    bool lags : 1 = false;       // by more than the time that entries take to travel
    bool lacks_any : 1 = false;  // It lags, or says that it does on another stream.
    bool is_silent : 1 = false;  // the last round brought no news of it
    // A liar may be on the only path of its reports, and delay them. So it counts as more than the
    // few only while it has itself said that it lags.
    bool is_hidden : 1 = false;
    bool is_gone : 1 = false;  // it has no backstop
    bool is_slow : 1 = false;  // it is halfway to its backstop, and not just catching up
    bool lagged_before_start : 1 = false;  // by its last report to an earlier run
    uint8_t untold : 4 = 0;  // a bit for each GivenUp that take_given_up() has yet to tell
    uint8_t told : 4 = 0;    // and for each that has come up since the node was last well
  };

  size_t few() const { return options_.fault_budget; }
  size_t minority() const;
  double backstop_of_few() const;
  bool has_room() const;
  void fit_guarantee();
  Time next_round_at() const;
  Time next_room() const;

  Seq past_jumps(Seq seq) const;
  double fill_at_first_lacked(const Follower& node) const;
  double window_of(const Follower& node) const;
  double backstop_of(const Follower& node) const;
  bool is_savable(const Follower& node) const;
  bool has_joined_late() const;
  bool is_awaited(const Follower& node) const;
  double withheld_before_report(const Follower& node) const;
  void update_backstops();
  double bearable_rate(const std::function<bool(NodeId)>& is_at_risk) const;
  void update_bearable_rates();

  const Round* find_round(uint32_t number) const;
  bool is_news(const Follower& node, const Position& report) const;
  void take_report(Follower& node, const Position& report);
  double usual_window(const Follower& node) const;
  double stated_backstop(const Follower& node, const RetentionReport& report,
                         const Round& round) const;
  void add_to_own_share(size_t bytes, bool is_own);
  float patience_s(const Follower& node) const;
  void give_up(Follower& node, GivenUp reason);
  void tell(Follower& node, GivenUp reason);
  void note_left_behind(Follower& node);
  void measure_cluster(bool was_at_backstop);

  Options options_;
  size_t controllers_ = 1;
  size_t controllers_at_a_neighbour_ = 1;
  bool are_down_nodes_reported_ = false;
  Time now_;
  uint64_t fill_ = 0;
  std::array<uint64_t, 2> earlier_fills_{};  // at the last two samples, the older first
  Time next_sample_at_;
  double own_share_ = 0;            // of about the last window's bytes
  bool has_other_entries_ = false;  // since the last step
  double other_entry_fill_ = 0;     // the mean of the latest
  uint64_t fill_in_advance_ = 0;    // for the entries that this node still lacks
  ByteOffsets fills_;               // the fill at which each message was admitted
  uint64_t total_ = 0;              // the bytes of all streams, as rates count them
  ByteOffsets totals_;              // the total at which each message was admitted
  uint64_t fill_after_own_ = 0;     // just after the last message
  Seq first_admitted_;              // 0 until this run has admitted a message
  Seq last_admitted_;
  Seq committed_;
  Seq last_noted_;  // by note_own_entry()

  TokenBucket guarantee_;
  double bearable_bytes_per_s_ = kNever;
  SharedRate site_rate_;
  OverloadFloor overload_;
  ValueBackstop values_;

  std::vector<Follower> followers_;  // by node; empty until the first round
  std::optional<Seq> hidden_position_;
  Backstops backstops_;
  double cluster_window_ = 0;
  bool has_open_backstops_ = true;   // some node lacks nothing, so the next message fixes its own
  bool is_cluster_lagging_ = false;  // more than a minority lag
  uint64_t cluster_total_ = 0;       // what all but the few had at the last round
  bool has_given_up_ = false;
  bool has_slow_nodes_ = false;

  std::deque<Round> rounds_;  // the latest ones
  uint32_t last_round_ = 0;
  bool is_in_round_ = false;
  Time last_round_ended_;
  Duration held_back_gap_{};  // between two calls, while a message waits
  // These are about the time since the last round began.
  bool calls_again_soon_ = false;
  Duration without_room_for_{};

  // These are about the time since the last step.
  bool has_refused_ = false;
  bool has_refused_value_ = false;
  bool has_lacked_room_ = false;

  bool is_blocked_ = false;               // it has refused a message, and has had no room since
  bool was_at_cluster_backstop_ = false;  // at the last step, and not for want of a report
  Time held_back_at_ = Time::min();
  Time held_back_by_few_at_ = Time::min();
  double obeyed_backstop_ = kNever;  // at that time
  Time value_sent_at_;
  Time value_held_back_at_ = Time::min();
  Duration held_back_for_{};
};

}  // namespace toruscast::rollcall
