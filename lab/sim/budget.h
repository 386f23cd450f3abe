// Which faults a storm may deal without leaving the promises. docs/testing.md gives the reasons.
//
// Crashes, power loss, pauses, cuts, and liars with no signed entry to tell are free: any number
// may cost time, never a right answer. So is any damage to a disk that is not beside a controller.
#pragma once

#include <set>

#include "lab/sim/world.h"

namespace toruscast::lab {

class Budget {
 public:
  // With `keys_stolen`, no controller may restart.
  Budget(const World& world, bool keys_stolen) : world_(world), keys_stolen_(keys_stolen) {}

  bool keys_stolen() const { return keys_stolen_; }
  bool is_controller(NodeId node) const {
    return std::ranges::count(world_.options().controllers, node) > 0;
  }
  bool may_stop(NodeId node) const { return !(keys_stolen_ && is_controller(node)); }
  bool is_armed(NodeId node) const { return armed_.contains(node); }
  bool has_forgotten(NodeId node) const { return forgetful_.contains(node); }

  // Each of these takes from the budget, or returns false.

  // A wipe, a rollback or rot.
  bool forget(NodeId node) { return may_stop(node) && take(forgetful_, node); }
  // A liar that has signed entries to tell: replayed ones, or its own under a stolen key.
  bool arm(NodeId node) { return !is_controller(node) && take(armed_, node); }

  // Every node has everything again, so the past no longer counts.
  void renew() {
    forgetful_.clear();
    armed_.clear();
  }

 private:
  bool take(std::set<NodeId>& faulty, NodeId node) {
    if (!faulty.insert(node).second || holds()) return true;
    faulty.erase(node);
    return false;
  }

  bool holds() const {
    const Shape& shape = world_.shape();
    // While its controller runs, a stream is safe from anything short of a majority.
    const size_t limit = keys_stolen_ ? shape.majority() - 1 : shape.max_fault_budget();
    return std::ranges::all_of(world_.options().controllers, [&](NodeId controller) {
      std::set<NodeId> faulty = armed_;
      for (NodeId neighbour : world_.neighbours(controller)) {
        if (has_forgotten(neighbour)) faulty.insert(neighbour);
      }
      return faulty.size() <= limit;
    });
  }

  const World& world_;
  const bool keys_stolen_;
  std::set<NodeId> forgetful_;
  std::set<NodeId> armed_;
};

}  // namespace toruscast::lab
