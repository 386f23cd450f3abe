#include <algorithm>
#include <deque>

#include "client/publish_connection.h"

namespace toruscast::client {

struct Publisher::Parts {
  Answer read_answer() {
    TryAnswer next = connection.next_answer();
    for (; next.is_interim; next = connection.next_answer()) {
      if (next.answer.sent_as && on_first_sent) std::apply(on_first_sent, *next.answer.sent_as);
    }
    ++answers_read;
    return std::move(next.answer);
  }

  void limit_wait() {
    if (!max_wait) return;
    connection.set_terms(
        request::LimitWait{uint32_t(std::clamp<int64_t>(max_wait->count(), 0, UINT32_MAX))});
  }

  PublishConnection connection;
  std::optional<std::chrono::milliseconds> max_wait;
  std::function<void(uint32_t, uint64_t)> on_first_sent{};
  std::mutex taking{};
  uint64_t answers_read = 0;
  std::deque<Answer> set_aside{};  // what publish() has read on the way to its own answer
};

Publisher::Publisher(const std::string& socket, std::optional<std::chrono::milliseconds> max_wait,
                     Wait wait)
    : parts_(new Parts{PublishConnection(socket, wait), max_wait}) {
  parts_->limit_wait();
}

Publisher::~Publisher() = default;

Answer Publisher::publish(const Message& message) {
  const uint64_t number = parts_->connection.append(message);
  parts_->connection.write();
  const std::lock_guard lock(parts_->taking);
  if (parts_->answers_read >= number)
    return {.error = "next_answer() has taken this message's answer on another thread"};
  while (parts_->answers_read + 1 < number) parts_->set_aside.push_back(parts_->read_answer());
  return parts_->read_answer();
}

void Publisher::send(const Message& message) {
  parts_->connection.append(message);
  parts_->connection.write();
}

void Publisher::send_all(const std::vector<Message>& messages) {
  for (const Message& message : messages) parts_->connection.append(message);
  parts_->connection.write();
}

Answer Publisher::next_answer() {
  const std::lock_guard lock(parts_->taking);
  if (parts_->set_aside.empty()) return parts_->read_answer();
  Answer answer = std::move(parts_->set_aside.front());
  parts_->set_aside.pop_front();
  return answer;
}

void Publisher::on_progress(std::function<void(uint64_t, uint64_t)> report) {
  parts_->connection.on_progress(std::move(report));
}

void Publisher::on_first_sent(std::function<void(uint32_t, uint64_t)> report) {
  parts_->on_first_sent = std::move(report);
  if (!parts_->connection.try_terms(request::KeepOrder{})) parts_->limit_wait();
}

bool Publisher::is_connected() const { return parts_->connection.is_connected(); }

void Publisher::shutdown() { parts_->connection.shutdown(); }

}  // namespace toruscast::client
