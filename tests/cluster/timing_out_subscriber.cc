// timing_out_subscriber SOCKET: calls next() with a short timeout until its input ends.
#include <poll.h>
#include <toruscast/client.h>

int main(int /*argc*/, char** argv) {
  toruscast::client::Subscriber subscriber(argv[1], {.from_start = true});
  for (pollfd input{.fd = 0, .events = POLLIN}; ::poll(&input, 1, 0) == 0;) {
    if (subscriber.next(std::chrono::milliseconds(20))) return 1;
  }
}
