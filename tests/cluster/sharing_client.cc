// Shares each kind of client object among threads, or with the child of a fork, and prints what
// each side gets. test_sharing.py has the right answers.
#include <sys/wait.h>
#include <toruscast/reconnecting.h>
#include <toruscast/results.h>
#include <unistd.h>

#include <future>
#include <iostream>

using namespace toruscast::client;

namespace {

void say(const std::string& line) { std::cout << line + '\n' << std::flush; }

std::string describe(const Answer& answer) {
  if (answer.outcome == Answer::kAcknowledged) return std::to_string(answer.seq);
  return answer.outcome == Answer::kRefused ? "refused" : "unknown";
}

void say_outcome(const std::function<std::string()>& call) try {
  say(call());
} catch (const Error& error) {
  say(error.what());
}

// The child tries the object, and then destroys it as a return from main() would.
template <class Object>
void try_in_child(std::optional<Object>& object, const std::function<std::string()>& call) {
  const pid_t child = ::fork();
  if (child == 0) {
    say_outcome(call);
    if constexpr (std::is_same_v<Object, Publisher>) object->shutdown();
    object.reset();
    ::_exit(0);
  }
  ::waitpid(child, nullptr, 0);
}

template <class AnyPublisher>
void fork_publisher(const std::string& socket) {
  std::optional<AnyPublisher> publisher(socket);
  publisher->send({"launch", "parent"});
  try_in_child(publisher, [&] { return describe(publisher->publish({"forbidden", "child"})); });
  try_in_child(publisher, [&] { return describe(publisher->next_answer()); });
  say(describe(publisher->next_answer()));
  say(describe(publisher->publish({"launch", "parent"})));
}

template <class AnySubscriber>
void fork_subscriber(const std::string& socket) {
  std::optional<AnySubscriber> subscriber(std::in_place, socket, Subscription());
  Publisher(socket).publish({"launch", "parent"});
  try_in_child(subscriber, [&] { return subscriber->next().message.key; });
  say(subscriber->next().message.key);
}

void fork_reporter(const std::string& socket) {
  const Answer order = Publisher(socket).publish({"launch", "parent"});
  const Delivery delivery{.source = order.source, .seq = order.seq, .message = {"launch"}};
  std::optional<Reporter> reporter(std::in_place, socket, "name",
                                   std::vector<std::string>{"launch"});
  try_in_child(reporter, [&] {
    reporter->finished(delivery, 1);
    return "reported";
  });
  reporter->finished(delivery, 0);
  reporter->leave();
  say(std::to_string(reporter->results_pending()) + " pending");
}

// Each line has a key and its answer. The last thread pipelines beside the others' publish().
template <class AnyPublisher>
void share_publisher(const std::string& socket) {
  AnyPublisher publisher(socket);
  const auto work = [&](int thread) {
    for (int turn = 0; turn < 40; ++turn) {
      const std::string topic = (thread + turn) % 2 == 0 ? "launch" : "forbidden";
      const Message message{topic, topic + "-" + std::to_string(thread * 100 + turn)};
      if (thread == 3) publisher.send(message);
      say(message.key + " " +
          describe(thread == 3 ? publisher.next_answer() : publisher.publish(message)));
    }
  };
  std::vector<std::future<void>> threads(4);
  for (int thread = 0; auto& each : threads) each = std::async(std::launch::async, work, thread++);
  for (auto& each : threads) each.get();
}

// Whichever thread comes second is turned away, and then publishes what the first waits for.
template <class AnySubscriber>
void share_subscriber(const std::string& socket) {
  AnySubscriber subscriber(socket, Subscription());
  const auto work = [&] {
    say_outcome([&] { return subscriber.next().message.key; });
    Publisher(socket).publish({"launch", "first"});
  };
  auto other = std::async(std::launch::async, work);
  work();
  other.get();
}

}  // namespace

int main(int /*argc*/, char** argv) try {
  const std::map<std::string, void (*)(const std::string&)> cases{
      {"fork Publisher", fork_publisher<Publisher>},
      {"fork ReconnectingPublisher", fork_publisher<ReconnectingPublisher>},
      {"fork Subscriber", fork_subscriber<Subscriber>},
      {"fork ReconnectingSubscriber", fork_subscriber<ReconnectingSubscriber>},
      {"fork Reporter", fork_reporter},
      {"share Publisher", share_publisher<Publisher>},
      {"share ReconnectingPublisher", share_publisher<ReconnectingPublisher>},
      {"share Subscriber", share_subscriber<Subscriber>},
      {"share ReconnectingSubscriber", share_subscriber<ReconnectingSubscriber>}};
  cases.at(argv[1])(argv[2]);
} catch (const std::exception& error) {
  std::cout << "error: " << error.what() << '\n';
  return 1;
}
