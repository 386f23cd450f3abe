// toruscastd: joins the protocol to its links, its log and its clients.
#pragma once

#include <functional>

#include "broadcast/settings.h"
#include "config/config.h"

namespace toruscast {

// A layer between the protocol and its links, for programs that embed a node.
class LinkLayer : public Links {
 public:
  // Called before each step of the protocol. Returns when to call it again.
  virtual Time step(Time now) = 0;
};

using LinkLayerFactory =
    std::function<std::unique_ptr<LinkLayer>(const Settings&, Store&, Mesh& below)>;

// Runs a node until SIGTERM or SIGINT, or until its disk fails or its log vanishes.
Result<> run_daemon(Config config, const LinkLayerFactory& layer = {});

}  // namespace toruscast
