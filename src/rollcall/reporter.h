#pragma once

#include "node/node.h"
#include "rollcall/clerk.h"

namespace toruscast::rollcall {

// Makes a running node's reports.
class NodeReporter final : public Reporter {
 public:
  NodeReporter(NodeId self, const Node& node, Store& store, std::function<bool()> lacks_state)
      : self_(self), node_(node), store_(store), lacks_state_(std::move(lacks_state)) {}

  Report make_report(const Controller& caller, Seq seq, Time now) override;
  Seq decided(Source source) const override;
  Seq trimmed(Source source) const override;
  Duration least_round_trip() const override { return node_.least_round_trip(); }

 private:
  NodeId self_;
  const Node& node_;
  Store& store_;
  const std::function<bool()> lacks_state_;
};

}  // namespace toruscast::rollcall
