// The one file in which an operator describes a cluster. See docs/guide/install.md.
#pragma once

#include <set>

#include "config/config.h"
#include "config/hostlist.h"

namespace toruscast {

// Hosts that can fail together: a rack, a chassis or a power feed. Racks may overlap.
struct Rack {
  std::string name;           // as in a sentence: "rack r7"
  std::vector<NodeId> nodes;  // sorted
};

// One [[controller]].
struct ListedController {
  ControllerPolicy policy;  // without a signing key
  // Set if it says that it needs no receipt, because it has not run in an earlier epoch.
  bool begins_in_this_epoch = false;
  // How the inventory asks for keys to be deleted: by their topics, or with `state_topics = []`.
  std::vector<std::string> drop_state_topics;
  bool drops_all_state = false;
  // What an inventory of the release before the manifest says about the past. Only the migration
  // reads these two.
  PreManifestRules pre_manifest;
  uint64_t unused_seqs_after_fence = kSafeUnusedSeqs;
};

struct Inventory {
  Config common;  // what every node's config has in common
  size_t fault_budget = 0;
  SitePolicy site;             // without site keys, unless the inventory lists them
  std::optional<Level> level;  // It takes the place of that in `site`.
  std::vector<ListedController> controllers;
  std::vector<std::string> hosts;      // by node; their ids, if they have no names
  std::vector<std::string> addresses;  // by node, each "host:port"
  std::vector<Rack> racks;
  // Set if `hosts` has three brackets. `site.hosts` is then the same list with two.
  std::optional<BothOrders> orders_of_hosts;
  Algorithm signing_algorithm = kDefaultAlgorithm;
  std::set<std::string> obsolete_keys;  // those that have no effect after the migration

  Result<NodeId> find(std::string_view host) const;
  // How much history a log keeps even if every controller always sends at its full rate.
  std::chrono::milliseconds least_retention() const;
};

Result<Inventory> parse_inventory(std::string_view toml);
Result<Inventory> load_inventory(const std::filesystem::path& file);
// What is valid, but may not be what its author meant.
std::vector<std::string> inventory_warnings(const Inventory& inventory);
Result<Algorithm> parse_algorithm(std::string_view name);

}  // namespace toruscast
