// Puts a proxy into each cable that a scenario will disturb. The others stay direct. If the
// scenario has a cap, every cable also gets the address by which the shaper knows it.
#pragma once

#include <map>

#include "lab/cluster/folder.h"
#include "lab/faults/proxy.h"
#include "lab/scenario/scenario.h"

namespace toruscast::lab {

class Cabling {
 public:
  Cabling(const Shape& shape, const Addresses& addresses) : shape_(shape), addresses_(addresses) {}
  ~Cabling();

  static size_t proxies_for(const Scenario& scenario);
  // Only for the cables that these nodes dial.
  Result<> open(const Scenario&, std::span<const NodeId> sorted_nodes, const RunClock&, Bites&);

  // Points the node at the proxies of the cables that it dials.
  void reroute(Config& config) const;
  // And back at its neighbours, for a cluster that is started again without the proxies.
  void restore(Config& config) const;

 private:
  std::string target_of(NodeId node, Port port) const;

  Shape shape_;
  bool shaped_ = false;
  Addresses addresses_;
  std::map<std::pair<NodeId, Port>, std::unique_ptr<Proxy>> proxies_;  // by the end that dials
};

}  // namespace toruscast::lab
