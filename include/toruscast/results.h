// The results of orders: how a program says what became of one, and how a publisher learns that.
// See docs/guide/results.md.
#pragma once

#include <string_view>

#include "toruscast/client.h"

namespace toruscast::client {

// The exit code of a run whose end nobody has seen, as after a crash. It may have had all of its
// effect, a part of it or none.
constexpr int kInterrupted = -32768;

// Tells this machine's daemon what a program does with the messages that it takes. Any thread may
// report. A call throws only in the child of a fork, and only wait_for_name(), leave() and the
// destructor wait for an answer. What the daemon has not yet saved is sent again after it has
// restarted.
class Reporter {
 public:
  // `name` tells this program from others on the same topics, and must be the same at each start.
  // A message that takes longer than `stuck_after` shows as stuck. With 0, none does.
  // A program that names keys or prefixes owes no result for any other key.
  Reporter(std::string socket, const std::string& name, const std::vector<std::string>& topics,
           std::chrono::seconds stuck_after = std::chrono::seconds(60),
           const std::vector<std::string>& keys = {},
           const std::vector<std::string>& prefixes = {});
  // Waits up to two seconds for the daemon to save what it has been told.
  ~Reporter();

  // The daemon hears only one running program of a name on a topic. This waits for up to five
  // seconds, until it has said whether that is this one.
  void wait_for_name();
  // Another program has had the name for longer than a predecessor takes to go.
  bool is_name_taken() const;

  // A message that holds up no others, such as a job, may take any time.
  void began(const Delivery& delivery, bool holds_up_others = true);
  // 0 is success, and a negative code is the signal that ended the command. Of a failure's `error`
  // the first 200 bytes are kept. One that the program `will_retry` makes the node unwell, until a
  // message with that key succeeds.
  void finished(const Delivery& delivery, int exit_code, std::string_view error = {},
                bool will_retry = false);
  // The same for an order that has not run, but has the result of another with its id and content.
  void finished_as_copy(const Delivery& delivery, int exit_code, std::string_view error = {});
  // In place of those above, for a message that is passed over because it has expired.
  void expired(const Delivery& delivery);
  // In place of them too, for a deletion that has succeeded without a command of its own.
  void had_nothing_to_undo(const Delivery& deletion);
  // The program goes on without whatever orders were in this gap. Their publishers hear that they
  // have failed.
  void skipped(const std::string& topic, const Gap& gap);
  // Of the source's deletions up to `seq`, those that it has not reported on left it nothing to do.
  void passed_deletions(uint32_t source, const std::string& topic, uint64_t seq);
  // The keys whose newest message the program does not hold, because it has failed, expired or been
  // withheld. It lacks no message before `since`, and their newest lie from `first` to `last`.
  struct Lacking {
    uint64_t since;
    uint64_t first;
    uint64_t last;
  };
  // The program has applied each of the source's messages up to `seq`, or a newer one of its key,
  // but for those keys. Orders that wait for them then need no single results.
  void passed_values(uint32_t source, const std::string& topic, uint64_t seq,
                     const Lacking& lacking = {});
  // The program is done with the source's orders up to `seq`, and those that it has yet to finish
  // end at `last_in_hand`. An order that waits for one which it has left without a result then
  // fails.
  void passed_orders(uint32_t source, const std::string& topic, uint64_t seq,
                     uint64_t last_in_hand);
  // In place of that, or with it: the program is done with the source's orders up to `seq`, but for
  // `held`, which are in rising order. A program that gives such marks should begin with one for
  // seq 0, before its first keep_alive().
  void holds_orders(uint32_t source, const std::string& topic, uint64_t seq,
                    const std::vector<uint64_t>& held);
  // The program shows as stuck, with this phrase, until it gives an empty one.
  void overdue(const std::string& topic, std::string_view phrase);

  // How many results it has been given, and how many of the last of those the daemon is still
  // expected to save. That is none while the daemon refuses them.
  uint64_t results_given() const;
  uint64_t results_pending() const;

