// The one file in which an operator describes a cluster. See docs/install.md.
#pragma once

#include "config/config.h"
#include "config/hostlist.h"

namespace toruscast {

// Hosts that can fail together: a rack, a chassis or a power feed. Racks may overlap.
struct Rack {
  std::string name;           // as in a sentence: "rack r7"
  std::vector<NodeId> nodes;  // sorted
};

struct Inventory {
  // What every node's config has in common. The controllers have no keys yet.
  Config common;
  std::vector<std::string> hosts;      // by node
  std::vector<std::string> addresses;  // by node, each "host:port"
  std::vector<Rack> racks;
  // Set if `hosts` has three brackets. `common.hosts` is then the same list with two.
  std::optional<BothOrders> orders_of_hosts;
  Algorithm signing_algorithm = kDefaultAlgorithm;

  Result<NodeId> find(std::string_view host) const;
};

Result<Inventory> load_inventory(const std::filesystem::path& file);
// What is valid, but may not be what its author meant.
std::vector<std::string> inventory_warnings(const Inventory& inventory);
Result<Algorithm> parse_algorithm(std::string_view name);

// Refuses a change that would split the cluster, or make messages in its logs invalid: a node that
// catches up would stall at them.
Result<> check_same_torus(const Config& before, const Inventory& inventory);
Result<> check_nothing_added(const Config& before, const Config& after);
Result<> check_nothing_dropped(const Config& before, const Config& after);
// State outlives the logs, so this holds even for what may be forgotten.
Result<> check_no_state_orphaned(const Config& before, const Config& after);

}  // namespace toruscast
