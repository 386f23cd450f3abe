#include "toruscast/reconnecting.h"

#include <deque>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "client/connection.h"

namespace toruscast::client {
namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;

constexpr Duration kRetryEvery = 100ms;
constexpr size_t kMaxUnanswered = 8192;
constexpr size_t kMaxUnansweredBytes = 16 * MiB;
// An id names a recent seq. The controller cannot judge it once 65,536 other ids have followed
// that.
constexpr Duration kSeqIsRecentFor = 100ms;

void pause(Time until) {
  std::this_thread::sleep_until(std::min(until, steady_clock::now() + kRetryEvery));
}

size_t bytes_of(const Message& message) {
  // A transaction is counted as the largest that there can be.
  return message.operations ? 64 * KiB : message.key.size() + message.data.size();
}

}  // namespace

struct ReconnectingPublisher::Parts {
  void learn_seq() {
    const auto node = nlohmann::json::parse(status(socket));
    for (const auto& source : node.at("sources")) {
      if (source.at("node") != node.at("node")) continue;
      std::random_device random;
      id_prefix = "after:" + source.at("delivered").dump() + ":" +
                  std::to_string(uint64_t{random()} << 32 | random()) + "-";
      ids_given = 0;
      seq_learned_at = steady_clock::now();
      return;
    }
    throw Error("node " + node.at("node").dump() + " is not a controller");
  }

  void send_unsent() {
    if (!publisher) publisher.emplace(socket, std::nullopt, wait);
    for (; sent < unanswered.size() && (has_answered || sent == 0); ++sent) {
      Message& message = unanswered[sent];
      if (message.id.empty()) {
        if (steady_clock::now() > seq_learned_at + kSeqIsRecentFor) learn_seq();
        message.id = id_prefix + std::to_string(ids_given++);
      }
      publisher->send(message);
    }
  }

  // send() returns only once its message is on its way to a daemon that is there.
  bool must_wait() const {
    return sent < unanswered.size() || (sent > 0 && !publisher->is_connected()) ||
           sent > kMaxUnanswered || unanswered_bytes > kMaxUnansweredBytes;
  }

  void disconnect() {
    publisher.reset();
    sent = 0;
    has_answered = false;
  }

  Answer try_oldest() try {
    send_unsent();
    return publisher->next_answer();
  } catch (const Error& error) {
    return {.outcome = Answer::kUnknown, .error = error.what()};
  }

  void take_answer() {
    Time give_up_at = kNever;
    Answer answer;
    while ((answer = try_oldest()).outcome == Answer::kUnknown) {
      disconnect();
      give_up_at = std::min(give_up_at, deadline_after(give_up_after));
      if (steady_clock::now() >= give_up_at) {
        answers.insert(answers.end(), unanswered.size(), answer);
        unanswered.clear();
        unanswered_bytes = 0;
        return;
      }
      pause(give_up_at);
    }
    answers.push_back(std::move(answer));
    unanswered_bytes -= bytes_of(unanswered.front());
    unanswered.pop_front();
    --sent;
    has_answered = true;
  }

  std::string socket;
  milliseconds give_up_after{};
  Wait wait = Wait::kUsual;
  std::optional<Publisher> publisher{};
  // A controller that is recovering may turn one message away and take the next. So a connection
  // carries only the oldest message until it has answered.
  bool has_answered = false;
  std::deque<Answer> answers{};  // for messages before the unanswered ones, and not yet taken
  std::deque<Message> unanswered{};
  size_t unanswered_bytes = 0;
  size_t sent = 0;  // of the unanswered, on this connection
  std::string id_prefix{};
  uint32_t ids_given = 0;
  Time seq_learned_at{};
};

ReconnectingPublisher::ReconnectingPublisher(const std::string& socket, milliseconds give_up_after,
                                             Wait wait)
    : parts_(new Parts{socket, give_up_after, wait}) {
  parts_->learn_seq();
}

ReconnectingPublisher::~ReconnectingPublisher() = default;

Answer ReconnectingPublisher::publish(Message message) {
  send(std::move(message));
  while (!parts_->unanswered.empty()) parts_->take_answer();
  Answer answer = std::move(parts_->answers.back());
  parts_->answers.pop_back();
  return answer;
}

void ReconnectingPublisher::send(Message message) {
  Parts& parts = *parts_;
  parts.unanswered_bytes += bytes_of(message);
  parts.unanswered.push_back(std::move(message));
  try {
    parts.send_unsent();
  } catch (const Error&) {
    parts.disconnect();
  }
  while (parts.must_wait()) parts.take_answer();
}

Answer ReconnectingPublisher::next_answer() {
  Parts& parts = *parts_;
  if (parts.answers.empty() && parts.unanswered.empty())
    throw Error("every message has had its answer");
  if (parts.answers.empty()) parts.take_answer();
  Answer answer = std::move(parts.answers.front());
  parts.answers.pop_front();
  return answer;
}

struct ReconnectingSubscriber::Parts {
  std::string socket;
  milliseconds give_up_after{};
  std::unique_ptr<Subscriber> subscriber{};  // a lost one stays, since it knows where it stood
  bool is_lost = false;
  bool is_in_callback = false;  // so an Error is the user's own
  Time give_up_at = kNever;     // until something fails
};

ReconnectingSubscriber::ReconnectingSubscriber(const std::string& socket, Subscription subscription,
                                               milliseconds give_up_after)
    : parts_(new Parts{socket, give_up_after}) {
  if (subscription.on_gap) {
    subscription.on_gap = [parts = parts_.get(), on_gap = subscription.on_gap](const Gap& gap) {
      parts->is_in_callback = true;
      on_gap(gap);
      parts->is_in_callback = false;
    };
  }
  parts_->subscriber = std::make_unique<Subscriber>(socket, subscription);
}

ReconnectingSubscriber::~ReconnectingSubscriber() = default;

Delivery ReconnectingSubscriber::next() { return *next(milliseconds::max()); }

std::optional<Delivery> ReconnectingSubscriber::next(milliseconds timeout) {
  Parts& parts = *parts_;
  parts.is_in_callback = false;
  for (const Time deadline = deadline_after(timeout);; pause(deadline)) {
    Time began = kNever;
    try {
      if (parts.is_lost)
        parts.subscriber =
            std::make_unique<Subscriber>(parts.socket, parts.subscriber->resumption());
      parts.is_lost = false;
      began = steady_clock::now();
      auto delivery = parts.subscriber->next(std::chrono::ceil<milliseconds>(deadline - began));
      parts.give_up_at = kNever;
      return delivery;
    } catch (const Error&) {
      if (parts.is_in_callback) throw;
      parts.is_lost = true;
      // A connection that has lasted shows that the daemon was back, even if it had nothing to say.
      if (steady_clock::now() - kRetryEvery > began) parts.give_up_at = kNever;
      parts.give_up_at = std::min(parts.give_up_at, deadline_after(parts.give_up_after));
      if (steady_clock::now() >= parts.give_up_at) throw;
      if (steady_clock::now() >= deadline) return std::nullopt;
    }
  }
}

const std::map<uint32_t, uint64_t>& ReconnectingSubscriber::after() const {
  return parts_->subscriber->resumption().after;
}

}  // namespace toruscast::client
