#include "lab/sim/replay.h"

namespace toruscast::lab {
namespace {

constexpr Duration kReplayResolution = 100us;
constexpr Duration kLongestStart = 60s;

WorldOptions world_options(const Replay& replay) {
  // The simulator draws both times from two thirds of the mean to four thirds.
  const Duration least_hop = replay.hop * 2 / 3;
  return {.shape = replay.shape,
          .controllers = replay.controllers,
          .seed = replay.seed,
          .network = {.delay = least_hop, .jitter = least_hop, .queue_bytes = replay.socket_bytes},
          .machine = {.log = replay.log,
                      .sync_time = replay.sync * 2 / 3,
                      .pace = replay.pace,
                      .costs = replay.cores ? kDaemonCosts : CpuCosts()},
          .nodes_per_computer = replay.nodes_per_computer,
          .cores = replay.cores.value_or(1)};
}

class Player {
 public:
  explicit Player(const Replay& replay) : replay_(replay), world_(world_options(replay)) {
    world_.ask_for_early_answers(replay.early_answers);
    outcome_.fates.resize(replay.messages.size());
    for (NodeId node : world_.nodes()) {
      world_.machine(node).disk().share_sectors(content_pool());
      if (!is_slow(node) && std::ranges::count(replay.dead_nodes, node) == 0)
        awaited_.push_back(node);
    }
  }

  Result<ReplayOutcome> play() {
    if (!world_.settle(kLongestStart)) return fail("it never became ready. {}", world_.violation());
    start_ = world_.clock().now();
    world_.network().reset_counts();
    const Duration cpu_time_before = cpu_time();
    for (NodeId node : world_.nodes()) cap(node);
    for (NodeId node : replay_.dead_nodes) world_.machine(node).lose_power();
    if (replay_.prepare) replay_.prepare(world_);
    schedule_load();

    outcome_.missing = replay_.messages.size();
    const Duration last_due = replay_.messages.empty() ? 0s : replay_.messages.back().due;
    while (outcome_.missing > 0 && now() < last_due + replay_.longest_drain) {
      world_.run_for(kReplayResolution);
      if (!world_.violation().empty()) return fail("{}", world_.violation());
      for (auto& [source, stream] : streams_) note_deliveries(source, stream);
    }
    sum_up();
    outcome_.cpu_time = cpu_time() - cpu_time_before;
    return std::move(outcome_);
  }

 private:
  // One source's messages. The one at place i has seq i + 1.
  struct Stream {
    std::vector<std::pair<size_t, MessageId>> messages;  // their place in the replay, and their id
    size_t everywhere = 0;                               // how many every awaited node has
    size_t laggard = 0;  // the awaited nodes before this one have the next too
  };

  Duration now() { return world_.clock().now() - start_; }
  bool is_slow(NodeId node) const { return std::ranges::count(replay_.slow_nodes, node) > 0; }

  Duration cpu_time() {
    Duration total{};
    for (NodeId node : world_.nodes()) total += world_.machine(node).cpu_time();
    return total;
  }

  void cap(NodeId node) {
    const uint64_t rate = is_slow(node) ? replay_.slow_bytes_per_s : replay_.bytes_per_s;
    if (!replay_.per_link) return world_.network().set_receive_rate(node, rate);
    const Shape& shape = replay_.shape;
    for (Port port : world_.ports()) {
      world_.network().set_rate(shape.neighbour(node, port), shape.opposite(port), rate);
    }
  }

  void schedule_load() {
    for (size_t i = 0; i < replay_.messages.size(); ++i) {
      world_.clock().at(start_ + replay_.messages[i].due, [this, i] {
        const auto [due, source, bytes] = replay_.messages[i];
        streams_[source].messages.emplace_back(
            i, world_.publish(source, bytes, /*with_publish_id=*/false, Content::kPooled));
      });
    }
    if (replay_.load_ends) world_.clock().at(start_ + *replay_.load_ends, [this] { end_load(); });
  }

  void end_load() {
    for (auto& [source, stream] : streams_) {
      Publisher& publisher = *world_.controller(source).publisher();
      for (size_t left = publisher.waiting(); left > 0; --left, --outcome_.missing) {
        outcome_.fates[stream.messages.back().first].sent = false;
        stream.messages.pop_back();
      }
      publisher.abandon_waiting();
    }
  }

  void note_deliveries(Source source, Stream& stream) {
    auto& [messages, everywhere, laggard] = stream;
    while (world_.machine(awaited_[laggard]).delivered(source).value > everywhere) {
      if (++laggard < awaited_.size()) continue;
      const size_t message = messages[everywhere++].first;
      outcome_.fates[message].everywhere = now();
      outcome_.goodput_bytes += replay_.messages[message].bytes;
      --outcome_.missing;
      laggard = 0;
    }
  }

  void sum_up() {
    outcome_.elapsed = now();
    for (const auto& [source, stream] : streams_) {
      if (std::ranges::count(replay_.dead_nodes, NodeId(source.value)) == 0)
        outcome_.held_back +=
            world_.controller(source).clerk().back_pressure()->status().held_back_for;
      for (size_t place = 0; place < stream.messages.size(); ++place) {
        const auto [message, id] = stream.messages[place];
        if (const std::optional<Time> at = world_.ledger().acknowledged_at(id)) {
          outcome_.fates[message].acknowledged = *at - start_;
        }
        for (NodeId node : world_.nodes()) {
          if (world_.machine(node).delivered(source).value <= place) continue;
          outcome_.delivered_bytes += replay_.messages[message].bytes;
          if (is_slow(node)) outcome_.slow_node_bytes += replay_.messages[message].bytes;
        }
      }
    }
    outcome_.slow_node_bytes /= std::max<size_t>(1, replay_.slow_nodes.size());
    outcome_.wire = world_.network().wire_bytes();
    outcome_.copies = world_.network().sent<Copy>();
    outcome_.windows = world_.network().sent<Window>();
  }

  const Replay& replay_;
  World world_;
  std::vector<NodeId> awaited_;
  Time start_;
  std::map<Source, Stream> streams_;
  ReplayOutcome outcome_;
};

}  // namespace

Result<ReplayOutcome> replay(const Replay& replay) {
  const auto is_outside = [&](NodeId node) { return node.value >= replay.shape.nodes(); };
  if (std::ranges::any_of(replay.slow_nodes, is_outside) ||
      std::ranges::any_of(replay.dead_nodes, is_outside) ||
      replay.slow_nodes.size() + replay.dead_nodes.size() >= replay.shape.nodes()) {
    return fail("the slow and dead nodes must be some of the {} nodes, and not all",
                replay.shape.nodes());
  }
  return Player(replay).play();
}

}  // namespace toruscast::lab
