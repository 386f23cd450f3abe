#include "apply/trials.h"

#include <sysexits.h>

#include "apply/cursor_file.h"
#include "client/env.h"
#include "client/versioned_key.h"
#include "command/node_status.h"
#include "command/output.h"
#include "state/value.h"
#include "toruscast/approvals.h"
#include "wire/reserved_keys.h"
#include "wire/targets.h"

namespace toruscast::cli {
namespace {

using client::Delivery;
using State = rollout::Participant::State;

// While going back waits for another run to end.
constexpr Duration kLookAgainAfter = 100ms;

Digest slot_of(const client::Message& message) {
  return state::slot_of(message.topic, message.key);
}

Digest content_of_value(const client::VersionedKey::Unopened& found) {
  return found.blob.size > 0 ? found.blob.sha256 : sha256(as_bytes(found.value.message.data));
}

// A key that had no value goes back to having none, if the program can be told so. So does one
// whose value has expired while `apply` could not go back, since the value on trial must not stay.
Delivery way_back(const Undo& undo, const ApplyOptions& options) {
  Delivery earlier = has_expired(undo.earlier) ? undo.no_value() : undo.earlier;
  if (earlier.seq == 0 && options.deletions) earlier.kind = Delivery::kDeleted;
  return earlier;
}

}  // namespace

Trials::Trials(const ApplyOptions& options, std::filesystem::path cursor,
               client::Reporter& reporter, HeldKeys& held)
    : options_(options), cursor_(std::move(cursor)), reporter_(reporter), held_(held) {
  for (Undo& undo : load_undos(cursor_)) {
    Key& key = find_or_add(undo.earlier.message.topic, undo.earlier.message.key);
    key.participant =
        rollout::Participant::after_restart(Source(undo.earlier.source), undo.trial, now());
    if (undo.is_done) key.participant.on_exit(/*has_succeeded=*/true, now());
    key.undo = std::move(undo);
    report_failure(key, "apply has been restarted during the trial");
  }
}

Time Trials::now() { return client::env().boot_time(); }

Trials::Key& Trials::find_or_add(const std::string& topic, std::string_view key) {
  Key fresh{{topic, std::string(key)}, state::slot_of(topic, record_key(key))};
  fresh.last_failure = {EX_TEMPFAIL, "this node no longer holds the value"};
  return keys_.try_emplace(state::slot_of(topic, key), std::move(fresh)).first->second;
}

client::VersionedKey Trials::stored(const Key& key, Source source) const {
  return {options_.socket, key.name.topic, key.name.key, source};
}

bool Trials::awaits_record(const Digest& record_slot) const {
  return std::ranges::any_of(keys_, [&](const auto& each) {
    return each.second.undo && each.second.record_slot == record_slot;
  });
}

bool Trials::is_target(const rollout::Trial& trial) {
  if (trial.targets.empty()) return false;
  if (!node_) {
    const NodeStatus status(options_.socket);
    node_ = {status.self, status.json.at("epoch")};
  }
  return addressee(as_bytes(trial.targets), node_->epoch, node_->id) == Addressee::kThisNode;
}

std::optional<Digest> Trials::note_record(const Delivery& record, Index kept_from, Index fence,
                                          const rollout::ListingDates& dates) {
  const std::optional<rollout::Record> decoded = rollout::Record::decode(record.message.data);
  if (!decoded) return std::nullopt;
  const rollout::Trial& trial = decoded->trial;
  rollout::Offer offer{Source(record.source), Seq(record.seq), trial, is_target(trial),
                       dates.settled_after(trial.anchor)};
  Key& key = find_or_add(record.message.topic, users_key(record.message.key));
  // A value is published before the record says that it is kept.
  if (trial.phase == rollout::Trial::kKept && key.participant.is_on_trial() &&
      stored(key, offer.source).stat().seq == key.start->value)
    offer.trial.phase = rollout::Trial::kWithdrawn;
  key.participant.on_record(std::move(offer), now());
  if (key.participant.offer().source.value == record.source) {
    key.fence = fence;
    const Seq earliest = key.start ? key.start->copy : Seq();
    key.kept_as = {std::max(earliest, std::min(decoded->kept_as(), Seq(record.seq))), kept_from};
  }
  const bool needs_turn = key.participant.wants_to_try(now());
  const Digest slot = slot_of(key.name);
  tidy_up();
  return needs_turn ? std::optional(slot) : std::nullopt;
}

void Trials::withdraw(Key& key) {
  rollout::Offer offer = key.participant.offer();
  if (!offer.trial.is_open()) return;
  offer.trial.phase = rollout::Trial::kWithdrawn;
  key.participant.on_record(std::move(offer), now());
}

void Trials::note_owner(const std::string& topic, Source owner) {
  for (auto& [slot, key] : keys_) {
    if (key.name.topic == topic && key.participant.offer().source != owner) withdraw(key);
  }
  tidy_up();
}

bool Trials::may_give_up_way_back(const Key& key) {
  return key.undo && key.undo->earlier.seq > 0 && !key.undo->is_approved.value;
}

void Trials::give_up_way_back(Key& key) {
  // The trial may be from before the topic needed approvals, or from an earlier release.
  key.undo->is_approved.value = client::needs_approvals(options_.socket, key.name.topic);
  if (key.undo->is_approved.value) return;
  warn(fmt::format("{}:{} is withheld or dropped, so the trial of {} {} would go back to no value",
                   key.undo->earlier.source, key.undo->earlier.seq, key.name.topic,
                   printable(key.name.key)));
  key.undo->earlier = key.undo->no_value();
  if (const Result<> saved = save_undo(cursor_, *key.undo); !saved) warn(saved.error());
}

void Trials::note_plan(const std::string& topic, const ApplyPlan& plan) {
  for (auto& [slot, key] : keys_) {
    if (key.name.topic != topic) continue;
    const rollout::Offer& offer = key.participant.offer();
    const bool is_revoked = plan.revocation(offer.source) != RevocationStep{key.fence};
    if (is_revoked) key.participant.decline();
    const HeldValue record{offer.record, key.kept_as.kept_from};
    if (offer.record > Seq() &&
        (is_revoked || plan.is_void(topic, offer.source, record, key.fence)))
      withdraw(key);
    if (!may_give_up_way_back(key)) continue;
    const Source source(key.undo->earlier.source);
    HeldValue value{Seq(key.undo->earlier.seq)};
    const HeldKeys::Key* accepted = held_.accepted(slot);
    if (accepted && accepted->source == source && accepted->value.seq == value.seq)
      value = accepted->value;
    if (plan.is_void(topic, source, value, key.undo->fence.value)) give_up_way_back(key);
  }
  tidy_up();
}

void Trials::note_fence(const std::string& topic, Source source, const ApplyPlan& plan,
                        const std::string& verdict) {
  for (auto& [slot, key] : keys_) {
    if (key.name.topic != topic || !may_give_up_way_back(key) ||
        key.undo->earlier.source != source.value || key.outlasted_verdict == verdict)
      continue;
    // A successor's value is good even if the node no longer has it.
    if (!plan.may_be_withheld(source, Seq(key.undo->earlier.seq))) continue;
    if (!client::find_version(stored(key, source), Seq(key.undo->earlier.seq), kFetchPatience))
      give_up_way_back(key);
    key.outlasted_verdict = verdict;
  }
}

std::optional<Delivery> Trials::choose(const Digest& slot, const KeyStanding& standing,
                                       const std::map<Source, Seq>& newest) {
  std::optional<Delivery> value = standing.has_expired ? std::nullopt : standing.current;
  const auto found = keys_.find(slot);
  if (found == keys_.end()) return value;
  Key& key = found->second;
  rollout::Participant& participant = key.participant;
  const rollout::Offer& offer = participant.offer();
  const bool has_changed =
      newest.contains(offer.source) && newest.at(offer.source) > offer.trial.base;
  // A rollout of a deleted key has the base 0, and may mend a deletion that the program rejects.
  const bool is_base = offer.trial.base == Seq() && standing.is_rejected &&
                       standing.current->kind == Delivery::kDeleted;
  if ((!has_changed || is_base) && !has_changed_since_start(key, standing)) {
    if (participant.wants_to_try(now())) {
      if (has_yet_to_run(slot, standing)) return value;
      if (std::optional<Delivery> candidate = begin_trial(key, standing)) return candidate;
    }
    return participant.state() == State::kHolding ? std::nullopt : std::move(value);
  }
  // It would ask for another turn after each run. Only a deletion may still make way for a trial.
  if (value && value->kind != Delivery::kDeleted && participant.wants_to_try(now()))
    participant.decline();
  if (!value || !participant.on_new_value(is_value_on_trial(key, *value) ? value->message.id : ""))
    return value;
  held_.accept(
      {key.name.topic, key.name.key, Source(value->source), {Seq(value->seq), standing.kept_from}});
  tidy_up();
  // With --count, the run of a trial has not counted, since to exit would have ended the trial.
  if (options_.count != UINT64_MAX) return value;
  reporter_.finished(*value, 0);
  return std::nullopt;
}

bool Trials::has_changed_since_start(const Key& key, const KeyStanding& standing) {
  if (!key.start || key.start->trial_id != key.participant.offer().trial.id || !standing.current)
    return false;
  const auto [source, seq] = key.start->message;
  // The node may have forgotten a deletion's seq.
  if (standing.current->kind == Delivery::kDeleted && key.start->value > Seq()) return true;
  return standing.current->source != source.value || standing.current->seq > seq.value;
}

// Anybody who may publish can give any value the trial's publish id.
bool Trials::is_value_on_trial(const Key& key, const Delivery& value) const {
  if (!key.start) return false;
  if (!value.message.file) return sha256(as_bytes(value.message.data)) == key.start->content;
  const auto found = stored(key, Source(value.source)).look_up();
  return found && found->value.seq == value.seq && content_of_value(*found) == key.start->content;
}

// A value is no way back until the program has accepted it, so a new one is run before a trial.
bool Trials::has_yet_to_run(const Digest& slot, const KeyStanding& standing) const {
  if (!standing.current || standing.has_expired || standing.is_rejected) return false;
  const HeldKeys::Key* accepted = held_.accepted(slot);
  return !accepted || accepted->source.value != standing.current->source ||
         accepted->value.seq.value != standing.current->seq;
}

std::optional<Delivery> Trials::begin_trial(Key& key, const KeyStanding& standing) {
  const rollout::Offer& offer = key.participant.offer();
  const client::VersionedKey versions = stored(key, offer.source);
  std::optional<client::VersionedKey::Unopened> copy = versions.look_up_copy(offer.trial.value);
  if (!copy) {  // it has been withdrawn, or lacks approvals
    key.participant.decline();
    return std::nullopt;
  }
  Start start{
      offer.trial.id, content_of_value(*copy), offer.trial.value.seq, {offer.source, Seq()}};
  if (const std::optional<Delivery>& current = standing.current) {
    start.message = {Source(current->source), Seq(current->seq)};
    if (current->kind != Delivery::kDeleted) start.value = Seq(current->seq);
  }
  Delivery candidate = versions.open(std::move(*copy), kFetchPatience);
  candidate.message.key = key.name.key;

  const auto earlier = find_way_back(versions, held_, standing);
  Undo undo{offer.trial,
            earlier.value_or(std::nullopt)
                .value_or(Delivery{
                    .source = offer.source.value, .message = key.name, .kind = Delivery::kState})};
  undo.fence.value = key.fence;
  undo.is_approved.value = client::needs_approvals(options_.socket, key.name.topic);
  const Result<> saved = earlier ? save_undo(cursor_, undo) : fail("{}", earlier.error());
  if (!saved) {
    key.participant.decline();
    report_failure(key, "it is not tried, for there would be no way back: " + saved.error());
    return std::nullopt;
  }
  key.undo = std::move(undo);
  if (!key.participant.wants_to_try(now())) return std::nullopt;  // all this may have taken long
  if (!*earlier) held_.note_no_value(slot_of(key.name));
  key.start = start;
  key.participant.begin_trial();
  return candidate;
}

bool Trials::wants_to_try(const Digest& slot) const {
  return keys_.contains(slot) && keys_.at(slot).participant.wants_to_try(now());
}

bool Trials::is_on_trial(const Delivery& value) const {
  if (keys_.empty() || value.kind != Delivery::kState) return false;
  const auto found = keys_.find(slot_of(value.message));
  return found != keys_.end() && found->second.participant.state() == State::kTrying;
}

std::optional<Delivery> Trials::take_overdue(const RunQueue& queue) {
  for (auto& [slot, key] : keys_) {
    rollout::Participant& participant = key.participant;
    if (now() >= participant.lease_end() && participant.give_up(now()))
      report_failure(key, "this node was not told in time to keep the value");
    if (key.undo && time_to_go_back(key.undo->earlier) <= 0s && participant.give_up(now()))
      report_failure(key, "the value to go back to is about to expire");
    bool is_running = false;
    bool has_to_queue = false;
    for (const auto& run : queue.running()) {
      const client::Message& its = run->delivery.message;
      const bool is_own =
          !run->is_order() && its.topic == key.name.topic && its.key == key.name.key;
      if (is_own && participant.must_kill_run()) run->handler->kill();
      is_running |= is_own;
      has_to_queue |= run->is_serial;
    }
    if (participant.state() != State::kMustRevert || is_running) continue;
    if (now() < participant.revert_at() + (has_to_queue ? rollout::kRevertPatience : 0s)) continue;
    participant.begin_revert();
    // The node's own file has not been checked since the trial began, so it is the second choice.
    if (key.undo->earlier.message.file) key.undo = load_undo(cursor_, key.name).value_or(*key.undo);
    Delivery earlier = way_back(*key.undo, options_);
    if (earlier.seq == 0) held_.note_no_value(slot);
    return earlier;
  }
  return std::nullopt;
}

Duration Trials::time_left() const {
  Duration left = 24h;
  for (const auto& [slot, key] : keys_) {
    Time due = std::min(key.participant.lease_end(), key.participant.revert_at());
    if (key.participant.is_on_trial())
      due = std::min(due, now() + time_to_go_back(key.undo->earlier));
    left = std::min(left, std::max(due, now() + kLookAgainAfter) - now());
  }
  return left;
}

bool Trials::finish(const Delivery& value, const Exit& exit) {
  const auto found = keys_.empty() ? keys_.end() : keys_.find(slot_of(value.message));
  if (found == keys_.end()) return false;
  Key& key = found->second;
  const State state = key.participant.state();
  const bool was_killed = key.participant.must_kill_run();
  key.participant.on_exit(exit.code == 0, now());
  if (was_killed) {
    reporter_.finished(value, EX_TEMPFAIL, "it had not ended when the trial did, and was killed");
  } else if (state == State::kTrying) {
    reporter_.finished(value, exit.code, exit.error);
  } else if (state == State::kReverting) {
    reporter_.finished(value, exit.code, exit.error, /*will_retry=*/exit.code != 0);
  }
  if (exit.code != 0) key.last_failure = exit;
  tidy_up();
  return state == State::kTrying || state == State::kReverting;
}

void Trials::wind_down() {
  for (auto& [slot, key] : keys_) {
    if (key.participant.give_up(now()))
      report_failure(key, "apply has been stopped during the trial");
    key.participant.decline();
  }
}

bool Trials::is_at_rest() const {
  return std::ranges::all_of(keys_,
                             [](const auto& each) { return each.second.participant.is_at_rest(); });
}

void Trials::report_failure(Key& key, const std::string& reason) {
  key.last_failure = {EX_TEMPFAIL, reason};
  const rollout::Offer& offer = key.participant.offer();
  warn(fmt::format("the trial of {}:{}, {} {}, ends here: {}", offer.source, offer.trial.value.seq,
                   key.name.topic, printable(key.name.key), reason));
  reporter_.finished(
      {.source = offer.source.value, .seq = offer.trial.value.seq.value, .message = key.name},
      EX_TEMPFAIL, reason);
}

void Trials::retire_undo(Key& key) {
  const rollout::Trial& trial = key.participant.offer().trial;
  const bool is_open = trial.is_open() && trial.id == key.undo->trial.id;
  if (is_open && key.undo->is_done) return;
  key.undo = is_open ? std::optional(key.undo->as_done()) : std::nullopt;
  const Result<> stored = is_open ? save_undo(cursor_, *key.undo) : remove_undo(cursor_, key.name);
  if (!stored) warn(stored.error());
}

void Trials::tidy_up() {
  for (auto& [slot, key] : keys_) {
    // The key may have another value by its turn, so this cannot wait for that.
    if (key.participant.take_keep())
      held_.accept({key.name.topic, key.name.key, key.participant.offer().source, key.kept_as});
    if (key.undo && key.participant.state() == State::kIdle) retire_undo(key);
    const std::optional<rollout::Participant::Answer> answer = key.participant.take_answer();
    if (!answer) continue;
    const Exit exit = answer->is_success ? Exit() : key.last_failure;
    reporter_.finished({.source = key.participant.offer().source.value,
                        .seq = answer->record.value,
                        .message = {key.name.topic, record_key(key.name.key)}},
                       exit.code, exit.error);
  }
  std::erase_if(keys_, [](const auto& each) { return each.second.participant.is_finished(); });
}

void revert_leftover_trials(const ApplyOptions& options) {
  const std::filesystem::path cursor = std::filesystem::absolute(options.cursor);
  if (load_undos(cursor).empty()) return;
  const Result<Fd> lock = lock_cursor(cursor);
  if (!lock) return;  // they are those of another `apply`
  for (const Undo& undo : load_undos(cursor)) {
    if (undo.is_done) continue;
    const client::Message& message = undo.earlier.message;
    const Result<Exit> exit = Handler::start(options.command, way_back(undo, options), lock->get())
                                  .and_then(&Handler::finish);
    const bool is_back = exit && exit->code == 0 && save_undo(cursor, undo.as_done());
    warn(fmt::format("{} from the trial of {} {}", is_back ? "went back" : "cannot go back",
                     message.topic, printable(message.key)));
  }
}

}  // namespace toruscast::cli
