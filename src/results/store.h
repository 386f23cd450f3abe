#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/time.h"
#include "results/incidents.h"
#include "results/order.h"
#include "results/prerequisite.h"
#include "results/record_store.h"
#include "results/seq_set.h"
#include "wire/codec.h"
#include "wire/held_orders.h"
#include "wire/key_filter.h"
#include "wire/report_notes.h"

namespace toruscast::results {

// One program that takes one topic's messages on this node, such as `toruscast apply`.
struct ApplierName {
  std::string topic;
  std::string name;
  auto operator<=>(const ApplierName&) const = default;
};

// What an applier says about one message.
struct Report {
  Source source;
  Seq seq;
  KeyHash key;
  NodeResult result;            // kRunning, kSucceeded, kFailed or kExpired
  bool will_retry = false;      // after a failure
  bool holds_up_others = true;  // while it runs
  // It is about every deletion of `key` up to `seq`, whose own seqs the node has forgotten.
  bool covers_deletions = false;
  // False if it only answers a rollout's record, or stands for keys that had nothing to undo. No
  // command has run then, so it is left out of the applier's counts.
  bool is_counted = true;
  std::optional<std::string_view> key_text{};
  // The store sets it. See Finished::is_unanimous.
  bool is_unanimous = false;
};
// In such a report, this stands for all keys that have none: the applier had nothing to undo.
constexpr KeyHash kOtherKeys{UINT64_MAX};

// How many commands have ended in each way since the daemon started.
struct RunCounts {
  uint64_t succeeded = 0;
  uint64_t failed = 0;
  uint64_t skipped = 0;  // messages in gaps, of which any may have been an order. It is saved.
};

struct ApplierStatus {
  enum class State { kWell, kStarting, kFailing, kStuck, kDead };

  ApplierName name;
  State state = State::kWell;
  std::string detail;  // a phrase, which may hold any bytes of an error
  size_t running = 0;
  uint64_t succeeded = 0;  // since the daemon started
  uint64_t failed = 0;
  RunCounts of_topic{};  // with those of appliers that have gone, so that it does not fall
};

std::string_view to_string(ApplierStatus::State state);

// This node's appliers, and their latest results.
class ResultStore final : public RecordStore {
 public:
  static constexpr size_t kMaxAppliers = 64;
  // So many of those places are kept for root and the daemon's own user.
  static constexpr size_t kReservedAppliers = 16;
  static constexpr size_t kMaxResultBytes = 512 * KiB;
  // For the seqs of the successes that those had no more room for.
  static constexpr size_t kMaxOldSuccessBytes = 64 * KiB;
  static constexpr size_t kMaxUnsavedBytes = 64 * KiB;
  // These three count the messages of all appliers together. Beyond the first two, a message is
  // tracked only if its applier would otherwise look well.
  static constexpr size_t kMaxRunning = 4096;
  static constexpr size_t kMaxFailing = 1024;
  static constexpr size_t kMaxHeld = 32768;
  static constexpr Duration kSilentAfter = 10s;
  // After the daemon's start, the appliers have this long to connect again.
  static constexpr Duration kReconnectWithin = 5s;
  // A program that runs tries to connect four times in this.
  static constexpr Duration kUsuallyBackWithin = 1s;
  static constexpr size_t kFailuresInARow = 5;
  // Long enough for monitoring to see it. The warning then ends without an operator.
  static constexpr Duration kWarnOfInterruptionFor = 10min;
  // A host that shuts down stops its programs just as an operator does. So a stop outlasts the
  // daemon only once it has lasted this long, or if the boot id or another program has outlasted
  // the daemon too. systemd ends a shutdown after 30 minutes.
  static constexpr Duration kStopIsLastingAfter = 1h;

  enum class Departure { kDied, kStopped, kLeftForGood };

  struct Greeting {
    uint64_t run = 0;        // differs between two processes
    Duration stuck_after{};  // zero: never
    // A new applier owes no result for the messages up to these.
    std::vector<std::pair<Source, Seq>> delivered;
    bool may_take_reserved_place = true;
    KeyFilter only{};
  };

  static size_t most_bytes(size_t sources);

  // Call it after the last replay(). Results of later messages than `delivered` are dropped: the
  // log has gone back, and those seqs may come to mean other messages.
  void start(const std::function<Seq(Source)>& delivered, Time now);

  // Call it after start(). The record may be old, or lost unless the node is new, under programs
  // that still run. Those come back one by one.
  void await_appliers(bool is_new_node) {
    may_lack_appliers_ = true;
    has_lost_record_ = appliers_.empty() && !is_new_node;
  }
  // While this holds, no verdict on a wait may rest on which appliers there are.
  bool may_lack_appliers() const { return may_lack_appliers_; }

