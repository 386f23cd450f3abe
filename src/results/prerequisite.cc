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

std::optional<std::string> ResultStore::find_old_success(Source source, Seq seq) const {
  for (const auto& [name, applier] : appliers_) {
    if (applier.has_old_success(source, seq)) return name.topic;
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

bool ResultStore::may_be_in_hand(Source source, Seq seq) const {
  return std::ranges::any_of(appliers_ | std::views::values, [&](const Applier& applier) {
    if (!applier.has_left) return !applier.is_past(source, seq);
    const auto history = applier.histories.find(source);
    return history != applier.histories.end() && history->second.orders.holds(seq);
  });
}

WaitStatus ResultStore::wait_status_of(const Order& order) const {
  const std::optional<OrderStatus> status = status_of(
      order, order.keys.empty() ? nullptr : order.keys.data(), /*takes_old_successes=*/true);
  if (!status || status->stopped || appliers_of(order.topic).empty())
    return wait_status_of_untaken(status ? status->stopped : nullptr, /*is_left_out=*/!status);
  switch (status->result.outcome) {
    case Outcome::kSucceeded:
      return {WaitStatus::kApplied, std::string(kSucceededForGood)};
    case Outcome::kFailed:
    case Outcome::kExpired: {
      WaitStatus failure = wait_status_of_failure("it", status->result);
      if (!status->is_pending) return failure;
      return {WaitStatus::kWaiting, "it is to be tried again, since " + failure.reason};
    }
    case Outcome::kForgotten:
      if (status->is_pending)
        return {WaitStatus::kWaiting, "its `apply` has not said whether it has ended"};
      return {WaitStatus::kFailed,
              status->was_passed_over
                  ? "`apply` has gone past it, and this node has no result for it"
                  : "this node has forgotten how it ended"};
    case Outcome::kRunning:
      return {WaitStatus::kWaiting, "it is still running"};
    case Outcome::kNoApply:
      return {WaitStatus::kWaiting, "its `apply` is not running"};
    default:
      return {WaitStatus::kWaiting, "it has not begun"};
  }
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
  for (const auto& [name, applier] : appliers_of(value.topic)) {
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
    // A stopped program is not waited for, but its failure on the key's newest value stands.
    const Finished* newest = value.newest ? applier.find({value.keeper, {*value.newest}}) : nullptr;
    const bool has_failed = newest && newest->result.outcome == Outcome::kFailed;
    keep_worst(applier.has_left && !has_failed ? of_stopped : of_present, std::move(*status));
  }
  if (of_present || of_stopped) return of_present ? *of_present : *of_stopped;
  // Only a result is left of it, which may be that of an order, or of a topic that has been
  // dropped.
  if (is_left_out && !stopped && value.newest == Seq() && !value.is_gone && !value.unknown_from)
    return wait_status_of_unprovable();
  return wait_status_of_untaken(stopped, is_left_out);
}

}  // namespace toruscast::results
