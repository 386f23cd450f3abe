#include "apply/reconciler.h"

#include <fmt/ranges.h>
#include <sysexits.h>

#include "apply/handler.h"
#include "client/env.h"
#include "client/state_keys.h"
#include "command/output.h"
#include "state/value.h"
#include "wire/reserved_keys.h"

namespace toruscast::cli {
namespace {

using client::Delivery;

constexpr Duration kFirstRetry = 1s;
constexpr Duration kSlowestRetry = 60s;

}  // namespace

void Reconciler::start_over() {
  for (auto& [source, seq] : listed_) seq.reset();
  prefetcher_.forget_all();
  trials_.note_new_daemon();
}

void Reconciler::start_over(Source source) {
  forget(source);
  owed_.erase(source);
  accounted_.erase(source);
  knows_every_source_ = false;
}

void Reconciler::refresh(const std::optional<std::set<Source>>& only) {
  for (const auto& [source, seq] : std::map(listed_)) {
    if (!plan_.knows(source)) forget(source);
  }
  unready_.clear();
  prefetcher_.drop_old_answers();
  std::erase_if(owed_, [this](const auto& each) { return !has_values(each.first); });
  std::erase_if(accounted_, [this](Source source) { return !has_values(source); });
  if (awaits_owner()) return;
  std::vector<Source> to_list;
  for (const StreamDescription& stream : plan_.streams()) {
    if (!stream.is_ready) unready_.insert(stream.source);
    note_revocation(stream);
    if (!plan_.takes_state(stream, topic_)) continue;
    if (!only && stream.is_ready) ask_again(stream.source);
    if (!only || only->contains(stream.source)) to_list.push_back(stream.source);
  }
  list_changes(to_list);
  bool all_listed = true;
  for (const StreamDescription& stream : plan_.streams()) {
    const Source source = stream.source;
    if (plan_.takes_state(stream, topic_)) {
      if (stream.is_ready) note_keys_past_fence(source);
      all_listed &= listed_[source].has_value();
    } else if (plan_.is_undecided(stream, topic_)) {
      all_listed &= options_.source.value_or(source.value) != source.value;
    } else if (listed_.contains(source)) {
      for (const auto& [slot, key] : keys_) stop_retrying(key, source);
      forget(source);
    }
    if (plan_.sends_orders(stream, topic_)) continue;
    for (const Digest& slot : std::exchange(overwritten_[source], {})) note_change(slot);
  }
  knows_every_source_ |= all_listed;
  if (knows_every_source_ && !heard_) heard_.emplace();
  for (const auto& [source, seq] : listed_) {
    if (heard_ && seq) (*heard_)[source] = std::max((*heard_)[source], *seq);
  }
}

// Each step of a revocation changes what the node serves under old seqs, so all is listed again.
void Reconciler::note_revocation(const StreamDescription& stream) {
  const std::optional<Index> fence = plan_.fence(stream.source, topic_);
  const Revocation now{plan_.role(stream, topic_).withheld, fence,
                       fence && stream.newest.index > *fence, plan_.revocation(stream.source)};
  const Revocation before = std::exchange(revocations_[stream.source], now);
  if (now.withheld != before.withheld && !now.withheld.empty()) warn(now.withheld);
  if (now != before) note_gap(stream.source);
  // Until the fence all values are withheld, and a good one must not be taken from a canary.
  if (!fence || !stream.is_ready || stream.newest.index < *fence) return;
  try {
    trials_.note_fence(topic_, stream.source, plan_, fmt::format("{} {}", *fence, now.withheld));
  } catch (const client::Error& error) {
    report_waiting(error.what());
  }
}

// Some of those steps show only in the answers. They concern many keys at once, so one will do.
void Reconciler::ask_again(Source source) try {
  std::deque<Digest>& slots = unanswered_[source];
  if (slots.empty()) return;
  slots.push_back(slots.front());
  slots.pop_front();
  if (client::get_slot(options_.socket, question_of(slots.back(), source)).value)
    listed_[source].reset();
} catch (const client::Error&) {
  return;  // The listing reports why the node does not answer.
}

bool Reconciler::awaits_owner() {
  const TopicOwner* owner = plan_.owner(topic_);
  if (!owner) return false;
  if (!owner->obstacle.empty()) {
    report_waiting(owner->obstacle);
  } else if (options_.source.value_or(owner->source.value) != owner->source.value) {
    report_waiting(fmt::format("source {} owns it; run `apply` without --source", owner->source));
  } else {
    trials_.note_owner(topic_, owner->source);
    return false;
  }
  knows_every_source_ = false;
  return true;
}

// The owner also answers for the keys of the earlier owners.
const HeldKeys::Key* Reconciler::find_held(const Digest& slot, Source source) const {
  const auto found = held_.by_slot().find(slot);
  if (found == held_.by_slot().end()) return nullptr;
  const HeldKeys::Key& held = found->second;
  return held.source == source || plan_.owner(topic_) ? &held : nullptr;
}

// What lets the node infer a deletion that it no longer knows of.
HeldValue Reconciler::held_value(const Digest& slot, Source source) const {
  const HeldKeys::Key* held = find_held(slot, source);
  if (!held) return {};
  // An owner answers for the values of its own earlier terms as it does for those of other owners.
  const TopicOwner* owner = plan_.owner(topic_);
  const bool is_own = held->source == source;
  if (is_own && (!owner || held->value.seq > owner->copied_after)) return held->value;
  if (!plan_.is_inherited(topic_, held->source, held->value))
    return is_own ? held->value : HeldValue();
  return {Seq(), plan_.role(plan_.stream(source), topic_).kept_from};
}

void Reconciler::note_order(Source source, std::string_view key) {
  if (keys_.empty()) return;
  const bool is_last = !plan_.knows(source) || !plan_.sends_orders(plan_.stream(source), topic_);
  // The state is to have the last word, whatever the order's key.
  if (is_last && std::exchange(has_gone_first_, false)) {
    for (const auto& [slot, each] : keys_) note_change(slot);
  }
  const Digest slot = state::slot_of(topic_, key);
  if (!keys_.contains(slot)) return;
  if (!is_last) {
    overwritten_[source].insert(slot);
  } else {
    note_change(slot);
  }
}

void Reconciler::note_message(Source source, Seq seq, std::string_view key) {
  plan_.note_value(source, topic_, seq);
  const Digest slot = state::slot_of(topic_, key);
  owed_[source].add(slot, seq);
  prefetcher_.forget(slot);
  drop_paid_debts();  // A new subscription repeats messages that were listed long ago.
}

bool Reconciler::has_values(Source source) const {
  if (!plan_.knows(source)) return false;
  const StreamDescription& stream = plan_.stream(source);
  if (plan_.takes_state(stream, topic_)) return true;
  const TopicOwner* owner = plan_.owner(topic_);
  if (!owner) return false;
  if (!owner->obstacle.empty()) {
    return plan_.role(stream, topic_).kind == TopicRole::kState &&
           !plan_.has_never_owned(topic_, source);
  }
  return plan_.knows(owner->source) && plan_.takes_state(plan_.stream(owner->source), topic_) &&
         std::ranges::count(owner->inherits_after, source, &std::pair<Source, Seq>::first) > 0;
}

void Reconciler::note_gap(Source source) {
  if (listed_.contains(source)) listed_.at(source).reset();
  prefetcher_.forget_all();
  accounted_.erase(source);
}

Seq Reconciler::holds_orders_after(Source source) const {
  if (!plan_.knows(source)) return OwedValues::kNone;
  // The topic's state then waits for orders itself.
  // planted: a-revocation-frees-orders-from-values
  if (plan_.has_last_orders(topic_) && plan_.has_last_order_in_hand(topic_))
    return OwedValues::kNone;
  // Until a fence the node gives no value, although it may give good ones afterwards.
  const RevocationStep step = revocation_check_.step(source);
  const RevocationStep noted =
      revocations_.contains(source) ? revocations_.at(source).step : RevocationStep();
  const bool is_accounted = accounted_.contains(source) && step == noted && !step.awaits_fence;
  if (!is_accounted && has_values(source)) return {};
  return owed_.contains(source) ? owed_.at(source).first() : OwedValues::kNone;
}

// A value that the program or a rival has refused has had its turn, like an order that has failed.
void Reconciler::drop_paid_debts() {
  const auto awaits_turn = [this](const Digest& slot) {
    const auto key = keys_.find(slot);
    return slot == turn_ || (key != keys_.end() && queue_.contains(slot) &&
                             (key->second.backoff == 0s || options_.stop_on_failure));
  };
  for (auto& [source, owed] : owed_) owed.drop_unless(awaits_turn);
}

void Reconciler::list_changes(const std::vector<Source>& sources) {
  if (sources.empty()) return;
  std::map<Source, Seq> of_owners;
  for (const StreamDescription& stream : plan_.streams()) {
    if (plan_.owner(topic_) && has_values(stream.source))
      of_owners[stream.source] = owed_[stream.source].newest();
  }
  std::vector<Listing> questions;
  std::vector<std::pair<Source, Seq>> after;
  for (const Source source : sources) {
    questions.push_back({source, of_owners, Trials::now()});
    questions.back().covered[source] = owed_[source].newest();
    after.emplace_back(source, listed_[source].value_or(Seq()));
  }
  auto answers = client::try_list_keys(options_.socket, topic_, after, options_.only);
  for (size_t i = 0; i < questions.size(); ++i) {
    questions[i].answer = std::move(answers[i]);
    take_listing(std::move(questions[i]));
  }
}

void Reconciler::take_listing(Listing question) try {
  auto& [source, covered, asked_at, answer] = question;
  if (answer && !*answer) return report_waiting(answer->error());
  std::optional<Seq>& listed = listed_[source];
  const bool is_first_listing = !listed;
  auto listing = answer ? **std::move(answer)
                        : client::list_keys(options_.socket, topic_, source, listed.value_or(Seq()),
                                            options_.only);
  const bool has_missed_deletions =
      listed && listing.forgotten > std::max(*listed, forgotten_[source]);
  if (has_missed_deletions)
    listing = client::list_keys(options_.socket, topic_, source, Seq(), options_.only);
  revocation_check_.outdate();
  const auto& changes = listing.keys;
  if (!listed || has_missed_deletions) note_missing_keys(source, changes);
  forgotten_[source] = listing.forgotten;
  const Seq listed_before = listed.value_or(Seq());
  listed = changes.empty() ? std::max(listed.value_or(Seq()), listing.last) : listing.last;
  dates_[source].note(*listed, asked_at);
  std::vector<Digest> records;
  for (const auto& [seq, slot] : changes) {
    Seq& newest = keys_[slot].newest[source];
    if (seq <= newest) continue;
    // The subscription has not told of every change, and the listing names only the last.
    for (const auto& [each, until] : covered) {
      if (is_first_listing) owed_[each].add(slot, each == source ? newest : Seq());
    }
    if (!lacks(slot)) keys_[slot].lacks_since[source] = std::min(seq, listed_before + 1);
    newest = seq;
    if (heard_ && seq > (*heard_)[source]) keys_[slot].with_news.insert(source);
    note_change(slot);
    if (trials_.awaits_record(slot)) records.push_back(slot);
  }
  owed_[source].note_listed(*listed);
  for (const auto& [each, until] : covered) {
    owed_[each].note_listed(until);
    accounted_.insert(each);
  }
  drop_paid_debts();
  // A lease must be renewed while the program is busy, so these do not wait for their turn.
  for (const Digest& slot : records) {
    if (auto record = client::get_slot(options_.socket, {topic_, source, slot}).value)
      note_record(*record);
  }
} catch (const client::Error& error) {
  report_waiting(error.what());
}

void Reconciler::note_keys_past_fence(Source source) try {
  const std::optional<Index> fence = plan_.fence(source, topic_);
  if (!fence || noted_fences_[source] == *fence) return;
  for (const Digest& slot : client::list_rows(options_.socket, topic_, source)) {
    if (const Result<> noted = held_.note_outlasted(slot, source, *fence); !noted)
      return report_waiting(noted.error());
  }
  noted_fences_[source] = *fence;
} catch (const client::Error&) {
  return;  // Nothing waits for this, and the next refresh asks again.
}

// The key's name stays in `held_`, so a later deletion of it is handed over.
void Reconciler::report_doubt(const Delivery& deletion) {
  const std::string reason = fmt::format(
      "a key has gone, perhaps by an attacker's doing or without approvals, so the program keeps "
      "its value; publish or delete it again: {} {}",
      topic_, printable(deletion.message.key));
  warn(reason);
  reporter_.finished(deletion, EX_TEMPFAIL, reason, /*will_retry=*/true);
}

// The node is asked about each in its turn, since it may also have gone with its topic.
void Reconciler::note_missing_keys(Source source, const std::vector<std::pair<Seq, Digest>>& all) {
  owes_report_.insert(source);
  unanswered_.erase(source);
  set_aside_.erase(source);
  std::set<Digest> present;
  for (const auto& [seq, slot] : all) present.insert(slot);
  for (const auto& [slot, held] : held_.by_slot()) {
    if (held.topic != topic_ || present.contains(slot) || !find_held(slot, source) ||
        !options_.only.takes(held.name))
      continue;
    keys_[slot].newest.try_emplace(source);
    owed_[source].add(slot, Seq());
    note_change(slot);
  }
}

// Any key that still waits for a result may be one whose deleted value the program holds.
void Reconciler::report_passed_deletions() {
  const auto has_failed = [this](const Digest& slot) {
    const Key& key = keys_.at(slot);
    return key.backoff > 0s && key.newest.size() == 1;
  };
  if (!std::ranges::all_of(queue_.slots(), has_failed)) return;
  const bool has_forgotten =
      std::ranges::any_of(forgotten_, [](const auto& each) { return each.second > Seq(); });
  if (cursor_.with_unlisted_keys.contains(topic_) && has_forgotten) {
    warn(fmt::format(
        "keys of {} were deleted too long ago for this node to name them, and the program may "
        "still hold some from before the upgrade; compare its keys with `toruscast list`",
        topic_));
    return owes_report_.clear();
  }
  if (knows_every_source_) cursor_.with_unlisted_keys.erase(topic_);
  for (const Source source : std::exchange(owes_report_, {})) {
    report_orphans(source);
    reporter_.passed_deletions(source.value, topic_, forgotten_[source].value);
  }
}

// With many keys still to come, they are gone through only once a second.
void Reconciler::report_passed_values() {
  const Time now = client::env().now();
  size_t keys_to_count = queue_.size() + expired_.size();
  for (const auto& [source, slots] : set_aside_) keys_to_count += slots.size();
  if (!knows_every_source_ || (keys_to_count > DueKeys::kFew && now < count_passed_at_)) return;
  count_passed_at_ = now + 1s;
  for (const auto& [source, listed] : listed_) {
    if (!listed) continue;
    const PassedValues passed = passed_values(source, *listed);
    reporter_.passed_values(
        source.value, topic_, passed.last.value,
        {passed.lacks_since.value, passed.first_lacking.value, passed.last_lacking.value});
  }
}

bool Reconciler::lacks(const Digest& slot) const {
  return slot == turn_ || queue_.contains(slot) || expired_.contains(slot) ||
         std::ranges::any_of(set_aside_, [&](const auto& of) { return of.second.contains(slot); });
}

void Reconciler::set_aside(const Digest& slot, Source source) {
  if (const auto newest = keys_.at(slot).newest.extract(source))
    set_aside_[source][slot] = newest.mapped();
}

PassedValues Reconciler::passed_values(Source source, Seq listed) const {
  // A key that has gone may have had its last message at any seq up to this one.
  const Seq forgotten = forgotten_.contains(source) ? forgotten_.at(source) : Seq();
  PassedValues passed{std::max(listed, forgotten)};
  const auto add = [&](const Digest& slot) {
    const auto found = keys_.find(slot);
    if (found == keys_.end() || !found->second.newest.contains(source)) return;
    const Key& key = found->second;
    const Seq newest = key.newest.at(source);
    const Seq since =
        key.lacks_since.contains(source) ? std::min(key.lacks_since.at(source), newest) : Seq();
    if (key.rejected || key.backoff > 0s || expired_.contains(slot)) {
      passed.add_lacking(since, newest, std::max(newest, forgotten));
    } else {
      passed.last = std::min(passed.last, std::max(since, Seq(1)) - 1);
    }
  };
  std::ranges::for_each(queue_.slots(), add);
  std::ranges::for_each(expired_, add);
  if (turn_) add(*turn_);
  if (set_aside_.contains(source)) {
    for (const Seq newest : set_aside_.at(source) | std::views::values)
      passed.add_lacking(Seq(), newest, std::max(newest, forgotten));
  }
  // The node leaves these out of its listings, and they may become good again.
  for (const WithheldValues& each : plan_.withheld(source, topic_))
    passed.add_lacking(Seq(), each.after + 1, each.last_seq);
  return passed;
}

// Any deletion that the node has forgotten may have been meant for a value that no source serves.
void Reconciler::report_orphans(Source source) {
  if (forgotten_[source] == Seq()) return;
  std::set<Digest> unanswered;
  for (const auto& [any, slots] : unanswered_) unanswered.insert(slots.begin(), slots.end());
  for (const auto& [slot, held] : held_.by_slot()) {
    const bool has_expired = expired_.contains(slot);
    const bool is_served =
        listed_.contains(held.source) && !unanswered.contains(slot) && !has_expired;
    if (held.topic != topic_ || find_held(slot, source) || is_served ||
        !options_.only.takes(held.name))
      continue;
    reporter_.finished({.source = source.value,
                        .message = {topic_, held.name},
                        .seq_at_most = forgotten_[source].value},
                       EX_TEMPFAIL,
                       "the program keeps another source's value; delete the key again");
  }
}

void Reconciler::note_record(const Delivery& record) {
  const Source source(record.source);
  const std::optional<Digest> slot =
      trials_.note_record(record, plan_.role(plan_.stream(source), topic_).kept_from,
                          plan_.revocation(source).fence, dates_[source]);
  if (!slot) return;
  keys_.try_emplace(*slot);
  note_change(*slot);
}

void Reconciler::forget(Source source) {
  dates_.erase(source);
  unanswered_.erase(source);
  set_aside_.erase(source);
  owes_report_.erase(source);
  listed_.erase(source);
  for (auto& [slot, key] : keys_) {
    key.lacks_since.erase(source);
    if (key.newest.erase(source) > 0) note_change(slot);
  }
}

void Reconciler::note_change(const Digest& slot) {
  keys_.at(slot).backoff = {};
  prefetcher_.forget(slot);
  queue_.note_change(slot, client::env().now());
}

Time Reconciler::due_at() const {
  // State cannot wait for last orders to be read if the reading waits for orders that it holds.
  const bool waits = !knows_every_source_ || (plan_.has_last_orders(topic_) &&
                                              (reads_on_ || plan_.has_last_order_in_hand(topic_)));
  return waits ? Time::max() : queue_.first_due_at();
}

std::optional<Delivery> Reconciler::take_next() {
  if (due_at() > client::env().now()) return std::nullopt;
  has_gone_first_ |= plan_.has_last_orders(topic_);
  const Digest slot = queue_.take_next();
  std::optional<Delivery> chosen = begin_turn(slot);
  if (!chosen) end_turn(/*is_still_owed=*/true);
  return chosen;
}

std::optional<Delivery> Reconciler::begin_turn(const Digest& slot) try {
  turn_ = slot;
  for (auto& [source, owed] : owed_) owed.begin_turn(slot);
  std::optional<Delivery> chosen = choose(slot);
  if (!chosen || trials_.is_on_trial(*chosen)) return chosen;
  // The search for a way back may have taken long.
  if (pass_over_if_expired(*chosen, reporter_)) return std::nullopt;
  held_.begin_run(slot, Source(chosen->source), Seq(chosen->seq));
  for (auto& [source, slots] : overwritten_) slots.erase(slot);
  return chosen;
} catch (const client::Error& error) {
  report_waiting(error.what());
  queue_.put_off(slot, client::env().now() + kFirstRetry);
  return std::nullopt;
}

// A key that is still owed is dropped all the same if it has no further turn to wait for.
void Reconciler::end_turn(bool is_still_owed) {
  turn_.reset();
  for (auto& [source, owed] : owed_) owed.end_turn(is_still_owed);
  drop_paid_debts();
}

void Reconciler::hold_if_unlisted(const Digest& slot, const Delivery& newest) {
  if (cursor_.with_unlisted_keys.contains(topic_) && !held_.by_slot().contains(slot)) hold(newest);
}

void Reconciler::hold(const Delivery& newest) {
  const Source source(newest.source);
  const HeldValue held{Seq(newest.seq), plan_.role(plan_.stream(source), topic_).kept_from};
  if (const Result<> noted = held_.add({topic_, newest.message.key, source, held}); !noted)
    throw client::Error(noted.error());
}

// Returns the deletion that the program must be told of, if there is one.
std::optional<Delivery> Reconciler::sort_deletions(const Digest& slot, Fetched& fetched) {
  Key& key = keys_.at(slot);
  key.pending_deletions.clear();
  // The program holds a value that its source neither serves nor has deleted, as after a removal.
  const auto is_of_holder = [&](const Delivery& each) {
    return find_held(slot, Source(each.source)) != nullptr;
  };
  const bool is_orphan = held_.by_slot().contains(slot) && fetched.values.empty() &&
                         std::ranges::none_of(fetched.deletions, is_of_holder);
  std::optional<Delivery> of_held_value;
  for (Delivery& deletion : fetched.deletions) {
    hold_if_unlisted(slot, deletion);
    const Source source(deletion.source);
    // If the program has rejected a rival's value since, it still holds this source's.
    const HeldKeys::Key* accepted = held_.accepted(slot);
    const bool is_own = find_held(slot, source) || (accepted && accepted->source == source);
    if (!is_own && is_orphan && !key.with_news.contains(source)) {
      // There is no order between two sources, so the value may be the later of the two.
      warn(
          fmt::format("the program keeps a value that is not source {}'s; to remove that, delete "
                      "the key again: {} {}",
                      source, topic_, printable(deletion.message.key)));
      set_aside(slot, source);
    } else if (!is_own && !is_orphan) {
      reporter_.had_nothing_to_undo(deletion);
      key.newest.erase(source);
    } else if (fetched.values.empty() && !of_held_value) {
      // From here on the key is this source's, so that the deletion is due at every start.
      if (!is_own) hold(deletion);
      of_held_value = std::move(deletion);
    } else {
      key.pending_deletions.push_back(std::move(deletion));
    }
  }
  return of_held_value;
}

KeyStanding Reconciler::standing_of(const Digest& slot, std::optional<Delivery> current) const {
  const Key& key = keys_.at(slot);
  KeyStanding standing{.is_deleted = key.is_deleted};
  if (!current) return standing;
  standing.kept_from = plan_.role(plan_.stream(Source(current->source)), topic_).kept_from;
  standing.is_rejected = key.rejected && key.rejected->value.source == current->source &&
                         key.rejected->value.seq == current->seq;
  standing.current = std::move(current);
  return standing;
}

std::optional<Delivery> Reconciler::choose(const Digest& slot) {
  Fetched fetched = fetch(slot);
  for (const Delivery& expired : fetched.expired) hold_if_unlisted(slot, expired);
  std::vector<Delivery>& values = fetched.values;
  expired_.erase(slot);
  keys_.at(slot).contested.reset();
  if (values.empty() && !fetched.expired.empty()) expired_.insert(slot);
  if (std::optional<Delivery> deletion = sort_deletions(slot, fetched)) {
    if (fetched.may_have_rival) list_rivals(Source(deletion->source));
    return choose_deletion(slot, std::move(*deletion));
  }
  Key& key = keys_.at(slot);
  if (values.empty()) {
    KeyStanding standing = standing_of(
        slot, fetched.expired.empty() ? std::nullopt : std::optional(fetched.expired.front()));
    standing.has_expired = standing.current.has_value();
    std::optional<Delivery> trial = trials_.choose(slot, standing, key.newest);
    if (!trial && key.newest.empty()) erase_if_idle(slot);
    return trial;
  }

  if (values.size() > 1) {
    report_contest(slot, values);
    return std::nullopt;
  }
  if (fetched.may_have_rival) list_rivals(Source(values[0].source));
  if (queue_.contains(slot) || pass_over_if_expired(values[0], reporter_)) return std::nullopt;
  const Source source(values[0].source);
  const HeldValue held{Seq(values[0].seq), plan_.role(plan_.stream(source), topic_).kept_from};
  if (const Result<> noted = held_.add({topic_, values[0].message.key, source, held}); !noted)
    throw client::Error(noted.error());
  if (const std::optional<Index> fence = plan_.fence(source, topic_)) {
    if (const Result<> noted = held_.note_outlasted(slot, source, *fence); !noted)
      warn(noted.error());
  }
  key.kept_from = held.kept_from;
  return trials_.choose(slot, standing_of(slot, std::move(values[0])), key.newest);
}

// These values count as failed, and so no longer hold orders up. That must show in the node's
// health.
void Reconciler::report_contest(const Digest& slot, const std::vector<Delivery>& values) {
  std::vector<uint32_t> sources;
  for (const Delivery& value : values) sources.push_back(value.source);
  const std::string reason = fmt::format(
      "sources {} have each published {} {}, and there is no order between them; withdraw all but "
      "one, or choose with --source",
      fmt::join(sources, ", "), topic_, printable(values[0].message.key));
  const HeldKeys::Key* accepted = held_.accepted(slot);
  for (const Delivery& value : values) {
    if (accepted && held_.is_accepted_since_start(slot) && accepted->source.value == value.source &&
        accepted->value.seq.value == value.seq)
      continue;
    reporter_.finished(value, EX_CONFIG, reason, /*will_retry=*/true);
    keys_.at(slot).contested = {
        {.source = value.source, .seq = value.seq, .message = {topic_, value.message.key}},
        {EX_CONFIG, reason}};
  }
  back_off(slot, reason);
}

// A rival may have come since the last refresh, even before this source's message did.
void Reconciler::list_rivals(Source of) {
  std::vector<Source> rivals;
  for (const auto& [source, seq] : listed_) {
    if (source != of && !unready_.contains(source)) rivals.push_back(source);
  }
  list_changes(rivals);
}

std::optional<Delivery> Reconciler::choose_deletion(const Digest& slot, Delivery deletion) {
  const Source source(deletion.source);
  if (queue_.contains(slot)) return std::nullopt;
  // A deletion whose seq the node has forgotten is yet later than any value that the key has had.
  const Seq seq(deletion.seq > 0 ? deletion.seq : UINT64_MAX);
  std::optional<Delivery> chosen =
      trials_.choose(slot, standing_of(slot, std::move(deletion)), {{source, seq}});
  if (options_.deletions || !chosen || chosen->kind != Delivery::kDeleted) return chosen;
  const std::string reason = fmt::format(
      "the program has not been told of a deletion; teach it TORUSCAST_KIND=deleted, and give "
      "`apply` --deletions: {} {}",
      topic_, printable(chosen->message.key));
  set_aside(slot, source);  // so that a later trial of the key can begin
  keys_.at(slot).is_deleted = true;
  warn(reason);
  reporter_.finished(*chosen, EX_CONFIG, reason, /*will_retry=*/true);
  return std::nullopt;
}

void Reconciler::note_success(const Delivery& value) {
  const Digest slot = state::slot_of(topic_, value.message.key);
  Key& key = keys_.at(slot);
  key.rejected.reset();
  key.lacks_since[Source(value.source)] = Seq(value.seq) + 1;
  if (!queue_.contains(slot)) key.with_news.clear();
  key.is_deleted = false;
  for (const Delivery& deletion : std::exchange(key.pending_deletions, {}))
    reporter_.had_nothing_to_undo(deletion);
  end_turn(/*is_still_owed=*/false);
  if (trials_.wants_to_try(slot)) note_change(slot);
  if (value.kind != Delivery::kDeleted)
    return held_.accept(
        {topic_, value.message.key, Source(value.source), {Seq(value.seq), key.kept_from}});
  if (const Result<> removed = held_.remove(slot); !removed) warn(removed.error());
  erase_if_idle(slot);
}

// The trial has taken the turn of a value that is being tried again, or has left the program none.
void Reconciler::note_trial_run(const Delivery& value) {
  const auto found = keys_.find(state::slot_of(topic_, value.message.key));
  if (found != keys_.end() && (found->second.rejected || value.seq == 0) &&
      !queue_.contains(found->first))
    queue_.put_off(found->first, client::env().now() + kFirstRetry);
  if (turn_ == state::slot_of(topic_, value.message.key)) end_turn(/*is_still_owed=*/true);
}

void Reconciler::erase_if_idle(const Digest& slot) {
  if (queue_.contains(slot)) return;
  keys_.erase(slot);
  expired_.erase(slot);
  for (auto& [source, slots] : overwritten_) slots.erase(slot);
}

void Reconciler::note_failure(const Delivery& value, const Exit& exit, std::string_view reason) {
  const Digest slot = state::slot_of(topic_, value.message.key);
  held_.note_rejection(slot);
  keys_.at(slot).rejected = {value, exit};
  for (const Delivery& deletion : keys_.at(slot).pending_deletions)
    reporter_.finished(deletion, exit.code, exit.error, /*will_retry=*/true);
  const std::string failure =
      fmt::format("{}, {} {}", reason, topic_, printable(value.message.key));
  // If the key has changed while the program ran, the new value must not wait.
  queue_.contains(slot) ? warn(failure) : back_off(slot, failure);
  end_turn(/*is_still_owed=*/options_.stop_on_failure);
}

// The result stands, but the node must no longer count the key as failing.
void Reconciler::stop_retrying(const Key& key, Source source) {
  for (const std::optional<Rejection>& each : {key.rejected, key.contested}) {
    if (each && each->value.source == source.value)
      reporter_.finished(each->value, each->exit.code, each->exit.error);
  }
}

client::SlotQuestion Reconciler::question_of(const Digest& slot, Source source) const {
  return {topic_, source, slot, held_value(slot, source), held_.outlasted_fence(slot, source)};
}

ValuePrefetcher::Questions Reconciler::upcoming_questions() const {
  ValuePrefetcher::Questions questions;
  for (const Digest& slot : queue_.upcoming(ValuePrefetcher::kKeysAhead, client::env().now())) {
    for (const auto& [source, seq] : keys_.at(slot).newest) {
      if (!unready_.contains(source)) questions.push_back(question_of(slot, source));
    }
  }
  return questions;
}

// The source has dropped its state, or the node withholds it.
void Reconciler::note_no_answer(const Digest& slot, Source source) {
  revocation_check_.outdate();
  set_aside(slot, source);
  unanswered_[source].push_back(slot);
  stop_retrying(keys_.at(slot), source);
  // An owner may be unable to tell what a revoked one had deleted from what it has only left out.
  const HeldKeys::Key* held = find_held(slot, source);
  if (held && plan_.owner(topic_) && plan_.fence(held->source, topic_) &&
      (held->source != source || held->value.seq <= plan_.owner(topic_)->copied_after) &&
      !plan_.is_inherited(topic_, held->source, held->value))
    report_doubt({.source = held->source.value,
                  .message = {topic_, held->name},
                  .seq_at_most = held->value.seq.value});
}

// The program never gets a value that is known to have been replaced while its key was waiting.
Reconciler::Fetched Reconciler::fetch(const Digest& slot) {
  Fetched fetched;
  std::vector<Delivery> values;
  std::map<Source, Seq>& newest = keys_.at(slot).newest;
  for (const auto& [source, seq] : std::map(newest)) {
    if (unready_.contains(source)) {  // thousands of keys may wait, and need not each ask the node
      throw client::Error(
          fmt::format("this node is not ready on source {}; see its status", source));
    }
    const HeldKeys::Key* held = find_held(slot, source);
    auto [value, is_reserved, has_no_rival] =
        prefetcher_.get(question_of(slot, source), [this] { return upcoming_questions(); });
    fetched.may_have_rival |= !has_no_rival;
    if (set_aside_.contains(source)) set_aside_.at(source).erase(slot);
    if (is_reserved) {
      newest.erase(source);
      continue;
    }
    if (!value) {
      note_no_answer(slot, source);
      continue;
    }
    if (value->kind == Delivery::kDeleted) {
      if (held) value->message.key = held->name;
      if (value->seq == 0) value->seq_at_most = forgotten_[source].value;
      if (value->is_withheld) {
        report_doubt(*value);
        set_aside(slot, source);
        continue;
      }
      newest[source] = std::max(seq, Seq(value->seq));
      fetched.deletions.push_back(std::move(*value));
      continue;
    }
    if (!options_.only.takes(value->message.key)) {
      newest.erase(source);
      continue;
    }
    if (value->seq < seq.value) throw client::Error("this node has gone back to an older state");
    newest[source] = Seq(value->seq);
    is_record_key(value->message.key) ? note_record(*value) : values.push_back(std::move(*value));
  }
  // Only now, since any fetch may have waited.
  for (Delivery& value : values) {
    const bool has_expired = pass_over_if_expired(value, reporter_);
    (has_expired ? fetched.expired : fetched.values).push_back(std::move(value));
  }
  return fetched;
}

// The cause may pass by itself: a device that is not up yet, or a rival value that expires.
void Reconciler::back_off(const Digest& slot, std::string_view reason) {
  Duration& backoff = keys_.at(slot).backoff;
  backoff = std::clamp(2 * backoff, kFirstRetry, kSlowestRetry);
  warn(fmt::format("{}; trying again in {} s, or when the key changes", reason, backoff / 1s));
  queue_.put_off(slot, client::env().now() + backoff);
}

void Reconciler::report_waiting(const std::string& reason) {
  const Time now = client::env().now();
  std::erase_if(quiet_until_, [&](const auto& each) { return each.second <= now; });
  if (quiet_until_.emplace(reason, now + kSlowestRetry).second) warn(topic_ + " waits: " + reason);
}

}  // namespace toruscast::cli
