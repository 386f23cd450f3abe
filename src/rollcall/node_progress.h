// What a controller knows of one node, and how far it may send for that node's sake.
#pragma once

#include <optional>

#include "rollcall/pressure_tuning.h"
#include "rollcall/report.h"
#include "rollcall/send_history.h"

namespace toruscast::rollcall {

struct PressureOptions {
  size_t nodes = 1;
  size_t fault_budget = 0;
  uint64_t guaranteed_bytes_per_s = 0;
  uint64_t site_bytes_per_s = 0;  // of all controllers together
  double own_part = 1;            // of that rate, by this controller's weight
  uint64_t window_bytes = 0;
  bool has_window = true;       // false if the logs keep less than that, so that no wait helps
  Duration retain_age{};        // or 0 if the logs have no such limit
  bool was_backlogged = false;  // The controller's last run ended while it was held back.
  bool has_history = false;     // Its log shows that the cluster was at work before this start.
  size_t controllers = 1;
  // From level 4 on, the calls tell a node that is off from one that is slow to answer.
  bool are_down_nodes_reported = false;
};

// All that the nodes' reports are measured against.
struct Sender {
  PressureOptions options;
  SendHistory history{options.retain_age > 0s};

  // If so, it cannot know whether a node that has not reported was lagging already.
  bool has_joined_late() const;
};

// Why the controller has stopped waiting for a node, which may then fall past retention.
enum class GivenUp : uint8_t { kSilent, kStandsStill, kPastRetention, kBelowDeclaredRate };

// A node's *limit* is the offset of the oldest message that it lacks, plus its *window*. That
// position is a seq of this stream, and shows nothing of what the node lacks from before a lull or
// a restart. So from level 4 on the node also says how much of its neighbours' retention it has
// used, and the lower of the two limits counts. Below level 4 those bytes have to be guessed.
//
// Sizes are differences of offsets, and are floats because there are thousands of nodes.
class NodeProgress {
 public:
  NodeProgress() = default;
  // A node of which only this is known, as of the last round.
  NodeProgress(const Sender& sender, Seq decided)
      : decided_(decided), round_(sender.history.rounds_begun()) {}

  // How long a round and the gap before it count against a node that has not advanced.
  struct Elapsed {
    float round_s;
    float gap_s;
  };
  bool is_news(const Sender& sender, const std::optional<Position>& report) const;
  // Call once in each round, with the latest that is known of the node.
  void update(const Sender& sender, const std::optional<Position>& report, Elapsed elapsed);
  // Call after that. The node may be fetching so many bytes of large values side by side.
  void give_up_if_overdue(const Sender& sender, uint64_t lacked_value_bytes, bool is_sender_held);
  // Call if the controller has gone on whatever this node's limit was.
  void note_if_left_behind(const Sender& sender);

  // It is kNoLimit for a node that lacks nothing, or that has been given up.
  double limit(const Sender& sender) const;
  // That of a node which is catching up after an outage is wider than the usual one.
  double window(const Sender& sender) const;
  double usual_window(const Sender& sender) const;
  double offset_of_first_lacked(const Sender& sender) const;
  // How much lower its limit is taken to be, for as long as it has not reported.
  double withheld(const Sender& sender) const;

  Seq decided() const { return decided_; }
  float lag() const { return lag_; }
  float rate() const { return rate_; }
  // What it took in a second when it last said that it was working off a backlog, or else 0. One
  // that advances in bursts thus keeps its figure in between.
  uint64_t capacity() const { return capacity_ > 0 ? RetentionReport::bytes_of(capacity_) : 0; }
  bool has_reported() const { return round_ != 0; }
  // Its first report is yet to come, and it is not known to be off.
  bool is_awaited(const Sender& sender) const;
  bool lagged_before_start() const { return lagged_before_start_; }
  bool is_silent() const { return is_silent_; }
  bool is_hidden() const { return is_hidden_; }
  bool is_given_up() const { return is_given_up_; }
  bool lags() const { return lags_; }
  bool is_slow() const { return is_slow_ && !is_given_up_; }
  bool is_catching_up(const Sender& sender) const {
    return catch_up_window_ > float(sender.options.window_bytes);
  }
  float catch_up_window() const { return catch_up_window_; }
  bool is_in_grace() const { return grace_s_ > 0; }
  bool is_within_retention(const Sender& sender) const;

  // Each reason is told once, until the node is well again.
  bool has_untold_reasons() const { return untold_ != 0; }
  bool take_untold(GivenUp reason);

 private:
  // What one report has shown.
  struct Advance {
    const SendHistory::RoundStart& round;
    const SendHistory::RoundStart* earlier;  // that of the report before, if it is still known
    float bytes;                             // negative if the node has lost the end of its log
    float took_s;
    bool was_away;
    bool is_present;  // If so, its own word on retention overrules the controller's log.
  };

  void take_report(const Sender& sender, const Position& report);
  void note_pace(const RetentionReport& report);
  void guess_earlier_sizes(const Sender& sender, Seq decided);
  void measure_lag(const Sender& sender, const Advance& advance);
  void fit_catch_up_window(const Sender& sender, const Advance& advance);
  double stated_limit(const Sender& sender, const RetentionReport& report,
                      const SendHistory::RoundStart& round) const;
  float patience_s(const Sender& sender, uint64_t lacked_value_bytes) const;
  void give_up(GivenUp reason);
  void tell(GivenUp reason);

  Seq decided_;
  double stated_limit_ = kNoLimit;  // by its word on its neighbours' retention
  uint32_t round_ = 0;              // of its last report, or 0
  float lag_ = 0;                   // when that round began
  float rate_ = 0;                  // at which it has lately advanced, for each second
  float waited_s_ = 0;  // since the first round that showed it neither advancing nor up to date
  float catch_up_window_ = 0;
  float grace_s_ = 0;  // what is left of kGraceS
  // What each message counts for that it lacks from before the controller's start.
  uint16_t earlier_message_bytes_ = 0;
  uint8_t pace_ = 0;  // These two are sizes as in its RetentionReport, or 0.
  uint8_t capacity_ = 0;
  bool lags_ : 1 = false;       // by more than the time that entries take to travel
  bool lacks_any_ : 1 = false;  // It lags, or says that it does on another stream.
  bool is_silent_ : 1 = false;  // The last round brought no news of it.
  bool is_down_ : 1 = false;    // The last round said that it is cut off.
  // A liar may be on the only path of its reports, and delay them. So it counts as one of three
  // only while it has itself said that it lags.
  bool is_hidden_ : 1 = false;
  bool is_given_up_ : 1 = false;
  bool is_slow_ : 1 = false;              // It has used half of the usual window.
  bool lagged_before_start_ : 1 = false;  // by its last report to an earlier run
  uint8_t untold_ : 4 = 0;                // a bit for each GivenUp
  uint8_t told_ : 4 = 0;
};

}  // namespace toruscast::rollcall
