#include "lab/stalls/disjoint_paths.h"

namespace toruscast::lab {
namespace {

// Menger's theorem as a maximum flow. Each node is split into an entrance and an exit, joined by an
// edge that only one path can take.
class FlowNetwork {
 public:
  FlowNetwork(const StallModel& model, const Outage& outage)
      : start_(exit_of(model.source())), last_edge_(2 * outage.gone.size(), kNone) {
    const size_t links = model.shape().links();
    for (NodeId node; node.value < outage.gone.size(); ++node) {
      if (outage.gone[node.value]) continue;
      add_edge(entrance_of(node), exit_of(node));
      for (Port port; port.value < links; ++port) {
        add_edge(exit_of(node), entrance_of(model.shape().neighbour(node, port)));
      }
    }
  }

  bool has_paths(NodeId node, size_t wanted) {
    has_room_ = capacities_;
    while (wanted > 0 && augment(entrance_of(node))) --wanted;
    return wanted == 0;
  }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  // The reverse of edge i is edge i ^ 1.
  struct Edge {
    uint32_t to;
    uint32_t previous;  // from the same vertex
  };

  static uint32_t entrance_of(NodeId node) { return 2 * node.value; }
  static uint32_t exit_of(NodeId node) { return 2 * node.value + 1; }

  void add_edge(uint32_t from, uint32_t to) {
    edges_.push_back({to, std::exchange(last_edge_[from], edges_.size())});
    edges_.push_back({from, std::exchange(last_edge_[to], edges_.size())});
    capacities_.insert(capacities_.end(), {true, false});
  }

  bool augment(uint32_t goal) {
    std::vector<uint32_t> reached_by(last_edge_.size(), kNone);
    std::vector<uint32_t> queue{start_};
    for (size_t next = 0; reached_by[goal] == kNone; ++next) {
      if (next == queue.size()) return false;
      for (uint32_t edge = last_edge_[queue[next]]; edge != kNone; edge = edges_[edge].previous) {
        const uint32_t to = edges_[edge].to;
        if (!has_room_[edge] || reached_by[to] != kNone) continue;
        reached_by[to] = edge;
        queue.push_back(to);
      }
    }
    for (uint32_t at = goal; at != start_; at = edges_[reached_by[at] ^ 1].to) {
      std::swap(has_room_[reached_by[at]], has_room_[reached_by[at] ^ 1]);
    }
    return true;
  }

  uint32_t start_;
  std::vector<uint32_t> last_edge_;  // by vertex
  std::vector<Edge> edges_;
  std::vector<uint8_t> capacities_;  // by edge
  std::vector<uint8_t> has_room_;    // by edge
};

}  // namespace

NodeSet lacking_disjoint_paths(const StallModel& model, const Outage& outage,
                               const NodeSet& nodes) {
  FlowNetwork network(model, outage);
  NodeSet lacking = nodes;
  std::erase_if(lacking,
                [&](NodeId node) { return network.has_paths(node, model.shape().majority()); });
  return lacking;
}

}  // namespace toruscast::lab
