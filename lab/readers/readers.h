// The programs that read state on one machine's nodes during a run, and the reading of its end.
#pragma once

#include <list>

#include "lab/readers/apply_runner.h"
#include "lab/readers/getter.h"

namespace toruscast::lab {

// One from each stretch of `count` nodes, at this fraction of the stretch. None if `count` is 0.
std::vector<NodeId> one_in(uint32_t count, const std::vector<NodeId>& nodes, double fraction);
// Those of this machine on which the scenario has no fault.
std::vector<NodeId> unstruck_nodes(const Scenario&, const Cluster&);

class Readers {
 public:
  explicit Readers(const RunParts& run) : run_(run) {}

  Result<> start();
  // Call it after the watcher has stopped, and while the nodes still run. A healthy node that does
  // not give its table is a problem, unless the scenario asks only for safety.
  Readings finish(std::vector<std::string>& problems);

 private:
  void read_final_tables(RunTime give_up_at, Readings& readings,
                         std::vector<std::string>& failures) const;

  const RunParts run_;
  std::list<Getter> getters_;
  std::list<ApplyRunner> appliers_;
};

}  // namespace toruscast::lab
