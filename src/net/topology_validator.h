#pragma once

#include "net/hello.h"
#include "net/mesh.h"
#include "wire/node_key.h"

namespace toruscast {

// Who belongs at the other end of each port, and what is wrong when someone else is there.
// The trees are disjoint only if every link is the one that both its ends take it for.
class TopologyValidator {
 public:
  static Result<TopologyValidator> create(const MeshOptions& options,
                                          const NodeKeyBytes& secret_key);

  // Goes on with other keys, as the same run. Returns the ports on which either end has another.
  Result<PortSet> set_keys(const MeshOptions& options, const NodeKeyBytes& secret_key);

  Hello hello(Port port) const;
  // The error names nodes, never "me" or "you", because both ends show it.
  Result<> check(Port port, const NodeKeyBytes& key, const Hello& theirs) const;
  // Fails unless the sender's release can work at this level.
  Result<> check_level(Level level, const Hello& theirs) const;
  // Fails if another port has one of this port's keys: one node would have two votes.
  Result<> check_keys_are_distinct(Port port) const;

  std::optional<Port> port_of_key(const NodeKeyBytes& key) const;
  // Where a caller with an unknown key would be, if it told the truth.
  std::optional<Port> port_claimed(const Hello& theirs) const;

  // The knocks for this port's keys, as a TLS server name.
  std::string server_name(Port port) const;
  std::optional<Port> port_knocked(ByteSpan client_hello) const;

 private:
  struct Pin {
    Port port;
    NodeKeyBytes key;
    std::string knock;
  };

  Result<> check_same_cluster(const Hello& theirs) const;
  Result<> check_identity(Port port, const NodeKeyBytes& key, const Hello& theirs) const;
  Result<> check_their_view(Port port, const Hello& theirs) const;
  std::optional<Port> port_of_node(NodeId node) const { return shape_.port_to(mine_.from, node); }
  NodeId neighbour(Port port) const { return shape_.neighbour(mine_.from, port); }

  Shape shape_;
  Hello mine_;
  std::vector<Pin> pins_;
};

}  // namespace toruscast
