#include "lab/stalls/rehearsal.h"

#include "lab/sim/campaigns.h"

namespace toruscast::lab {

NodeSet Faults::all() const {
  NodeSet all;
  for (const NodeSet* some : {&paused, &dead, &liars}) {
    all.insert(all.end(), some->begin(), some->end());
  }
  std::ranges::sort(all);
  return all;
}

Rehearsal::Rehearsal(const Shape& shape)
    : world_({.shape = shape, .controllers = {StallModel::kRoot}}) {}

Result<NodeSet> Rehearsal::stalled(const Faults& faults) {
  const Source source(StallModel::kRoot.value);
  TRY(settle());
  for (NodeId node : faults.paused) world_.machine(node).set_paused(true);
  for (NodeId node : faults.dead) world_.machine(node).kill();
  for (NodeId node : faults.liars) {
    world_.machine(node).set_plan({{.stolen_keys = world_.signing_keys()}});
  }
  const Seq before = world_.ledger().last_seq(source);
  world_.publish(source);
  world_.run_for(kDeliveryBound);

  const NodeSet faulty = faults.all();
  NodeSet stalled = world_.nodes();
  std::erase_if(stalled, [&](NodeId node) {
    return node == StallModel::kRoot || std::ranges::binary_search(faulty, node) ||
           world_.machine(node).delivered(source) > before;
  });
  world_.repair();
  TRY(settle());
  return stalled;
}

Result<> Rehearsal::settle() {
  if (world_.settle(kCatchUpBound)) return {};
  if (!world_.violation().empty()) return fail("{}", world_.violation());
  return fail("without faults, {}", world_.unfinished(world_.nodes(), world_.sources()));
}

}  // namespace toruscast::lab
