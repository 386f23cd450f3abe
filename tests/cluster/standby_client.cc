// Takes a topic over twice with the C++ client, and prints the outcomes for test_standby.py.
#include <toruscast/standby.h>

#include <iostream>

int main(int /*argc*/, char** argv) try {
  for (int time = 0; time < 2; ++time) {
    const toruscast::client::Takeover done = toruscast::client::take_over(argv[1], argv[2]);
    std::cout << done.source << ' ' << done.was_owner << '\n';
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
