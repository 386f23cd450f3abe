// Answers the neighbours' requests for chunks, in their order.
#pragma once

#include <deque>

#include "base/rate_limit.h"
#include "blobs/blob_store.h"
#include "blobs/frames.h"
#include "broadcast/settings.h"
#include "ports/links.h"

namespace toruscast::blobs {

class ChunkServer {
 public:
  // The disk and the links must outlive it.
  ChunkServer(const Settings& settings, BlobStore& store, BlobDisk& disk, Links& links);

  // False if the neighbour has more requests open than it may.
  bool take(Port port, const ChunkRequest& request);
  void link_down(Port port) { peers_[port.value].queue.clear(); }
  // This node has gained so many chunks, and each neighbour may have them beyond its allowance.
  void earn(uint32_t chunks);
  // Returns when to call it again.
  Time step(Time now);

 private:
  struct Answer {
    ChunkRequest request;
    bool is_asked = false;       // of the disk
    std::optional<Bytes> bytes;  // once it has answered
  };
  struct Peer {
    std::deque<std::shared_ptr<Answer>> queue;
    size_t reads = 0;     // that the disk has yet to answer, also for earlier connections
    RateLimit allowance;  // in chunks
  };

  BlobStore& store_;
  BlobDisk& disk_;
  Links& links_;
  std::vector<Peer> peers_;  // by port
};

}  // namespace toruscast::blobs
