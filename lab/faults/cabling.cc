#include "lab/faults/cabling.h"

#include "lab/faults/shaper.h"
#include "net/mesh.h"

namespace toruscast::lab {
namespace {

std::map<Cable, std::vector<const Fault*>> faults_by_cable(const Scenario& scenario) {
  std::map<Cable, std::vector<const Fault*>> cables;
  for (const Fault& fault : scenario.faults) {
    for (const Cable& cable : fault.cables) cables[cable].push_back(&fault);
  }
  return cables;
}

std::pair<NodeId, Port> dialling_end(const Shape& shape, Cable cable) {
  Port port;
  while (shape.neighbour(cable.first, port) != cable.second) ++port;
  if (dials(shape, cable.first, port)) return {cable.first, port};
  return {cable.second, shape.opposite(port)};
}

}  // namespace

Cabling::~Cabling() {
  for (auto& [end, proxy] : proxies_) proxy->request_stop();
}

size_t Cabling::proxies_for(const Scenario& scenario) { return faults_by_cable(scenario).size(); }

Result<> Cabling::open(const Scenario& scenario, std::span<const NodeId> sorted_nodes,
                       const RunClock& clock, Bites& bites) {
  shaped_ = scenario.has_caps();
  const Source victim(scenario.controllers.front().value);
  for (const auto& [cable, faults] : faults_by_cable(scenario)) {
    const auto [node, port] = dialling_end(shape_, cable);
    if (!std::ranges::binary_search(sorted_nodes, node)) continue;
    auto proxy = Proxy::open(target_of(node, port), Tamperer(faults, victim, bites), clock);
    TRY(proxy);
    proxies_[{node, port}] = std::move(*proxy);
  }
  return {};
}

std::string Cabling::target_of(NodeId node, Port port) const {
  return shaped_ ? shaped_dial_address(shape_, node, port)
                 : addresses_.of(shape_.neighbour(node, port));
}

void Cabling::reroute(Config& config) const {
  if (shaped_) config.listen = shaped_listen_address(config.node);
  for (Port port; port.value < shape_.links(); ++port) {
    if (shaped_) config.neighbours[port.value] = target_of(config.node, port);
    const auto proxy = proxies_.find({config.node, port});
    if (proxy != proxies_.end()) config.neighbours[port.value] = proxy->second->address();
  }
}

void Cabling::restore(Config& config) const {
  if (shaped_) config.listen = addresses_.of(config.node);
  for (Port port; port.value < shape_.links(); ++port) {
    config.neighbours[port.value] = addresses_.of(shape_.neighbour(config.node, port));
  }
}

}  // namespace toruscast::lab
