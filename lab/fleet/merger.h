// Makes one report of the machines' summaries, and holds each machine's word against the others'.
#pragma once

#include <set>

#include "lab/fleet/summary.h"

namespace toruscast::lab {

class Merger {
 public:
  // Each host's own latency is of the messages due from `from` on.
  Merger(const Scenario& scenario, RunTime from);

  // In any order.
  Result<> add(const Summary& summary);
  // Call it once. A machine without a summary is a problem in the report.
  Report finish();

 private:
  struct HostWaits {
    double p99_ms = 0;
    uint32_t place = 0;
    std::vector<RunTime> slowest;  // by message
  };

  void rank_host(const Summary& summary);
  void add_report(const Report& part, size_t place);
  std::map<std::string, double> figures_of_nodes(const Summary& summary) const;
  RunTime clock_error() const;
  uint64_t count_missing(const Health& health) const;

  const Scenario& scenario_;
  RunTime from_;
  std::string run_;
  std::set<size_t> places_;
  Ledger ledger_;
  Waits waits_;
  std::vector<HostWaits> slowest_hosts_;  // so far, the slowest first
  std::vector<RunTime> outside_slowest_;  // by message, the longest wait on any other host
  std::vector<RunTime> acknowledged_at_;  // by message
  Report report_;
};

}  // namespace toruscast::lab
