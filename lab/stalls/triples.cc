#include "lab/stalls/triples.h"

#include "base/parallel.h"

namespace toruscast::lab {
namespace {

constexpr size_t kTrees = 6;
constexpr uint8_t kNoTree = 0xff;

void add(Census& census, size_t stalled, uint64_t count, const NodeSet& example) {
  if (stalled == 0) return;
  Placements& placements = census[stalled];
  if (placements.count == 0 || example < placements.first) placements.first = example;
  placements.count += count;
}

void merge(Census& into, const Census& from) {
  for (const auto& [stalled, found] : from) add(into, stalled, found.count, found.first);
}

// Who lies on whose paths. The trees are independent, so a node lies on at most one of another's.
struct Paths {
  explicit Paths(const StallModel& model)
      : tree(model.shape().nodes(), std::vector(model.shape().nodes(), kNoTree)),
        below(model.shape().nodes()) {
    for (NodeId node(1); node.value < model.shape().nodes(); ++node) {
      for (Tree in; in.value < kTrees; ++in) {
        for (NodeId up = model.parent(node, kOwnFamily, in); up != kModelSource;
             up = model.parent(up, kOwnFamily, in)) {
          tree[up.value][node.value] = in.value;
          below[up.value].push_back(node);
        }
      }
    }
  }

  std::vector<std::vector<uint8_t>> tree;  // by the node on the path, then the path's end
  std::vector<NodeSet> below;
};

// Without healing, a node stalls exactly if the three lie on three of its paths.
class Search {
 public:
  Search(const StallModel& model, const Paths& paths)
      : model_(model), paths_(paths), victims_(paths.below.size()), silent_(paths.below.size()) {}

  // All placements whose lowest node is `first`.
  TripleCensus from(NodeId first) {
    TripleCensus census;
    NodeSet paused{first, {}, {}};
    for (paused[1] = first + 1; paused[1].value < victims_.size(); ++paused[1]) {
      for (NodeId third : gather_victims(first, paused[1])) {
        paused[2] = third;
        NodeSet& victims = victims_[third.value];
        add(census.plain, victims.size(), 1, paused);
        heal(victims, paused);
        add(census.healed, victims.size(), 1, paused);
        if (!victims.empty()) census.stalling.push_back(paused);
        victims.clear();
      }
    }
    return census;
  }

 private:
  // Returns the third nodes that have any.
  NodeSet gather_victims(NodeId first, NodeId second) {
    NodeSet thirds;
    for (NodeId victim : paths_.below[second.value]) {
      const uint8_t one = paths_.tree[first.value][victim.value];
      const uint8_t two = paths_.tree[second.value][victim.value];
      if (one == kNoTree || one == two) continue;
      for (Tree in; in.value < kTrees; ++in) {
        if (in.value == one || in.value == two) continue;
        for (NodeId up = model_.parent(victim, kOwnFamily, in); up != kModelSource;
             up = model_.parent(up, kOwnFamily, in)) {
          if (up < second) continue;
          if (victims_[up.value].empty()) thirds.push_back(up);
          victims_[up.value].push_back(victim);
        }
      }
    }
    return thirds;
  }

  // A victim has three votes. It gets a fourth once its parent on a broken path has decided.
  void heal(NodeSet& victims, const NodeSet& paused) {
    const auto decides = [&](NodeId victim) {
      silent_[victim.value] = std::ranges::all_of(paused, [&](NodeId fault) {
        const NodeId parent =
            model_.parent(victim, kOwnFamily, Tree(paths_.tree[fault.value][victim.value]));
        return parent == fault || silent_[parent.value];
      });
      return !silent_[victim.value];
    };
    for (NodeId victim : victims) silent_[victim.value] = true;
    while (std::erase_if(victims, decides) > 0) continue;
    for (NodeId victim : victims) silent_[victim.value] = false;
  }

  const StallModel& model_;
  const Paths& paths_;
  std::vector<NodeSet> victims_;  // by the third node
  std::vector<uint8_t> silent_;
};

}  // namespace

TripleCensus count_triples(const StallModel& model, size_t jobs) {
  INVARIANT(model.shape().links() == kTrees);
  const Paths paths(model);
  TripleCensus all;
  std::mutex mutex;
  in_parallel(model.shape().nodes() - 1, jobs, [&](size_t i) -> Result<> {
    const TripleCensus some = Search(model, paths).from(NodeId(i + 1));
    const std::lock_guard lock(mutex);
    merge(all.plain, some.plain);
    merge(all.healed, some.healed);
    all.stalling.insert(all.stalling.end(), some.stalling.begin(), some.stalling.end());
    return {};
  });
  return all;
}

Census count_among(const StallModel& model, const std::vector<NodeSet>& placements, Rule rule,
                   size_t jobs) {
  Census census;
  std::mutex mutex;
  in_parallel(placements.size(), jobs, [&](size_t i) -> Result<> {
    const size_t stalled = stalled_by(model, placements[i], rule).size();
    const std::lock_guard lock(mutex);
    add(census, stalled, 1, placements[i]);
    return {};
  });
  return census;
}

}  // namespace toruscast::lab
