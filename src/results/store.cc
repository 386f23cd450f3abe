#include "results/store.h"

#include <sysexits.h>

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

// The exit code that the libraries call kInterrupted.
constexpr int16_t kInterruptedCode = INT16_MIN;

constexpr size_t kMapNodeBytes = 112;
constexpr size_t kLatestReports = 1024;
// The sources that a cluster has had while one applier ran.
constexpr size_t kMaxHistories = 1024;

size_t bytes_of(const NodeResult& result) { return kMapNodeBytes + result.error.size(); }

void write_result(Bytes& out, const Report& report) {
  Writer{out}(report.covers_deletions ? kDeletionsRecord : kResultRecord, report.source, report.seq,
              report.key, static_cast<uint8_t>(report.result.outcome), report.result.exit_code,
              std::string_view(report.result.error), report.will_retry);
}

std::optional<Report> read_result(uint8_t kind, Reader& in) {
  if (kind != kResultRecord && kind != kDeletionsRecord) return std::nullopt;
  Report report{.covers_deletions = kind == kDeletionsRecord};
  uint8_t outcome = 0;
  in(report.source, report.seq, report.key, outcome, report.result.exit_code, report.result.error,
     report.will_retry);
  report.result.outcome = static_cast<Outcome>(outcome);
  const bool is_sound = in.ok() && report.result.outcome <= Outcome::kExpired &&
                        report.result.error.size() <= kMaxErrorBytes;
  return is_sound ? std::optional(std::move(report)) : std::nullopt;
}

// With several appliers, a failure shows at once, and any other verdict waits for them all.
int severity(Outcome outcome) {
  if (outcome == Outcome::kFailed) return UINT8_MAX;
  return static_cast<int>(outcome);
}

}  // namespace

std::string_view to_string(State state) {
  constexpr std::array<std::string_view, 5> kNames{"well", "starting", "failing", "stuck", "dead"};
  return kNames[static_cast<size_t>(state)];
}

// The results, and while they are written a snapshot of them and its aligned copy.
size_t ResultStore::most_bytes(size_t sources) {
  return 3 * kMaxResultBytes + kMaxUnsavedBytes + kLatestReports * sizeof(MessageId) +
         kMaxTracked * kMapNodeBytes +
         kMaxAppliers *
             (sizeof(Applier) + KeyFilter::kMostBytes + 2 * kMaxApplierNameBytes +
              kMaxApplierNameBytes + kMaxErrorBytes +
              sources * (kMapNodeBytes + sizeof(History::passed) + sizeof(PassedOrders)) +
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
      if (applier.incidents.drop_after(source, last)) ++version_;
      history.joined_after = std::min(history.joined_after, last);
      history.forgotten = std::min(history.forgotten, last);
    }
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
  applier.note_run(greeting.run);
  applier.has_left = false;
  applier.is_connected = applier.was_connected = applier.has_greeted = true;
  applier.heard_at = now;
  applier.only = greeting.only;
  applier.stuck_after = greeting.stuck_after;
  note_applier(name);
  return {};
}

// A new process tries everything again, and some keys may be gone.
void ResultStore::Applier::note_run(uint64_t new_run) {
  if (std::exchange(run, new_run) == new_run) return;
  failing.clear();
  for (History& history : histories | std::views::values) {
    history.passed.reset();
    history.passed_orders = {};
    for (Finished& finished : history.results | std::views::values)
      finished.is_of_this_run = finished.has_expired_since = false;
  }
}

void ResultStore::note_passed(const ApplierName& name, Source source, PassedValues passed) {
  auto& histories = appliers_.at(name).histories;
  if (histories.size() < kMaxHistories || histories.contains(source))
    histories[source].passed = passed;
}

