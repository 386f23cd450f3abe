// Holds each acknowledgement of a large value against what the disks really have.
#pragma once

#include <map>
#include <set>

#include "broadcast/settings.h"
#include "lab/disk/memory_blob_disk.h"
#include "ports/store.h"

namespace toruscast::lab {

class ValueAudit {
 public:
  // After each batch of the disk's jobs.
  void note_disk(NodeId node, const blobs::MemoryDisk& disk, const Store& log);
  // The node is not to blame for the loss of what it has now.
  void note_loss(NodeId node);

  // A node counts if it has synced the value, and has deleted it only after it had logged the
  // message. Returns the promise that is broken, or nothing.
  std::string check_acknowledged(const Settings& settings, const blobs::BlobId& id, Seq seq,
                                 bool must_settle, const std::set<NodeId>& rogues);
  // How many acknowledgements it has checked.
  uint64_t checks() const { return checks_; }

 private:
  struct Holding {
    bool is_held = false;
    Seq kept_until;  // the last message that the node had logged when it deleted the value
  };

  std::map<NodeId, std::map<blobs::BlobId, Holding>> holdings_;
  uint64_t checks_ = 0;
};

}  // namespace toruscast::lab
