// Uses the C++ client's transactions on a controller, and prints what it sees for test_keys.py.
#include <toruscast/keys.h>
#include <toruscast/reconnecting.h>

#include <iostream>

using namespace toruscast::client;

namespace {

void print(const Snapshot& snapshot) {
  for (const Delivery& each : snapshot.values)
    std::cout << each.message.key << '@' << each.seq << '=' << each.message.data << ' ';
  std::cout << '\n';
}

}  // namespace

int main(int /*argc*/, char** argv) try {
  const std::string socket = argv[1];
  Subscriber subscriber(socket, {.with_deletions = true});
  Publisher publisher(socket);
  publisher.publish(transaction("routes", {Operation::put("a/1", "x"), Operation::put("a/2", "")}));
  Message change = transaction("routes", {Operation::put("b", "y"), Operation::remove("a/1")});
  change.only_if = {{"a/1", 1}, {"b", 0}};
  std::cout << publisher.publish(change).seq << '\n';
  std::cout << (publisher.publish(change).outcome == Answer::kRefused) << '\n';
  print(list(socket, "routes"));
  print(get_many(socket, "routes", {"b", "a/1"}));
  print(get_prefix(socket, "routes", "a/"));
  for (int left = 4; left > 0; --left) {
    const Delivery next = subscriber.next();
    std::cout << (next.kind == Delivery::kDeleted ? '-' : '+') << next.message.key << ':'
              << next.transaction.value().second << ' ';
  }

  // A value that was read and is published again is no retry of its first publish.
  publisher.publish({"routes", "table", "old", "its id"});
  const Message read = get(socket, "routes", "table").value().message;
  const Message listed = get_prefix(socket, "routes", "table").values.at(0).message;
  std::cout << '\n' << read.id << '\n';
  publisher.publish({"routes", "table", "new"});
  std::cout << publisher.publish(read).seq << ' '
            << ReconnectingPublisher(socket).publish(listed).seq << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
