#include "lab/sim/replay.h"

namespace toruscast::lab {
namespace {

constexpr Duration kResolution = 100us;
constexpr Duration kPatience = 60s;
// The simulator has no sockets, so a link's queue must stand for Linux's default buffers too.
constexpr size_t kSocketBytes = 4 * MiB;

// One source's messages that some node still lacks.
struct Pending {
  std::deque<size_t> messages;
  Seq seq{1};      // of the first of them
  NodeId laggard;  // all nodes before this one have it
};

}  // namespace

Result<ReplayOutcome> replay(const Replay& replay) {
  // The simulator draws both times from two thirds of the mean to four thirds.
  const Duration least_hop = replay.hop * 2 / 3;
  World world({.shape = replay.shape,
               .controllers = replay.controllers,
               .network = {.delay = least_hop, .jitter = least_hop, .queue_bytes = kSocketBytes},
               .machine = {.log = {.segment_bytes = 32 * MiB, .retain_bytes = 0},
                           .sync_time = replay.sync * 2 / 3,
                           .pace = replay.pace}});
  if (!world.settle(kPatience)) return fail("it never became ready. {}", world.violation());

  const Network& network = world.network();
  const uint64_t copies_before = network.sent<Copy>();
  const uint64_t windows_before = network.sent<Window>();
  const Time start = world.clock().now();
  std::map<Source, Pending> pending;
  for (size_t i = 0; i < replay.messages.size(); ++i) {
    world.clock().at(start + replay.messages[i].due, [&, i] {
      const Replay::Message& message = replay.messages[i];
      world.publish(message.source, message.bytes, /*with_publish_id=*/false);
      pending[message.source].messages.push_back(i);
    });
  }

  std::vector<Duration> times(replay.messages.size());
  for (size_t left = times.size(); left > 0;) {
    world.run_for(kResolution);
    const Duration now = world.clock().now() - start;
    if (!world.violation().empty() || now > replay.messages.back().due + kPatience) {
      return fail("{} messages did not reach every node. {}", left, world.violation());
    }
    for (auto& [source, waiting] : pending) {
      auto& [messages, seq, laggard] = waiting;
      while (!messages.empty() && world.machine(laggard).delivered(source) >= seq) {
        if ((++laggard).value < replay.shape.nodes()) continue;
        times[messages.front()] = now - replay.messages[messages.front()].due;
        messages.pop_front();
        ++seq;
        laggard = {};
        --left;
      }
    }
  }
  return ReplayOutcome{std::move(times), network.sent<Copy>() - copies_before,
                       network.sent<Window>() - windows_before};
}

}  // namespace toruscast::lab