  // Call it after start(). The id changes when the host or the container restarts, and is 0 if it
  // is unknown.
  void set_boot_id(uint64_t boot_id, Time now);

  // For the simulator, whose few orders would never fill kMaxResultBytes.
  void set_most_result_bytes(size_t bytes) { most_result_bytes_ = bytes; }

  // Call it at each turn of the event loop. An interruption is dated by the wall clock.
  void set_clock(Time now, WallTime wall_time);

  // Fails if that applier is connected already, or if there are too many.
  Result<> connect(const ApplierName& name, const Greeting& greeting, Time now);
  // These nine are for an applier that is connected.
  void report(const ApplierName& name, Report report, Time now);
  void note_skipped(const ApplierName& name, Source source, SkippedSeqs seqs);
  void note_passed(const ApplierName& name, Source source, PassedValues passed);
  // From now on only this process's marks say that it is past an order.
  void expect_order_marks(const ApplierName& name) { appliers_.at(name).gives_order_marks = true; }
  void note_passed_orders(const ApplierName& name, Source source, HeldOrdersNote held);
  // The applier counts as stuck until this is called with an empty phrase.
  void note_overdue(const ApplierName& name, std::string_view phrase);
  // On a new connection, a program says all that it knows before its first sign of life.
  void keep_alive(const ApplierName& name, Time now);
  void disconnect(const ApplierName& name, Departure departure, Time now);
  // An applier that had left on purpose has tried to come back and could not, so it is dead.
  void note_failed_start(const ApplierName& name, Time now);
  // That process lives, but may no longer report. Its appliers count as having left.
  void note_refused(uint64_t run);
  // Drops the appliers of this name that are not connected, with their results. False if none.
  bool forget(std::string_view name);

  // The worst of its topic's appliers' results, so an order succeeds only if it does in them all.
  // These two are in order_status.cc.
  NodeResult result_of(const Order& order) const;
  // Whether an answer on that topic may need the keys themselves.
  bool has_prefixes(const std::string& topic) const;
  // Whether an order that waits for that message may run. These six are in prerequisite.cc.
  WaitStatus wait_status_of(const AwaitedValue& value) const;
  WaitStatus wait_status_of(const Order& order) const;
  // The topic and the key of a message that has a result here, or is running.
  std::optional<Order> find_message(Source source, Seq seq) const;
  // The topic of a message of which only the seq is left, among the successes.
  std::optional<std::string> find_old_success(Source source, Seq seq) const;
  // The latest message with the same source, topic and key that has a result here.
  Seq last_with_key_of(const Order& message) const;
  // Whether a program may have read that order, and have yet to begin it.
  bool may_be_in_hand(Source source, Seq seq) const;
  // These two are as in LocalResults.
  std::vector<std::pair<Source, Seq>> finished_since(uint64_t& seen) const;
  std::vector<Seq> finished_among(Source source, const std::vector<Seq>& seqs) const;
  // All but those that have left on purpose.
  std::vector<ApplierStatus> status(Time now) const;

  uint64_t version() const override { return version_; }
  std::optional<Bytes> take_records() override;
  Bytes snapshot() const override;
  void replay(ByteSpan records) override;

 private:
  struct ResultId {
    Seq seq;
    KeyHash deleted_key;  // zero unless its report `covers_deletions`
    auto operator<=>(const ResultId&) const = default;
  };
  using MessageId = std::pair<Source, ResultId>;

  struct Finished {
    KeyHash key;
    NodeResult result;
    uint64_t arrival : 60 = 0;  // its number among the results of its history
    bool is_of_this_run : 1 = true;
    bool has_expired_since : 1 = false;  // This run has passed the message over.
    bool will_retry : 1 = false;
    // Each other applier had succeeded on the message, left its key out or stopped, and none has
    // failed on it since. That holds even when the node no longer knows the key or their filters.
    bool is_unanimous : 1 = false;
  };
  // What has become of a message, in one applier or on the whole node.
  struct OrderStatus {
    NodeResult result;
    // A result may yet come, or replace this one. If so, an order that waits for it goes on
    // waiting.
    bool is_pending = false;
    bool was_passed_over = false;          // It is forgotten, but no result was dropped for room.
    const ApplierName* stopped = nullptr;  // If it is set, only stopped appliers take the message.
  };
  struct Running {
    Time since;
    bool holds_up_others = true;
    KeyHash key{};
  };
  struct History {
    Seq joined_after;
    // The highest seq whose result has been dropped for room. A lower one may yet have to run.
    Seq forgotten;
    std::map<ResultId, Finished> results;
    SeqSet old_successes;  // among those that were dropped, for the orders that wait for them
    uint64_t arrivals = 0;
    // These two do not outlast the daemon, but for the `orders` of a program that has left.
    std::optional<PassedValues> passed;
    HeldOrdersNote orders;

