// The controller's side of a rollout: which nodes try the value when, and whether it may be kept.
#pragma once

#include <utility>
#include <variant>

#include "base/ids.h"
#include "base/time.h"
#include "toruscast/rollout.h"

namespace toruscast::rollout {

using Nodes = std::vector<uint32_t>;  // ids, sorted unless stated otherwise
using Groups = std::vector<client::ResultGroup>;

struct Stage {
  std::string name;  // as the operator wrote it
  Nodes named;       // or, if there are none, as many as make up
  double share = 1;  // this share of all that take part
};

struct Plan {
  std::vector<Stage> stages;  // without the last one, for all
  Nodes candidates;           // all that may take part, in the order in which a share takes them
  Duration timeout{};
  Duration soak{};
  bool has_trial = true;  // otherwise the value is kept at once
};

// The nodes below `count` but for `excluded`, so that any first few are spread over the torus. The
// `vital` ones come last, since nobody can be told to go back once they are cut off.
Nodes order_candidates(uint32_t count, const Nodes& excluded, const Nodes& vital);

// A state machine without I/O. The caller does what next() returns, and reports how that went.
//
// A stage counts the nodes that are there, tells some of them to try the value, and waits for their
// results. While it soaks and at its end, it checks that all nodes so far still hear the controller
// and still hold the value.
class Coordinator {
 public:
  // Publish the record with these targets and a new probe, and call on_published().
  struct Publish {
    Nodes targets;
  };
  // Ask these nodes for the message's results, and call on_results() or on_no_results().
  struct Ask {
    Seq seq;
    Nodes nodes;
    client::Until until;
    Duration timeout;
  };
  struct Sleep {
    Time until;
  };
  // Keep the value, or withdraw it if there is a reason. Then call on_closed().
  struct Close {
    std::string reason;
  };
  struct Done {};
  using Action = std::variant<Publish, Ask, Sleep, Close, Done>;

  // `value` is the seq under which the nodes report on the trial.
  Coordinator(Plan plan, Seq value);
  // For a trial that another process has begun. It is only good for on_closed(), and what follows.
  static Coordinator for_trial_of(Nodes targets, Duration timeout);

  Action next(Time now);
  void on_published(Seq probe, Time now);
  void on_results(const Groups& groups, Time now);
  void on_no_results(const std::string& error, Time now);
  // The nodes confirm the end by a result for `seq`. It is 0 if they could not be told.
  void on_closed(client::RolloutResult::Outcome outcome, Seq seq, Time now);
  // Withdraws the value, unless it is too late for that.
  void abort(std::string reason);

  std::vector<client::RolloutProgress> take_progress() { return std::exchange(progress_, {}); }
  const client::RolloutResult& result() const { return result_; }

 private:
  enum class Phase { kSurvey, kTry, kSoak, kCheck, kClose, kConfirm, kDone };

  // With a seq of 0, a record is published first.
  void begin(Phase phase, Nodes awaited, Seq seq, Time now);
  Time deadline() const;
  bool needs_all() const { return phase_ == Phase::kTry || phase_ == Phase::kCheck; }
  void advance(Groups unmet, Time now);
  void leave_out(Groups absent);
  void begin_stage(Time now);
  void end_check(Time now);
  void fail(std::string reason, Groups evidence);
  client::RolloutProgress& announce(client::RolloutProgress::Kind kind);

  Plan plan_;  // its candidates are those that are neither targets nor left out
  const Seq value_;
  size_t stage_ = 0;
  size_t stage_size_ = 0;
  Nodes targets_;
  Time soaked_at_;
  bool is_last_check_ = false;  // of this stage

  Phase phase_ = Phase::kSurvey;
  Nodes awaited_;
  Seq asked_;
  Time ask_at_;
  Time began_at_;

  client::RolloutResult result_;
  std::vector<client::RolloutProgress> progress_;
};

}  // namespace toruscast::rollout
