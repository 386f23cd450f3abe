#pragma once

#include <array>

#include "broadcast/links.h"
#include "broadcast/settings.h"
#include "broadcast/status.h"
#include "broadcast/store.h"
#include "wire/carrier.h"

namespace toruscast {

// What the parts of one node share.
struct Context {
  Context(Settings node_settings, Store& node_store, Links& node_links)
      : settings(std::move(node_settings)),
        store(node_store),
        links(node_links),
        carrier(settings.shape.links()) {
    for (uint8_t port = 0; port < settings.shape.links(); ++port) ports.emplace_back(port);
  }

  bool can_send(Port port) const { return port_status[port.value].up && links.has_room(port); }

  const Settings settings;
  Store& store;
  Links& links;
  const Carrier carrier;
  std::vector<Port> ports;
  std::array<PortStatus, kMaxLinks> port_status;
  Bytes scratch;  // for Carrier::cut
};

}  // namespace toruscast
