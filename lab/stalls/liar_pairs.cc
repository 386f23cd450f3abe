#include "lab/stalls/liar_pairs.h"

#include <algorithm>
#include <bit>
#include <set>

namespace toruscast::lab {
namespace {

using Trees = uint32_t;  // a byte for each family, and in it a bit for each tree
static_assert(kMaxLinks <= 8 && kMaxFamilies <= sizeof(Trees));

Trees bit(Family family, Tree tree) { return 1u << (8 * family.value + tree.value); }

NodeSet survivors(const StallModel& model, const Outage& outage) {
  NodeSet nodes;
  for (NodeId node; node.value < outage.gone.size(); ++node) {
    if (node != model.source() && !outage.gone[node.value]) nodes.push_back(node);
  }
  return nodes;
}

class Induction {
 public:
  Induction(const StallModel& model, const Outage& outage)
      : model_(model),
        outage_(outage),
        majority_(static_cast<int>(model.shape().majority())),
        survivors_(survivors(model, outage)),
        is_proven_(outage.gone.size()),
        lies_on_(outage.gone.size()) {
    is_proven_[model.source().value] = true;
  }

  // Prefers the nodes that cost the fewest new pairs. It ends, because the outage alone stalls
  // nobody: some node can always decide on the word of those before it.
  std::vector<NodePair> run() {
    NodeSet unproven = survivors_;
    for (size_t most_pairs = 0; !unproven.empty();) {
      const size_t proven =
          std::erase_if(unproven, [&](NodeId node) { return prove(node, most_pairs); });
      most_pairs = proven > 0 ? 0 : 2 * most_pairs + 10;
    }
    return {suspects_.begin(), suspects_.end()};
  }

 private:
  // A node decides if this is not negative, and would still do so without this many trees of each
  // family. As in the model, it needs a majority in one family and a copy in its own trees.
  int margin_of(Trees heard) const {
    const int own = std::popcount(heard & 0xff);
    int most = own;
    while ((heard >>= 8) != 0) most = std::max(most, std::popcount(heard & 0xff));
    return std::min(most - majority_, own - 1);
  }

  bool prove(NodeId node, size_t most_pairs) {
    const Trees heard = trace_paths(node);
    std::vector<NodePair> added;
    if (!set_aside_threats(heard, most_pairs, added)) {
      for (const NodePair& pair : added) suspects_.erase(pair);
      return false;
    }
    is_proven_[node.value] = true;
    return true;
  }

  // Returns the trees in which a proven node reaches this one, and notes who lies on those paths.
  Trees trace_paths(NodeId node) {
    for (const NodeId earlier : std::exchange(on_paths_, {})) lies_on_[earlier.value] = 0;
    Trees heard = 0;
    for (Family family; family.value < model_.roots().size(); ++family) {
      for (Tree tree; tree.value < model_.shape().links(); ++tree) {
        if (trace_path(node, family, tree)) heard |= bit(family, tree);
      }
      if (margin_of(heard) >= 2) break;
    }
    return heard;
  }

  bool trace_path(NodeId node, Family family, Tree tree) {
    do {
      node = model_.parent(node, family, tree);
      const bool is_ignored = family != kOwnFamily && node == model_.roots()[family.value];
      if (is_ignored || outage_.gone[node.value]) return false;
      if (node == model_.source()) break;
      if (lies_on_[node.value] == 0) on_paths_.push_back(node);
      lies_on_[node.value] |= bit(family, tree);
    } while (!is_proven_[node.value]);
    return true;
  }

  // A liar lies on at most one path of each family, so it lowers the margin by at most one.
  bool set_aside_threats(Trees heard, size_t most_pairs, std::vector<NodePair>& added) {
    if (margin_of(heard) < 0) return false;
    for (const NodeId first : on_paths_) {
      const Trees rest = heard & ~lies_on_[first.value];
      const int margin = margin_of(rest);
      if (margin >= 1) continue;
      for (const NodeId second : margin < 0 ? survivors_ : on_paths_) {
        if (second == first || margin_of(rest & ~lies_on_[second.value]) >= 0) continue;
        const NodePair pair = std::minmax(first, second);
        if (suspects_.insert(pair).second) added.push_back(pair);
        if (added.size() > most_pairs) return false;
      }
    }
    return true;
  }

  const StallModel& model_;
  const Outage& outage_;
  const int majority_;
  const NodeSet survivors_;
  // By node: it decides unless it is a liar itself, or the liars are one of `suspects_`.
  std::vector<bool> is_proven_;
  std::set<NodePair> suspects_;
  // Of the node that was traced last.
  std::vector<NodeId> on_paths_;
  std::vector<Trees> lies_on_;  // by node
};

}  // namespace

std::vector<NodePair> all_pairs(const StallModel& model, const Outage& outage) {
  const NodeSet nodes = survivors(model, outage);
  std::vector<NodePair> pairs;
  for (auto first = nodes.begin(); first != nodes.end(); ++first) {
    for (auto second = first + 1; second != nodes.end(); ++second) {
      pairs.emplace_back(*first, *second);
    }
  }
  return pairs;
}

std::vector<NodePair> suspect_pairs(const StallModel& model, const Outage& outage) {
  if (!model.first_entry(outage).stalled.empty()) return all_pairs(model, outage);
  return Induction(model, outage).run();
}

}  // namespace toruscast::lab
