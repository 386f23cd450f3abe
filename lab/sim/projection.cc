#include "lab/sim/projection.h"

#include "lab/sim/world.h"

namespace toruscast::lab {
namespace {

constexpr Duration kResolution = 100us;
constexpr Duration kPatience = 60s;
constexpr Source kSource{0};

}  // namespace

Result<std::vector<Duration>> project(const Projection& projection) {
  // The simulator draws both times from two thirds of the mean to four thirds.
  const Duration least_hop = projection.hop * 2 / 3;
  World world({.shape = projection.shape,
               .controllers = {NodeId(kSource.value)},
               .seed = projection.seed,
               .network = {.delay = least_hop, .jitter = least_hop},
               .machine = {.sync_time = projection.sync * 2 / 3, .pace = projection.pace}});
  if (!world.settle(kPatience)) return fail("it never became ready. {}", world.violation());

  std::vector<Duration> times;
  for (Seq seq(1); times.size() < projection.messages; ++seq) {
    world.run_for(4 * projection.pace);
    const Time published = world.clock().now();
    world.publish(kSource);
    for (NodeId node : world.nodes()) {
      while (world.machine(node).delivered(kSource) < seq) {
        if (!world.violation().empty() || world.clock().now() > published + kPatience) {
          return fail("node {} never had message {}. {}", node, seq, world.violation());
        }
        world.run_for(kResolution);
      }
    }
    times.push_back(world.clock().now() - published);
  }
  return times;
}

}  // namespace toruscast::lab
