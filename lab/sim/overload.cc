// The part of a seed in which some nodes or links cannot carry the load.
#include "lab/sim/storm.h"

namespace toruscast::lab {
namespace {

// Messages times nodes, and bytes times nodes. These bound the time that an episode takes to run.
constexpr size_t kMostDeliveries = 6000;
constexpr size_t kMostDeliveredBytes = 64 * MiB;

}  // namespace

void Weather::limit_capacity(uint64_t bytes_per_s) {
  const uint64_t extent = random_.below(4);
  const std::vector<NodeId> nodes = extent == 0   ? any_box()
                                    : extent == 1 ? std::vector{victim(), victim()}
                                                  : world_.nodes();
  const uint64_t resource = random_.below(4);
  world_.clock().trace("the {} of n{} can take {} bytes a second",
                       resource == 0   ? "cores"
                       : resource == 1 ? "links"
                                       : "cards",
                       fmt::join(nodes, ", n"), bytes_per_s);
  const Shape& shape = world_.shape();
  for (NodeId node : nodes) {
    if (resource == 0) {
      // A node pays for each byte twice, since it sends about as much as it reads.
      CpuCosts costs = kDaemonCosts;
      costs.kib = Duration(1s) * int64_t{KiB} / static_cast<int64_t>(2 * bytes_per_s);
      world_.machine(node).set_costs(costs);
    } else if (resource == 1) {
      for (Port port : world_.ports()) {
        world_.network().set_rate(shape.neighbour(node, port), shape.opposite(port),
                                  bytes_per_s / shape.links());
      }
    } else {
      world_.network().set_receive_rate(node, bytes_per_s);
    }
  }
}

// The load is from just over the capacity to eight times it, and often lasts longer than any of the
// protocol's timeouts. Other faults may strike meanwhile. It begins and ends in a calm.
void Storm::overload() {
  clear_up();
  if (outcome_.stranded || !world_.violation().empty()) return;
  const size_t nodes = world_.shape().nodes();
  const size_t messages = random_.between(16, std::clamp<size_t>(kMostDeliveries / nodes, 16, 400));
  const size_t bytes =
      random_.spread(KiB, std::min<size_t>(kMaxDataBytes, kMostDeliveredBytes / nodes / messages));
  const Duration interval = random_.spread(50ms, 4s) / static_cast<int64_t>(messages);
  const uint64_t offered_bytes_per_s = bytes * Duration(1s).count() / interval.count();
  weather_.limit_capacity(offered_bytes_per_s * 100 / random_.spread(110, 800));

  const bool has_other_faults = random_.one_in(2);
  const Source busiest = random_.pick(world_.sources());
  for (size_t left = messages; left > 0; --left) {
    const Source source = random_.one_in(4) ? random_.pick(world_.sources()) : busiest;
    world_.publish(source, bytes, !random_.one_in(4), Content::kPooled);
    if (has_other_faults && random_.one_in(messages / 4)) weather_.strike();
    world_.run_for(interval);
    world_.machine(random_.pick(world_.nodes())).audit();
  }
  // The queues may drain for a while at the low rate.
  if (random_.one_in(2)) world_.run_for(random_.spread(10ms, 4s));
  for (NodeId node : world_.nodes()) world_.machine(node).audit();

  ++outcome_.overloads;
  outcome_.overloads_with_backlog += !world_.undelivered(world_.nodes(), world_.sources()).empty();
  clear_up();
}

}  // namespace toruscast::lab
