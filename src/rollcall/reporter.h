#pragma once

#include <map>

#include "node/node.h"
#include "rollcall/clerk.h"

namespace toruscast::rollcall {

// Makes a running node's reports.
class NodeReporter final : public Reporter {
 public:
  NodeReporter(NodeId self, const Node& node, Store& store, std::function<bool()> lacks_state)
      : self_(self), node_(node), store_(store), lacks_state_(std::move(lacks_state)) {}

  Report make_report(const Controller& caller, Time now) override;
  Seq decided(Source source) const override;
  Duration least_round_trip() const override { return node_.least_round_trip(); }

 private:
  std::optional<Seq> oldest_held(Source source);

  NodeId self_;
  const Node& node_;
  Store& store_;
  const std::function<bool()> lacks_state_;
  std::map<Source, std::pair<Index, Seq>> floors_;  // so that a call need not read the disk
};

}  // namespace toruscast::rollcall
