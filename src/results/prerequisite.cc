// The rule by which an order's wait for a message ends.
//
// An order's result counts for good. A value's counts only if the program's present process has
// reported it, because the value's effects may have gone in a reboot. In place of a result, the
// program's mark can prove it. What neither can prove any more fails.
#include "results/prerequisite.h"

#include "results/store.h"

namespace toruscast::results {
namespace {

WaitStatus wait_status_of_unprovable() {
  return {WaitStatus::kFailed,
          "this node can no longer tell whether it has been applied; name a newer seq"};
}

WaitStatus wait_status_of_failure(std::string_view subject, const NodeResult& result) {
  if (result.outcome == Outcome::kExpired)
    return {WaitStatus::kFailed, fmt::format("{} has expired", subject)};
  if (result.exit_code == INT16_MIN)
    return {WaitStatus::kFailed, fmt::format("{} was interrupted", subject)};
  const std::string error = result.error.substr(0, result.error.find_last_not_of('\n') + 1);
  return {WaitStatus::kFailed,
          fmt::format("{} has failed with {} {}{}{}", subject,
                      result.exit_code < 0 ? "signal" : "exit code", std::abs(result.exit_code),
                      error.empty() ? "" : ": ", error)};
}

WaitStatus wait_status_of_result(const NodeResult& result) {
  switch (result.outcome) {
    case Outcome::kSucceeded:
      return {WaitStatus::kApplied};
    case Outcome::kFailed:
    case Outcome::kExpired:
      return wait_status_of_failure("it", result);
    case Outcome::kForgotten:
      return {WaitStatus::kFailed, "this node has forgotten how it ended"};
    case Outcome::kRunning:
      return {WaitStatus::kWaiting, "it is still running"};
    case Outcome::kNoApply:
      return {WaitStatus::kWaiting, "its `apply` is not running"};
    default:
      return {WaitStatus::kWaiting, "it has not begun"};
  }
}

void keep_worst(std::optional<WaitStatus>& worst, WaitStatus status) {
  if (!worst || status.verdict > worst->verdict) worst = std::move(status);
}

// For a message on which no program has a word to say.
WaitStatus wait_status_of_untaken(const ApplierName* stopped, bool is_left_out) {
  if (stopped)
    return {WaitStatus::kWaiting, fmt::format("the `apply` called {} has stopped", stopped->name)};
  if (is_left_out) return {WaitStatus::kApplied};
  return {WaitStatus::kWaiting, "no `apply` runs on its topic"};
}

}  // namespace

std::optional<Order> ResultStore::find_message(Source source, Seq seq) const {
  for (const auto& [name, applier] : appliers_) {
    if (const Finished* finished = applier.find({source, {seq}}))
      return Order{source, seq, name.topic, finished->key};
    if (const auto run = applier.running.find({source, {seq}}); run != applier.running.end())
      return Order{source, seq, name.topic, run->second.key};
  }
  return std::nullopt;
}

Seq ResultStore::last_with_key_of(const Order& message) const {
  Seq last = message.seq;
  for (const auto& [name, applier] : appliers_) {
    const auto history = applier.histories.find(message.source);
    if (name.topic != message.topic || history == applier.histories.end()) continue;
    for (const auto& [id, each] : history->second.results | std::views::reverse) {
      if (id.seq <= last) break;
      if (each.key == message.key) last = id.seq;
    }
  }
  return last;
}

bool ResultStore::may_be_in_hand(Source source, Seq seq, Time now) const {
  return std::ranges::any_of(appliers_ | std::views::values, [&](const Applier& applier) {
    if (!applier.is_connected)
      return !applier.has_left && now < applier.heard_at + kReconnectWithin;
    const auto history = applier.histories.find(source);
    return history != applier.histories.end() && history->second.passed_orders.last < seq &&
           seq <= history->second.passed_orders.last_in_hand;
  });
}

WaitStatus ResultStore::wait_status_of(const Order& order) const {
  // A latecomer came after the order, and may yet run it or pass it over.
  std::optional<WaitStatus> of_present, of_latecomers, of_stopped;
  const ApplierName* stopped = nullptr;
  bool is_left_out = false;
  bool is_passed = false;
  for (auto each = appliers_.lower_bound({order.topic});
       each != appliers_.end() && each->first.topic == order.topic; ++each) {
    const auto& [name, applier] = *each;
    const MessageId message{order.source, {order.seq}};
    const bool has_had_it = applier.find(message) || applier.running.contains(message);
    if (!has_had_it &&
        applier.leaves_out(order.key, order.keys.empty() ? nullptr : order.keys.data())) {
      is_left_out = true;
      continue;
    }
    const std::optional<NodeResult> result = applier.result_of(order);
    WaitStatus status = wait_status_of_result(result.value_or(NodeResult{Outcome::kNoApply}));
    const auto history = applier.histories.find(order.source);
    const bool may_be_behind = !has_had_it && history != applier.histories.end();
    if (may_be_behind && status.verdict == WaitStatus::kWaiting &&
        order.seq <= history->second.passed_orders.last) {
      is_passed = true;
    } else if (!result) {
      stopped = &name;
    } else {
      const bool is_late = may_be_behind && order.seq <= history->second.joined_after;
      keep_worst(applier.has_left ? of_stopped
                 : is_late        ? of_latecomers
                                  : of_present,
                 std::move(status));
    }
  }
  if (of_present) return *of_present;
  if (of_stopped && (of_stopped->verdict == WaitStatus::kApplied || !of_latecomers))
    return *of_stopped;
  if (of_latecomers) return *of_latecomers;
  if (is_passed)
    return {WaitStatus::kFailed, "`apply` has gone past it, and this node has no result for it"};
  return wait_status_of_untaken(stopped, is_left_out);
}

// After a trial that is not kept, the program is handed an older value of that key again.
bool ResultStore::History::has_gone_back_from(ResultId id) const {
  const Finished& tried = results.at(id);
  return std::any_of(results.begin(), results.lower_bound({id.seq}), [&](const auto& each) {
    return each.second.key == tried.key && each.second.arrival > tried.arrival;
  });
}

// Nothing if the key may not be among those that this program takes, and is not due to it.
std::optional<WaitStatus> ResultStore::Applier::wait_status_of(const AwaitedValue& value) const {
  if (value.unknown_from) return wait_status_by_mark(value);
  if (leaves_out(value.key, value.key_text ? &*value.key_text : nullptr)) return std::nullopt;
  std::optional<WaitStatus> failure;
  const auto has_success = [&](Source source, Seq first) {
    const auto history = histories.find(source);
    if (history == histories.end()) return false;
    const auto& results = history->second.results;
    for (const auto& [id, each] :
         std::ranges::subrange(results.lower_bound({first}), results.end())) {
      if (each.key != value.key || !(each.is_of_this_run || each.has_expired_since)) continue;
      const bool is_itself = source == value.source && id.seq == value.seq;
      const Seq newest = std::max(source == value.keeper ? value.newest.value_or(Seq()) : Seq(),
                                  source == value.source ? value.replaced_at : Seq());
      // What is later than the key's newest known value may only be on trial.
      if (!is_itself && id.seq > newest) continue;
      if (each.is_of_this_run && each.result.outcome == Outcome::kSucceeded) {
        if (is_itself || id.seq == newest || !history->second.has_gone_back_from(id)) return true;
        continue;
      }
      // A newer value that has yet to have its turn may still succeed.
      if (source != value.keeper || !value.newest || id.seq < *value.newest) continue;
      failure = wait_status_of_failure(
          is_itself ? "it" : fmt::format("its key's newer value {}:{}", source, id.seq),
          each.is_of_this_run ? each.result : NodeResult{Outcome::kExpired});
    }
    return false;
  };
  if (has_success(value.source, value.seq) ||
      (value.keeper != value.source && has_success(value.keeper, value.keepers_first)))
    return WaitStatus{WaitStatus::kApplied};
  if (failure) return failure;
  return wait_status_by_mark(value);
}

// The result may have been dropped for room, or the program may have had nothing to do.
std::optional<WaitStatus> ResultStore::Applier::wait_status_by_mark(
    const AwaitedValue& value) const {
  if (!value.withheld.empty()) return WaitStatus{WaitStatus::kFailed, value.withheld};
  const WaitStatus waiting{WaitStatus::kWaiting,
                           is_connected ? "has not installed it" : "is not running"};
  const auto history = histories.find(value.keeper);
  if (!value.newest || history == histories.end() || !history->second.passed) return waiting;
  const PassedValues& mark = *history->second.passed;

  if (*value.newest > Seq() || value.is_gone) {
    if (mark.last < std::max(*value.newest, value.term_first)) return waiting;
    if (!failing.contains(value.key) && !mark.may_lack_key_changed_at(*value.newest))
      return WaitStatus{WaitStatus::kApplied};
    // If no result can have been dropped, the program has yet to run it.
    const bool is_to_come = !value.is_gone && history->second.forgotten < *value.newest;
    return is_to_come ? waiting : wait_status_of_unprovable();
  }
  if (mark.may_lack_any(value.unknown_from.value_or(value.seq), value.seq))
    return wait_status_of_unprovable();
  if (mark.last < value.seq) return waiting;
  const bool vouches = value.unknown_from && only.takes_all();
  return vouches ? std::optional(WaitStatus{WaitStatus::kApplied}) : std::nullopt;
}

WaitStatus ResultStore::wait_status_of(const AwaitedValue& value) const {
  std::optional<WaitStatus> of_present, of_stopped;
  const ApplierName* stopped = nullptr;
  bool is_left_out = false;
  for (auto each = appliers_.lower_bound({value.topic});
       each != appliers_.end() && each->first.topic == value.topic; ++each) {
    const auto& [name, applier] = *each;
    // What the file says of a program that has not been heard since may be from before a reboot.
    std::optional<WaitStatus> status = applier.has_greeted
                                           ? applier.wait_status_of(value)
                                           : WaitStatus{WaitStatus::kWaiting, "is not running"};
    is_left_out |= !status;
    if (!status) continue;
    if (status->verdict == WaitStatus::kWaiting) {
      if (applier.has_left) {
        stopped = &name;
        continue;
      }
      status->reason = fmt::format("the `apply` called {} {}", name.name, status->reason);
    }
    keep_worst(applier.has_left ? of_stopped : of_present, std::move(*status));
  }
  if (of_present || of_stopped) return of_present ? *of_present : *of_stopped;
  // Only a result is left of it, which may be that of an order, or of a topic that has been
  // dropped.
  if (is_left_out && !stopped && value.newest == Seq() && !value.is_gone && !value.unknown_from)
    return wait_status_of_unprovable();
  return wait_status_of_untaken(stopped, is_left_out);
}

}  // namespace toruscast::results
