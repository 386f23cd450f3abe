// polling_subscriber SOCKET COUNT: waits only in poll(), and prints the key of each message.
#include <poll.h>
#include <toruscast/client.h>

#include <iostream>

int main(int /*argc*/, char** argv) {
  toruscast::client::Subscriber subscriber(argv[1], {.from_start = true});
  pollfd readable{.fd = subscriber.fd(), .events = POLLIN};
  for (int left = std::stoi(argv[2]); left > 0;) {
    if (const auto next = subscriber.next(std::chrono::milliseconds(0))) {
      std::cout << next->message.key << '\n' << std::flush;
      --left;
    } else {
      ::poll(&readable, 1, -1);
    }
  }
}
