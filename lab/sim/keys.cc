#include "lab/sim/keys.h"

namespace toruscast::lab {

void add_authenticators(Settings& settings) {
  for (Controller& controller : settings.controllers) {
    controller.authenticator = nullptr;
    if (!settings.port_to(controller.node)) continue;
    std::vector<std::vector<Digest>> keys;
    for (Port port; port.value < settings.shape.links(); ++port) {
      const NodeId peer = settings.shape.neighbour(controller.node, port);
      const auto [low, high] = std::minmax(peer, settings.self);
      keys.push_back({sha256(as_bytes(fmt::format("{} and {}", low, high)))});
    }
    controller.authenticator = make_authenticator(keys);
  }
}

}  // namespace toruscast::lab
