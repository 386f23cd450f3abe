// The messages of a run, and when each is due.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "lab/scenario/clock.h"

namespace toruscast::lab {

// What the lab's controllers may publish.
constexpr std::array<std::string_view, 3> kTopics = {"launch", "routes", "policy"};
// Those that are state topics at a site.
constexpr std::array<std::string_view, 2> kTableTopics = {"routes", "policy"};

// A message is known by its place in the run's list, which is sorted by due time.
struct Planned {
  RunTime due{};
  Source source;
  std::string topic;
  std::string key;
  uint32_t bytes = 0;
  bool is_real_order = false;  // its data is text that suits its topic, and not random bytes

  bool changes_table() const { return topic != kTopics.front(); }
};

// While it lasts the total rate is `factor` times the usual, and all the extra is `source`'s.
struct Burst {
  Source source;
  double factor = 3;
  RunTime first_at{};
  RunTime every{};
  RunTime length{};
  double mean_kb = 10;  // of the extra messages
};

// A controller that takes no share of the usual traffic, and sends messages of one size instead.
struct QuietSource {
  Source source;
  double per_s = 0;
  uint32_t bytes = 0;
};

// The part of the traffic that changes routes and policy. The rest are launch orders.
struct TableTraffic {
  double percent = 0;
  uint32_t keys = 0;       // of each topic and controller
  uint32_t hot_keys = 0;   // the first of them
  double hot_percent = 0;  // of the changes
};

// Poisson arrivals. The first controller sends a quarter, and each later one less than the last.
struct TrafficModel {
  double per_s = 0;
  RunTime duration{};
  // Sizes follow a power law from 2 to 64 KB with this mean: 10 has a heavy tail, 33 is uniform.
  double mean_kb = 10;
  uint64_t seed = 1;
  std::optional<Burst> burst;
  std::optional<QuietSource> quiet;
  std::optional<TableTraffic> tables;  // without it, all topics and keys are equally busy
  // The duration is cut into equal steps, and in each the usual rate is multiplied by one of these.
  std::vector<double> steps = {1};
};

std::vector<Planned> generate_traffic(const TrafficModel&, std::span<const NodeId> controllers);
Result<std::vector<Planned>> parse_trace(std::string_view csv, std::span<const NodeId> controllers);

}  // namespace toruscast::lab
