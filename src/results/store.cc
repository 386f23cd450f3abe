#include "results/store.h"

#include <set>
#include <utility>

#include "wire/result_requests.h"

#include "wire/forced_jump.h"

namespace toruscast::results {
namespace {

using State = ApplierStatus::State;

// A record's first byte. A result belongs to the applier whose record came last before it.
constexpr uint8_t kApplierRecord = 1;
constexpr uint8_t kResultRecord = 2;
constexpr uint8_t kDeletionsRecord = 3;  // a result whose report `covers_deletions`
// These come last in their batch. Release 0.3.0 ends a batch at a kind that it does not know, and
// goes on with the next, so it loses nothing else.
constexpr uint8_t kIncidentsRecord = 4;
constexpr uint8_t kFilterRecord = 5;        // after those, for release 0.4.0
constexpr uint8_t kMarksRecord = 6;         // and these after that
constexpr uint8_t kOldSuccessesRecord = 7;  // only in a snapshot, since the results imply it

// Of the orders that a program held when it left. Its saved marks say nothing of the later ones.
constexpr size_t kMaxSavedHeld = 32;

// The exit code that the libraries call kInterrupted.
constexpr int16_t kInterruptedCode = INT16_MIN;

constexpr size_t kMapNodeBytes = 112;
constexpr size_t kLatestReports = 1024;
// The sources that a cluster has had while one applier ran.
constexpr size_t kMaxHistories = 1024;

size_t bytes_of(const NodeResult& result) { return kMapNodeBytes + result.error.size(); }

// The last byte says of a failure that it will be tried again, and of any other result that it is
// unanimous. Release 0.4.0 ignores it for those.
void write_result(Bytes& out, const Report& report) {
  Writer{out}(report.covers_deletions ? kDeletionsRecord : kResultRecord, report.source, report.seq,
              report.key, static_cast<uint8_t>(report.result.outcome), report.result.exit_code,
              std::string_view(report.result.error),
              report.result.outcome == Outcome::kFailed ? report.will_retry : report.is_unanimous);
}

std::optional<Report> read_result(uint8_t kind, Reader& in) {
  if (kind != kResultRecord && kind != kDeletionsRecord) return std::nullopt;
  Report report{.covers_deletions = kind == kDeletionsRecord};
  uint8_t outcome = 0;
  in(report.source, report.seq, report.key, outcome, report.result.exit_code, report.result.error,
     report.will_retry);
  report.result.outcome = static_cast<Outcome>(outcome);
  if (report.result.outcome != Outcome::kFailed)
    report.is_unanimous = std::exchange(report.will_retry, false);
  const bool is_sound = in.ok() && report.result.outcome <= Outcome::kExpired &&
                        report.result.error.size() <= kMaxErrorBytes;
  return is_sound ? std::optional(std::move(report)) : std::nullopt;
}

template <class Appliers>
size_t sum_over(const Appliers& appliers, const auto& count) {
  size_t sum = 0;
  for (const auto& [name, applier] : appliers) sum += count(applier);
  return sum;
}

}  // namespace

std::string_view to_string(State state) {
  constexpr std::array<std::string_view, 5> kNames{"well", "starting", "failing", "stuck", "dead"};
  return kNames[static_cast<size_t>(state)];
}

// The results, and while they are written a snapshot of them and its aligned copy. A result with
// the longest error takes under three quarters as much there.
size_t ResultStore::most_bytes(size_t sources) {
  const size_t saved_marks = kMaxSavedHeld * sizeof(Seq) + sources * 2 * sizeof(Seq);
  return kMaxResultBytes + 2 * (kMaxResultBytes / 4 * 3) + 3 * kMaxOldSuccessBytes +
         2 * kMaxAppliers * saved_marks + kMaxUnsavedBytes + kLatestReports * sizeof(MessageId) +
         (kMaxRunning + kMaxFailing) * kMapNodeBytes + kMaxHeld * sizeof(Seq) +
         kMaxAppliers *
             (sizeof(Applier) + 3 * KeyFilter::kMostBytes + 2 * kMaxApplierNameBytes +
              kMaxApplierNameBytes + kMaxErrorBytes +
              sources * (kMapNodeBytes + sizeof(History::passed) + sizeof(History::orders)) +
              4 * Incidents::kMaxGaps * sizeof(Incidents::Gap));
}

void ResultStore::start(const std::function<Seq(Source)>& delivered, Time now) {
  for (auto& [name, applier] : appliers_) {
    applier.heard_at = now;
    for (auto& [source, history] : applier.histories) {
      const Seq last = delivered(source);
      while (!history.results.empty() && history.results.rbegin()->first.seq > last) {
        erase(applier, history, std::prev(history.results.end()));
        ++version_;
      }
      if (history.joined_after > last || history.forgotten > last) ++version_;
      history.old_successes.erase_after(last);
      if (history.orders.last > last) {
        std::erase_if(history.orders.seqs, [last](Seq seq) { return seq > last; });
        history.orders.last = last;
        ++version_;
      }
      if (applier.incidents.drop_after(source, last)) ++version_;
      history.joined_after = std::min(history.joined_after, last);
      history.forgotten = std::min(history.forgotten, last);
    }
  }
}

void ResultStore::set_boot_id(uint64_t boot_id, Time now) {
  boot_id_ = boot_id;
  for (auto& [name, applier] : appliers_) {
    if (boot_id == 0 || applier.stopped_in_boot != boot_id) continue;
    applier.stopped_in_boot.reset();
    disconnect(name, Departure::kStopped, now);
  }
}

void ResultStore::set_clock(Time now, WallTime wall_time) {
  clock_zero_ = wall_time - (now - Time());
  if (!first_turn_at_) first_turn_at_ = now;
  if (now >= *first_turn_at_ + (has_lost_record_ ? kReconnectWithin : kUsuallyBackWithin))
    may_lack_appliers_ = has_lost_record_ = false;
  if (now < next_lasting_stop_at_) return;
  next_lasting_stop_at_ = Time::max();
  for (auto& [name, applier] : appliers_) {
    if (applier.stop_is_lasting_at <= now) {
      applier.stop_is_lasting_at = Time::max();
      note_applier(name);
    }
    next_lasting_stop_at_ = std::min(next_lasting_stop_at_, applier.stop_is_lasting_at);
  }
}

Result<> ResultStore::connect(const ApplierName& name, const Greeting& greeting, Time now) {
  if (name.name.empty() || name.name.size() > kMaxApplierNameBytes ||
      name.topic.size() > kMaxTopicBytes) {
    return fail("a name has 1 to {} bytes, and a topic at most {}", kMaxApplierNameBytes,
                kMaxTopicBytes);
  }
  const bool is_known = appliers_.contains(name);
  const size_t most = kMaxAppliers - (greeting.may_take_reserved_place ? 0 : kReservedAppliers);
  const size_t present =
      std::ranges::count(appliers_ | std::views::values, false, &Applier::has_left);
  const bool needs_place = !is_known || appliers_.at(name).has_left;
  if ((needs_place && present >= most) || (!is_known && !make_room_for_applier())) {
    return fail(
        "this node knows {} pairs of a topic and a program that applies it, which is the most; "
        "drop dead ones with `toruscast forget-apply`",
        most);
  }
  Applier& applier = appliers_[name];
  std::erase_if(counts_by_topic_, [this](const auto& counts) {
    return std::ranges::count(appliers_ | std::views::keys, counts.first, &ApplierName::topic) == 0;
  });
  if (applier.is_connected) return fail("{}", kNameInUse);
  if (!is_known) {
    for (const auto& [source, seq] : greeting.delivered) {
      applier.histories[source].joined_after = seq;
    }
  }
  applier.stopped_in_boot.reset();
  if (is_known && !applier.has_greeted && applier.run == greeting.run) restore_stops(now);
  applier.note_run(greeting.run);
  applier.has_left = applier.has_spoken = false;
  applier.stop_is_lasting_at = Time::max();
  applier.is_connected = applier.was_connected = applier.has_greeted = true;
  applier.heard_at = now;
  applier.only = greeting.only;
  applier.is_filter_known = applier.has_unsaved_filter = true;
  applier.stuck_after = greeting.stuck_after;
  note_applier(name);
  return {};
}

// A process has outlasted the daemon's restart, so the host has not been shut down.
void ResultStore::restore_stops(Time now) {
  for (auto& [name, applier] : appliers_) {
    if (std::exchange(applier.stopped_in_boot, {})) disconnect(name, Departure::kStopped, now);
  }
}

// A new process tries everything again, and some keys may be gone.
void ResultStore::Applier::note_run(uint64_t new_run) {
  if (std::exchange(run, new_run) == new_run) return;
  failing.clear();
  gives_order_marks = false;
  for (History& history : histories | std::views::values) {
    history.passed.reset();
    history.orders = {};
    for (Finished& finished : history.results | std::views::values)
      finished.is_of_this_run = finished.has_expired_since = false;
  }
}

void ResultStore::note_passed(const ApplierName& name, Source source, PassedValues passed) {
  auto& histories = appliers_.at(name).histories;
  if (histories.size() < kMaxHistories || histories.contains(source))
    histories[source].passed = passed;
}

void ResultStore::note_passed_orders(const ApplierName& name, Source source, HeldOrdersNote held) {
  expect_order_marks(name);
  auto& histories = appliers_.at(name).histories;
  if (histories.size() >= kMaxHistories && !histories.contains(source)) return;
  HeldOrdersNote& mark = histories[source].orders = {};
  if (!held.seqs.empty()) {
    const size_t of_others = sum_over(appliers_, [](const Applier& applier) {
      return sum_over(applier.histories,
                      [](const History& each) { return each.orders.seqs.size(); });
    });
    held.shorten(kMaxHeld - of_others);
  }
  mark = std::move(held);
}

void ResultStore::keep_alive(const ApplierName& name, Time now) {
  Applier& applier = appliers_.at(name);
  applier.heard_at = now;
  applier.has_spoken = true;
}

void ResultStore::note_overdue(const ApplierName& name, std::string_view phrase) {
  appliers_.at(name).overdue = phrase.substr(0, kMaxApplierNameBytes + kMaxErrorBytes);
}

bool ResultStore::make_room_for_applier() {
  if (appliers_.size() < kMaxAppliers) return true;
  auto oldest = appliers_.end();
  for (auto each = appliers_.begin(); each != appliers_.end(); ++each) {
    if (!each->second.has_left) continue;
    if (oldest == appliers_.end() || each->second.heard_at < oldest->second.heard_at) oldest = each;
  }
  if (oldest == appliers_.end()) return false;
  appliers_.erase(oldest);
  records_.reset();
  return true;
}

ResultStore::MessageId ResultStore::id_of(const Report& report) {
  return {report.source, {report.seq, report.covers_deletions ? report.key : KeyHash()}};
}

void ResultStore::note_running(Applier& applier, const Report& report, Time now) const {
  const MessageId message = id_of(report);
  const auto holds_up_others = [](const auto& each) { return each.second.holds_up_others; };
  const size_t running =
      sum_over(appliers_, [](const Applier& each) { return each.running.size(); });
  if (running < kMaxRunning || applier.running.contains(message) ||
      (report.holds_up_others && std::ranges::none_of(applier.running, holds_up_others)))
    applier.running[message] = {now, report.holds_up_others, report.key};
}

void ResultStore::report(const ApplierName& name, Report report, Time now) {
  Applier& applier = appliers_.at(name);
  applier.heard_at = now;
  const MessageId message = id_of(report);
  const Outcome outcome = report.result.outcome;
  if (outcome == Outcome::kRunning) return note_running(applier, report, now);
  const bool was_running = applier.running.erase(message) > 0;
  const Finished* earlier = applier.find(message);
  if (report.result.exit_code == kInterruptedCode && !report.will_retry) {
    // The program may have died after it had reported the end, and before it had saved that.
    if (!was_running && earlier && !earlier->will_retry &&
        earlier->result.exit_code != kInterruptedCode)
      return;
    applier.incidents.interruption = {report.source, report.seq, wall_time_at(now)};
    applier.has_unsaved_incidents = true;
  }
  // A program sends a result again if it has not heard that it was saved.
  const bool is_repeat = !was_running && earlier && earlier->result.outcome == outcome;
  if (report.is_counted && !is_repeat) {
    applier.last_finished = message;
    applier.succeeded += outcome == Outcome::kSucceeded;
    applier.failed += outcome == Outcome::kFailed;
    RunCounts& counts = counts_by_topic_[name.topic];
    counts.succeeded += outcome == Outcome::kSucceeded;
    counts.failed += outcome == Outcome::kFailed;
    applier.failures_in_a_row = outcome == Outcome::kFailed ? applier.failures_in_a_row + 1 : 0;
  }
  if (outcome != Outcome::kFailed) report.result = {outcome};
  // A value is handed over at every start, and its expiry does not undo what an earlier run did.
  if (earlier && outcome == Outcome::kExpired) {
    if (!earlier->is_of_this_run) {
      applier.histories.at(report.source).results.at(message.second).has_expired_since = true;
      return;
    }
    report.result = earlier->result;
    report.will_retry = false;
  }
  if (report.result.error.size() > kMaxErrorBytes) report.result.error.resize(kMaxErrorBytes);
  report.is_unanimous = report.result.outcome != Outcome::kFailed &&
                        ((earlier && earlier->is_unanimous) || is_unanimous(name, report));

  if (last_written_ != &applier) note_applier(name);
  Bytes record;
  write_result(record, report);
  note_record(record);
  ++final_reports_;
  latest_.emplace_back(report.source, report.seq);
  if (latest_.size() > kLatestReports) latest_.pop_front();
  put(applier, std::move(report));
}

bool ResultStore::is_unanimous(const ApplierName& name, const Report& report) const {
  if (report.covers_deletions || !report.key_text || has_lost_record_) return false;
  return std::ranges::all_of(appliers_of(name.topic), [&](const auto& each) {
    if (each.first == name) return true;
    const Finished* finished = each.second.find(id_of(report));
    if (finished) return finished->result.outcome == Outcome::kSucceeded;
    if (each.second.has_old_success(report.source, report.seq)) return true;
    // One that has left owes no result, but it may have given one that has been dropped.
    const auto history = each.second.histories.find(report.source);
    const bool may_be_dropped =
        history != each.second.histories.end() && report.seq <= history->second.forgotten;
    return (each.second.has_left && !may_be_dropped) || !each.second.only.takes(*report.key_text);
  });
}

std::vector<std::pair<Source, Seq>> ResultStore::finished_since(uint64_t& seen) const {
  const uint64_t count = final_reports_ - std::exchange(seen, final_reports_);
  if (count == 0) return {};
  return {latest_.end() - static_cast<ptrdiff_t>(std::min<uint64_t>(count, latest_.size())),
          latest_.end()};
}

// A node has few of a controller's open orders, so this goes through its own results.
std::vector<Seq> ResultStore::finished_among(Source source, const std::vector<Seq>& seqs) const {
  std::vector<Seq> found;
  for (const auto& [name, applier] : appliers_) {
    const auto history = applier.histories.find(source);
    if (seqs.empty() || history == applier.histories.end()) continue;
    const auto& results = history->second.results;
    for (auto each = results.lower_bound({seqs.front()});
         each != results.end() && each->first.seq <= seqs.back(); ++each) {
      if (std::ranges::binary_search(seqs, each->first.seq)) found.push_back(each->first.seq);
    }
  }
  return found;
}

void ResultStore::note_skipped(const ApplierName& name, Source source, SkippedSeqs seqs) {
  Applier& applier = appliers_.at(name);
  if (applier.histories.size() >= kMaxHistories && !applier.histories.contains(source)) return;
  applier.histories.try_emplace(source);
  // A program sends a report again if it has not heard that it was saved.
  if (applier.incidents.covers(source, seqs)) return;
  counts_by_topic_[name.topic].skipped += without_jumps(seqs.last + 1 - seqs.first);
  if (const auto oldest = applier.incidents.add({source, seqs})) {
    Seq& forgotten = applier.histories[oldest->source].forgotten;
    forgotten = std::max(forgotten, oldest->seqs.last);
  }
  applier.has_unsaved_incidents = true;
  note_applier(name);  // The new version has those who wait for a result look again.
}

void ResultStore::put(Applier& applier, Report report) {
  if (applier.histories.size() >= kMaxHistories && !applier.histories.contains(report.source)) {
    return;
  }
  applier.failing.erase(report.key);
  const bool will_retry = report.result.outcome == Outcome::kFailed && report.will_retry;
  const auto failing = [](const Applier& each) { return each.failing.size(); };
  if (will_retry && (applier.failing.empty() || sum_over(appliers_, failing) < kMaxFailing))
    applier.failing[report.key] = id_of(report);
  History& history = applier.histories[report.source];
  const ResultId id = id_of(report).second;
  if (const auto old = history.results.find(id); old != history.results.end()) {
    erase(applier, history, old);
  }
  if (report.seq <= history.forgotten) history.old_successes.erase(report.seq);
  applier.result_bytes += bytes_of(report.result);
  if (report.result.outcome != Outcome::kSucceeded) note_dissent(id_of(report));
  history.results[id] = {.key = report.key,
                         .result = std::move(report.result),
                         .arrival = ++history.arrivals,
                         .will_retry = will_retry,
                         .is_unanimous = report.is_unanimous};
  make_room_for_results();
}

void ResultStore::note_dissent(MessageId message) {
  for (auto& [name, applier] : appliers_) {
    if (applier.find(message))
      applier.histories.at(message.first).results.at(message.second).is_unanimous = false;
  }
}

void ResultStore::erase(Applier& applier, History& history,
                        std::map<ResultId, Finished>::iterator result) {
  applier.result_bytes -= bytes_of(result->second.result);
  history.results.erase(result);
}

// The busiest applier gives up its busiest source's oldest, so that a flood of launches does not
// push out the result of yesterday's routes.
void ResultStore::make_room_for_results() {
  while (true) {
    size_t total = 0;
    Applier* largest = nullptr;
    for (auto& [name, applier] : appliers_) {
      total += applier.result_bytes;
      if (!largest || applier.result_bytes > largest->result_bytes) largest = &applier;
    }
    if (total <= most_result_bytes_) return;
    const auto count = [](const auto& each) { return each.second.results.size(); };
    History& history = std::ranges::max_element(largest->histories, {}, count)->second;
    // A long job's result has a low seq and yet is new, so the newer half is spared.
    const auto oldest = std::ranges::find_if(history.results, [&](const auto& each) {
      return each.second.arrival + history.results.size() / 2 <= history.arrivals;
    });
    history.forgotten = std::max(history.forgotten, oldest->first.seq);
    // The order may have ended since the last mark.
    if (!oldest->second.will_retry && history.orders.holds(oldest->first.seq))
      std::erase(history.orders.seqs, oldest->first.seq);
    const size_t bytes_before = history.old_successes.bytes();
    if (oldest->second.result.outcome == Outcome::kSucceeded &&
        oldest->first.deleted_key == KeyHash())
      history.old_successes.insert(oldest->first.seq);
    erase(*largest, history, oldest);
    if (history.old_successes.bytes() > bytes_before) make_room_for_old_successes();
  }
}

void ResultStore::make_room_for_old_successes() {
  while (true) {
    size_t total = 0;
    SeqSet* largest = nullptr;
    for (Applier& applier : appliers_ | std::views::values) {
      for (History& history : applier.histories | std::views::values) {
        total += history.old_successes.bytes();
        if (!largest || history.old_successes.bytes() > largest->bytes())
          largest = &history.old_successes;
      }
    }
    if (total <= kMaxOldSuccessBytes) return;
    largest->drop_lowest();
  }
}

bool ResultStore::Applier::has_old_success(Source source, Seq seq) const {
  const auto history = histories.find(source);
  return history != histories.end() && history->second.old_successes.contains(seq);
}

void ResultStore::disconnect(const ApplierName& name, Departure departure, Time now) {
  Applier& applier = appliers_.at(name);
  applier.is_connected = false;
  applier.heard_at = now;
  applier.running.clear();
  applier.overdue.clear();
  if (departure == Departure::kDied) return;
  applier.has_left = applier.has_unsaved_marks = true;
  if (departure == Departure::kStopped) {
    applier.has_unsaved_filter = true;
    applier.stop_is_lasting_at = now + kStopIsLastingAfter;
    next_lasting_stop_at_ = std::min(next_lasting_stop_at_, applier.stop_is_lasting_at);
  }
  applier.failing.clear();
  note_applier(name);
}

void ResultStore::note_failed_start(const ApplierName& name, Time now) {
  const auto found = appliers_.find(name);
  if (found == appliers_.end()) return;
  const bool had_stopped = std::exchange(found->second.stopped_in_boot, {}).has_value();
  if (!std::exchange(found->second.has_left, false) && !had_stopped) return;
  found->second.has_unsaved_filter = found->second.is_filter_known;
  found->second.was_connected = true;
  found->second.heard_at = now;
  note_applier(name);
}

void ResultStore::note_refused(uint64_t run) {
  for (auto& [name, applier] : appliers_) {
    if (run != 0 && applier.run == run && !applier.is_connected && !applier.has_left)
      disconnect(name, Departure::kLeftForGood, applier.heard_at);
  }
}

bool ResultStore::forget(std::string_view name) {
  const auto is_meant = [&](const auto& each) {
    return each.first.name == name && !each.second.is_connected;
  };
  if (std::erase_if(appliers_, is_meant) == 0) return false;
  records_.reset();
  ++version_;
  return true;
}

const ResultStore::Finished* ResultStore::Applier::find(MessageId message) const {
  const auto history = histories.find(message.first);
  if (history == histories.end()) return nullptr;
  const auto found = history->second.results.find(message.second);
  return found == history->second.results.end() ? nullptr : &found->second;
}

std::pair<State, std::string> ResultStore::Applier::health(Time now, WallTime wall_time) const {
  const auto describe = [this](MessageId message) {
    std::string text = fmt::format("it failed on {}:{}", message.first, message.second.seq);
    const Finished* finished = find(message);
    if (!finished) return text;
    const auto& [outcome, code, error] = finished->result;
    if (code == kInterruptedCode) return text + ", which was interrupted";
    text +=
        code < 0 ? fmt::format(" with signal {}", -code) : fmt::format(" with exit code {}", code);
    return error.empty() ? text : text + ": " + error.substr(0, error.find_last_not_of('\n') + 1);
  };
  const auto quiet_s = (now - heard_at) / 1s;
  if (!is_connected) {
    if (!was_connected && now < heard_at + kReconnectWithin) return {State::kStarting, ""};
    const std::string gone = fmt::format("it has been gone for {} s", quiet_s);
    return {State::kDead,
            failing.empty() ? gone : gone + ", and " + describe(failing.begin()->second)};
  }
  if (now >= heard_at + kSilentAfter) {
    return {State::kStuck, fmt::format("it has said nothing for {} s", quiet_s)};
  }
  for (const auto& [message, run] : running) {
    if (!run.holds_up_others || stuck_after == Duration() || now < run.since + stuck_after)
      continue;
    return {State::kStuck, fmt::format("it has been running {}:{} for {} s", message.first,
                                       message.second.seq, (now - run.since) / 1s)};
  }
  if (!overdue.empty()) return {State::kStuck, overdue};
  if (!failing.empty()) return {State::kFailing, describe(failing.begin()->second)};
  // A clock that has been set far back must not prolong the warning.
  if (const auto& order = incidents.interruption;
      order && std::chrono::abs(wall_time - order->at) < kWarnOfInterruptionFor) {
    return {State::kFailing, fmt::format("the order {}:{} was interrupted, and is not run again",
                                         order->source, order->seq)};
  }
  if (failures_in_a_row < kFailuresInARow) return {State::kWell, ""};
  return {State::kFailing, fmt::format("after {} failures in a row, {}", failures_in_a_row - 1,
                                       describe(last_finished))};
}

std::vector<ApplierStatus> ResultStore::status(Time now) const {
  std::vector<ApplierStatus> all;
  for (const auto& [name, applier] : appliers_) {
    if (applier.has_left) continue;
    auto [state, detail] = applier.health(now, wall_time_at(now));
    all.push_back({name, state, std::move(detail), applier.running.size(), applier.succeeded,
                   applier.failed});
    if (const auto counts = counts_by_topic_.find(name.topic); counts != counts_by_topic_.end())
      all.back().of_topic = counts->second;
  }
  return all;
}

void ResultStore::write_applier(Bytes& out, const ApplierName& name, const Applier& applier,
                                uint64_t run) {
  Writer write(out);
  write(kApplierRecord, std::string_view(name.topic), std::string_view(name.name), run,
        applier.has_left && applier.stop_is_lasting_at == Time::max(),
        static_cast<uint32_t>(applier.histories.size()));
  for (const auto& [source, history] : applier.histories) {
    write(source, history.joined_after, history.forgotten);
  }
}

// Null if the record is malformed.
ResultStore::Applier* ResultStore::replay_applier(Reader& in) {
  ApplierName name;
  uint64_t run = 0;
  bool has_left = false;
  uint32_t histories = 0;
  in(name.topic, name.name, run, has_left, histories);
  if (!in.ok() || name.topic.size() > kMaxTopicBytes || name.name.size() > kMaxApplierNameBytes ||
      histories > kMaxHistories ||
      (appliers_.size() >= kMaxAppliers && !appliers_.contains(name))) {
    return nullptr;
  }
  Applier& applier = appliers_[name];
  applier.note_run(run);
  if (has_left) applier.failing.clear();
  applier.has_left = has_left;
  for (; histories > 0 && in.ok(); --histories) {
    Source source;
    in(source);
    History& history = applier.histories[source];
    in(history.joined_after, history.forgotten);
  }
  return in.ok() ? &applier : nullptr;
}

void ResultStore::write_incidents(Bytes& out, const ApplierName& name,
                                  const Applier& applier) const {
  const auto counts = counts_by_topic_.find(name.topic);
  const uint64_t skipped = counts == counts_by_topic_.end() ? 0 : counts->second.skipped;
  if (skipped == 0 && applier.incidents.is_empty()) return;
  Writer write(out);
  write(kIncidentsRecord, std::string_view(name.topic), std::string_view(name.name), skipped);
  applier.incidents.write(write);
}

bool ResultStore::replay_incidents(Reader& in) {
  ApplierName name;
  uint64_t skipped = 0;
  in(name.topic, name.name, skipped);
  std::optional<Incidents> incidents = Incidents::read(in);
  const auto applier = appliers_.find(name);
  if (!incidents || applier == appliers_.end()) return false;
  applier->second.incidents = std::move(*incidents);
  counts_by_topic_[name.topic].skipped = skipped;
  return true;
}

// The record also has a stop that is not yet lasting. The next daemon does not save that again,
// unless it has found that there was no reboot.
void ResultStore::write_filter(Bytes& out, const ApplierName& name, const Applier& applier) const {
  Writer{out}(kFilterRecord, std::string_view(name.topic), std::string_view(name.name),
              applier.only.keys, applier.only.prefixes, applier.has_left, boot_id_);
}

bool ResultStore::replay_filter(Reader& in) {
  ApplierName name;
  KeyFilter only;
  bool had_stopped = false;
  uint64_t boot_id = 0;
  in(name.topic, name.name, only.keys, only.prefixes, had_stopped, boot_id);
  const auto applier = appliers_.find(name);
  if (!in.ok() || only.bytes() > KeyFilter::kMostBytes || applier == appliers_.end()) return false;
  applier->second.only = std::move(only);
  applier->second.is_filter_known = true;
  applier->second.stopped_in_boot =
      had_stopped && !applier->second.has_left ? std::optional(boot_id) : std::nullopt;
  return true;
}

// A program that has left cannot tell the next daemon which orders it is past.
void ResultStore::write_marks(Bytes& out, const ApplierName& name, const Applier& applier) {
  if (!applier.gives_order_marks || !(applier.has_left || applier.stopped_in_boot)) return;
  Writer write(out);
  write(kMarksRecord, std::string_view(name.topic), std::string_view(name.name),
        static_cast<uint32_t>(applier.histories.size()));
  size_t room = kMaxSavedHeld;
  for (const auto& [source, history] : applier.histories) {
    HeldOrdersNote mark = history.orders;
    mark.shorten(room);
    room -= mark.seqs.size();
    write(source, mark.last, mark.seqs);
  }
}

bool ResultStore::replay_marks(Reader& in) {
  ApplierName name;
  uint32_t count = 0;
  in(name.topic, name.name, count);
  const auto applier = appliers_.find(name);
  if (!in.ok() || applier == appliers_.end()) return false;
  applier->second.gives_order_marks = true;
  for (; count > 0; --count) {
    Source source;
    HeldOrdersNote mark;
    in(source, mark.last, mark.seqs);
    const auto history = applier->second.histories.find(source);
    if (!in.ok() || mark.seqs.size() > kMaxSavedHeld || !std::ranges::is_sorted(mark.seqs))
      return false;
    if (history != applier->second.histories.end()) history->second.orders = std::move(mark);
  }
  return true;
}

void ResultStore::write_old_successes(Bytes& out, const ApplierName& name, const Applier& applier) {
  const auto has_any = [](const auto& each) { return !each.second.old_successes.empty(); };
  const auto count = static_cast<uint32_t>(std::ranges::count_if(applier.histories, has_any));
  if (count == 0) return;
  Writer write(out);
  write(kOldSuccessesRecord, std::string_view(name.topic), std::string_view(name.name), count);
  for (const auto& [source, history] : applier.histories | std::views::filter(has_any)) {
    write(source);
    history.old_successes.write(write);
  }
}

bool ResultStore::replay_old_successes(Reader& in) {
  ApplierName name;
  uint32_t count = 0;
  in(name.topic, name.name, count);
  const auto applier = appliers_.find(name);
  if (!in.ok() || applier == appliers_.end()) return false;
  for (; count > 0; --count) {
    Source source;
    in(source);
    std::optional<SeqSet> seqs = SeqSet::read(in);
    const auto history = applier->second.histories.find(source);
    if (!seqs || history == applier->second.histories.end()) return false;
    history->second.old_successes = *std::move(seqs);
    make_room_for_old_successes();
  }
  return true;
}

void ResultStore::note_applier(const ApplierName& name) {
  Bytes record;
  last_written_ = &appliers_.at(name);
  write_applier(record, name, *last_written_, last_written_->run);
  note_record(record);
}

void ResultStore::note_record(const Bytes& record) {
  ++version_;
  if (records_ && records_->size() + record.size() > kMaxUnsavedBytes) records_.reset();
  if (records_) Writer(*records_).raw(record);
}

std::optional<Bytes> ResultStore::take_records() {
  last_written_ = nullptr;
  for (auto& [name, applier] : appliers_) {
    if (std::exchange(applier.has_unsaved_incidents, false) && records_)
      write_incidents(*records_, name, applier);
  }
  for (auto& [name, applier] : appliers_) {
    if (std::exchange(applier.has_unsaved_filter, false) && records_)
      write_filter(*records_, name, applier);
  }
  for (auto& [name, applier] : appliers_) {
    if (std::exchange(applier.has_unsaved_marks, false) && records_)
      write_marks(*records_, name, applier);
  }
  return std::exchange(records_, Bytes());
}

void ResultStore::write_results(Bytes& out, const Applier& applier, bool of_this_run) {
  for (const auto& [source, history] : applier.histories) {
    std::map<uint64_t, ResultId> by_arrival;
    for (const auto& [id, finished] : history.results) {
      // A failure whose key has been mended counts as an earlier run's, or a start would revive it.
      const auto failing = applier.failing.find(finished.key);
      const bool is_over = finished.will_retry && (failing == applier.failing.end() ||
                                                   failing->second != MessageId(source, id));
      if ((finished.is_of_this_run && !is_over) == of_this_run) by_arrival[finished.arrival] = id;
    }
    for (const ResultId& id : by_arrival | std::views::values) {
      const Finished& finished = history.results.at(id);
      write_result(out, {.source = source,
                         .seq = id.seq,
                         .key = finished.key,
                         .result = finished.result,
                         .will_retry = finished.will_retry,
                         .covers_deletions = id.deleted_key != KeyHash(),
                         .is_unanimous = finished.is_unanimous});
    }
  }
}

Bytes ResultStore::snapshot() const {
  Bytes out;
  for (const auto& [name, applier] : appliers_) {
    // The results of all earlier processes are written as those of one other run.
    write_applier(out, name, applier, ~applier.run);
    write_results(out, applier, /*of_this_run=*/false);
    write_applier(out, name, applier, applier.run);
    write_results(out, applier, /*of_this_run=*/true);
  }
  for (const auto& [name, applier] : appliers_) write_incidents(out, name, applier);
  for (const auto& [name, applier] : appliers_) {
    if (applier.is_filter_known) write_filter(out, name, applier);
  }
  for (const auto& [name, applier] : appliers_) {
    write_marks(out, name, applier);
    write_old_successes(out, name, applier);
  }
  return out;
}

void ResultStore::replay(ByteSpan records) {
  Applier* applier = nullptr;
  for (Reader in(records); !in.rest().empty();) {
    uint8_t kind = 0;
    in(kind);
    if (kind == kIncidentsRecord && replay_incidents(in)) continue;
    if (kind == kFilterRecord && replay_filter(in)) continue;
    if (kind == kMarksRecord && replay_marks(in)) continue;
    if (kind == kOldSuccessesRecord && replay_old_successes(in)) continue;
    if (kind == kApplierRecord && (applier = replay_applier(in))) continue;
    std::optional<Report> report = read_result(kind, in);
    if (!report || !applier) return;
    put(*applier, std::move(*report));
  }
}

}  // namespace toruscast::results
