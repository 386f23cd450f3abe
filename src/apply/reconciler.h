// Hands the newest value of each key of one state topic to the operator's program.
#pragma once

#include <deque>

#include "apply/apply_plan.h"
#include "apply/due_keys.h"
#include "apply/held_keys.h"
#include "apply/owed_values.h"
#include "apply/trials.h"
#include "apply/value_prefetcher.h"
#include "base/time.h"
#include "client/state_keys.h"
#include "rollout/listing_dates.h"
#include "toruscast/results.h"
#include "wire/hash.h"
#include "wire/report_notes.h"

namespace toruscast::cli {

// It compares the node's state with what this process has handed over, and never reads the log.
// A gap or a restart of the daemon therefore needs no special case. It saves only the keys' names:
// the program's effects may not have survived since the last process, so each start hands over
// every key again.
class Reconciler {
 public:
  Reconciler(const ApplyOptions& options, ApplyPlan& plan, client::Reporter& reporter,
             Trials& trials, RevocationCheck& revocation_check, ValuePrefetcher& prefetcher,
             HeldKeys& held, CursorFile& cursor, std::string topic)
      : options_(options),
        plan_(plan),
        reporter_(reporter),
        trials_(trials),
        revocation_check_(revocation_check),
        prefetcher_(prefetcher),
        held_(held),
        cursor_(cursor),
        topic_(std::move(topic)) {}

  // After a new connection, since the daemon may have come back with another disk.
  void start_over();
  // The source's stream may be another one now, so all its keys are listed and handed over again.
  void start_over(Source source);
  // Asks the node which keys have changed: for the sources in `only`, or for all.
  void refresh(const std::optional<std::set<Source>>& only = std::nullopt);
  // An order may undo this key's value, which is handed over again once the source's orders end.
  void note_order(Source source, std::string_view key);

  // The log has a message of the source that changes this key.
  void note_message(Source source, Seq seq, std::string_view key);
  // The log lacks messages of the source, which may have changed any key.
  void note_gap(Source source);
  // The source's orders after this seq wait, since an earlier value has yet to be handed over.
  // The RevocationCheck must have been refreshed.
  Seq holds_orders_after(Source source) const;
  // Whether `apply` can read further in the log without running any order first.
  void set_reads_on(bool reads_on) { reads_on_ = reads_on; }

  // When the next key is due, or Time::max().
  Time due_at() const;
  // The value of the key whose turn it is, if there is one to hand over now.
  std::optional<client::Delivery> take_next();
  // The program has failed on that value, so it comes again.
  void note_failure(const client::Delivery& value, const Exit& exit, std::string_view reason);
  void note_success(const client::Delivery& value);
  // In place of those two, for a value on trial or one that the node has gone back to.
  void note_trial_run(const client::Delivery& value);
  bool owes_report() const { return !owes_report_.empty(); }
  // Call it while no value of the topic is running.
  void report_passed_deletions();
  // Tells the node how far the program has come with each source, and what it lacks of that.
  void report_passed_values();

 private:
  struct Rejection {
    client::Delivery value;  // without its data
    Exit exit;
  };
  struct Key {
    std::map<Source, Seq> newest;  // of each source that has published it
    // None of that source's earlier messages with this key is still to be applied. See lacks().
    std::map<Source, Seq> lacks_since;
    Duration backoff{};  // after the last failure, or zero if the key has changed since
    Index kept_from;     // of the value that was last chosen
    std::optional<Rejection> rejected;   // if the last run has failed
    std::optional<Rejection> contested;  // if its last turn has found rival values
    // Those whose newest message has come while this process watched, and after the last success.
    std::set<Source> with_news;
    bool is_deleted = false;  // and the program could not be told
    // These take effect only when a rival's value has taken the place of the deleted one.
    std::vector<client::Delivery> pending_deletions;
  };
  // Each source's newest message for one key.
  struct Fetched {
    std::vector<client::Delivery> values, expired, deletions;
    bool may_have_rival = false;  // that no listing has named yet
  };

  // A question about one source's changes.
  struct Listing {
    Source source;
    // It answers for the topic's earlier owners too, and for no message that is read meanwhile.
    std::map<Source, Seq> covered;
    Time asked_at;
    std::optional<Result<client::KeyChanges>> answer{};  // if that has come with the others'
  };

  // What the node says of a source's revocation.
  struct Revocation {
    std::string withheld;
    std::optional<Index> fence;
    bool has_successor = false;
    RevocationStep step;
    bool operator==(const Revocation&) const = default;
  };

