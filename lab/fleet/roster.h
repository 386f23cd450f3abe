// The machines of a run, and where each node listens.
#pragma once

#include <netinet/in.h>

#include "lab/cluster/folder.h"

namespace toruscast::lab {

class Roster {
 public:
  static constexpr uint16_t kDefaultPort = 7400;

  // Each host is "name" or "name:port". The lab has that UDP port, and the nodes have the TCP ports
  // from there on.
  static Result<Roster> make(const Shape&, const std::vector<std::string>& hosts, size_t own_place);

  size_t hosts() const { return hosts_.size(); }
  size_t own_place() const { return own_place_; }
  const std::vector<NodeId>& own_nodes() const { return blocks_[own_place_]; }
  bool has_here(NodeId node) const { return std::ranges::binary_search(own_nodes(), node); }
  // The axis along which the fewest links lead from one machine to another.
  size_t least_cut_axis() const { return least_cut_axis_; }

  const Addresses& addresses() const { return addresses_; }
  const sockaddr_in& lab_address(size_t host) const { return hosts_[host]; }
  // A machine may know its own name by another address than the others do, so it listens on all.
  // On loopback, where several clusters share the ports, it does not.
  sockaddr_in own_lab_address() const;
  std::string listen_address(NodeId own_node) const;

  // Names a port that this machine's nodes need and cannot have.
  Result<> check_ports() const;

 private:
  size_t own_place_ = 0;
  size_t least_cut_axis_ = 0;
  bool on_loopback_ = true;
  std::vector<sockaddr_in> hosts_;
  std::vector<std::vector<NodeId>> blocks_;
  Addresses addresses_{std::vector<std::string>()};
};

}  // namespace toruscast::lab
