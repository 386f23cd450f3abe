// Holds what nodes call settled, fresh and acknowledged against what the sentinels' disks have
// really had.
#pragma once

#include <map>
#include <set>

#include "broadcast/quorum.h"
#include "broadcast/settings.h"
#include "ports/store.h"
#include "state/keeper.h"

namespace toruscast::lab {

class QuorumAudit {
 public:
  // After a node's start, and after each of its commits.
  void note_disk(const Settings& settings, const Store& store);
  // Before and after each of its steps.
  void note_state(const Settings& settings, const Store& store, const state::Keeper& keeper);
  void note_damage(NodeId node) { damaged_.insert(node); }
  // Every node has all that is decided, so earlier damage hides nothing any more.
  void forget_damage() { damaged_.clear(); }

  // After each step of a node. Returns the promise that it breaks, or nothing.
  std::string check(const Settings& settings, const Store& store, const Quorum& quorum,
                    const std::set<NodeId>& rogues, Time now);
  // The same for a publish that has been acknowledged, but not with the early answer.
  std::string check_acknowledged(const Settings& settings, Source source, Seq seq, bool is_state,
                                 const std::set<NodeId>& rogues);
  // Freshness rests on one sound sentinel that two quorums share.
  bool can_be_fresh(const Settings& settings, const std::set<NodeId>& rogues) const;
  // The highest entry that any node has found settled.
  Index settled(Source source) const;

 private:
  // What one sentinel's disk has had at some time.
  struct Had {
    std::map<Seq, Seq> messages;  // the first and the last seq of each range, which may overlap
    Seq last_message;
    Seq state;  // It has had all the state as of this seq.
  };
  struct Stream {
    std::map<NodeId, Had> had;
    std::map<NodeId, Index> ever_durable;  // by sentinel
    std::map<Index, Time> settled_at;      // when a node first found so much settled
  };

  std::map<Source, Stream> streams_;
  std::set<NodeId> damaged_;
};

}  // namespace toruscast::lab
