#include "net/socket.h"

#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>

#include <cstring>
#include <thread>

#include "net/address.h"

namespace toruscast {
namespace {

constexpr Duration kLookupInterval = 5s;
constexpr Duration kFirstLookupPatience = 1s;

Result<std::vector<SocketAddress>> resolve(const std::string& address, int flags = 0) {
  TRY(check_address(address));
  const size_t colon = address.rfind(':');
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int error = getaddrinfo(host.c_str(), &address[colon + 1], &hints, &list)) {
    return fail("cannot resolve {}: {}", address, gai_strerror(error));
  }
  std::vector<SocketAddress> found;
  for (const addrinfo* entry = list; entry; entry = entry->ai_next) {
    SocketAddress& next = found.emplace_back(SocketAddress{.size = entry->ai_addrlen});
    std::memcpy(&next.bytes, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(list);
  return found;
}

const sockaddr* as_sockaddr(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr*>(&address.bytes);
}

void turn_on(const Fd& socket, int level, int option) {
  const int on = 1;
  setsockopt(socket.get(), level, option, &on, sizeof on);
}

// Accepted sockets inherit these options from their listener.
Fd open_socket(const SocketAddress& address) {
  Fd socket(::socket(address.bytes.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return socket;
  turn_on(socket, IPPROTO_TCP, TCP_NODELAY);
  // When dialling too, or a passing source port would keep a node on this host from listening.
  turn_on(socket, SOL_SOCKET, SO_REUSEADDR);
  // So that [::] takes IPv4 too, whatever the host's net.ipv6.bindv6only says.
  if (const int off = 0; address.bytes.ss_family == AF_INET6)
    setsockopt(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, &off, sizeof off);
  return socket;
}

}  // namespace

Result<Fd> listen_on(const std::string& address) {
  const auto found = resolve(address);
  TRY(found);
  int error = 0;
  for (const SocketAddress& candidate : *found) {
    Fd socket = open_socket(candidate);
    if (socket && bind(socket.get(), as_sockaddr(candidate), candidate.size) == 0 &&
        listen(socket.get(), 1024) == 0) {
      // A caller is then usually accepted with its first bytes, which say who it is.
      turn_on(socket, IPPROTO_TCP, TCP_DEFER_ACCEPT);
      return socket;
    }
    error = errno;
  }
  return fail("cannot listen on {}: {}", address, std::strerror(error));
}

std::future<Lookup> look_up(const std::string& address) {
  // Not std::async, whose future would make its owner's destructor wait for the name server.
  const auto answer = std::make_shared<std::promise<Lookup>>();
  std::future<Lookup> lookup = answer->get_future();
  if (Lookup number = resolve(address, AI_NUMERICHOST)) {
    answer->set_value(std::move(number));
    return lookup;
  }
  try {
    std::thread([answer, address] { answer->set_value(resolve(address)); }).detach();
  } catch (const std::system_error& error) {
    answer->set_value(fail("cannot resolve {}: {}", address, error.what()));
  }
  return lookup;
}

SocketAddress own_address(int socket) {
  SocketAddress address{.size = sizeof address.bytes};
  getsockname(socket, reinterpret_cast<sockaddr*>(&address.bytes), &address.size);
  return address;
}

std::optional<SocketAddress> peer_address(int socket) {
  SocketAddress address{.size = sizeof address.bytes};
  if (getpeername(socket, reinterpret_cast<sockaddr*>(&address.bytes), &address.size) != 0)
    return std::nullopt;
  return address;
}

bool is_loopback(const SocketAddress& address) {
  if (address.bytes.ss_family == AF_INET6)
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6&>(address.bytes).sin6_addr);
  const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address.bytes);
  return ntohl(ipv4.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

Duration least_round_trip(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  const bool is_known = getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
                        info.tcpi_min_rtt != UINT32_MAX;
  return is_known ? 1us * info.tcpi_min_rtt : Duration();
}

Destination::Destination(std::string address)
    : address_(std::move(address)), found_(resolve(address_, AI_NUMERICHOST)), is_name_(!found_) {
  if (!is_name_) return;
  lookup_ = look_up(address_);
  found_ = lookup_.wait_for(kFirstLookupPatience) == std::future_status::ready
               ? lookup_.get()
               : fail("cannot resolve {}: the name server has not answered", address_);
}

Result<Fd> Destination::dial(Time now) {
  if (is_name_ && dials_ > 0) refresh(now);
  const size_t turn = dials_++;
  TRY(found_);
  const SocketAddress& address = (*found_)[turn % found_->size()];
  Fd socket = open_socket(address);
  if (!socket ||
      (connect(socket.get(), as_sockaddr(address), address.size) != 0 && errno != EINPROGRESS)) {
    return fail("cannot connect to {}: {}", address_, std::strerror(errno));
  }
  return socket;
}

void Destination::refresh(Time now) {
  if (lookup_.valid()) {
    if (lookup_.wait_for(0s) != std::future_status::ready) return;
    // An old answer is better than none while the name server is away.
    if (Lookup fresh = lookup_.get(); fresh || !found_) found_ = std::move(fresh);
  }
  if (now < next_lookup_) return;
  next_lookup_ = now + kLookupInterval;
  lookup_ = look_up(address_);
}

}  // namespace toruscast
