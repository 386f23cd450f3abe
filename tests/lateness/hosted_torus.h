// A deep torus on long turns, whose nodes share the cores of virtual machines in blocks of 4x2x2.
// A hypervisor takes those cores away in bursts. All times are simulated.
#pragma once

#include <cmath>

#include "lab/sim/box.h"
#include "lab/sim/campaigns.h"

namespace toruscast::lab {

class HostedTorus {
 public:
  static constexpr int kCoresPerHost = 4;
  static constexpr Duration kResolution = 5ms;

  struct Options {
    std::string shape = "12x6x4";
    std::vector<uint32_t> controllers{0, 41, 102, 127, 165, 214, 236, 283};
    int messages_per_s = 240;
    int64_t message_bytes = 1200;
    uint64_t seed = 1;
  };

  // A host loses all its cores for this share of the time, in bursts of this mean length.
  struct Theft {
    double share = 0;
    Duration burst = 30ms;
  };

  // What happened in one call of run(). The counts are for each entry that a node delivered.
  struct Outcome {
    double entries = 0;  // for each node
    double frames = 0;
    double bytes = 0;
    double copies = 0;
    double spare_copies = 0;
    double windows = 0;
    double pieces = 0;
    double pulls = 0;
    double signature_checks = 0;
    double cpu_us = 0;
    std::vector<Duration> waits;       // sorted; at the nodes whose hosts lose under a quarter
    std::vector<Duration> slow_waits;  // at the others
  };

  explicit HostedTorus(Options options)
      : options_(std::move(options)), world(world_options()), random_(options_.seed) {
    for (NodeId node : world.nodes()) {
      Host& host = hosts_[host_of(node)];
      host.nodes.push_back(node);
      world.machine(node).set_cpu(host.cpu);
      world.machine(node).disk().share_sectors(content_pool());
      for (Port port : world.ports()) {
        if (host_of(world.shape().neighbour(node, port)) != host_of(node))
          world.network().set_extra_delay(node, port, 1ms);
      }
    }
    seen_.assign(world.sources().size(), std::vector<size_t>(world.shape().nodes()));
    due_.resize(seen_.size());
  }

  size_t hosts() const { return hosts_.size(); }
  size_t host_of(NodeId node) const {
    const Shape& shape = world.shape();
    const auto at = shape.coordinates(node);
    return at[0] / 4 + shape.side(0) / 4 * (at[1] / 2 + shape.side(1) / 2 * (at[2] / 2));
  }
  const std::vector<NodeId>& nodes_of(size_t host) { return hosts_[host].nodes; }
  void set_theft(size_t host, Theft theft) { hosts_[host].theft = theft; }

  Outcome run(Duration length) {
    Outcome outcome;
    const Outcome before = totals();
    for (; length > 0s && world.violation().empty(); length -= kResolution) {
      publish();
      steal();
      world.run_for(kResolution);
      note_waits(outcome);
    }
    const Outcome after = totals();
    const double entries = after.entries - before.entries;
    outcome.entries = entries / world.shape().nodes();
    for (const auto count : {&Outcome::frames, &Outcome::bytes, &Outcome::copies,
                             &Outcome::spare_copies, &Outcome::windows, &Outcome::pieces,
                             &Outcome::pulls, &Outcome::signature_checks, &Outcome::cpu_us}) {
      outcome.*count = (after.*count - before.*count) / entries;
    }
    std::ranges::sort(outcome.waits);
    std::ranges::sort(outcome.slow_waits);
    return outcome;
  }

  static Duration quantile(const std::vector<Duration>& sorted, double part) {
    return sorted.empty() ? 0s : sorted[static_cast<size_t>(part * (sorted.size() - 1))];
  }

 private:
  const Options options_;

 public:
  World world;

 private:
  struct Host {
    std::vector<NodeId> nodes;
    std::shared_ptr<Cpu> cpu = std::make_shared<Cpu>(kCoresPerHost);
    Theft theft;
    Time next_theft;
  };

  WorldOptions world_options() const {
    // Each source stands for its share of 40, so its frames and bytes cost that much more. A calm
    // node then takes about 0.08 core.
    const auto sources = static_cast<int64_t>(options_.controllers.size());
    const CpuCosts costs{.step = 200us,
                         .frame = 64'000ns / sources,
                         .kib = Duration(480ms) / sources / options_.message_bytes};
    WorldOptions options{.shape = *Shape::parse(options_.shape),
                         .seed = options_.seed,
                         .network = {.notice = 100ms},
                         .machine = {.costs = costs, .paces_by_core_waits = true},
                         .long_turns_in_four = 4,
                         .guaranteed_bytes_per_s = SourceRate::kUnlimited};
    for (const uint32_t node : options_.controllers) options.controllers.emplace_back(node);
    // Each source has the memory of one among 40.
    options.tally_bytes = options.tally_bytes * options.controllers.size() / 40;
    return options;
  }

  double exponential() { return -std::log((1.0 + random_.below(1000)) / 1000); }

  void publish() {
    const std::vector<Source> sources = world.sources();
    for (size_t i = 0; i < sources.size(); ++i) {
      if (random_.below(1s / kResolution * sources.size()) >= size_t(options_.messages_per_s))
        continue;
      world.publish(sources[i], options_.message_bytes, /*with_publish_id=*/false,
                    Content::kPooled);
      due_[i].push_back(world.clock().now());
    }
  }

  void steal() {
    const Time now = world.clock().now();
    for (auto& [number, host] : hosts_) {
      if (host.theft.share == 0 || now < host.next_theft) continue;
      const auto burst = std::chrono::duration_cast<Duration>(host.theft.burst * exponential());
      for (int core = 0; core < kCoresPerHost; ++core) host.cpu->run(now, burst);
      const double rest = (1 / host.theft.share - 1) * exponential();
      host.next_theft = now + burst + std::chrono::duration_cast<Duration>(host.theft.burst * rest);
    }
  }

  void note_waits(Outcome& outcome) {
    const std::vector<Source> sources = world.sources();
    for (const auto& [number, host] : hosts_) {
      std::vector<Duration>& waits = host.theft.share < 0.25 ? outcome.waits : outcome.slow_waits;
      for (NodeId node : host.nodes) {
        for (size_t i = 0; i < sources.size(); ++i) {
          const uint64_t delivered = world.machine(node).delivered(sources[i]).value;
          for (size_t& seen = seen_[i][node.value]; seen < delivered; ++seen)
            waits.push_back(world.clock().now() - due_[i][seen]);
        }
      }
    }
  }

  Outcome totals() {
    const Network& network = world.network();
    Outcome all{.frames = 1.0 * network.frames(),
                .copies = 1.0 * network.sent<Copy>(),
                .spare_copies = 1.0 * world.ledger().spare_copies(),
                .windows = 1.0 * network.sent<Window>(),
                .pieces = 1.0 * network.sent<BulkPiece>(),
                .pulls = 1.0 * network.sent<Pull>()};
    for (NodeId node : world.nodes()) {
      const Machine& machine = world.machine(node);
      all.bytes += network.sent_by(node).bytes;
      all.cpu_us += machine.cpu_time() / 1us;
      if (!machine.running()) continue;
      for (const SourceStatus& source : machine.status().sources) {
        all.entries += source.last_entry.index.value;
        all.signature_checks += source.signature_checks;
      }
    }
    return all;
  }

  Random random_;
  std::map<size_t, Host> hosts_;
  std::vector<std::vector<Time>> due_;     // by source, and then by seq
  std::vector<std::vector<size_t>> seen_;  // by source and node: how many it has delivered
};

}  // namespace toruscast::lab
