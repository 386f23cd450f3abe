// Bounds the work that callers can cause before they have said who they are. See
// docs/reference/links.md.
#pragma once

#include <netinet/in.h>

#include <array>
#include <optional>

#include "base/ids.h"
#include "net/socket.h"

namespace toruscast {

// Each neighbour's address has a quota of its own, and all other addresses share one. Once a quota
// is spent, the kernel drops those addresses' packets at the listener until the next refill. Merely
// ceasing to accept would let the flood fill the listener's queue, and keep the neighbours out.
class CallQuotas {
 public:
  // Reads of callers' sockets between two refills. An honest call takes one or two.
  static constexpr int kReads = 1024;

  explicit CallQuotas(int listener) : listener_(listener) {}

  // The neighbour on this port calls from this address, and from no earlier one.
  void expect(Port port, const SocketAddress& address);
  // Charges one read, and returns whether the caller's quota covered it.
  bool spend(const SocketAddress& caller);
  void refill();
  // An accepted socket inherits the listener's filter, which must not stay on a link.
  static void exempt(int socket);

 private:
  // In host order. An IPv4 address has the form ::ffff:a.b.c.d.
  using Host = std::array<uint32_t, 4>;
  struct Quota {
    std::optional<Host> host;
    int reads = 0;
    bool is_spent() const { return reads >= kReads; }
  };

  static Host host_of(const SocketAddress& address);
  void attach_filter();

  int listener_;
  std::vector<Quota> neighbours_;  // By port. Of those that share a host, the first one counts.
  Quota strangers_;
  bool has_filter_ = false;
};

}  // namespace toruscast
