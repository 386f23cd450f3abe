// A node's side of a rollout, for one key: when to try the value, and when to go back.
#pragma once

#include <utility>

#include "base/time.h"
#include "rollout/record.h"

namespace toruscast::rollout {

// A record, as it concerns this node.
struct Offer {
  Source source;
  Seq record;
  Trial trial;
  bool is_target = false;
  Time anchored_after = Time::min();  // its anchor settled no earlier; min() if that is unknown
};

// A state machine without I/O. The caller saves the key's earlier value before begin_trial(), and
// keeps it until the state is kIdle again. It never lets two runs for the key overlap.
class Participant {
 public:
  enum class State {
    kIdle,        // no value on trial is in force
    kTrying,      // the program is running on it
    kHolding,     // the program has succeeded, and the lease runs
    kMustRevert,  // the earlier value is due at revert_at()
    kReverting,
  };

  // For a trial that an earlier process has left in force. This one does not take it up again.
  static Participant after_restart(Source source, const Trial& trial, Time now);

  State state() const { return state_; }
  const Offer& offer() const { return offer_; }

  void on_record(Offer offer, Time now);
  bool wants_to_try(Time now) const;
  void begin_trial();
  // It cannot be tried here, and is not offered again.
  void decline() { tried_ = offer_.trial.id; }

  bool is_on_trial() const {
    return (state_ == State::kTrying && !is_over_) || state_ == State::kHolding;
  }
  // When the lease ends, or Time::max() if nothing depends on it.
  Time lease_end() const { return is_on_trial() ? deadline_ : Time::max(); }
  // Ends the trial on this node alone. False if none was running.
  bool give_up(Time now);
  // The trial is over, and its run must be killed, since it may hang.
  bool must_kill_run() const { return state_ == State::kTrying && is_over_; }

  Time revert_at() const { return state_ == State::kMustRevert ? revert_at_ : Time::max(); }
  void begin_revert() { state_ = State::kReverting; }
  // A run for the key has ended: the trial's, the earlier value's, or that of a newer value.
  void on_exit(bool has_succeeded, Time now);
  // The key has a new value. True if it is the one on trial, so that the program need not run.
  bool on_new_value(std::string_view publish_id);

  // True once, when the record has said that the value which the program holds on trial is kept.
  bool take_keep() { return std::exchange(has_kept_, false); }

  // Nothing of a trial is in force, or going back has been tried at least once.
  bool is_at_rest() const {
    return state_ == State::kIdle || (state_ == State::kMustRevert && backoff_ > Duration());
  }
  // Nothing of it is needed any more, so a new Participant could take its place.
  bool is_finished() const {
    return state_ == State::kIdle && !offer_.trial.is_open() && in_force_.empty();
  }

  // What the controller waits to hear of a record: that the node does as the record says.
  struct Answer {
    Seq record;
    bool is_success = false;
  };
  // Once for each probe and each withdrawal, as soon as the node can tell.
  std::optional<Answer> take_answer();

 private:
  void revert_from(Time at);

  State state_ = State::kIdle;
  Offer offer_;
  Time deadline_ = Time::min();
  uint64_t tried_ = 0;    // a trial's id. No node tries a value twice.
  bool is_over_ = false;  // while its run has yet to end
  std::string in_force_;  // the keep_id() of the value that the last run has installed on trial
  bool has_kept_ = false;
  Time revert_at_;
  Duration backoff_{};
  Seq answered_;
};

}  // namespace toruscast::rollout
