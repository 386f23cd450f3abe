// The rule by which an order's wait for a message ends.
//
// An order's result counts for good. A value's counts only if the program's present process has
// reported it, because the value's effects may have gone in a reboot.
#include "results/prerequisite.h"

#include "results/store.h"

namespace toruscast::results {
namespace {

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

}  // namespace

WaitStatus wait_status_of_order(const NodeResult& result) {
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
      return {WaitStatus::kWaiting, "no `apply` runs on its topic"};
    default:
      return {WaitStatus::kWaiting, "it has not begun"};
  }
}

std::optional<Order> ResultStore::find_message(Source source, Seq seq) const {
  for (const auto& [name, applier] : appliers_) {
    if (const Finished* finished = applier.find({source, {seq}}))
      return Order{source, seq, name.topic, finished->key};
  }
  return std::nullopt;
}

// Nothing if the key is not among those that this program takes.
std::optional<WaitStatus> ResultStore::Applier::wait_status_of(const AwaitedValue& value) const {
  if (leaves_out(value.key, value.key_text ? &*value.key_text : nullptr)) return std::nullopt;
  std::optional<WaitStatus> failure;
  const auto has_success = [&](Source source, Seq first) {
    const auto history = histories.find(source);
    if (history == histories.end()) return false;
    const auto& results = history->second.results;
    for (const auto& [id, each] :
         std::ranges::subrange(results.lower_bound({first}), results.end())) {
      if (each.key != value.key || !(each.is_of_this_run || each.has_expired_since)) continue;
      if (each.is_of_this_run && each.result.outcome == Outcome::kSucceeded) return true;
      // A newer value that has yet to have its turn may still succeed.
      if (source != value.keeper || !value.newest || id.seq < *value.newest) continue;
      const bool is_itself = source == value.source && id.seq == value.seq;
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
  if (value.is_newest_withheld)
    return WaitStatus{WaitStatus::kFailed, "a value that a revocation withholds has replaced it"};

  // The result may have been dropped for room, or the program may have had nothing to do.
  const auto history = histories.find(value.keeper);
  const auto mark = history == histories.end() ? std::nullopt : history->second.passed;
  const bool is_known = value.newest && (*value.newest > Seq() || value.is_gone);
  if (is_known && !failing.contains(value.key) && mark && mark->last >= *value.newest)
    return WaitStatus{WaitStatus::kApplied};
  return WaitStatus{WaitStatus::kWaiting, is_connected ? "has not installed it" : "is not running"};
}

WaitStatus ResultStore::wait_status_of(const AwaitedValue& value) const {
  std::optional<WaitStatus> worst;
  const ApplierName* stopped = nullptr;
  bool is_passed_over = false;
  for (auto each = appliers_.lower_bound({value.topic});
       each != appliers_.end() && each->first.topic == value.topic; ++each) {
    const auto& [name, applier] = *each;
    // What the file says of a program that has not been heard since may be from before a reboot.
    std::optional<WaitStatus> status = applier.has_greeted
                                           ? applier.wait_status_of(value)
                                           : WaitStatus{WaitStatus::kWaiting, "is not running"};
    is_passed_over |= !status;
    if (!status) continue;
    if (status->verdict == WaitStatus::kWaiting) {
      if (applier.has_left) {
        stopped = &name;
        continue;
      }
      status->reason = fmt::format("the `apply` called {} {}", name.name, status->reason);
    }
    if (!worst || status->verdict > worst->verdict) worst = std::move(status);
  }
  if (worst) return *worst;
  if (stopped)
    return {WaitStatus::kWaiting, fmt::format("the `apply` called {} has stopped", stopped->name)};
  if (is_passed_over) return {WaitStatus::kApplied};
  return {WaitStatus::kWaiting, "no `apply` runs on its topic"};
}

}  // namespace toruscast::results
