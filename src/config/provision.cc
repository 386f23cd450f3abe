#include "config/provision.h"

#include <algorithm>
#include <mutex>

#include "base/parallel.h"
#include "config/cursor_registry.h"
#include "config/files.h"

namespace toruscast {
namespace {

namespace fs = std::filesystem;

// They mostly wait for syncs, which the file system can then commit together.
constexpr uint32_t kThreads = 64;

std::vector<NodeId> nodes_of(const Shape& shape) {
  std::vector<NodeId> nodes;
  for (NodeId node; node.value < shape.nodes(); ++node) nodes.push_back(node);
  return nodes;
}

// Stops at the first failure.
Result<> for_each_node(std::span<const NodeId> nodes, const std::function<Result<>(NodeId)>& work) {
  return in_parallel(nodes.size(), kThreads, [&](size_t i) { return work(nodes[i]); });
}

fs::path folder_of(const fs::path& nodes_dir, NodeId node) {
  return nodes_dir / std::to_string(node.value);
}

Result<> check_plan(const ClusterPlan& plan, const fs::path& nodes_dir) {
  if (plan.controllers.empty()) return fail("a cluster needs at least one controller");
  for (const NodeId controller : plan.controllers) {
    if (controller.value >= plan.shape.nodes()) {
      return fail("controller {} is not a node of shape {}; use ids from 0 to {}", controller,
                  plan.shape.to_string(), plan.shape.nodes() - 1);
    }
    if (std::ranges::count(plan.controllers, controller) > 1) {
      return fail("controller {} is listed twice; list each once", controller);
    }
  }
  // New keys would orphan its logs, and a first-boot record would hide a lost disk.
  for (NodeId node; node.value < plan.shape.nodes(); ++node) {
    std::error_code error;
    if (!fs::exists(folder_of(nodes_dir, node) / "config.toml", error)) continue;
    return fail("{} already holds a cluster; remove it, or choose another folder",
                nodes_dir.string());
  }
  return {};
}

// All that the nodes' configs have in common.
Config common_config(const ClusterPlan& plan, const ClusterKeys& keys) {
  Config config{.cluster = plan.name,
                .shape = plan.shape,
                .node_key_file = "node.key",
                .data_dir = "data",
                .socket = "client.sock",
                .pid_file = "pid"};
  for (const auto& [node, key] : keys.controllers) {
    config.controllers.push_back({.node = node,
                                  .source = Source(node.value),
                                  .topics = plan.topics(node),
                                  .keys = {{.public_key = key.public_key}}});
  }
  return config;
}

Config config_for(NodeId node, Config config, const ClusterPlan& plan, const ClusterKeys& keys) {
  config.node = node;
  config.listen = plan.address(node);
  if (config.own_controller()) config.signing_key_file = "signing.key";
  for (Port port; port.value < plan.shape.links(); ++port) {
    const NodeId neighbour = plan.shape.neighbour(node, port);
    config.neighbours.push_back(
        {plan.address(neighbour), {keys.nodes[neighbour.value].public_key}});
  }
  for (const NodeId peer : config.peers())
    config.peer_keys[peer] = {keys.nodes[peer.value].public_key};
  if (plan.adjust) plan.adjust(config);
  return config;
}

Result<> write_node(const fs::path& folder, const Config& config, const ClusterKeys& keys,
                    bool first_boot) {
  const NodeId node = config.node;
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) return fail("cannot create {}: {}", folder.string(), error.message());

  const std::string& node_key = keys.nodes[node.value].secret_key;
  TRY(write_small_file(folder / config.node_key_file, node_key + "\n", 0600));
  if (keys.controllers.contains(node)) {
    const std::string& signing_key = keys.controllers.at(node).secret_key;
    TRY(write_small_file(folder / config.signing_key_file, signing_key + "\n", 0600));
  }
  if (first_boot) {
    const auto disk = open_directory(folder / config.data_dir, Access::kReadWrite);
    TRY(disk);
    TRY(Log::found(**disk, cluster_id(config.cluster), node, std::chrono::system_clock::now()));
    TRY(CursorRegistry::create(folder / config.data_dir, node, config.epoch));
  }
  return write_small_file(folder / "config.toml", to_toml(config), 0644);
}

}  // namespace

ClusterKeys generate_keys(const Shape& shape, std::span<const NodeId> controllers,
                          Algorithm algorithm) {
  ClusterKeys keys{.nodes = std::vector<NodeKeyPair>(shape.nodes())};
  for (const NodeId node : controllers) keys.controllers[node] = {};
  for_each_node(nodes_of(shape), [&](NodeId node) {
    keys.nodes[node.value] = generate_node_key();
    if (keys.controllers.contains(node))
      keys.controllers.at(node) = generate_signing_key(algorithm);
    return Result<>();
  });
  return keys;
}

Result<> provision_nodes(const ClusterPlan& plan, const ClusterKeys& keys,
                         std::span<const NodeId> nodes, bool first_boot,
                         const fs::path& nodes_dir) {
  const Config common = common_config(plan, keys);
  std::mutex one_caller;  // the plan's functions need not be safe for threads
  return for_each_node(nodes, [&](NodeId node) {
    std::unique_lock lock(one_caller);
    const Config config = config_for(node, common, plan, keys);
    lock.unlock();
    return write_node(folder_of(nodes_dir, node), config, keys, first_boot);
  });
}

Result<> provision(const ClusterPlan& plan, const fs::path& nodes_dir) {
  TRY(check_plan(plan, nodes_dir));
  return provision_nodes(plan, generate_keys(plan.shape, plan.controllers), nodes_of(plan.shape),
                         true, nodes_dir);
}

}  // namespace toruscast
