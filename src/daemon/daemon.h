// toruscastd: joins the protocol to its links, its log and its clients.
#pragma once

#include <functional>

#include "broadcast/settings.h"
#include "config/config.h"
#include "net/mesh.h"

namespace toruscast {

class Node;

// A layer between the protocol and its links, for programs that embed a node.
class LinkLayer : public Links {
 public:
  // Called once, before the first step, with the protocol that sends through this layer.
  virtual void attach(Node&) {}
  // Called before each step of the protocol. Returns when to call it again.
  virtual Time step(Time now) = 0;
};

using LinkLayerFactory =
    std::function<std::unique_ptr<LinkLayer>(const Settings&, Store&, Mesh& below)>;
// The same between the log and its disk.
using DiskLayerFactory = std::function<std::unique_ptr<Disk>(std::unique_ptr<Disk> below)>;

// Runs a node until SIGTERM or SIGINT, or until its disk fails or its log vanishes. `config` is
// what `config_file` holds, which SIGHUP has read again.
Result<> run_daemon(Config config, const std::filesystem::path& config_file,
                    const LinkLayerFactory& layer = {}, const DiskLayerFactory& disk_layer = {});

}  // namespace toruscast
