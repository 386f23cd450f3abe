// What the answers to readers depend on. The rules in this folder have no sockets, files or clock.
#pragma once

#include "log/log.h"
#include "node/node.h"
#include "quorum/quorum_service.h"
#include "read/version_marks.h"
#include "reconfig/manifest_service.h"
#include "results/store.h"
#include "standby/owners.h"
#include "state/keeper.h"
#include "wire/client_frames.h"

namespace toruscast::read {

// Whether a reader can have the large value of a message that this node has logged.
struct ValueAvailability {
  enum Kind { kHere, kComing, kMissing };
  Kind kind;
  std::string_view reason;  // why it is missing, until the next step
};

// A large value that the node has lost track of, as in a restart, is fetched once a reader asks.
class ValueSupply {
 public:
  virtual ~ValueSupply() = default;
  virtual ValueAvailability find_value(const Entry& entry, Seq seq, const BlobRef& ref) = 0;
  virtual void note_value(Source source, const state::Value& value) = 0;
};

struct Parts {
  const Settings& settings;
  Log& log;
  Node& node;
  state::Keeper& keeper;
  quorum::QuorumService& quorum;
  standby::Owners& owners;
  const VersionMarks& version_marks;
  const results::ResultStore& results;
  // Each of these is null on a replica that was made without it, which then serves no readers.
  const reconfig::ManifestService* manifests;
  ValueSupply* values;
};

// Where one client's replies go.
class ReplySink {
 public:
  virtual ~ReplySink() = default;
  // A request is offered only while there is room for one reply. Ask before each further one.
  virtual bool make_room() = 0;
  virtual void queue(const Reply& reply) = 0;
};

}  // namespace toruscast::read
