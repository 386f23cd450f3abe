#include "lab/load/feed.h"

namespace toruscast::lab {
namespace {

constexpr RunTime kRetryAfter = 50ms;

}  // namespace

Feed::Feed(Source source, Path socket, const Scenario& scenario, Ledger& ledger,
           const Payloads& payloads, const RunClock& clock)
    : socket_(std::move(socket)),
      scenario_(scenario),
      ledger_(ledger),
      payloads_(payloads),
      clock_(clock) {
  for (size_t i = 0; i < ledger.messages().size(); ++i) {
    if (ledger.messages()[i].source == source && ledger.owns(i)) open_.insert(open_.end(), i);
  }
  thread_ = std::jthread([this](std::stop_token stop) { run(stop); });
}

RunTime Feed::oldest_open() const {
  std::lock_guard lock(mutex_);
  return open_.empty() ? kNever : ledger_.messages()[*open_.begin()].due;
}

std::string Feed::last_error() const {
  std::lock_guard lock(mutex_);
  return last_error_;
}

void Feed::run(std::stop_token stop) {
  for (bool retrying = false; oldest_open() != kNever; retrying = true) {
    if (retrying && !clock_.sleep_until(clock_.now() + kRetryAfter, stop)) return;
    try {
      client::Publisher publisher(
          socket_, std::nullopt,
          scenario_.early_answers ? client::Wait::kEarly : client::Wait::kUsual);
      const std::stop_callback wake(stop, [&] { publisher.shutdown(); });
      failed_ = false;
      const std::jthread reader([&](std::stop_token done) { take_answers(publisher, done); });
      send_on(publisher, retrying, stop);
    } catch (const client::Error& error) {
      std::lock_guard lock(mutex_);
      last_error_ = error.what();
    }
  }
}

// With `probe_first`, one message must succeed before the rest follow, so that a controller that is
// still recovering is not offered the whole backlog twenty times a second.
void Feed::send_on(client::Publisher& publisher, bool probe_first, std::stop_token stop) {
  std::unique_lock lock(mutex_);
  for (auto next = open_.begin(); next != open_.end();) {
    const size_t index = *next;
    if (!ledger_.was_sent(index) &&
        clock_.now() >= scenario_.abandoned_at(ledger_.messages()[index])) {
      next = open_.erase(next);
      continue;
    }
    lock.unlock();
    client::Message message = compose(index);
    lock.lock();
    const Time due = clock_.steady(ledger_.messages()[index].due);
    if (answered_.wait_until(lock, stop, due, [&] { return failed_; })) return;
    if (stop.stop_requested()) return;
    in_flight_.push_back(index);
    lock.unlock();

    message.id = ledger_.send(index);
    publisher.send(message);
    sent_.notify_one();
    lock.lock();
    if (std::exchange(probe_first, false)) {
      answered_.wait(lock, stop, [&] { return in_flight_.empty(); });
    }
    next = open_.upper_bound(index);
  }
}

void Feed::take_answers(client::Publisher& publisher, std::stop_token sender_done) {
  std::unique_lock lock(mutex_);
  while (sent_.wait(lock, sender_done, [&] { return !in_flight_.empty(); })) {
    const size_t index = in_flight_.front();
    lock.unlock();
    const client::Answer answer = publisher.next_answer();
    lock.lock();
    in_flight_.pop_front();
    if (answer.outcome == client::Answer::kAcknowledged) {
      ledger_.note_acknowledged(index, Source(answer.source), Seq(answer.seq), clock_.now());
      open_.erase(index);
    } else {
      answer.outcome == client::Answer::kRefused ? ledger_.note_refused(index)
                                                 : ledger_.note_unknown(index);
      failed_ = true;
      last_error_ = answer.error;
    }
    // The sender cares about a failure, or about the answer to its probe.
    if (failed_ || (in_flight_.empty() && !last_error_.empty())) answered_.notify_one();
  }
}

client::Message Feed::compose(size_t index) const {
  const Planned& planned = ledger_.messages()[index];
  client::Message message{planned.topic, planned.key, std::string(planned.bytes, '\0')};
  payloads_.fill(index, planned,
                 {reinterpret_cast<uint8_t*>(message.data.data()), message.data.size()});
  return message;
}

}  // namespace toruscast::lab
