// Uses the C++ client's rollouts on a controller, and prints what it sees for test_rollout.py.
#include <toruscast/rollout.h>

#include <array>
#include <iostream>

using namespace toruscast::client;

namespace {

void print(const RolloutResult& result) {
  std::cout << std::array{"kept", "withdrawn", "unknown"}.at(result.outcome);
  for (const ResultGroup& group : result.failures)
    std::cout << ' ' << group.nodes.at(0) << ':' << group.exit_code;
  std::cout << '\n';
}

}  // namespace

int main(int /*argc*/, char** argv) try {
  const std::string socket = argv[1];
  const std::string large = "new\n\n" + std::string(100'000, '#');
  const RolloutPlan plan{.stages = {"4", "50%"}, .soak = {}};
  print(rollout(socket, {"routes", "table", "bad\nexit 3\n"}, plan));
  const RolloutResult kept = rollout(socket, {"routes", "table", large}, plan);
  print(kept);

  bool is_soaking = false;
  print(rollout(
      socket, {"routes", "table", "cancelled\n\n"},
      {.stages = {"4"},
       .soak = std::chrono::hours(1),
       .on_progress =
           [&](const RolloutProgress& now) { is_soaking |= now.kind == RolloutProgress::kSoaking; },
       .is_cancelled = [&] { return is_soaking; }}));
  for (const Version& version : history(socket, "routes", "table")) {
    std::cout << std::array{"published", "kept", "withdrawn", "on-trial"}.at(version.status)
              << (version.is_current ? "* " : " ");
  }
  std::cout << '\n';
  print(rollback(socket, "routes", "table"));
  const Message saved = get_version(socket, "routes", "table", kept.seq);
  std::cout << ((saved.file ? saved.file->read() : saved.data) == large) << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
