// A node's links to its torus neighbours: TLS 1.3 over TCP, reconnecting by themselves.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/event_loop.h"
#include "ports/links.h"
#include "ports/manifest_exchange.h"
#include "torus/shape.h"
#include "wire/release.h"

namespace toruscast {

struct Neighbour {
  std::string address;                   // "host:port"
  std::vector<std::string> public_keys;  // with none, it gets no link
  bool is_controller = false;            // so it may interrupt this node's rest
};

struct MeshOptions {
  std::string cluster;
  uint64_t epoch = 1;  // of the numbering
  Shape shape;
  NodeId self;
  std::string listen;  // "host:port"
  std::string secret_key;
  std::vector<Neighbour> neighbours;      // by port
  ManifestExchange* manifests = nullptr;  // If set, it must outlive the mesh.
  Level level = kFirstLevel;              // A neighbour whose release lacks it gets no link.
};

struct LinkStatus {
  bool up = false;
  std::string problem;  // why it is down or was refused
  uint64_t bytes_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t connects = 0;
  uint64_t overdrafts = 0;  // times that the neighbour has used up its WorkAccount
  std::string release{};    // the neighbour's, by its own word, while the link is up
};

// Of a cable's two ends, the one on its + port dials; on a side of 2, the lower id.
bool dials(const Shape& shape, NodeId node, Port port);

class Mesh : public Links {
 public:
  static Result<std::unique_ptr<Mesh>> open(MeshOptions options, EventLoop& loop);

  // Called from the loop's handlers and from step(). Set it before either runs.
  virtual void set_listener(LinkListener& listener) = 0;
  // Writes what is queued, dials, and minds heartbeats. Returns when to call it again, which is
  // `now` if a link that had no room has some again, or one went down. Call it after each poll too.
  // Of the links that are up it writes only `ports`. If another has frames waiting, it returns
  // `now`.
  virtual Time step(Time now, PortSet ports = PortSet().set()) = 0;
  // Marks these links as urgent in the loop, and no others.
  virtual void set_urgent(PortSet ports) = 0;
  // A proposal always wakes the other end. This says whether its certificate does too.
  virtual void ring_for_certificates(bool rings) = 0;
  // This node has decided an entry, so every neighbour may cause more work.
  virtual void earn_for_entry(size_t entry_bytes) = 0;
  // Hangs up at the next step(). The link comes up again by itself.
  virtual void reset(Port port) = 0;
  // Takes the keys and the controllers from these options, which are otherwise those of open(). A
  // link whose key has changed is dialled again. Its old connection carries on until the new one is
  // up, for two seconds at most, or ends at once if its port is in `cut_off`. So does a link to a
  // release that lacks the options' level.
  virtual Result<> adopt(const MeshOptions& options, PortSet cut_off) = 0;
  virtual LinkStatus status(Port port) const = 0;
  virtual void add_to(WorkingSet& set) const = 0;
};

}  // namespace toruscast
