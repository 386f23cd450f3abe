// The part that `toruscast apply` takes in rollouts. It does the I/O for each key's Participant.
//
// A rollout's record needs no approvals, so it may begin and end a trial, but never decides what
// the program holds afterwards. That is the node's value, or else the one that the program had
// before.
#pragma once

#include "apply/apply.h"
#include "apply/apply_plan.h"
#include "apply/run_queue.h"
#include "apply/undo_file.h"
#include "apply/way_back.h"
#include "rollout/listing_dates.h"
#include "rollout/participant.h"
#include "wire/hash.h"

namespace toruscast::cli {

class Trials {
 public:
  // It takes over what an earlier `apply` with this cursor has left in force.
  Trials(const ApplyOptions& options, std::filesystem::path cursor, client::Reporter& reporter,
         HeldKeys& held);

  // Leases run on this clock, which also counts the time that the host has been suspended.
  static Time now();

  // For the Reconciler. A slot is that of the user's key. These throw if the node does not answer.

  void note_new_daemon() { node_.reset(); }
  // Whether that is the slot of a record that must be read as soon as it changes.
  bool awaits_record(const Digest& record_slot) const;
  // Returns the key's slot if it needs a turn, to try a value.
  std::optional<Digest> note_record(const client::Delivery& record, Index kept_from, Index fence,
                                    const rollout::ListingDates& dates);
  // For a topic that has standbys. The trials of its earlier owners are over.
  void note_owner(const std::string& topic, Source owner);
  // Ends each trial whose controller has been revoked or has lost the topic, however long its
  // lease. Gives up each way back that the plan shows to be void.
  void note_plan(const std::string& topic, const ApplyPlan& plan);
  // For a source whose fence is in force. A way back that the node now withholds is given up. Each
  // is looked up again only when `verdict`, which describes the revocation, has changed.
  void note_fence(const std::string& topic, Source source, const ApplyPlan& plan,
                  const std::string& verdict);
  // What to hand over at the key's turn. `newest` is the seq of each source's last message with
  // that key.
  std::optional<client::Delivery> choose(const Digest& slot, const KeyStanding& standing,
                                         const std::map<Source, Seq>& newest);

  // For the event loop. None of these needs the daemon.

  bool wants_to_try(const Digest& slot) const;
  bool is_on_trial(const client::Delivery& value) const;
  // Ends the trials whose lease has run out, and kills the runs of those that are over. Returns an
  // earlier value that must be handed over now, if there is one.
  std::optional<client::Delivery> take_overdue(const RunQueue& queue);
  // When take_overdue() must be called again.
  Duration time_left() const;
  // For every run of a value. True if it was a trial's or an earlier value's, and has been
  // reported.
  bool finish(const client::Delivery& value, const Exit& exit);
  // Nobody would end a trial after `apply` has exited, so it goes back first.
  void wind_down();
  bool is_at_rest() const;

 private:
  // What this process has itself seen at the start of a trial.
  struct Start {
    uint64_t trial_id = 0;
    Digest content{};     // of the value on trial
    Seq copy;             // the seq of that value
    MessageName message;  // the key's value or deletion, with the seq 0 if it had neither
    Seq value;            // the same, but 0 for a deletion too
  };
  struct Key {
    client::Message name;  // only the topic and the key
    Digest record_slot{};
    rollout::Participant participant;
    std::optional<Undo> undo;    // as on the disk
    std::optional<Start> start;  // of the last trial
    HeldValue kept_as;           // what the value on trial has become, once the record says so
    Index fence;                 // the source's latest when its record was read
    Exit last_failure;
    std::string outlasted_verdict;  // the last under which the node still gave the way back
  };
  struct NodeInEpoch {
    NodeId id;
    uint64_t epoch = 0;
  };

  Key& find_or_add(const std::string& topic, std::string_view key);
  client::VersionedKey stored(const Key& key, Source source) const;
  static bool has_changed_since_start(const Key& key, const KeyStanding& standing);
  bool is_value_on_trial(const Key& key, const client::Delivery& value) const;
  bool has_yet_to_run(const Digest& slot, const KeyStanding& standing) const;
  bool is_target(const rollout::Trial& trial);
  std::optional<client::Delivery> begin_trial(Key& key, const KeyStanding& standing);
  void report_failure(Key& key, const std::string& reason);
  static void withdraw(Key& key);
  static bool may_give_up_way_back(const Key& key);
  void give_up_way_back(Key& key);
  void retire_undo(Key& key);
  void tidy_up();

  const ApplyOptions& options_;
  const std::filesystem::path cursor_;
  client::Reporter& reporter_;
  HeldKeys& held_;
  std::map<Digest, Key> keys_;  // by slot: those with an open record, or something to undo
  std::optional<NodeInEpoch> node_;
};

// For an `apply` that cannot run, as when a value on trial keeps the daemon from starting.
void revert_leftover_trials(const ApplyOptions& options);

}  // namespace toruscast::cli