  // Call it at least once a second. It reconnects, and shows that the program is not stuck. Once
  // for each refusal, it returns why the daemon takes no reports from this program.
  std::optional<std::string> keep_alive();
  // The program is stopping on purpose. Without this call, it shows as dead until it is back.
  // If the daemon restarts within the hour, as in a reboot, the program is expected back.
  void leave();
  // The same for a program whose work is done. It is not expected back after a reboot.
  void leave_for_good();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

// Nodes with the same result.
struct ResultGroup {
  enum Outcome {
    kSucceeded,
    kFailed,
    kExpired,
    kSuperseded,  // a newer value of its key was applied in its place
    kForked,      // the node has logged another message under this seq
    // The rest may still change.
    kRunning,
    kNotBegun,
    kNotDelivered,
    kNoApply,
    kForgotten,  // the node no longer keeps results that are so old
    kNoAnswer,
  };
  Outcome outcome = kNoAnswer;
  int exit_code = 0;
  std::string error;  // any bytes that the node chose, so escape them before they reach a terminal
  std::string hostlist;
  std::vector<uint32_t> nodes;

  bool is_interrupted() const { return outcome == kFailed && exit_code == kInterrupted; }
};

struct Results {
  uint32_t source = 0;
  uint64_t seq = 0;
  std::vector<ResultGroup> groups;  // each of the order's targets is in one

  bool all_succeeded() const {
    return groups.size() == 1 && groups[0].outcome == ResultGroup::kSucceeded;
  }
};

enum class Until {
  kAnswered,      // every target has said where it stands
  kFinished,      // no target's outcome may still change
  kFirstFailure,  // the same, or one has finished without success
};

// Asks the controller behind `socket` about its message `seq`. When the time runs out, it returns
// what is known. `hostlist` narrows the question to some of the targets.
Results applied(const std::string& socket, uint64_t seq, Until until = Until::kFinished,
                std::chrono::milliseconds timeout = std::chrono::seconds(30),
                const std::string& hostlist = {});

struct Following {
  std::optional<uint64_t> after{};    // By default it begins with the controller's next order.
  std::vector<std::string> topics{};  // Name those that programs report on. Empty: all.
  // An order comes after this long with what is known, unless it is running on all targets that it
  // still waits for.
  std::chrono::milliseconds timeout = std::chrono::seconds(30);
  // Called inside next(), for seqs that the controller's log cannot tell of.
  std::function<void(const Gap&)> on_gap{};
};

// The results of all orders of the controller behind `socket`, each once, as they become complete.
// It is for one thread, and its calls throw Error once the daemon has gone.
class ResultFollower {
 public:
  explicit ResultFollower(const std::string& socket = default_socket(), Following following = {});
  ~ResultFollower();

  Results next();
  std::optional<Results> next(std::chrono::milliseconds timeout);
  int fd() const;  // for poll(), once next() has timed out
  // Every order up to this seq has been given. A follower that resumes there misses none, and may
  // give some again.
  uint64_t after() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

// How far this node has come with a message that an order names in its `after`.
struct Prerequisite {
  enum Status {
    kApplied,  // or a newer value of its key has been
    kWaiting,
    kFailed,  // It has failed, is void, or lies in a gap. The order must not run.
  };
  Status status = kWaiting;
  std::string reason{};  // It may hold any bytes of a program's error.
};

// For a subscriber that runs orders itself: the node's answer for each source and seq, at once.
std::vector<Prerequisite> prerequisites(
    const std::string& socket, const std::vector<std::pair<uint32_t, uint64_t>>& after,
    std::chrono::milliseconds timeout = std::chrono::seconds(5));

// Tells the daemon that the program of this name is gone for good, so that it no longer shows as
// dead and no order waits for it. Its results are dropped. Throws unless it has stopped.
void forget_applier(const std::string& socket, const std::string& name,
                    std::chrono::milliseconds timeout = std::chrono::seconds(5));

}  // namespace toruscast::client
