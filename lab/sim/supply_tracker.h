// Which entries the honest nodes' logs could supply, so that a gap can be checked against the
// truth.
#pragma once

#include <map>
#include <set>

#include "broadcast/settings.h"
#include "ports/store.h"

namespace toruscast::lab {

class SupplyTracker {
 public:
  // `store` must stay valid until stopped(). A node that has stopped still counts with what it
  // held, since it will be back.
  void started(NodeId node, const Store& store) { running_[node] = &store; }
  void stopped(const Settings& settings);

  // The node has told a neighbour that it can supply nothing before `floor`. Where that was true,
  // the neighbour may act on it even after the node has come by those entries. A node whose
  // open hole holds the entry is believed only if it `passes_on` the refusal of its own parent.
  void disclaimed(NodeId node, Source source, Index floor, bool passes_on = false);

  // How many of the node's trees lead, through honest nodes only, to a log that holds the entry.
  size_t trees_that_can_supply(const Settings& settings, const Controller& root, Index index,
                               const std::set<NodeId>& rogues) const;

 private:
  struct Range {
    Index from{UINT64_MAX};
    Index to;
    bool contains(Index index) const { return from <= index && index < to; }
  };
  // What a node has truthfully said that it lacks.
  struct Disclaimer {
    Index trimmed_before;
    Range not_reached;
  };
  using Key = std::pair<NodeId, Source>;

  Range held(NodeId node, Source source) const;
  bool has_disclaimed(NodeId node, Source source, Index index) const;

  std::map<NodeId, const Store*> running_;
  std::map<Key, Range> held_when_stopped_;
  std::map<Key, Disclaimer> disclaimers_;
};

}  // namespace toruscast::lab
