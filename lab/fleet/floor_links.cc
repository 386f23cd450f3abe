#include "lab/fleet/floor_links.h"

#include <poll.h>

#include <thread>

#include "net/socket.h"

namespace toruscast::lab {
namespace {

constexpr Duration kLinkPatience = 240s;

bool await(const Fd& socket, short event, Time deadline) {
  pollfd watched{.fd = socket.get(), .events = event};
  return ::poll(&watched, 1,
                std::max<int>((deadline - std::chrono::steady_clock::now()) / 1ms, 0)) > 0;
}

// The caller's first byte names the port at which the link arrives.
Result<Fd> dial(const std::string& address, Port far_port, Time deadline) {
  for (Destination destination(address); std::chrono::steady_clock::now() < deadline;
       std::this_thread::sleep_for(20ms)) {
    Result<Fd> socket = destination.dial(std::chrono::steady_clock::now());
    if (socket && await(*socket, POLLOUT, deadline) &&
        ::send(socket->get(), &far_port.value, 1, MSG_NOSIGNAL) == 1) {
      return socket;
    }
  }
  return fail("nobody listens at {}", address);
}

Result<> accept_the_rest(const Fd& listener, NodeId node, FloorLinks& links, Time deadline) {
  while (std::ranges::any_of(links, std::logical_not())) {
    if (!await(listener, POLLIN, deadline)) return fail("a neighbour of {} has not called", node);
    Fd socket(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    uint8_t port = 0;
    if (socket && await(socket, POLLIN, deadline) && ::recv(socket.get(), &port, 1, 0) == 1 &&
        port < links.size() && !links[port]) {
      links[port] = std::move(socket);
    }
  }
  return {};
}

}  // namespace

// The kernel completes a call as soon as the other node listens, so no two machines can wait for
// each other if all of them listen first, then dial, and then accept.
Result<std::vector<FloorLinks>> connect_floor(const Shape& shape, const Roster& roster) {
  const Time deadline = std::chrono::steady_clock::now() + kLinkPatience;
  const std::vector<NodeId>& nodes = roster.own_nodes();
  std::vector<Fd> listeners;
  for (NodeId node : nodes) {
    Result<Fd> listener = listen_on(roster.listen_address(node));
    TRY(listener);
    listeners.push_back(std::move(*listener));
  }
  std::vector<FloorLinks> all;
  for (NodeId node : nodes) {
    FloorLinks& links = all.emplace_back(shape.links());
    for (Port port; port.value < shape.links(); ++port) {
      const NodeId neighbour = shape.neighbour(node, port);
      if (neighbour < node) continue;
      Result<Fd> socket = dial(roster.addresses().of(neighbour), shape.opposite(port), deadline);
      TRY(socket);
      links[port.value] = std::move(*socket);
    }
  }
  for (size_t i = 0; i < nodes.size(); ++i) {
    TRY(accept_the_rest(listeners[i], nodes[i], all[i], deadline));
  }
  return all;
}

}  // namespace toruscast::lab
