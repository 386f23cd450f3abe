#include "config/provision.h"

#include <algorithm>
#include <mutex>

#include "base/parallel.h"
#include "config/cursor_registry.h"
#include "config/files.h"
#include "manifest/encoding.h"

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

Result<ManifestPtr> manifest_for(const ClusterPlan& plan, const ClusterKeys& keys) {
  Manifest draft{.cluster = plan.name,
                 .topology = {.shape = plan.shape, .fault_budget = plan.shape.max_fault_budget()},
                 .site = plan.site,
                 .node_keys = NodeKeys(plan.shape.nodes())};
  draft.site.level = supported_levels().newest;  // as `init` gives a new cluster
  TRY(parse_node_key(keys.site.public_key).map([&](auto key) { draft.site.site_keys = {key}; }));
  for (const NodeId node : nodes_of(plan.shape)) {
    const Result<NodeKeyBytes> key = parse_node_key(keys.nodes[node.value].public_key);
    TRY(key);
    draft.node_keys.set(node, *key);
  }
  for (const auto& [node, key] : keys.controllers) {
    ControllerPolicy policy{
        .source = Source(node.value), .node = node, .signing_key = key.public_key};
    plan.set_policy(policy);
    draft.put({.policy = std::move(policy)});
  }
  return first_manifest(std::move(draft));
}

Config config_for(NodeId node, const ClusterPlan& plan) {
  Config config{.cluster = plan.name,
                .shape = plan.shape,
                .node = node,
                .listen = plan.address(node),
                .data_dir = "data",
                .socket = "client.sock",
                .pid_file = "pid"};
  for (Port port; port.value < plan.shape.links(); ++port)
    config.neighbours.push_back(plan.address(plan.shape.neighbour(node, port)));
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
  ClusterKeys keys{.nodes = std::vector<NodeKeyPair>(shape.nodes()), .site = generate_node_key()};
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
  const Result<ManifestPtr> manifest = manifest_for(plan, keys);
  TRY(manifest);
  std::mutex one_caller;  // the plan's functions need not be safe for threads
  std::vector<fs::path> manifest_files;
  TRY(for_each_node(nodes, [&](NodeId node) {
    std::unique_lock lock(one_caller);
    const Config config = config_for(node, plan);
    manifest_files.push_back(folder_of(nodes_dir, node) / config.manifest_file);
    lock.unlock();
    return write_node(folder_of(nodes_dir, node), config, keys, first_boot);
  }));
  return write_linked_files(manifest_files, history_to_text(ManifestHistory(*manifest)));
}

Result<> provision(const ClusterPlan& plan, const ClusterKeys& keys, const fs::path& nodes_dir) {
  TRY(check_plan(plan, nodes_dir));
  return provision_nodes(plan, keys, nodes_of(plan.shape), true, nodes_dir);
}

}  // namespace toruscast
