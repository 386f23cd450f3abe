#include "lab/stages/journey.h"

#include <algorithm>
#include <numeric>

#include "torus/trees.h"

namespace toruscast::lab {
namespace {

// One entry, as all the nodes saw it.
class EntryPath {
 public:
  EntryPath(const Shape& shape, const Traces& traces, Source source, Index index)
      : shape_(shape), traces_(traces), source_(source), root_(source.value), index_(index) {}

  RunTime at(NodeId node, Point point, Port port = {}) const {
    return traces_[node.value].at(point, source_, index_.value, port);
  }

  std::optional<NodeId> last_node() const {
    std::optional<NodeId> last;
    RunTime latest = RunTime::min();
    for (NodeId node; node.value < shape_.nodes(); ++node) {
      const RunTime on_disk = at(node, Point::kOnDisk);
      if (on_disk != kNever && on_disk > latest) std::tie(last, latest) = std::pair(node, on_disk);
    }
    return last;
  }

  RunTime proposal_written() const {
    return majority([&](Port port) { return at(root_, Point::kProposalWritten, port); }).first;
  }
  RunTime at_acceptors(Point point) const {
    return majority([&](Port port) { return at(shape_.neighbour(root_, port), point); }).first;
  }
  RunTime votes_written() const {
    return majority([&](Port port) { return vote_written(port); }).first;
  }

  // When the node had read a majority of the trees, and the port of the last of them.
  std::pair<RunTime, Port> majority_read(NodeId node) const {
    return majority([&](Port port) { return read(node, port); });
  }

  // Goes back the way that the majority's last copy came. A parent sends a copy as soon as it has
  // that tree's, or else once it has decided, and then its own majority's last copy is followed.
  std::vector<Journey::Hop> hops_to(NodeId node) const {
    std::vector<Journey::Hop> hops;
    auto [arrived, port] = majority_read(node);
    while (node != root_ && shape_.neighbour(node, port) != root_ && hops.size() < shape_.nodes()) {
      const Tree tree = routes_at(shape_, root_, node).in[port.value];
      const NodeId parent = shape_.neighbour(node, port);
      const RunTime written = at(parent, Point::kCopyWritten, shape_.opposite(port));
      const Port upstream = parent_port(shape_, root_, parent, tree);
      const auto had = std::min(std::pair(read(parent, upstream), upstream), majority_read(parent));
      if (written == kNever || arrived == kNever || had.first > arrived) break;
      const RunTime left = std::clamp(written, had.first, arrived);
      hops.push_back({left - had.first, arrived - left});
      std::tie(arrived, port) = had;
      node = parent;
    }
    return hops;
  }

 private:
  std::pair<RunTime, Port> majority(auto time_of) const {
    std::vector<std::pair<RunTime, Port>> times;
    for (Port port; port.value < shape_.links(); ++port) times.emplace_back(time_of(port), port);
    std::ranges::sort(times);
    return times[shape_.majority() - 1];
  }

  // An acceptor has its own tree's vote from the certificate.
  RunTime read(NodeId node, Port port) const {
    const NodeId parent = shape_.neighbour(node, port);
    if (parent == root_) {
      return std::min(at(node, Point::kCertificateRead), at(node, Point::kCopyRead, port));
    }
    return at(node, Point::kCopyRead, port);
  }

  // When the acceptor at this port of the controller first wrote a copy into its own tree.
  RunTime vote_written(Port from_root) const {
    const NodeId acceptor = shape_.neighbour(root_, from_root);
    const Routes routes = routes_at(shape_, root_, acceptor);
    RunTime first = kNever;
    for (Port port; port.value < shape_.links(); ++port) {
      if (routes.out[port.value] != Tree(from_root.value)) continue;
      first = std::min(first, at(acceptor, Point::kCopyWritten, port));
    }
    return first;
  }

  const Shape& shape_;
  const Traces& traces_;
  Source source_;
  NodeId root_;
  Index index_;
};

}  // namespace

RunTime Journey::total() const { return std::reduce(stages.begin(), stages.end()); }

std::optional<Journey> follow(const Shape& shape, const Traces& traces, Source source, Seq seq,
                              RunTime due) {
  const NodeId controller(source.value);
  const NodeTrace::Sealed* entry = traces[controller.value].entry_of(seq);
  if (!entry || shape.links() == 0) return std::nullopt;
  const EntryPath path(shape, traces, source, entry->index);
  const std::optional<NodeId> last = path.last_node();
  if (!last) return std::nullopt;

  const std::array<RunTime, kStages> ends = {
      traces[controller.value].at(Point::kAdmitted, source, seq.value),
      path.at(controller, Point::kSealed),
      path.proposal_written(),
      path.at_acceptors(Point::kProposalRead),
      path.at_acceptors(Point::kAccepted),
      path.at(controller, Point::kCertified),
      path.votes_written(),
      path.majority_read(*last).first,
      path.at(*last, Point::kDecided),
      path.at(*last, Point::kCommitBegun),
      path.at(*last, Point::kOnDisk)};

  // A stage that ended after a later one, or never, was not waited for. So it is cut short there.
  Journey journey{.entry_bytes = entry->bytes, .hops = path.hops_to(*last)};
  RunTime end = ends.back();
  for (size_t stage = kStages; stage-- > 0;) {
    const RunTime begin = stage == 0 ? due : std::min(ends[stage - 1], end);
    journey.stages[stage] = end - begin;
    end = begin;
  }
  return journey;
}

}  // namespace toruscast::lab
