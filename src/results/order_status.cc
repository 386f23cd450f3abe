// What has become of a message on this node. Both `applied` and `--after` go by this.
//
// An order is pending until each applier that owes it has given a final result, or has said that it
// is past it. That the store lacks a result never ends a wait by itself, since the order may be
// older than all that the store holds and still have to run.
#include <sysexits.h>

#include "results/store.h"

namespace toruscast::results {
namespace {

// With several appliers, a failure shows at once, and any other verdict waits for them all.
int severity(Outcome outcome) {
  if (outcome == Outcome::kFailed) return UINT8_MAX;
  return static_cast<int>(outcome);
}

template <class Status>
void keep_severest(std::optional<Status>& worst, Status status) {
  if (!worst) worst = status;
  const auto has_failed = [](const Status& each) {
    return each.result.outcome == Outcome::kFailed && !each.is_pending;
  };
  if (has_failed(*worst)) return;
  status.is_pending |= worst->is_pending && !has_failed(status);
  const auto [low, high] = std::minmax(worst->result.outcome, status.result.outcome);
  // That it is running says more than that some other applier may have run it.
  const bool replaces =
      low == Outcome::kRunning && high == Outcome::kForgotten
          ? status.result.outcome == Outcome::kRunning
          : has_failed(status) || severity(status.result.outcome) > severity(worst->result.outcome);
  worst->is_pending = status.is_pending;
  if (replaces) worst = std::move(status);
}

}  // namespace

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

// A program that gives no marks is taken to hold only what it is running.
bool ResultStore::Applier::is_past(Source source, Seq seq) const {
  if (!gives_order_marks) return has_left || (is_connected && has_spoken);
  const auto history = histories.find(source);
  return history != histories.end() && history->second.orders.has_passed(seq);
}

// Nothing unless the store holds this applier's own word on the message.
std::optional<ResultStore::OrderStatus> ResultStore::Applier::reported_status_of(
    const Order& order) const {
  const Finished* finished = find({order.source, {order.seq}});
  // A value is tried again for as long as it fails, and its failure must show meanwhile.
  const bool is_open = !finished || (finished->will_retry && !order.is_state);
  if (is_open && running.contains({order.source, {order.seq}}))
    return OrderStatus{{Outcome::kRunning}, /*is_pending=*/true};
  if (!finished) return std::nullopt;
  const History& history = histories.at(order.source);
  // Once the node has forgotten a deletion, its retry comes under another seq.
  const auto is_its_retry = [&](const auto& each) {
    return each.first.seq >= order.seq && each.first.deleted_key == order.key &&
           each.second.arrival > finished->arrival &&
           each.second.result.outcome == Outcome::kSucceeded;
  };
  const bool is_mended = (order.deletions & 1) != 0 && order.key != KeyHash() &&
                         finished->result.outcome == Outcome::kFailed &&
                         std::ranges::any_of(history.results, is_its_retry);
  if (is_mended) return OrderStatus{{Outcome::kSucceeded}};
  return OrderStatus{finished->result,
                     finished->will_retry && !history.orders.has_passed(order.seq)};
}

// For a message on which the store holds no word of this applier.
ResultStore::OrderStatus ResultStore::Applier::inferred_status_of(const Order& order) const {
  const OrderStatus to_come{{is_connected ? Outcome::kNotBegun : Outcome::kNoApply},
                            /*is_pending=*/true};
  const auto found = histories.find(order.source);
  if (found == histories.end()) return to_come;
  const History& history = found->second;
  if (order.is_state) {
    if (order.seq <= history.forgotten) return {{Outcome::kForgotten}};
    if (auto implied = history.implied_result(order)) return {*implied};
    // The program has had the value before this store began, as on a node that has lost its disk.
    const bool is_before_results =
        history.passed && order.seq <= history.passed->last &&
        !history.passed->may_lack_any(order.seq, order.seq) &&
        (history.results.empty() || order.seq < history.results.begin()->first.seq);
    if (!is_before_results) return to_come;
    return {.result = {Outcome::kForgotten}, .was_passed_over = true};
  }
  if (history.orders.holds(order.seq)) return to_come;
  if (order.seq <= history.forgotten)
    return {{Outcome::kForgotten}, /*is_pending=*/!is_past(order.source, order.seq)};
  if (incidents.covers(order.source, {order.seq, order.seq}))
    return {{Outcome::kFailed, EX_DATAERR, "it was passed over in a gap"}};
  if (!history.orders.has_passed(order.seq)) return to_come;
  return {.result = {Outcome::kForgotten}, .was_passed_over = true};
}

bool ResultStore::Applier::certainly_takes(KeyHash hash, const std::string* key) const {
  if (!is_filter_known || leaves_out(hash, key)) return false;
  return key || only.takes_all() || (only.prefixes.empty() && hash != KeyHash());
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
  const auto result_of_message = [&](const Order& message) -> std::optional<NodeResult> {
    const uint64_t back = order.seq - message.seq;
    auto status = status_of(message, back < order.keys.size() ? &order.keys[back] : nullptr);
    return status ? std::optional(std::move(status->result)) : std::nullopt;
  };
  std::optional<NodeResult> worst = result_of_message(order);
  Order earlier{.source = order.source, .seq = order.seq, .topic = order.topic, .is_state = true};
  for (const KeyHash key : order.earlier_keys | std::views::reverse) {
    earlier.seq = earlier.seq - 1;
    earlier.key = key;
    earlier.deletions = order.deletions >> (order.seq - earlier.seq);
    std::optional<NodeResult> result = result_of_message(earlier);
    if (result && (!worst || severity(result->outcome) >= severity(worst->outcome)))
      worst = std::move(result);
  }
  // A program that has yet to come back may still be at work on it.
  if (has_lost_record_ && worst && worst->outcome == Outcome::kSucceeded)
    return {Outcome::kRunning};
  return worst.value_or(NodeResult{Outcome::kNoApply});
}

// Nothing if the topic's appliers take only other keys. `key` is null if only its hash is known.
std::optional<ResultStore::OrderStatus> ResultStore::status_of(const Order& order,
                                                               const std::string* key,
                                                               bool takes_old_successes) const {
  const bool is_unanimous = std::ranges::any_of(appliers_of(order.topic), [&](const auto& each) {
    const Finished* finished = each.second.find({order.source, {order.seq}});
    return finished && finished->is_unanimous;
  });
  std::optional<OrderStatus> worst;
  // An applier that need not have run the message counts only if no other has a word to say.
  std::optional<OrderStatus> of_bystanders;
  std::optional<OrderStatus> doubtful_gap;  // of an applier that may not take the key
  const ApplierName* stopped = nullptr;
  bool is_left_out = false;
  for (const auto& [name, applier] : appliers_of(order.topic)) {
    if (auto reported = applier.reported_status_of(order)) {
      keep_severest(worst, std::move(*reported));
      continue;
    }
    if (takes_old_successes && applier.has_old_success(order.source, order.seq)) {
      keep_severest(worst, OrderStatus{{Outcome::kSucceeded}});
      continue;
    }
    if (applier.leaves_out(order.key, key)) {
      is_left_out = true;
      continue;
    }
    OrderStatus status = applier.inferred_status_of(order);
    const Outcome outcome = status.result.outcome;
    const bool takes_it = applier.certainly_takes(order.key, key);
    const bool may_be_dropped = outcome == Outcome::kForgotten && !status.was_passed_over;
    const auto history = applier.histories.find(order.source);
    const bool holds_it =
        history != applier.histories.end() && history->second.orders.holds(order.seq);
    if (is_unanimous && !holds_it && (!takes_it || may_be_dropped)) continue;
    const bool came_later = outcome > Outcome::kExpired && !may_be_dropped &&
                            history != applier.histories.end() &&
                            order.seq <= history->second.joined_after;
    if (applier.has_left && outcome == Outcome::kNoApply) {
      stopped = &name;
    } else if (came_later || (status.was_passed_over && (!takes_it || applier.has_left))) {
      keep_severest(of_bystanders, std::move(status));
    } else if (!takes_it && !order.is_state && outcome == Outcome::kFailed) {
      doubtful_gap = std::move(status);
    } else {
      keep_severest(worst, std::move(status));
    }
  }
  if (doubtful_gap)
    keep_severest(worst, worst ? OrderStatus{{Outcome::kForgotten}} : *doubtful_gap);
  if (worst) return worst;
  if (of_bystanders && (of_bystanders->is_pending || !stopped)) return of_bystanders;
  if (is_left_out && !stopped) return std::nullopt;
  return OrderStatus{.result = {Outcome::kNoApply}, .is_pending = true, .stopped = stopped};
}

}  // namespace toruscast::results
