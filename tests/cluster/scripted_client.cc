// Makes one call of the C++ client for each line of its input, and prints a line for each.
// scripted_client.py is the same program in Python, and says what the lines are.
#include <toruscast/reconnecting.h>

#include <iostream>
#include <utility>

using namespace toruscast::client;

namespace {

void say(const std::string& line) { std::cout << line << '\n' << std::flush; }

std::map<std::string, std::string> settings;

void say(const Answer& answer) {
  const std::string source = settings["sources"].empty() ? "" : std::to_string(answer.source) + ":";
  if (answer.outcome == Answer::kAcknowledged) return say(source + std::to_string(answer.seq));
  say(answer.outcome == Answer::kRefused ? "refused" : "unknown");
}

Message read_message() {
  Message message;
  std::cin >> message.topic >> message.key >> message.id;
  if (message.id == "-") message.id.clear();
  if (const std::string& size = settings["size"]; !size.empty())
    message.file = ValueFile::from_bytes(message.key + std::string(std::stoul(size), 'x'));
  if (const std::string& name = settings["after"]; !name.empty())
    message.after = {{std::stoul(name), std::stoull(name.substr(name.find(':') + 1))}};
  return message;
}

void throw_if_set(uint64_t /*sent_bytes*/, uint64_t /*size*/) {
  const std::string kind = std::exchange(settings["throw"], "");
  if (kind == "error") throw Error("threw");
  if (kind == "other") throw std::runtime_error("threw");
}

template <class AnyPublisher>
void publish(const auto& socket) {
  AnyPublisher publisher(socket);
  if constexpr (std::is_same_v<AnyPublisher, Publisher>) publisher.on_progress(throw_if_set);
  say("connected");
  for (std::string call; std::cin >> call;) try {
      if (call == "set") {
        std::string name, value;
        std::cin >> name >> value;
        settings[name] = value == "-" ? "" : value;
        say("set");
      } else if (call == "send") {
        publisher.send(read_message());
        say("sent");
      } else {
        say(call == "publish" ? publisher.publish(read_message()) : publisher.next_answer());
      }
    } catch (const std::runtime_error& error) {
      if (error.what() != std::string_view("threw")) throw;
      say("threw");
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
