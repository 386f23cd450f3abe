// A cluster's folder. Node I lives in nodes/I/, and cluster.json says that the lab made it.
#pragma once

#include <functional>
#include <optional>

#include "base/fd.h"
#include "config/provision.h"
#include "lab/host/files.h"

namespace toruscast::lab {

struct Layout {
  Shape shape;
  std::vector<NodeId> controllers;
};

std::vector<NodeId> all_nodes(const Shape& shape);

// Each cluster has a random stretch of 127.0.0.0/8 and a random port. So clusters never meet, and
// no outgoing connection takes a dead node's port, because that is below the ephemeral range.
class Addresses {
 public:
  explicit Addresses(const Shape& shape);
  // For a cluster that is not on loopback: "a.b.c.d:port" of each node.
  explicit Addresses(std::vector<std::string> by_node) : by_node_(std::move(by_node)) {}

  const std::string& of(NodeId node) const { return by_node_[node.value]; }

 private:
  std::vector<std::string> by_node_;
};

// What differs from the defaults. The functions are optional.
struct Adjustments {
  SitePolicy site;
  std::function<void(ControllerPolicy&)> controller;
  std::function<void(Config&)> config;
};

// The lab's controllers may publish kTopics. The plan refers to `addresses`.
ClusterPlan plan_cluster(std::string name, const Layout&, const Addresses& addresses,
                         Adjustments adjust);

class Folder {
 public:
  explicit Folder(const Path& root) : root_(std::filesystem::absolute(root).lexically_normal()) {}

  const Path& root() const { return root_; }
  Path nodes() const { return root_ / "nodes"; }
  Path site() const { return root_ / "site"; }
  Path home(NodeId node) const { return nodes() / std::to_string(node.value); }
  Path config(NodeId node) const { return home(node) / "config.toml"; }
  Path socket(NodeId node) const { return home(node) / "client.sock"; }
  Path data(NodeId node) const { return home(node) / "data"; }
  Path trace(NodeId node) const { return home(node) / "trace"; }
  Path output(NodeId node) const { return home(node) / "stderr.log"; }

  // Creates the folder if it must, and keeps other lab commands out while the result is held.
  Result<Fd> lock() const;
  // Nothing unless the lab has set up a cluster here.
  std::optional<Layout> layout() const;
  // Removes what the lab made here earlier. Refuses if a node runs, or if that is not the lab's.
  Result<> clear() const;
  // Keys, configs, empty logs and the site's folder, in a folder that is clear.
  Result<> provision(const Layout&, const Addresses&, Adjustments adjust) const;
  // Says that the folder holds these nodes, or those of them that live on this machine.
  Result<> describe(const Layout&) const;

  // The process in the node's pid file, if it is alive and runs on this node's config.
  std::optional<pid_t> running(NodeId node) const;

 private:
  Path marker() const { return root_ / "cluster.json"; }

  Path root_;
};

}  // namespace toruscast::lab
