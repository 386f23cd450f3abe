#pragma once

#include "base/bytes.h"
#include "base/ids.h"

namespace toruscast {

// Decides whether a controller may admit another message, from what it knows of the nodes beyond
// its neighbours.
class AdmissionControl {
 public:
  virtual ~AdmissionControl() = default;

  // If not, ask again after the next step. So many of the bytes that have been admitted are yet to
  // be delivered by a majority of the neighbours.
  virtual bool may_admit(size_t undelivered_bytes) = 0;
  // Whether the nodes are known to lag. A controller may also wait just for word from them.
  virtual bool is_cluster_lagging() const = 0;
  // Whether the cluster cannot take the load, and the controller has just been held back for that.
  virtual bool is_overloaded() const = 0;
  // `bytes` is the size that rates count, and `stored_bytes` the size after compression.
  virtual void note_admitted(Seq seq, size_t bytes, size_t stored_bytes, bool opens_entry) = 0;
  // A message that might be admitted has to wait all the same, because the links are full.
  virtual void note_no_room() = 0;
};

}  // namespace toruscast
