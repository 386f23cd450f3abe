#include "apply/value_prefetcher.h"

#include "client/env.h"

namespace toruscast::cli {
namespace {

// This bounds what an early answer can miss of the changes that no message announces.
constexpr Duration kEarlyAnswerLasts = 500ms;
// The daemon keeps each value that waits to be settled in the memory that all its clients share.
constexpr size_t kMostPendingQuestions = 2 * ValuePrefetcher::kKeysAhead;

}  // namespace

client::SlotAnswer ValuePrefetcher::get(const client::SlotQuestion& question,
                                        const std::function<Questions()>& upcoming) {
  std::optional<client::Connection> connection = take(question);
  if (!connection) connection = client::send_question(socket_, question);
  bool has_asked_ahead = false;
  return client::await_slot(socket_, *std::move(connection), [&] {
    drop_old_answers();
    if (!std::exchange(has_asked_ahead, true)) ask_ahead(upcoming());
  });
}

void ValuePrefetcher::forget(const Digest& slot) {
  pending_.remove_if([&](const Pending& each) { return each.question.slot == slot; });
}

void ValuePrefetcher::drop_old_answers() {
  const Time now = client::env().now();
  for (Pending& each : pending_) {
    if (!each.connection.has_input()) each.unanswered_at = now;
  }
  pending_.remove_if([&](const Pending& each) {
    return now > each.unanswered_at + kEarlyAnswerLasts ||
           each.revocations != revocation_check_.changes();
  });
}

void ValuePrefetcher::ask_ahead(const Questions& questions) {
  for (const client::SlotQuestion& question : questions) {
    if (pending_.size() >= kMostPendingQuestions) return;
    if (std::ranges::find(pending_, question, &Pending::question) != pending_.end()) continue;
    const Time now = client::env().now();
    pending_.push_back(
        {question, client::send_question(socket_, question), revocation_check_.changes(), now});
  }
}

std::optional<client::Connection> ValuePrefetcher::take(const client::SlotQuestion& question) {
  const auto find = [&] { return std::ranges::find(pending_, question, &Pending::question); };
  if (find() == pending_.end()) return std::nullopt;
  revocation_check_.refresh();
  drop_old_answers();
  const auto found = find();
  if (found == pending_.end()) return std::nullopt;
  client::Connection connection = std::move(found->connection);
  pending_.erase(found);
  return connection;
}

}  // namespace toruscast::cli
