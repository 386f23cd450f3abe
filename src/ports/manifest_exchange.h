#pragma once

#include <vector>

#include "base/ids.h"
#include "wire/node_key.h"

namespace toruscast {

// Two neighbours with different versions of the manifest may not know each other's keys, and then
// get no link. So the one that is ahead hands certified versions over during the handshake.
class ManifestExchange {
 public:
  virtual ~ManifestExchange() = default;

  virtual ManifestVersion newest_version() const = 0;
  // The frames of some versions after `has`. There are none unless the key has been that node's.
  virtual std::vector<Bytes> hand_over(NodeId node, const NodeKeyBytes& key,
                                       ManifestVersion has) const = 0;
  // Any bytes at all, from anybody. After false, take no more from that connection.
  virtual bool take_over(ByteSpan frame) = 0;
};

}  // namespace toruscast
