#pragma once

#include "base/bytes.h"
#include "base/ids.h"

namespace toruscast {

// Decides whether a controller may admit another message, from what it knows of the nodes beyond
// its neighbours.
class AdmissionControl {
 public:
  virtual ~AdmissionControl() = default;

  // If not, ask again after the next step.
  virtual bool may_admit() = 0;
  // Whether the nodes are known to lag. A controller may also wait just for word from them.
  virtual bool is_cluster_lagging() const = 0;
  // `bytes` is the size that rates count, and `stored_bytes` the size after compression.
  virtual void note_admitted(Seq seq, size_t bytes, size_t stored_bytes, bool opens_entry) = 0;
  // A message that might be admitted has to wait all the same, because the links are full.
  virtual void note_no_room() = 0;
};

}  // namespace toruscast
