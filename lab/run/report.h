// The outcome of a run or of its floor. docs/development/lab.md defines each figure.
#pragma once

#include "lab/check/waits.h"
#include "lab/load/ledger.h"
#include "lab/readers/readings.h"
#include "lab/run/host_meter.h"
#include "lab/scenario/scenario.h"
#include "lab/stages/breakdown.h"

namespace toruscast::lab {

// A node that said that it was not ready, while it was neither under a fault nor catching up.
struct Unreadiness {
  uint32_t node = 0;
  double first_s = 0;
  double last_s = 0;
  uint64_t answers = 0;
  std::string reason;  // in the first of them
};

// Everything in it is a sum, a maximum or a list, until it is printed.
struct Report {
  std::vector<std::string> problems;  // none if every promise held
  bool floor = false;                 // it is of the floor, and not of toruscast

  size_t nodes = 0;
  size_t acknowledged = 0;
  size_t unsent = 0;
  Ledger::Charges wrong;
  uint64_t missing = 0;
  size_t logs_checked = 0;
  size_t distinct_logs = 0;         // among the nodes that are under no fault at the end
  std::map<Heads, size_t> endings;  // how many of their logs end there

  // The shortest stretch of the load that a healthy log holds at the end, if any has been trimmed.
  std::optional<RunTime> least_retention;
  // The nodes of this machine that come back with an empty disk, and the least age at which one of
  // them has given a message up.
  std::set<NodeId> emptied;
  std::optional<RunTime> youngest_skipped;

  std::vector<Waits::Wait> waits;
  // If nodes have a cap: the waits of those alone and of the rest, and the payload that each of
  // them delivered from the start of the measurement to the end of the load.
  std::vector<Waits::Wait> capped_waits, uncapped_waits;
  std::map<NodeId, uint64_t> steady_bytes_of_capped;
  // After a merge: the slowest 2% of the hosts, and the waits of the nodes on all the others.
  std::vector<uint32_t> slowest_hosts;
  std::vector<Waits::Wait> waits_outside_slowest;
  // After a merge: by host and message, the wait of the host's last node in ms, or NaN.
  std::vector<std::vector<float>> waits_by_host;
  std::vector<Unreadiness> unready;
  std::vector<RunTime> acknowledged_at;  // by message; kNever or absent where it is not known
  Readings readings;
  WaitSample sample;
  Waits::Longest longest_wait;
  size_t stalled_nodes = 0;
  Outages outages;
  RunTime bring_up{};
  RunTime drain{};

  std::map<NodeId, double> cpu_cores;  // of each healthy node
  uint64_t max_rss_bytes = 0;
  uint64_t max_pss_bytes = 0;
  uint64_t idle_pss_bytes = 0;  // the most among a sample of the nodes, before the load
  uint64_t link_bytes = 0;
  uint64_t log_bytes = 0;
  uint64_t payload_bytes = 0;
  std::vector<HostUse> hosts;
  std::map<NodeId, uint32_t> host_of;  // only after a merge

  // Signs that the faults were felt: what the nodes counted, and what the lab did.
  std::map<std::string, uint64_t> evidence;

  std::optional<Breakdown> stages;

  void set_waits(const Waits& all);
  bool ok() const { return problems.empty(); }
};

// Latency is of the messages due from `from` on.
std::string to_json(const Report&, const Scenario&, RunTime from);
std::string to_text(const Report&, const Scenario&, RunTime from);
// Latency to the last node, of the messages due in each 100 ms.
std::string timeline_csv(const Report&, const Scenario&);

}  // namespace toruscast::lab
