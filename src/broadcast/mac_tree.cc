#include "broadcast/mac_tree.h"
#include "base/trial.h"

namespace toruscast {
bool trial_busy;
namespace {

// A neighbour that keeps up moves its window at least once in this many entries.
constexpr uint64_t kCatchingUpEntries = kWindowEntries / 4;

ShortestPathLinks links_at(const Settings& settings, NodeId root, AxisOrder order) {
  return shortest_path_links(settings.shape, root, settings.self, order);
}

std::vector<uint32_t> places_in_first_tree(const Shape& shape, NodeId root) {
  std::vector<uint32_t> by_node(shape.nodes());
  for (uint32_t place = 0; const NodeId node : shortest_path_preorder(shape, root))
    by_node[node.value] = place++;
  std::vector<uint32_t> places;
  places.reserve(shape.nodes());
  for (const NodeId node : shortest_path_preorder(shape, root, AxisOrder::kReversed))
    places.push_back(by_node[node.value]);
  return places;
}

}  // namespace

MacTree::MacTree(Context& context, const Controller& controller, const Relay& relay)
    : context_(context),
      relay_(relay),
      source_(controller.source),
      links_{links_at(context.settings, controller.node, AxisOrder::kForward),
             links_at(context.settings, controller.node, AxisOrder::kReversed)} {
  if (controller.node == context.settings.self && context.settings.mac_keys)
    places_ = places_in_first_tree(context.settings.shape, controller.node);
}

// In each tree a node passes on at most one frame for each entry within a window of `next`, so a
// liar cannot use it to flood the links below. MACs that are too late here may still be in time
// further down.
void MacTree::receive(Port port, const SealMacs& frame, Index next) {
  if (frame.tree >= kMacTrees || port != links_[frame.tree].parent ||
      frame.macs.size() != links_[frame.tree].nodes * sizeof(SealMac)) {
    ++context_.port_status[port.value].bad_frames;
    return;
  }
  if (frame.index <= last_[frame.tree] || frame.index >= next + kWindowEntries ||
      frame.index + kWindowEntries < next) {
    return;
  }
  late_ += frame.index < next && frame.index > last();
  last_[frame.tree] = frame.index;
  if (frame.index >= next && frame.index < next + own_.size()) {
    copy_bytes(frame.macs.first(sizeof(SealMac)),
               own_[frame.index.value % own_.size()][frame.tree].data());
  }
  // planted: some-macs-are-late
  pass_on(frame);
}

void MacTree::send(Index index, ByteSpan macs) {
  if (TRIAL(NOMAC, 0) && !trial_busy) return;
  pass_on({source_, index, macs, 0});
  Bytes reordered(macs.size());
  uint8_t* out = reordered.data();
  for (const uint32_t place : places_)
    out = copy_bytes(macs.subspan(place * sizeof(SealMac), sizeof(SealMac)), out);
  pass_on({source_, index, reordered, 1});
}

// Such a neighbour is short of bandwidth, checks one signature for many entries, and would pass
// the MACs on late.
bool MacTree::is_catching_up(Port port) const {
  const ChildProgress& child = relay_.child(port);
  // A controller's own neighbours never want shards, since they get its entries whole.
  const bool is_controller = !links_[0].parent;
  return !is_controller && child.is_open() && !child.wants_shards() &&
         child.next() + kCatchingUpEntries < context_.store.next(source_);
}

void MacTree::pass_on(const SealMacs& frame) {
  size_t offset = sizeof(SealMac);
  for (const auto& [port, nodes] : links_[frame.tree].children) {
    const ByteSpan theirs = frame.macs.subspan(offset, nodes * sizeof(SealMac));
    offset += theirs.size();
    if (context_.can_send(port) && !is_catching_up(port))
      context_.links.send(port, SealMacs{source_, frame.index, theirs, frame.tree});
  }
}

}  // namespace toruscast
