#include "daemon/applier_connection.h"

#include <spdlog/spdlog.h>

#include "wire/report_notes.h"
#include "wire/reserved_keys.h"

namespace toruscast {

using results::Outcome;
using results::ResultStore;
using enum ResultStore::Departure;

Result<> ApplierConnection::begin(const request::BeginApplying& request, const ClientRights& rights,
                                  Time now) {
  if (!names_.empty()) return fail("this connection has begun to apply already");
  if (request.only.value.bytes() > KeyFilter::kMostBytes) return fail("{}", KeyFilter::kTooLarge);
  permission_ = {};
  unheard_topics_.clear();
  ResultStore::Greeting greeting{.run = request.run,
                                 .stuck_after = request.stuck_after_s * 1s,
                                 .may_take_reserved_place = rights.applies_any_topic,
                                 .only = request.only.value};
  for (const Controller& controller : replica_.settings().controllers) {
    greeting.delivered.emplace_back(controller.source, replica_.log().delivered(controller.source));
  }
  for (const std::string_view topic : std::set(request.topics.begin(), request.topics.end())) {
    results::ApplierName name{std::string(topic), std::string(request.name)};
    if (!rights.applies(topic)) {
      unheard_topics_.push_back(name.topic);
      continue;
    }
    if (request.has_failed.value) {
      store().note_failed_start(name, now);
      continue;
    }
    if (Result<> connected = store().connect(name, greeting, now); !connected) {
      end(kDied);
      return connected;
    }
    names_.push_back(std::move(name));
  }
  if (!unheard_topics_.empty() && !names_.empty()) {
    note_refusal(request);
    spdlog::warn("no [[grant]] lets {:?} report on the topic {:?}; its other topics are heard",
                 request.name, unheard_topics_.front().substr(0, kMaxTopicBytes));
  }
  last_version_ = store().version();
  return {};
}

void ApplierConnection::note_refusal(const request::BeginApplying& request) {
  store().note_refused(request.run);
}

void ApplierConnection::note_new_rights(const ClientRights& rights) {
  if (names_.empty()) return;
  request::BeginApplying again;
  for (const results::ApplierName& name : names_) again.topics.emplace_back(name.topic);
  permission_ = rights.check(again);
  if (!permission_) return end(kLeftForGood);
  // The program says again what it has been doing only on a new connection.
  const bool has_gained = std::ranges::any_of(
      unheard_topics_, [&](const std::string& topic) { return rights.applies(topic); });
  std::erase_if(names_, [&](const results::ApplierName& name) {
    if (rights.applies(name.topic)) return false;
    store().disconnect(name, kLeftForGood, clock_());
    std::erase_if(early_marks_, [&](const auto& each) { return each.first.first == name; });
    unheard_topics_.push_back(name.topic);
    return true;
  });
  if (!has_gained) return;
  permission_ = fail("this program has been granted another of its topics, and must connect again");
  end(kDied);
}

Result<> ApplierConnection::report(const request::ReportResult& request, Time now) {
  const auto name = std::ranges::find(names_, request.topic, &results::ApplierName::topic);
  const bool is_heard = name != names_.end();
  if (!is_heard && std::ranges::count(unheard_topics_, request.topic) == 0)
    return fail("this connection has not begun to apply that topic");
  const auto outcome = static_cast<Outcome>(request.outcome);
  if (outcome > Outcome::kExpired && outcome != Outcome::kRunning) {
    return fail("a program can report only that it is running, succeeded, failed or expired");
  }
  if ((outcome == Outcome::kFailed) != (request.exit_code != 0)) {
    return fail("a failure has an exit code other than 0, and nothing else has");
  }
  using enum request::ReportResult::Scope;
  if (request.scope.value > kOtherDeletions) return fail("a report has no such scope");
  reports_ += outcome != Outcome::kRunning;
  is_done_ |= request.seq == Seq() && request.error == kDoneNote;
  if (!is_heard) return {};
  if (request.seq == Seq() && outcome == Outcome::kExpired) {
    const std::optional<SkippedSeqs> seqs = SkippedSeqs::from_note(request.error);
    if (seqs && seqs->last <= replica_.log().delivered(request.source)) {
      store().note_skipped(*name, request.source, *seqs);
      last_version_ = store().version();
    }
  }
  if (request.seq == Seq() && outcome == Outcome::kRunning) {
    const std::optional<PassedValues> passed = PassedValues::from_note(request.error);
    if (passed && replica_.settings().controller(request.source))
      store().note_passed(*name, request.source, *passed);
    take_order_mark(*name, request.source, request.error);
    if (request.error.starts_with(kOverdueNote))
      store().note_overdue(*name, request.error.substr(kOverdueNote.size()));
  }
  // A message that the log lacks is from before the disk was lost, and its seq may be used again.
  if (request.seq == Seq() || request.seq > replica_.log().delivered(request.source)) return {};
  const std::string error(request.error.substr(0, kMaxErrorBytes));
  // A deletion's run that fails is always tried again, so a final failure is of no run.
  const bool is_of_a_run =
      request.scope.value == kMessage || (request.scope.value == kDeletionsOfKey &&
                                          (outcome != Outcome::kFailed || request.will_retry));
  const bool is_copy = outcome != Outcome::kRunning && request.holds_up_others;
  const bool is_idle = is_copy || (outcome == Outcome::kSucceeded && error == kNothingToUndo);
  store().report(*name,
                 {request.source,
                  request.seq,
                  request.scope.value == kOtherDeletions ? results::kOtherKeys
                                                         : results::hash_key(request.key),
                  {outcome, request.exit_code, error},
                  request.will_retry,
                  request.holds_up_others,
                  request.scope.value != kMessage,
                  is_of_a_run && !is_idle && !is_reserved_key(request.key),
                  request.key},
                 now);
  last_version_ = store().version();
  return {};
}

void ApplierConnection::take_order_mark(const results::ApplierName& name, Source source,
                                        std::string_view note) {
  std::optional<HeldOrdersNote> mark = HeldOrdersNote::from_note(note);
  // `apply` sends both kinds, since an older daemon knows only the second.
  lists_held_orders_ |= mark.has_value();
  if (const auto passed = PassedOrders::from_note(note); passed && !lists_held_orders_)
    mark = {passed->last};
  if (!mark) return;
  store().expect_order_marks(name);
  const Seq delivered = replica_.log().delivered(source);
  if (!replica_.settings().controller(source) && delivered == Seq()) return;
  early_marks_.erase({name, source});
  if (mark->last <= delivered) return store().note_passed_orders(name, source, *mark);
  mark->shorten(0);  // The store bounds the room for lists, and this is outside it.
  early_marks_[{name, source}] = *mark;
  take_early_marks();
}

// A program says each mark only once, which may be before the log has delivered that far.
void ApplierConnection::take_early_marks() {
  std::erase_if(early_marks_, [this](const auto& each) {
    const auto& [name, source] = each.first;
    if (each.second.last > replica_.log().delivered(source)) return false;
    store().note_passed_orders(name, source, each.second);
    return true;
  });
}

bool ApplierConnection::keep_alive(const request::KeepAlive& request, Time now) {
  // planted: an-early-mark-is-forgotten
  take_early_marks();
  for (const results::ApplierName& name : names_) store().keep_alive(name, now);
  if (request.leaves && !names_.empty()) {
    end(is_done_ ? kLeftForGood : kStopped);
    last_version_ = store().version();
  }
  return !request.waits_until_saved || saved_version() >= last_version_;
}

bool ApplierConnection::take_unanswered(const Request& request, const ClientRights& rights,
                                        Time now) {
  if (const auto* greeting = std::get_if<request::BeginApplying>(&request))
    return begin(*greeting, rights, now).has_value();
  if (const auto* result = std::get_if<request::ReportResult>(&request))
    return report(*result, now).has_value();
  const auto* sign_of_life = std::get_if<request::KeepAlive>(&request);
  if (sign_of_life) keep_alive(*sign_of_life, now);
  return sign_of_life != nullptr;
}

uint64_t ApplierConnection::saved_reports() {
  if (saved_version() >= last_version_) return saved_reports_ = reports_;
  if (saved_version() >= awaited_.first) {
    saved_reports_ = std::max(saved_reports_, awaited_.second);
    awaited_ = {last_version_, reports_};
  }
  return saved_reports_;
}

void ApplierConnection::end(ResultStore::Departure departure) {
  early_marks_.clear();
  lists_held_orders_ = is_done_ = false;
  for (const results::ApplierName& name : std::exchange(names_, {})) {
    store().disconnect(name, departure, clock_());
  }
}

}  // namespace toruscast
