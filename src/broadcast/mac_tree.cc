#include "broadcast/mac_tree.h"

namespace toruscast {

MacTree::MacTree(Context& context, const Controller& controller)
    : context_(context),
      source_(controller.source),
      links_(shortest_path_links(context.settings.shape, controller.node, context.settings.self)) {}

// A node passes on at most one frame for each entry within a window of `next`, so a liar cannot use
// it to flood the links below. MACs that are too late here may still be in time further down.
void MacTree::receive(Port port, const SealMacs& frame, Index next) {
  if (port != links_.parent || frame.macs.size() != links_.nodes * sizeof(SealMac)) {
    ++context_.port_status[port.value].bad_frames;
    return;
  }
  if (frame.index <= last_ || frame.index >= next + own_.size() || frame.index + own_.size() < next)
    return;
  last_ = frame.index;
  late_ += frame.index < next;
  copy_bytes(frame.macs.first(sizeof(SealMac)), own_[frame.index.value % own_.size()].data());
  // planted: some-macs-are-late
  send(frame.index, frame.macs);
}

void MacTree::send(Index index, ByteSpan macs) {
  size_t offset = sizeof(SealMac);
  for (const auto& [port, nodes] : links_.children) {
    const ByteSpan theirs = macs.subspan(offset, nodes * sizeof(SealMac));
    offset += theirs.size();
    if (context_.can_send(port)) context_.links.send(port, SealMacs{source_, index, theirs});
  }
}

}  // namespace toruscast
