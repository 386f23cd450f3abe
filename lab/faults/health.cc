#include "lab/faults/health.h"

namespace toruscast::lab {

void Health::fault_began(NodeId node, RunTime at) {
  std::lock_guard lock(mutex_);
  ++active_faults_[node];
  std::vector<Outage>& outages = outages_[node];
  if (outages.empty() || outages.back().caught_up != kNever) outages.push_back({.from = at});
  outages.back().fault_ended = kNever;
}

void Health::fault_ended(NodeId node, RunTime at) {
  std::lock_guard lock(mutex_);
  if (--active_faults_.at(node) > 0) return;
  active_faults_.erase(node);
  outages_.at(node).back().fault_ended = at;
}

void Health::caught_up(NodeId node, RunTime since, RunTime at, uint64_t messages) {
  std::lock_guard lock(mutex_);
  Outage& outage = outages_.at(node).back();
  if (outage.fault_ended != since) return;
  outage.caught_up = at;
  outage.messages_caught_up = messages;
}

void Health::overhear(NodeId node, Interval outage) {
  std::lock_guard lock(mutex_);
  std::vector<Outage>& outages = outages_[node];
  if (outages.empty() || outages.back().caught_up < outage.from) outages.push_back({outage.from});
  outages.back().fault_ended = outages.back().caught_up = outage.until;
  active_faults_.erase(node);
  if (outage.until == kNever) active_faults_[node] = 1;
}

bool Health::under_fault(NodeId node) const {
  std::lock_guard lock(mutex_);
  return active_faults_.contains(node);
}

std::map<NodeId, RunTime> Health::catching_up() const {
  std::lock_guard lock(mutex_);
  std::map<NodeId, RunTime> nodes;
  for (const auto& [node, outages] : outages_) {
    const Outage& last = outages.back();
    if (last.fault_ended != kNever && last.caught_up == kNever) nodes[node] = last.fault_ended;
  }
  return nodes;
}

Outages Health::outages() const {
  std::lock_guard lock(mutex_);
  return outages_;
}

}  // namespace toruscast::lab
