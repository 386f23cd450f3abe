// Subscribes from now on, and prints one message's seq. After a line on its standard input, it
// resumes on a new connection, and prints one more.
#include <iostream>

#include "toruscast/client.h"

namespace client = toruscast::client;

static void print_next(client::Subscriber& subscriber) {
  const client::Delivery delivery = subscriber.next();
  std::cout << delivery.source << ':' << delivery.seq << std::endl;
}

int main(int /*argc*/, char** argv) {
  client::Subscriber first(argv[1], {});
  std::cout << "subscribed" << std::endl;
  print_next(first);
  std::cin.get();
  client::Subscriber second(argv[1], first.resumption());
  print_next(second);
}
