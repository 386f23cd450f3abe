// The part of a seed in which clients publish large values, and read the state. It comes last, so
// that the events before it do not depend on it.
#include "lab/sim/storm.h"

namespace toruscast::lab {
namespace {

// A publish whose nodes were away may have run out of patience, and must then begin again.
constexpr Duration kLargeValueBound = 2 * kCatchUpBound;

// A key is asked for as soon as it has been acknowledged, on a node whose parents are slow. That
// node is still ready, and has yet to hear of the key. The links are repaired only after its
// answer.
void read_on_a_late_node(World& world, Source source, NodeId late) {
  constexpr Duration kLateness = 50ms;
  for (NodeId parent : world.neighbours(late)) {
    for (Port port : world.ports()) {
      if (world.shape().neighbour(parent, port) == late)
        world.network().set_extra_delay(parent, port, kLateness);
    }
  }
  const MessageId id = world.publish(source);
  world.run_until([&] { return world.ledger().acknowledged_at(id).has_value(); }, kLateness);
  world.machine(late).read(id);
  world.run_for(3 * kLateness);
  world.repair();
}

}  // namespace

// The logs go on meanwhile, so a message can settle long before its value is on a quorum.
void Weather::hang_blob_disks(Source source, Duration length) {
  const NodeId controller(source.value);
  const bool spares_neighbours = !random_.one_in(4);
  const uint64_t one_in = random_.between(1, 3);
  for (NodeId node : world_.nodes()) {
    const bool is_near = node == controller || world_.shape().port_to(controller, node);
    if ((is_near && spares_neighbours) || !random_.one_in(one_in)) continue;
    Machine& machine = world_.machine(node);
    machine.set_blob_disk_hung(true);
    later(length, [&machine] { machine.set_blob_disk_hung(false); });
  }
}

void Storm::send_large_values() {
  weather_.clear();
  if (outcome_.stranded || !world_.violation().empty()) return;
  budget_.spare_sentinels();
  std::vector<MessageId> sent;
  std::vector<MessageId> small;
  const Source source = random_.pick(world_.sources());
  // An order goes out without the sentinels' receipts only after it has waited a second for them.
  const Duration length =
      random_.one_in(3) ? random_.spread(1200ms, 2s) : random_.spread(2ms, 200ms);
  if (!random_.one_in(4)) weather_.hang_blob_disks(source, length);
  const auto count = static_cast<int64_t>(random_.between(1, 2));
  for (int64_t left = count; left > 0; --left) {
    // Messages with the same bytes share one file, and their offers take turns.
    const auto value = !sent.empty() && random_.one_in(2)
                           ? world_.ledger().message(sent.back()).value
                           : std::make_shared<const blobs::Value>(
                                 random_.between(kMaxDataBytes + 1, 3 * blobs::kChunkBytes), left);
    sent.push_back(world_.publish(source, value, /*with_publish_id=*/!random_.one_in(4),
                                  /*repeats=*/random_.one_in(3)));
    world_.run_for(random_.spread(100us, 8 * world_.round_trip()));
    if (random_.one_in(2)) small.push_back(world_.publish(source, 64));
    if (random_.one_in(2)) weather_.strike();
  }
  world_.run_for(length);
  if (random_.one_in(2)) weather_.strike();
  world_.run_for(random_.spread(100us, 8 * world_.round_trip()));
  // The nodes that have been away are asked before they can have caught up.
  if (!world_.options().state_topics.empty()) {
    weather_.clear();
    for (NodeId node : world_.nodes()) {
      const bool reads_small = !small.empty() && random_.one_in(2);
      world_.machine(node).read(random_.pick(reads_small ? small : sent));
    }
  }
  clear_up();
  if (outcome_.stranded) return;

  const auto unfinished = [&]() -> std::string {
    if (std::string waiting = world_.controller(source).publisher()->unanswered_value();
        !waiting.empty())
      return waiting;
    for (const MessageId id : sent) {
      // Retention may pass an order before some node has fetched its value.
      if (world_.ledger().seq_of(id) == Seq() || trims()) continue;
      for (NodeId node : world_.nodes()) {
        if (!world_.machine(node).has_value({source, world_.ledger().message(id).value->ref}))
          return fmt::format("n{} lacks the value of message {}", node, id);
      }
    }
    return {};
  };
  if (!world_.run_until([&] { return unfinished().empty(); }, kLargeValueBound))
    world_.ledger().violate("a large value: after {} ms, {}", kLargeValueBound / 1ms, unfinished());
  if (!world_.options().state_topics.empty())
    read_on_a_late_node(world_, source, random_.pick(world_.nodes()));
}

}  // namespace toruscast::lab
