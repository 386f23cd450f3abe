// For test_reconnection.py, which has the same program in Python:
//   reconnecting_client publish|subscribe COUNT GIVE_UP_AFTER_MS
// It prints a line for each message. The publisher's are numbered from 1, and a few are large.
#include <toruscast/reconnecting.h>

#include <iostream>

using namespace toruscast::client;

int main(int /*argc*/, char** argv) try {
  const int count = std::stoi(argv[2]);
  const std::chrono::milliseconds give_up_after(std::stoi(argv[3]));
  if (argv[1] == std::string("subscribe")) {
    ReconnectingSubscriber subscriber(default_socket(), {}, give_up_after);
    std::cout << "connected" << std::endl;
    for (int left = count; left > 0; --left) {
      const Delivery next = subscriber.next();
      std::cout << next.seq << ' ' << next.message.key << ' ' << next.message.size() << '\n';
    }
    return 0;
  }
  ReconnectingPublisher publisher(default_socket(), give_up_after);
  std::cout << "connected" << std::endl;
  for (int number = 1; number <= count && std::cin.get() != EOF; ++number) {
    Message message{"launch", std::to_string(number), "small"};
    if (number % 250 == 0) message.file = ValueFile::from_bytes(std::string(100'000 + number, 'x'));
    publisher.send(message);
  }
  for (int left = count; left > 0; --left) {
    const Answer answer = publisher.next_answer();
    std::cout << (answer.outcome == Answer::kUnknown ? "unknown" : std::to_string(answer.seq))
              << '\n';
  }
} catch (const std::exception& error) {
  std::cout << "error: " << error.what() << '\n';
  return 1;
}
