// Non-blocking TCP sockets, and the names that lead to them.
#pragma once

#include <sys/socket.h>

#include <future>
#include <optional>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/result.h"
#include "base/time.h"

namespace toruscast {

struct SocketAddress {
  sockaddr_storage bytes;
  socklen_t size;
};

// `address` is "host:port" or "[v6]:port". May block on the name.
Result<Fd> listen_on(const std::string& address);

using Lookup = Result<std::vector<SocketAddress>>;
// Never blocks. A number is ready at once, and a name is looked up on another thread.
std::future<Lookup> look_up(const std::string& address);
SocketAddress own_address(int socket);
// Of the other end, while the socket is connected.
std::optional<SocketAddress> peer_address(int socket);
bool is_loopback(const SocketAddress& address);

// The kernel times its own acknowledgements, so the two programs' turns are not in this figure. It
// is 0 if there is none yet.
Duration least_round_trip(int socket);

// A neighbour's address. Only the constructor may block, for a second. A name that stops leading
// anywhere is looked up again on another thread.
class Destination {
 public:
  explicit Destination(std::string address);

  // Starts to connect, to each of the name's addresses in turn.
  Result<Fd> dial(Time now);

 private:
  void refresh(Time now);

  std::string address_;
  Lookup found_;
  bool is_name_;
  std::future<Lookup> lookup_;
  Time next_lookup_;
  size_t dials_ = 0;
};

}  // namespace toruscast
