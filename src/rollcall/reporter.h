#pragma once

#include <map>

#include "node/node.h"
#include "rollcall/report.h"

namespace toruscast::rollcall {

// Makes a running node's reports.
class NodeReporter {
 public:
  NodeReporter(NodeId self, const Node& node, Store& store)
      : self_(self), node_(node), store_(store) {}

  Report operator()(const Controller& caller, Time now);

 private:
  std::optional<Seq> oldest_held(Source source);

  NodeId self_;
  const Node& node_;
  Store& store_;
  std::map<Source, std::pair<Index, Seq>> floors_;  // so that a call need not read the disk
};

}  // namespace toruscast::rollcall