  bool awaits_owner();
  // Whether the program may not hold the key's newest message.
  bool lacks(const Digest& slot) const;
  PassedValues passed_values(Source source, Seq listed) const;
  // The key's turn has ended without a run, and it has no further one to come.
  void set_aside(const Digest& slot, Source source);
  void note_revocation(const StreamDescription& stream);
  void ask_again(Source source);
  client::SlotQuestion question_of(const Digest& slot, Source source) const;
  ValuePrefetcher::Questions upcoming_questions() const;
  void note_no_answer(const Digest& slot, Source source);
  void stop_retrying(const Key& key, Source source);
  // Null unless the program has a value of the key that this source may have deleted.
  const HeldKeys::Key* find_held(const Digest& slot, Source source) const;
  HeldValue held_value(const Digest& slot, Source source) const;
  void list_changes(const std::vector<Source>& sources);
  void take_listing(Listing question);
  void note_keys_past_fence(Source source);
  void report_contest(const Digest& slot, const std::vector<client::Delivery>& values);
  void report_doubt(const client::Delivery& deletion);
  void list_rivals(Source of);
  void note_missing_keys(Source source, const std::vector<std::pair<Seq, Digest>>& all);
  void erase_if_idle(const Digest& slot);
  void note_record(const client::Delivery& record);
  void forget(Source source);
  std::optional<client::Delivery> begin_turn(const Digest& slot);
  void end_turn(bool is_still_owed);
  void drop_paid_debts();
  // Whether the source's values reach the program: through its own table, or its successor's.
  bool has_values(Source source) const;
  void note_change(const Digest& slot);
  void back_off(const Digest& slot, std::string_view reason);
  void report_waiting(const std::string& reason);
  void report_orphans(Source source);
  void hold(const client::Delivery& newest);
  void hold_if_unlisted(const Digest& slot, const client::Delivery& newest);
  std::optional<client::Delivery> sort_deletions(const Digest& slot, Fetched& fetched);
  KeyStanding standing_of(const Digest& slot, std::optional<client::Delivery> current) const;
  std::optional<client::Delivery> choose(const Digest& slot);
  std::optional<client::Delivery> choose_deletion(const Digest& slot, client::Delivery deletion);
  Fetched fetch(const Digest& slot);

  const ApplyOptions& options_;
  ApplyPlan& plan_;
  client::Reporter& reporter_;
  Trials& trials_;
  RevocationCheck& revocation_check_;
  ValuePrefetcher& prefetcher_;
  HeldKeys& held_;
  CursorFile& cursor_;
  const std::string topic_;
  std::map<Digest, Key> keys_;  // by slot
  DueKeys queue_;
  std::set<Digest> expired_;  // at their last turn, and no source had another value
  // The keys that were set aside, with their newest seqs. Each stays until its next turn.
  std::map<Source, std::map<Digest, Seq>> set_aside_;
  Time count_passed_at_;  // while the queue is long
  std::map<Source, OwedValues> owed_;
  std::set<Source> accounted_;  // `owed_` has every change of theirs that the program has not had
  std::optional<Digest> turn_;  // the key that is being fetched or run
  std::map<Source, std::set<Digest>> overwritten_;  // slots, by the source of the order
  // For each source that keeps the topic, the seq up to which its keys are in `keys_`. It is empty
  // until the node has answered for that source on this connection.
  std::map<Source, std::optional<Seq>> listed_;
  std::map<Source, Seq> forgotten_;  // of the last listing that is known to have missed no deletion
  std::set<Source> owes_report_;     // on the deletions up to that seq, which were in no listing
  std::map<Source, rollout::ListingDates> dates_;
  std::map<Source, Index> noted_fences_;  // `held_` has been told which keys have outlasted these
  // Nothing is handed over until every source has been listed once, because any of them may have
  // published the same key. What is known of that outlasts a restart of the daemon.
  bool knows_every_source_ = false;
  bool reads_on_ = true;
  // A value has had its turn while last orders on the topic may have lain unread.
  bool has_gone_first_ = false;
  std::map<Source, Revocation> revocations_;
  // The slots that were listed or are held, and for which the node had neither value nor deletion.
  std::map<Source, std::deque<Digest>> unanswered_;
  // The highest seqs that have ever been listed. It is empty until every source has been, once.
  std::optional<std::map<Source, Seq>> heard_;
  std::set<Source> unready_;                 // at the last refresh
  std::map<std::string, Time> quiet_until_;  // for each reason to wait that has been reported
};

}  // namespace toruscast::cli