    std::optional<NodeResult> implied_result(const Order& order) const;
    bool has_gone_back_from(ResultId id) const;
  };
  struct Applier {
    uint64_t run = 0;
    bool has_left = false;
    std::map<Source, History> histories;
    std::map<KeyHash, MessageId> failing;  // and to be tried again
    size_t result_bytes = 0;
    Incidents incidents;
    KeyFilter only;
    bool is_filter_known = false;  // The file of release 0.4.0 does not have it.

    // The rest does not outlast the daemon.
    bool is_connected = false;
    bool was_connected = false;
    bool has_greeted = false;  // This daemon has heard from the process that `run` names.
    bool has_spoken = false;   // It has said all that it knew when it connected.
    bool gives_order_marks = false;
    Time stop_is_lasting_at = Time::max();  // Until then the file does not say that it has left.
    // The boot id at a stop shortly before this daemon started, which may have been in a reboot.
    std::optional<uint64_t> stopped_in_boot;
    std::string overdue;
    Time heard_at;
    Duration stuck_after{};
    std::map<MessageId, Running> running;
    MessageId last_finished;
    bool has_unsaved_incidents = false;
    bool has_unsaved_filter = false;
    bool has_unsaved_marks = false;
    size_t failures_in_a_row = 0;
    uint64_t succeeded = 0;
    uint64_t failed = 0;

    // True only if it is certain. `key` is null if only its hash is known.
    bool leaves_out(KeyHash hash, const std::string* key) const;
    bool certainly_takes(KeyHash hash, const std::string* key) const;
    bool is_past(Source source, Seq seq) const;
    bool has_old_success(Source source, Seq seq) const;
    void note_run(uint64_t new_run);
    const Finished* find(MessageId message) const;
    std::optional<WaitStatus> wait_status_of(const AwaitedValue& value) const;
    std::optional<WaitStatus> wait_status_by_mark(const AwaitedValue& value) const;
    std::optional<OrderStatus> reported_status_of(const Order& order) const;
    OrderStatus inferred_status_of(const Order& order) const;
    std::pair<ApplierStatus::State, std::string> health(Time now, WallTime wall_time) const;
  };

  static MessageId id_of(const Report& report);
  static void write_applier(Bytes& out, const ApplierName& name, const Applier& applier,
                            uint64_t run);
  static void write_results(Bytes& out, const Applier& applier, bool of_this_run);
  Applier* replay_applier(Reader& in);
  void write_incidents(Bytes& out, const ApplierName& name, const Applier& applier) const;
  bool replay_incidents(Reader& in);
  void write_filter(Bytes& out, const ApplierName& name, const Applier& applier) const;
  bool replay_filter(Reader& in);
  static void write_marks(Bytes& out, const ApplierName& name, const Applier& applier);
  bool replay_marks(Reader& in);
  static void write_old_successes(Bytes& out, const ApplierName& name, const Applier& applier);
  bool replay_old_successes(Reader& in);
  void restore_stops(Time now);
  WallTime wall_time_at(Time now) const { return clock_zero_ + (now - Time()); }
  void note_applier(const ApplierName& name);
  void note_record(const Bytes& record);
  void note_running(Applier& applier, const Report& report, Time now) const;
  bool is_unanimous(const ApplierName& name, const Report& report) const;
  void put(Applier& applier, Report report);
  void note_dissent(MessageId message);
  void erase(Applier& applier, History& history, std::map<ResultId, Finished>::iterator result);
  void make_room_for_results();
  void make_room_for_old_successes();
  bool make_room_for_applier();
  std::optional<OrderStatus> status_of(const Order& order, const std::string* key,
                                       bool takes_old_successes = false) const;
  auto appliers_of(const std::string& topic) const {
    return std::ranges::subrange(appliers_.lower_bound({topic}),
                                 appliers_.lower_bound({topic + '\0'}));
  }

  std::map<ApplierName, Applier> appliers_;
  std::map<std::string, RunCounts> counts_by_topic_;  // of at most kMaxAppliers topics
  WallTime clock_zero_;                               // when the steady clock began
  bool may_lack_appliers_ = false;
  bool has_lost_record_ = false;
  std::optional<Time> first_turn_at_;
  uint64_t boot_id_ = 0;
  Time next_lasting_stop_at_ = Time::max();
  size_t most_result_bytes_ = kMaxResultBytes;
  uint64_t version_ = 0;
  std::deque<std::pair<Source, Seq>> latest_;  // of the final reports
  uint64_t final_reports_ = 0;
  std::optional<Bytes> records_ = Bytes();
  const Applier* last_written_ = nullptr;  // whose record is the last of its kind in `records_`
};

}  // namespace toruscast::results
