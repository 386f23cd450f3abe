#pragma once

#include "base/rate_limit.h"
#include "ports/links.h"
#include "reconfig/manifest_store.h"

namespace toruscast::reconfig {

// Spreads certified versions. Each node tells its neighbours its newest, and every neighbour that
// has later ones sends them. They prove themselves, so one honest neighbour is enough.
class ManifestSync {
 public:
  ManifestSync(ManifestStore& store, Links& links, size_t ports);

  void link_up(Port port) { peers_[port.value].connection = {.up = true}; }
  void link_down(Port port) { peers_[port.value].connection = {}; }
  // Each returns false if no healthy neighbour would have sent the frame.
  bool receive(Port port, const VersionAdvert& advert);
  bool receive(Port port, const CertifiedChange& frame);
  // Returns when to call it again. A link that has no room causes a step when it drains.
  Time step(Time now);

  // What the neighbour says is its newest version, or 0 while its link is down.
  ManifestVersion version_of(Port port) const { return peers_[port.value].connection.has; }
  uint64_t refused_certificates() const { return refused_; }

 private:
  struct Connection {
    bool up = false;
    ManifestVersion told;  // this node's own, as last advertised
    ManifestVersion has;
    Digest digest{};  // of that version
    ManifestVersion sent;
    // Its newest version is one of this node's, and no certificate after it has been found missing.
    bool can_be_served = false;
  };
  // The allowances outlast a connection, or a neighbour could renew them by hanging up.
  struct Peer {
    Connection connection;
    RateLimit kibibytes;
    RateLimit refusals;
  };

  Time serve(Port port, Time now);

  ManifestStore& store_;
  Links& links_;
  std::vector<Peer> peers_;  // by port
  Time now_;
  uint64_t refused_ = 0;
};

}  // namespace toruscast::reconfig
