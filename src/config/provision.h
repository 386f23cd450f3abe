// Setting up a new cluster: keys, configs and first-boot records.
#pragma once

#include <functional>
#include <map>

#include "config/config.h"
#include "wire/node_key.h"

namespace toruscast {

struct ClusterPlan {
  std::string name;
  Shape shape;
  std::vector<NodeId> controllers;
  SitePolicy site;  // but for its keys
  // Sets a controller's topics, and whatever else is to differ from the defaults.
  std::function<void(ControllerPolicy&)> set_policy;
  std::function<std::string(NodeId)> address;
  // Optional: the last word on each node's config, whose paths are relative to the node's folder.
  std::function<void(Config&)> adjust;
};

struct ClusterKeys {
  std::vector<NodeKeyPair> nodes;
  std::map<NodeId, SigningKeyPair> controllers;
  NodeKeyPair site;
};
ClusterKeys generate_keys(const Shape&, std::span<const NodeId> controllers,
                          Algorithm = kDefaultAlgorithm);

// Fills `nodes_dir`/I/ for each node I: config.toml, manifest, node.key, signing.key for a
// controller, and data/ with the first-boot record. The config names client.sock and pid there too.
Result<> provision(const ClusterPlan&, const ClusterKeys&, const std::filesystem::path& nodes_dir);

// The same for some of the nodes, in a cluster whose machines each set up their own.
// Without `first_boot` data/ is left as it is, and a node that finds none knows its disk is lost.
Result<> provision_nodes(const ClusterPlan&, const ClusterKeys&, std::span<const NodeId> nodes,
                         bool first_boot, const std::filesystem::path& nodes_dir);

}  // namespace toruscast
