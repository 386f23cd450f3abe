#include "rollcall/restart_plan.h"

#include <algorithm>
#include <random>

#include "torus/sentinels.h"

namespace toruscast::rollcall {
namespace {

using Nodes = std::vector<NodeId>;

class Planner {
 public:
  Planner(const Shape& shape, size_t fault_budget, const Outage& outage,
          std::span<const NodeId> controllers)
      : shape_(shape),
        fault_budget_(fault_budget),
        outage_(outage),
        controllers_(controllers),
        sentinels_(sentinels_of(shape)) {
    const size_t running = std::ranges::count_if(
        sentinels_, [&](NodeId sentinel) { return !outage.gone[sentinel.value]; });
    spare_sentinels_ = running - std::min(running, sentinel_quorum(shape));
  }

  RestartPlan plan(Nodes nodes) {
    std::erase_if(nodes, [this](NodeId node) { return set_aside(node); });
    // Neither a batch nor its halves may follow the axes, as the trees do.
    std::ranges::shuffle(nodes, std::minstd_rand(shape_.nodes()));
    std::ranges::stable_partition(
        nodes, [this](NodeId node) { return is_controller(node) || is_sentinel(node); });
    for (std::vector<Nodes> open = scatter(nodes); !open.empty();) open = keep_or_halve(open);
    for (Nodes& batch : plan_.batches) std::ranges::sort(batch);
    std::ranges::sort(plan_.unwell);
    std::ranges::sort(plan_.indispensable);
    // A release that does not start then shows before any stream has paused for it.
    std::ranges::stable_partition(plan_.batches, [this](const Nodes& batch) {
      return std::ranges::find_first_of(batch, controllers_) == batch.end();
    });
    return std::move(plan_);
  }

 private:
  struct Batch {
    Nodes nodes;
    std::vector<bool> is_covered;  // by node: it is in the batch, or beside one that is
    size_t sentinels = 0;
    bool has_controller = false;
  };

  bool is_controller(NodeId node) const { return std::ranges::count(controllers_, node) > 0; }
  bool is_sentinel(NodeId node) const { return std::ranges::binary_search(sentinels_, node); }

  bool set_aside(NodeId node) {
    const bool is_gone = outage_.gone[node.value];
    const bool cannot_recover = is_controller(node) && outage_.usable_links(shape_, node) <
                                                           shape_.restart_quorum(fault_budget_);
    if (!is_gone && !cannot_recover && (spare_sentinels_ > 0 || !is_sentinel(node))) return false;
    (is_gone ? plan_.unwell : plan_.indispensable).push_back(node);
    return true;
  }

  // Each node joins the smallest batch that can take it. Where there are sentinels enough, a batch
  // leaves room for the whole fault budget among them.
  std::vector<Nodes> scatter(const Nodes& nodes) const {
    const size_t batch_size = (shape_.nodes() - 1) / kBatchesOfWholeTorus + 1;
    const size_t most_sentinels = std::max(spare_sentinels_, fault_budget_ + 1) - fault_budget_;
    const Batch empty{.is_covered = std::vector<bool>(shape_.nodes())};
    std::vector<Batch> batches((nodes.size() + batch_size - 1) / batch_size, empty);
    for (const NodeId node : nodes) {
      Nodes around{node};
      for (Port port; port.value < shape_.links(); ++port)
        around.push_back(shape_.neighbour(node, port));
      const bool controls = is_controller(node);
      const bool watches = is_sentinel(node);
      Batch* best = nullptr;
      for (Batch& batch : batches) {
        if ((!best || batch.nodes.size() < best->nodes.size()) &&
            !(controls && batch.has_controller) && batch.sentinels + watches <= most_sentinels &&
            std::ranges::none_of(around,
                                 [&](NodeId near) { return batch.is_covered[near.value]; })) {
          best = &batch;
        }
      }
      if (!best) best = &batches.emplace_back(empty);
      best->nodes.push_back(node);
      best->sentinels += watches;
      best->has_controller |= controls;
      for (const NodeId near : around) best->is_covered[near.value] = true;
    }
    std::vector<Nodes> lists;
    for (Batch& batch : batches) lists.push_back(std::move(batch.nodes));
    return lists;
  }

  // By batch, whether some node would stall without it that does not stall now.
  std::vector<bool> find_harmful(std::span<const Nodes> batches, Rule rule) const {
    std::vector<bool> is_harmful(batches.size());
    for (const NodeId root : controllers_) {
      if (batches.empty() || outage_.gone[root.value]) continue;
      const StallModel model(shape_, root);
      const Nodes already = model.long_run(outage_, rule).stalled;
      const std::vector<Forecast> forecasts = model.long_run_each(outage_, batches, rule);
      for (size_t i = 0; i < batches.size(); ++i) {
        if (!std::ranges::includes(already, forecasts[i].stalled)) is_harmful[i] = true;
      }
    }
    return is_harmful;
  }

  // The spare trees open only after a wait, so only a single node may count on them. Returns the
  // halves of the batches that would not do.
  std::vector<Nodes> keep_or_halve(const std::vector<Nodes>& batches) {
    const std::vector<bool> needs_spares = find_harmful(batches, Rule::kOwnTrees);
    const std::vector<bool> stalls = find_harmful(batches, Rule::kSpares);
    std::vector<Nodes> halves;
    for (size_t i = 0; i < batches.size(); ++i) {
      const Nodes& batch = batches[i];
      if (batch.size() > 1 && (needs_spares[i] || stalls[i])) {
        const auto middle = batch.begin() + std::ssize(batch) / 2;
        halves.emplace_back(batch.begin(), middle);
        halves.emplace_back(middle, batch.end());
      } else if (stalls[i]) {
        plan_.indispensable.push_back(batch.front());
      } else {
        plan_.batches.push_back(batch);
      }
    }
    return halves;
  }

  const Shape& shape_;
  const size_t fault_budget_;
  const Outage& outage_;
  const std::span<const NodeId> controllers_;
  const Nodes sentinels_;
  size_t spare_sentinels_ = 0;  // that run, beyond a quorum
  RestartPlan plan_;
};

}  // namespace

RestartPlan plan_restarts(const Shape& shape, size_t fault_budget, const Outage& outage,
                          std::span<const NodeId> controllers, std::vector<NodeId> nodes) {
  return Planner(shape, fault_budget, outage, controllers).plan(std::move(nodes));
}

}  // namespace toruscast::rollcall