void ResultStore::note_passed_orders(const ApplierName& name, Source source, PassedOrders passed) {
  auto& histories = appliers_.at(name).histories;
  if (histories.size() < kMaxHistories || histories.contains(source))
    histories[source].passed_orders = passed;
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

bool ResultStore::may_track_more() const {
  size_t tracked = 0;
  for (const auto& [name, each] : appliers_) tracked += each.running.size() + each.failing.size();
  return tracked < kMaxTracked;
}

ResultStore::MessageId ResultStore::id_of(const Report& report) {
  return {report.source, {report.seq, report.covers_deletions ? report.key : KeyHash()}};
}

void ResultStore::note_running(Applier& applier, const Report& report, Time now) const {
  const MessageId message = id_of(report);
  const auto holds_up_others = [](const auto& each) { return each.second.holds_up_others; };
  if (may_track_more() || applier.running.contains(message) ||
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
    // The program may have died after it had reported a success, and before it had saved that.
    if (!was_running && earlier && earlier->result.outcome == Outcome::kSucceeded) return;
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

  if (last_written_ != &applier) note_applier(name);
  Bytes record;
  write_result(record, report);
  note_record(record);
  ++final_reports_;
  latest_.emplace_back(report.source, report.seq);
  if (latest_.size() > kLatestReports) latest_.pop_front();
  put(applier, std::move(report));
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
  if (report.result.outcome == Outcome::kFailed && report.will_retry &&
      (applier.failing.empty() || may_track_more())) {
    applier.failing[report.key] = id_of(report);
  }
  History& history = applier.histories[report.source];
  const ResultId id = id_of(report).second;
  if (const auto old = history.results.find(id); old != history.results.end()) {
    erase(applier, history, old);
  }
  applier.result_bytes += bytes_of(report.result);
  history.results[id] = {report.key, std::move(report.result), ++history.arrivals};
  make_room_for_results();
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
    if (total <= kMaxResultBytes) return;
    const auto count = [](const auto& each) { return each.second.results.size(); };
    History& history = std::ranges::max_element(largest->histories, {}, count)->second;
    // A long job's result has a low seq and yet is new, so the newer half is spared.
    const auto oldest = std::ranges::find_if(history.results, [&](const auto& each) {
      return each.second.arrival + history.results.size() / 2 <= history.arrivals;
    });
    history.forgotten = std::max(history.forgotten, oldest->first.seq);
    erase(*largest, history, oldest);
  }
}

void ResultStore::disconnect(const ApplierName& name, bool on_purpose, Time now) {
  Applier& applier = appliers_.at(name);
  applier.is_connected = false;
  applier.heard_at = now;
  applier.running.clear();
  applier.overdue.clear();
  if (!on_purpose) return;
  applier.has_left = true;
  applier.failing.clear();
  note_applier(name);
}

void ResultStore::note_failed_start(const ApplierName& name, Time now) {
  const auto found = appliers_.find(name);
  if (found == appliers_.end() || !std::exchange(found->second.has_left, false)) return;
  found->second.was_connected = true;
  found->second.heard_at = now;
  note_applier(name);
}

void ResultStore::note_refused(uint64_t run) {
  for (auto& [name, applier] : appliers_) {
    if (run != 0 && applier.run == run && !applier.is_connected && !applier.has_left)
      disconnect(name, /*on_purpose=*/true, applier.heard_at);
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

// What later results say of a state message that has none under its own seq.
std::optional<NodeResult> ResultStore::History::implied_result(const Order& order) const {
  const bool is_deletion = (order.deletions & 1) != 0;
  std::optional<NodeResult> of_its_key;
  bool is_passed = false;
  for (const auto& [id, later] :
       std::ranges::subrange(results.upper_bound({order.seq}), results.end())) {
    is_passed |= id.deleted_key == kOtherKeys;
    if (later.key != order.key) continue;
    if (!is_deletion || id.deleted_key == KeyHash())
      return of_its_key.value_or(NodeResult{Outcome::kSuperseded});
    of_its_key = later.result;  // a retry may come under a higher seq than the failure did
    if (later.result.outcome == Outcome::kSucceeded) break;
  }
  if (of_its_key || !is_passed) return of_its_key;
  if (is_deletion) return NodeResult{Outcome::kSucceeded};
  // Not even the controller remembers what this message of a transaction did.
  if (order.key == KeyHash()) return NodeResult{Outcome::kForgotten};
  return std::nullopt;
}

// Nothing if this applier has no result for the order, and owes none.
std::optional<NodeResult> ResultStore::Applier::result_of(const Order& order) const {
  if (const Finished* finished = find({order.source, {order.seq}})) {
    // Once the node has forgotten a deletion, its retry comes under another seq.
    const auto is_its_retry = [&](const auto& each) {
      return each.first.seq >= order.seq && each.first.deleted_key == order.key &&
             each.second.arrival > finished->arrival &&
             each.second.result.outcome == Outcome::kSucceeded;
    };
    const bool is_mended = (order.deletions & 1) != 0 && order.key != KeyHash() &&
                           finished->result.outcome == Outcome::kFailed &&
                           std::ranges::any_of(histories.at(order.source).results, is_its_retry);
    return is_mended ? NodeResult{Outcome::kSucceeded} : finished->result;
  }
  if (running.contains({order.source, {order.seq}})) return NodeResult{Outcome::kRunning};
  if (const auto found = histories.find(order.source); found != histories.end()) {
    const History& history = found->second;
    if (order.seq <= history.forgotten) return NodeResult{Outcome::kForgotten};
    if (!order.is_state && incidents.covers(order.source, {order.seq, order.seq}))
      return NodeResult{Outcome::kFailed, EX_DATAERR, "it was passed over in a gap"};
    if (auto implied = order.is_state ? history.implied_result(order) : std::nullopt)
      return implied;
  }
  if (has_left) return std::nullopt;
  return NodeResult{is_connected ? Outcome::kNotBegun : Outcome::kNoApply};
}

bool ResultStore::Applier::leaves_out(KeyHash hash, const std::string* key) const {
  if (key) return !only.takes(*key);
  return only.prefixes.empty() && !only.keys.empty() && hash != KeyHash() &&
         std::ranges::none_of(only.keys, [hash](const std::string& each) {
           return hash == hash_key(each) || hash == hash_key(record_key(each));
         });
}

bool ResultStore::has_prefixes(const std::string& topic) const {
  return std::ranges::any_of(appliers_, [&](const auto& each) {
    return each.first.topic == topic && !each.second.only.prefixes.empty();
  });
}

NodeResult ResultStore::result_of(const Order& order) const {
  const auto key_of = [&](Seq seq) {
    return order.seq - seq < order.keys.size() ? &order.keys[order.seq - seq] : nullptr;
  };
  std::optional<NodeResult> worst = result_of_message(order, key_of(order.seq));
  Order earlier{.source = order.source, .seq = order.seq, .topic = order.topic, .is_state = true};
  for (const KeyHash key : order.earlier_keys | std::views::reverse) {
    earlier.seq = earlier.seq - 1;
    earlier.key = key;
    earlier.deletions = order.deletions >> (order.seq - earlier.seq);
    std::optional<NodeResult> result = result_of_message(earlier, key_of(earlier.seq));
    if (result && (!worst || severity(result->outcome) >= severity(worst->outcome)))
      worst = std::move(result);
  }
  return worst.value_or(NodeResult{Outcome::kNoApply});
}

// Nothing if the topic's appliers take only other keys.
std::optional<NodeResult> ResultStore::result_of_message(const Order& order,
                                                         const std::string* key) const {
  bool is_left_out = false;
  std::optional<NodeResult> worst;
  // An applier that came after the order counts only if none was there at the time.
  std::optional<NodeResult> of_latecomers;
  for (auto each = appliers_.lower_bound({order.topic});
       each != appliers_.end() && each->first.topic == order.topic; ++each) {
    const Applier& applier = each->second;
    if (!applier.find({order.source, {order.seq}}) && applier.leaves_out(order.key, key)) {
      is_left_out = true;
      continue;
    }
    std::optional<NodeResult> result = applier.result_of(order);
    if (!result) continue;
    const bool has_had_it =
        result->outcome <= Outcome::kExpired || result->outcome == Outcome::kRunning;
    const auto history = applier.histories.find(order.source);
    const bool is_late = !has_had_it && history != applier.histories.end() &&
                         order.seq <= history->second.joined_after;
    std::optional<NodeResult>& kept = is_late ? of_latecomers : worst;
    if (!kept || severity(result->outcome) > severity(kept->outcome)) kept = std::move(result);
  }
  if (is_left_out && !worst && !of_latecomers) return std::nullopt;
  return worst.value_or(of_latecomers.value_or(NodeResult{Outcome::kNoApply}));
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
        applier.has_left, static_cast<uint32_t>(applier.histories.size()));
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
  return std::exchange(records_, Bytes());
}

void ResultStore::write_results(Bytes& out, const Applier& applier, bool of_this_run) {
  for (const auto& [source, history] : applier.histories) {
    std::map<uint64_t, ResultId> by_arrival;
    for (const auto& [id, finished] : history.results) {
      if (finished.is_of_this_run == of_this_run) by_arrival[finished.arrival] = id;
    }
    for (const ResultId& id : by_arrival | std::views::values) {
      const Finished& finished = history.results.at(id);
      const auto failing = applier.failing.find(finished.key);
      const bool will_retry =
          failing != applier.failing.end() && failing->second == MessageId(source, id);
      write_result(out, {source, id.seq, finished.key, finished.result, will_retry,
                         /*holds_up_others=*/true, id.deleted_key != KeyHash()});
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
  return out;
}

void ResultStore::replay(ByteSpan records) {
  Applier* applier = nullptr;
  for (Reader in(records); !in.rest().empty();) {
    uint8_t kind = 0;
    in(kind);
    if (kind == kIncidentsRecord && replay_incidents(in)) continue;
    if (kind == kApplierRecord && (applier = replay_applier(in))) continue;
    std::optional<Report> report = read_result(kind, in);
    if (!report || !applier) return;
    put(*applier, std::move(*report));
  }
}

}  // namespace toruscast::results
