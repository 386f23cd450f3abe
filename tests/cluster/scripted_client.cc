// Makes one call of the C++ client for each line of its input, and prints a line for each.
// scripted_client.py is the same program in Python, and says what the lines are.
#include <toruscast/reconnecting.h>

#include <iostream>

using namespace toruscast::client;

namespace {

void say(const std::string& line) { std::cout << line << '\n' << std::flush; }

void say(const Answer& answer) {
  if (answer.outcome == Answer::kAcknowledged) return say(std::to_string(answer.seq));
  say(answer.outcome == Answer::kRefused ? "refused" : "unknown");
}

Message read_message() {
  Message message;
  std::cin >> message.topic >> message.key >> message.id;
  if (message.id == "-") message.id.clear();
  return message;
}

template <class AnyPublisher>
void publish(const auto& socket) {
  AnyPublisher publisher(socket);
  say("connected");
  for (std::string call; std::cin >> call;) {
    if (call == "send") {
      publisher.send(read_message());
      say("sent");
    } else {
      say(call == "publish" ? publisher.publish(read_message()) : publisher.next_answer());
    }
  }
}

void subscribe(const std::string& socket) {
  uint64_t told = 0;
  Subscription subscription{.from_start = true, .topics = {"launch"}};
  subscription.on_gap = [&](const Gap& gap) { told += gap.last_seq + 1 - gap.first_seq; };
  ReconnectingSubscriber subscriber(socket, subscription);
  say("connected");
  for (int timeout_ms = 0; std::cin >> timeout_ms;) {
    const auto next = subscriber.next(std::chrono::milliseconds(timeout_ms));
    say((next ? next->message.key + " gap " + std::to_string(next->gap) : "nothing") + " told " +
        std::to_string(told));
  }
}

}  // namespace

int main(int argc, char** argv) try {
  const std::string kind = argv[1];
  if (kind == "Publisher") publish<Publisher>(argv[2]);
  if (kind == "ReconnectingPublisher")
    publish<ReconnectingPublisher>(std::vector<std::string>(argv + 2, argv + argc));
  if (kind == "ReconnectingSubscriber") subscribe(argv[2]);
} catch (const std::exception& error) {
  std::cout << "error: " << error.what() << '\n';
  return 1;
}
