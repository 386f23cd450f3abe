#include "lab/faults/injector.h"

#include <algorithm>
#include <csignal>

#include "lab/faults/disk_damage.h"
#include "lab/faults/rogue_plan.h"

namespace toruscast::lab {

Injector::Injector(const Scenario& scenario, Cluster& cluster, Health& health, Bites& bites,
                   const RunClock& clock)
    : scenario_(scenario), cluster_(cluster), health_(health), bites_(bites), clock_(clock) {}

Result<> Injector::recruit_rogues() {
  for (NodeId node : cluster_.nodes()) {
    if (scenario_.strikes(node, &Fault::floods)) cluster_.make_flooder(node);
    if (!scenario_.strikes(node, &Fault::is_rogue)) continue;
    TRY(replace_file(plan_file(node), kHonestPlan));
    cluster_.make_rogue(node, plan_file(node));
    rogues_.push_back(node);
  }
  return {};
}

Result<> Injector::start() {
  for (NodeId node : rogues_) {
    TRY(replace_file(plan_file(node), rogue_plan(scenario_, node, cluster_.folder(), clock_)));
    cluster_.signal(node, SIGUSR1);
  }
  for (NodeId node : cluster_.nodes()) {
    if (scenario_.faults_on(node).empty()) continue;
    ++playing_;
    threads_.emplace_back([this, node](std::stop_token stop) {
      if (Result<> played = play(node, stop); !played) {
        std::lock_guard lock(mutex_);
        outcome_ = played;
      }
      --playing_;
    });
  }
  return {};
}

Result<> Injector::outcome() const {
  std::lock_guard lock(mutex_);
  return outcome_;
}

std::vector<Injector::Step> Injector::steps_of(NodeId node) const {
  std::vector<Step> steps;
  for (const Fault* fault : scenario_.faults_on(node)) {
    if (fault->kind == Fault::kRollback)
      steps.push_back({fault->snapshot_at, Step::kSnapshot, fault});
    steps.push_back({fault->during.from, Step::kBegin, fault});
    if (fault->during.until != kNever) steps.push_back({fault->during.until, Step::kEnd, fault});
  }
  std::ranges::stable_sort(steps, {},
                           [](const Step& step) { return std::pair(step.at, step.kind); });
  return steps;
}

Result<> Injector::play(NodeId node, std::stop_token stop) {
  Holds holds;
  for (const auto& [at, kind, fault] : steps_of(node)) {
    if (!clock_.sleep_until(at, stop)) break;
    if (kind != Step::kEnd) health_.fault_began(node, at);
    if (kind == Step::kSnapshot) TRY(snapshot(node, *fault));
    if (kind == Step::kBegin) TRY(begin(node, *fault, holds));
    if (kind == Step::kEnd) {
      holds.paused -= fault->kind == Fault::kPause;
      holds.dead -= fault->kills();
      if (fault->kills() && holds.dead == 0) TRY(cluster_.start(node));
    }
    holds.paused > 0 ? cluster_.pause(node) : cluster_.resume(node);
    if (kind != Step::kBegin) health_.fault_ended(node, clock_.now());
  }
  return {};
}

// A copy of a moving log would look damaged rather than old, so the node stands still for it. That
// counts as a short fault of its own.
Result<> Injector::snapshot(NodeId node, const Fault& fault) {
  cluster_.pause(node);
  return copy_data(cluster_.folder().data(node), snapshot_folder(node, fault));
}

Result<> Injector::begin(NodeId node, const Fault& fault, Holds& holds) {
  holds.paused += fault.kind == Fault::kPause;
  holds.dead += fault.kills();
  if (fault.kills()) cluster_.kill(node);
  return fault.damages_disk() ? damage(node, fault) : Result<>();
}

Result<> Injector::damage(NodeId node, const Fault& fault) {
  const Path data = cluster_.folder().data(node);
  if (fault.kind == Fault::kWipe) return remove_tree(data);
  if (fault.kind == Fault::kRollback) {
    TRY(copy_data(snapshot_folder(node, fault), data));
    return remove_tree(snapshot_folder(node, fault));
  }
  return rot_data(data).map([&](size_t bits) { bites_.bits_rotted += bits; });
}

Path Injector::plan_file(NodeId node) const { return cluster_.folder().home(node) / "plan.json"; }

Path Injector::snapshot_folder(NodeId node, const Fault& fault) const {
  return cluster_.folder().home(node) /
         fmt::format("snapshot-{}", &fault - scenario_.faults.data());
}

}  // namespace toruscast::lab
