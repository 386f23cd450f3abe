// Hears the nodes that too few of the roll call's trees reach. See docs/design/roll-call.md.
#pragma once

#include "results/collector.h"
#include "rollcall/report.h"

namespace toruscast {

// One client's reports that have come by the results' query, which goes round any dead nodes. Each
// has its node's MAC, so one path is enough.
class DirectReports {
 public:
  // Call it after each round of the roll call, with the nodes that the round has not settled, in
  // order. With a seq, a node answers only once it has that message.
  void ask(results::Collector& collector, Source source, Incarnation incarnation, Seq seq,
           const std::vector<NodeId>& nodes, Time now);
  // Null unless that node has answered about the seq that was last asked for.
  const rollcall::Report* find(NodeId node) const;
  // With the inquiry, which the collector counts only until it ends.
  size_t memory_bytes() const;

 private:
  Seq seq_;
  std::shared_ptr<const results::Inquiry> inquiry_;
  size_t asked_ = 0;  // by that inquiry
  Time ends_at_ = Time::min();
  std::map<NodeId, rollcall::Report> reports_;
};

}  // namespace toruscast
