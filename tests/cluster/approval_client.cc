// Publishes a value with its approvals through the C++ client, for test_approvals.py.
#include <toruscast/approvals.h>

#include <iostream>

// SOCKET TOPIC KEY VALUE APPROVAL...
int main(int argc, char** argv) try {
  using namespace toruscast::client;
  Message message{argv[2], argv[3], argv[4]};
  message.approvals = read_approvals({argv + 5, argv + argc});
  check_approvals(argv[1], message);
  return Publisher(argv[1]).publish(message).outcome == Answer::kAcknowledged ? 0 : 2;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
