// hello CONTROLLER_SOCKET ANY_NODES_SOCKET
#include <toruscast/client.h>

#include <iostream>

int main(int argc, char** argv) {
  using namespace toruscast::client;
  if (argc != 3) return 2;
  Subscriber subscriber(argv[2], {.topics = {"launch"}});
  const Answer answer = Publisher(argv[1]).publish({"launch", "job-1", "hello"});
  if (answer.outcome != Answer::kAcknowledged) throw Error(answer.error);
  const Delivery delivery = subscriber.next();
  std::cout << delivery.source << ':' << delivery.seq << ' ' << delivery.message.data << '\n';
}
