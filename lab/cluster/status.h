// The parts of a node's status that the lab reads.
#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "lab/host/files.h"

namespace toruscast::lab {

struct NodeStatus {
  std::string state;
  std::string reason;
  uint64_t payload_bytes_delivered = 0;
  uint64_t log_bytes_committed = 0;
  std::map<Source, Seq> delivered;
  uint64_t undecided = 0;
  uint64_t held_back_ms = 0;  // by back-pressure, if it is a controller
  bool on_spares = false;     // for any source
  uint64_t skips = 0;
  uint64_t log_findings = 0;       // damage, or an empty disk, that it met when it started
  std::vector<NodeId> links_down;  // by the neighbour at the other end
  uint64_t statements_checked = 0;
  uint64_t challenges = 0;
  // Summed over its links.
  uint64_t bytes_received = 0;
  uint64_t spare_copies = 0;
  uint64_t signature_checks = 0;
  uint64_t bad_copies = 0;
  uint64_t bad_frames = 0;
  uint64_t reconnects = 0;
  uint64_t overdrafts = 0;

  bool ready() const { return state == "ready"; }
};

// Only the state and its reason.
Result<NodeStatus> ask_state(const Path& socket, std::chrono::milliseconds timeout);
Result<NodeStatus> ask_status(const Path& socket, std::chrono::milliseconds timeout);

}  // namespace toruscast::lab
