#pragma once

#include <cstddef>
#include <cstdint>
#include <set>

namespace toruscast {

// Weighted fair queueing (Demers, Keshav and Shenker) with equal weights. It orders the requests of
// several flows as they would finish if all flows were served at once, a byte from each in turn.
// So flows share the service by bytes, and a small request passes the large ones that are waiting.
//
// It only hands out finish times. The caller serves the request that has the lowest.
class FairQueue {
 public:
  // Virtual time: how many bytes a flow would have had served if it had always been waiting.
  using FinishTime = double;

  // For a flow's next request. `previous` is what its last request was given, or 0.
  FinishTime enqueue(FinishTime previous, size_t bytes);
  void note_served(FinishTime finish_time, size_t bytes);
  // Nobody is kept waiting, so no flow owes another anything.
  void note_idle();
  uint64_t served_bytes() const { return served_bytes_; }

 private:
  FinishTime now_ = 0;
  uint64_t served_bytes_ = 0;
  // The last finish time of each flow that would still be in service. A flow that was served early
  // stays here even if it has gone away, or time would run ahead of those that still wait.
  std::multiset<FinishTime> active_;
};

}  // namespace toruscast
