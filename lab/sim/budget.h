// Which faults a storm may deal without leaving the promises. docs/development/testing.md gives the
// reasons.
//
// Crashes, power loss, pauses, cuts, and liars with no signed entry to tell are free: any number
// may cost time, never a right answer. So is any damage to a disk that is not beside a controller.
#pragma once

#include <set>

#include "lab/sim/world.h"
#include "torus/sentinels.h"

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
  bool forget(NodeId node) { return may_stop(node) && !is_spared(node) && take(forgetful_, node); }
  // A liar that has signed entries to tell: replayed ones, or its own under a stolen key.
  bool arm(NodeId node) { return !is_controller(node) && take(armed_, node); }

  // From a renewed budget. To the other sources, a compromised controller is one more liar.
  void compromise(NodeId controller) {
    compromised_ = controller;
    armed_.insert(controller);
  }
  // Whether the compromised controller has had the help of a neighbour that lied or forgot.
  bool has_accomplice() const {
    return std::ranges::any_of(world_.neighbours(*compromised_),
                               [&](NodeId node) { return is_armed(node) || has_forgotten(node); });
  }
  // The compromised controller is reimaged.
  void replace(NodeId controller) {
    compromised_.reset();
    armed_.erase(controller);
    forgetful_.insert(controller);
  }

  // From now on, enough sentinels keep their disks to end the others' doubts. Past that, the nodes
  // rightly wait for `force-quorum`.
  void spare_sentinels() { spares_sentinels_ = true; }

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

  bool is_spared(NodeId node) const {
    if (!spares_sentinels_ || has_forgotten(node)) return false;
    const Shape& shape = world_.shape();
    std::vector<NodeId> sound = sentinels_of(shape);
    const size_t witnesses = std::min(
        sound.size() - sentinel_quorum(shape) + shape.max_fault_budget() + 1, sound.size() - 1);
    std::erase_if(sound, [this](NodeId each) { return has_forgotten(each); });
    return std::ranges::count(sound, node) > 0 && sound.size() <= witnesses;
  }

  bool holds() const {
    const Shape& shape = world_.shape();
    // While its controller runs, a stream is safe from anything short of a majority.
    const size_t limit = keys_stolen_ ? shape.majority() - 1 : shape.max_fault_budget();
    const size_t limit_with_controller = std::min(limit, 2 * shape.majority() - shape.links());
    return std::ranges::all_of(world_.options().controllers, [&](NodeId controller) {
      return faults_against(controller) <=
             (controller == compromised_ ? limit_with_controller : limit);
    });
  }

  size_t faults_against(NodeId controller) const {
    std::set<NodeId> faulty = armed_;
    for (NodeId neighbour : world_.neighbours(controller)) {
      if (has_forgotten(neighbour)) faulty.insert(neighbour);
    }
    return faulty.size();
  }

  const World& world_;
  const bool keys_stolen_;
  bool spares_sentinels_ = false;
  std::set<NodeId> forgetful_;
  std::set<NodeId> armed_;
  std::optional<NodeId> compromised_;
};

}  // namespace toruscast::lab
