#include "apply/order_gate.h"

#include <ranges>

#include "state/value.h"
#include "wire/held_orders.h"

namespace toruscast::cli {
namespace {

// The node is asked again after this part of the wait so far, which so grows by no more than that.
constexpr int kAskAgainAfterOneIn = 20;
constexpr Duration kAskAgainAtLeast = 2ms;
constexpr Duration kAskAgainAtMost = 250ms;
// The daemon answers these between two turns of its broadcast.
constexpr size_t kMostQuestionsAtOnce = 64;
constexpr Duration kRoundEvery = 20ms;

}  // namespace

std::optional<Run> OrderGate::admit(Run order, size_t cost, Time now) {
  const client::Message& message = order.delivery.message;
  if (message.after.empty() && held_.empty()) return order;
  const MessageName name = order.name();
  bool must_wait = false;
  if (!message.after.empty()) {
    Wait& wait =
        waits_.try_emplace(name, Wait{{message.after.begin(), message.after.end()}, "", now})
            .first->second;
    if (const auto known = successes_.find(name); known != successes_.end()) {
      for (const MessageName& each : known->second) std::erase(wait.pending, each);
    }
    for (const MessageName& each : wait.pending)
      questions_.try_emplace(each, Question{now, now}).first->second.ask_at = now;
    order.unmet = wait.unmet;
    // planted: an-order-does-not-wait
    must_wait = !wait.pending.empty();
  }
  const std::optional<Digest> key = message.key.empty()
                                        ? std::nullopt
                                        : std::optional(state::slot_of(message.topic, message.key));
  const auto first = held_.lower_bound({name.first, Seq()});
  must_wait |= keeps_order_ && first != held_.end() && first->first.first == name.first;
  must_wait |= key && held_keys_.contains({name.first, *key});
  if (!must_wait) return order;

  if (key) held_keys_.emplace(name.first, *key);
  if (message.expires_unix_ms > 0)
    first_expiry_unix_ms_ = std::min(first_expiry_unix_ms_, message.expires_unix_ms);
  cost_ += cost;
  Held held{std::nullopt, cost, message.topic, key, message.expires_unix_ms};
  held.order = std::move(order);
  held_[name] = std::move(held);
  return std::nullopt;
}

std::vector<MessageName> OrderGate::take_questions(Time now) {
  std::vector<std::pair<Time, MessageName>> due;
  for (const auto& [name, question] : questions_) {
    if (question.ask_at <= now) due.emplace_back(question.ask_at, name);
  }
  std::ranges::sort(due);
  std::vector<MessageName> names;
  for (const MessageName& name :
       due | std::views::values | std::views::take(kMostQuestionsAtOnce)) {
    Question& question = questions_.at(name);
    // Many questions are each asked less often, so that together they cost the daemon no more.
    const auto rounds = static_cast<int64_t>(questions_.size() / kMostQuestionsAtOnce);
    const Duration pause =
        std::clamp((now - question.since) / kAskAgainAfterOneIn, kAskAgainAtLeast, kAskAgainAtMost);
    question.ask_at = now + std::max(pause, rounds * kRoundEvery);
    names.push_back(name);
  }
  return names;
}

Time OrderGate::next_question_at() const {
  Time first = Time::max();
  for (const Question& question : questions_ | std::views::values)
    first = std::min(first, question.ask_at);
  return first;
}

void OrderGate::note_answer(MessageName message, const client::Prerequisite& answer) {
  if (answer.status != client::Prerequisite::kWaiting) {
    answers_[message] = answer;
  } else if (const auto question = questions_.find(message); question != questions_.end()) {
    question->second.reason = answer.reason;
  }
}

// No answer is kept for later orders, since a failure may be mended and a value may become void.
void OrderGate::take_answers() {
  for (const MessageName& name : held_ | std::views::keys) {
    const auto found = waits_.find(name);
    if (found == waits_.end()) continue;
    Wait& wait = found->second;
    std::erase_if(wait.pending, [&](const MessageName& each) {
      const auto answer = answers_.find(each);
      if (answer == answers_.end()) return false;
      if (answer->second.status == client::Prerequisite::kFailed && wait.unmet.empty()) {
        wait.unmet = fmt::format("it was to run after {}:{}, but {}", each.first, each.second,
                                 answer->second.reason);
      }
      if (answer->second.status == client::Prerequisite::kApplied &&
          answer->second.reason == kSucceededForGood)
        successes_[name].push_back(each);
      return true;
    });
    if (!wait.unmet.empty()) wait.pending.clear();
  }
  answers_.clear();
}

std::vector<Run> OrderGate::release(uint64_t unix_ms) {
  if (answers_.empty() && unix_ms < first_expiry_unix_ms_) return {};
  take_answers();
  std::vector<Run> released;
  std::set<Source> waiting_sources;
  std::map<MessageName, Question> questions;
  held_keys_.clear();
  first_expiry_unix_ms_ = UINT64_MAX;
  for (auto each = held_.begin(); each != held_.end();) {
    auto& [name, held] = *each;
    Wait none;
    Wait& wait = waits_.contains(name) ? waits_.at(name) : none;
    if (held.expires_unix_ms > unix_ms) {
      first_expiry_unix_ms_ = std::min(first_expiry_unix_ms_, held.expires_unix_ms);
    } else if (held.expires_unix_ms > 0 && !wait.pending.empty()) {
      // The clock may be set back before its turn, and it must not run then.
      wait.unmet = "it has expired while it waited for another message";
      wait.pending.clear();
    }
    const bool is_free = wait.pending.empty() && !waiting_sources.contains(name.first) &&
                         !(held.key && held_keys_.contains({name.first, *held.key}));
    if (is_free && held.order) {
      held.order->unmet = wait.unmet;
      released.push_back(std::move(*held.order));
      cost_ -= held.cost;
      each = held_.erase(each);
      continue;
    }
    needs_data_ |= is_free;
    if (keeps_order_ || is_free) waiting_sources.insert(name.first);
    if (held.key) held_keys_.emplace(name.first, *held.key);
    for (const MessageName& awaited : wait.pending) questions.insert(questions_.extract(awaited));
    ++each;
  }
  questions_ = std::move(questions);
  return released;
}

void OrderGate::shed(size_t most_cost, const Visit& before_dropping) {
  for (auto each = held_.rbegin(); cost_ > most_cost; ++each) {
    if (each->second.order) before_dropping(*each->second.order);
    cost_ -= std::exchange(each->second.cost, 0);
    each->second.order.reset();
  }
}

void OrderGate::visit_orders(const std::function<void(Run&)>& visit) {
  for (auto& [name, held] : held_) {
    if (held.order) visit(*held.order);
  }
}

void OrderGate::forget(MessageName order) {
  waits_.erase(order);
  successes_.erase(order);
}

std::vector<Run> OrderGate::set_aside() {
  std::vector<Run> orders;
  for (auto& [name, held] : std::exchange(held_, {})) {
    if (held.order) orders.push_back(std::move(*held.order));
  }
  held_keys_.clear();
  questions_.clear();
  answers_.clear();
  cost_ = 0;
  needs_data_ = false;
  return orders;
}

std::map<std::string, std::string> OrderGate::overdue(Time limit, Time now) const {
  std::map<std::string, Time> oldest;
  std::map<std::string, std::string> phrases;
  for (const auto& [name, held] : held_) {
    const auto found = waits_.find(name);
    if (found == waits_.end() || found->second.pending.empty()) continue;
    const Wait& wait = found->second;
    Time& since = oldest.try_emplace(held.topic, limit).first->second;
    if (wait.since >= since) continue;
    since = wait.since;
    const MessageName awaited = wait.pending.front();
    phrases[held.topic] = fmt::format("the order {}:{} has waited {} s for {}:{}, and {}",
                                      name.first, name.second, (now - since) / 1s, awaited.first,
                                      awaited.second, questions_.at(awaited).reason);
  }
  return phrases;
}

}  // namespace toruscast::cli
