#include "lab/fleet/roster.h"

#include <arpa/inet.h>
#include <netdb.h>

#include "lab/fleet/blocks.h"
#include "net/socket.h"

namespace toruscast::lab {
namespace {

Result<sockaddr_in> resolve(const std::string& host) {
  const size_t colon = host.find(':');
  const std::string port =
      colon == host.npos ? std::to_string(Roster::kDefaultPort) : host.substr(colon + 1);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (const int error =
          ::getaddrinfo(host.substr(0, colon).c_str(), port.c_str(), &hints, &found)) {
    return fail("cannot resolve the host {}: {}", host, ::gai_strerror(error));
  }
  const sockaddr_in address = *reinterpret_cast<sockaddr_in*>(found->ai_addr);
  ::freeaddrinfo(found);
  return address;
}

size_t find_least_cut_axis(const Shape& shape, const std::vector<NodeId>& block) {
  std::vector<size_t> leaving(shape.axes());
  for (NodeId node : block) {
    for (Port port; port.value < shape.links(); ++port) {
      leaving[shape.direction(port).axis] +=
          !std::ranges::binary_search(block, shape.neighbour(node, port));
    }
  }
  return std::ranges::min_element(leaving) - leaving.begin();
}

}  // namespace

Result<Roster> Roster::make(const Shape& shape, const std::vector<std::string>& hosts,
                            size_t own_place) {
  if (own_place >= hosts.size()) return fail("--index must be 0 to {}", hosts.size() - 1);
  auto blocks = cut_into_blocks(shape, hosts.size());
  TRY(blocks);
  Roster roster;
  roster.own_place_ = own_place;
  roster.blocks_ = std::move(*blocks);
  roster.least_cut_axis_ = find_least_cut_axis(shape, roster.blocks_.front());
  std::vector<std::string> addresses(shape.nodes());
  for (size_t host = 0; host < hosts.size(); ++host) {
    const Result<sockaddr_in> address = resolve(hosts[host]);
    TRY(address);
    roster.hosts_.push_back(*address);
    roster.on_loopback_ &= ntohl(address->sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
    size_t port = ntohs(address->sin_port);
    if (port + roster.blocks_[host].size() > 65536) {
      return fail("{} needs {} ports; begin lower", hosts[host], roster.blocks_[host].size());
    }
    for (NodeId node : roster.blocks_[host]) {
      addresses[node.value] = fmt::format("{}:{}", ::inet_ntoa(address->sin_addr), port++);
    }
  }
  roster.addresses_ = Addresses(std::move(addresses));
  return roster;
}

sockaddr_in Roster::own_lab_address() const {
  sockaddr_in address = hosts_[own_place_];
  if (!on_loopback_) address.sin_addr.s_addr = INADDR_ANY;
  return address;
}

std::string Roster::listen_address(NodeId own_node) const {
  const std::string& address = addresses_.of(own_node);
  return on_loopback_ ? address : "0.0.0.0" + address.substr(address.find(':'));
}

Result<> Roster::check_ports() const {
  for (NodeId node : own_nodes()) TRY(listen_on(listen_address(node)));
  return {};
}

}  // namespace toruscast::lab
