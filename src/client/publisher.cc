#include <algorithm>
#include <condition_variable>
#include <deque>

#include "client/publish_connection.h"
#include "client/sharing.h"

namespace toruscast::client {

// Any thread that waits for an answer may be the one that reads the connection. It files each
// answer where its caller looks for it: in `awaited` for publish(), and else in `pipelined`.
struct Publisher::Parts {
  Answer read_answer() {
    TryAnswer next = connection.next_answer();
    for (; next.is_interim; next = connection.next_answer()) {
      if (next.answer.sent_as && on_first_sent) std::apply(on_first_sent, *next.answer.sent_as);
    }
    return std::move(next.answer);
  }

  // Returns with `filing` locked, once `is_done` holds.
  std::unique_lock<std::mutex> read_until(const auto& is_done) {
    std::unique_lock lock(filing);
    while (true) {
      filed->wait(lock, [&] { return is_done() || !is_reading; });
      if (is_done()) return lock;
      is_reading = true;
      lock.unlock();
      std::optional<Answer> answer;
      std::exception_ptr failure;  // of the user's callback
      try {
        answer = read_answer();
      } catch (...) {
        failure = std::current_exception();
      }
      lock.lock();
      is_reading = false;
      filed->notify_all();
      if (!answer) std::rethrow_exception(failure);
      const auto waiter = awaited.find(++answers_read);
      if (waiter != awaited.end()) {
        waiter->second = std::move(answer);
      } else if (abandoned.erase(answers_read) == 0) {
        pipelined.push_back(std::move(*answer));
      }
    }
  }

  std::unique_lock<std::mutex> begin_sending() {
    process.require_owner("publisher");
    return std::unique_lock(sending);
  }

  PublishConnection connection;
  std::function<void(uint32_t, uint64_t)> on_first_sent{};
  OwningProcess process{};
  std::mutex sending{};
  std::mutex filing{};  // guards the rest
  std::unique_ptr<std::condition_variable> filed = std::make_unique<std::condition_variable>();
  bool is_reading = false;
  uint64_t answers_read = 0;
  std::map<uint64_t, std::optional<Answer>> awaited{};  // by the message's number
  std::set<uint64_t> abandoned{};  // Their publish() has thrown, so their answers are for nobody.
  std::deque<Answer> pipelined{};
};

Publisher::Publisher(const std::string& socket, std::optional<std::chrono::milliseconds> max_wait,
                     Wait wait)
    : parts_(new Parts{PublishConnection(socket, wait)}) {
  if (!max_wait) return;
  parts_->connection.set_terms(
      request::LimitWait{uint32_t(std::clamp<int64_t>(max_wait->count(), 0, UINT32_MAX))});
}

Publisher::~Publisher() {
  // Destroying a condition variable waits for its waiters, and a child has not inherited those.
  if (!parts_->process.is_owner()) std::ignore = parts_->filed.release();
}

Answer Publisher::publish(const Message& message) {
  Parts& parts = *parts_;
  std::unique_lock sending = parts.begin_sending();
  const uint64_t number = parts.connection.messages_sent() + 1;
  {
    const std::lock_guard lock(parts.filing);
    // Only a lost connection has answers for messages that have not been sent.
    if (parts.answers_read >= number) return {.error = "the connection to the daemon was lost"};
    parts.awaited[number];
  }
  try {
    parts.connection.append(message);
    parts.connection.write();
    sending.unlock();
    const auto lock = parts.read_until([&] { return parts.awaited.at(number).has_value(); });
    return parts.awaited.extract(number).mapped().value_or(Answer());
  } catch (...) {
    const std::lock_guard lock(parts.filing);
    parts.awaited.erase(number);
    const bool is_sent = !sending || parts.connection.messages_sent() == number;
    if (is_sent && parts.answers_read < number) parts.abandoned.insert(number);
    throw;
  }
}

void Publisher::send(const Message& message) {
  const auto lock = parts_->begin_sending();
  parts_->connection.append(message);
  parts_->connection.write();
}

void Publisher::send_all(const std::vector<Message>& messages) {
  const auto lock = parts_->begin_sending();
  // A file that has changed must throw before any is sent, or the caller could not count answers.
  std::map<const Message*, Message> inlined;
  for (const Message& message : messages) {
    if (auto small = inline_small_file(message)) inlined[&message] = std::move(*small);
  }
  for (const Message& message : messages)
    parts_->connection.append(inlined.contains(&message) ? inlined[&message] : message);
  parts_->connection.write();
}

Answer Publisher::next_answer() {
  Parts& parts = *parts_;
  parts.process.require_owner("publisher");
  const auto lock = parts.read_until([&] { return !parts.pipelined.empty(); });
  Answer answer = std::move(parts.pipelined.front());
  parts.pipelined.pop_front();
  return answer;
}

void Publisher::on_progress(std::function<void(uint64_t, uint64_t)> report) {
  parts_->connection.on_progress(std::move(report));
}

void Publisher::on_first_sent(std::function<void(uint32_t, uint64_t)> report) {
  const auto lock = parts_->begin_sending();
  parts_->on_first_sent = std::move(report);
  parts_->connection.set_terms(request::KeepOrder{});
}

bool Publisher::is_connected() const {
  return parts_->process.is_owner() && parts_->connection.is_connected();
}

void Publisher::shutdown() {
  if (parts_->process.is_owner()) parts_->connection.shutdown();
}

}  // namespace toruscast::client
