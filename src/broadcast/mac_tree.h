// How a controller's MACs reach the nodes. See docs/design/seal-macs.md.
#pragma once

#include "base/limits.h"
#include "broadcast/context.h"
#include "broadcast/relay.h"
#include "torus/shortest_paths.h"

namespace toruscast {

// The MACs of a seal go down two trees of shortest paths, ahead of its entries. Each node keeps its
// own, and gives each child those of its subtree. Nothing is sent again and nobody waits: a node
// that has a good MAC from neither tree checks the signature.
class MacTree {
 public:
  static constexpr size_t kTableBytes = kWindowEntries / 2 * sizeof(ReceivedMacs);

  // The children's windows in `relay` tell how far each neighbour has decided.
  MacTree(Context& context, const Controller& controller, const Relay& relay);

  // `next` is the stream's first undecided entry.
  void receive(Port port, const SealMacs& frame, Index next);
  // At the controller: `macs` has one for each node, in the first tree's preorder.
  void send(Index index, ByteSpan macs);
  // What came for the stretch that begins with this entry, or else some other bytes.
  const ReceivedMacs& mac_for(Index index) const { return own_[index.value % own_.size()]; }
  // The highest entry for which a MAC has come.
  Index last() const { return std::max(last_[0], last_[1]); }
  // For how many entries the first MAC came after they were decided.
  uint64_t late() const { return late_; }

 private:
  void pass_on(const SealMacs& frame);
  bool is_catching_up(Port port) const;

  Context& context_;
  const Relay& relay_;
  const Source source_;
  const std::array<ShortestPathLinks, kMacTrees> links_;
  std::array<Index, kMacTrees> last_;  // the highest that has been passed on
  // planted: some-macs-are-late
  uint64_t late_ = 0;
  // At the controller, for each node in the second tree's preorder: its place in the first's.
  std::vector<uint32_t> places_;
  // Half a window is enough, since a node that is further behind checks few signatures anyway.
  std::array<ReceivedMacs, kTableBytes / sizeof(ReceivedMacs)> own_{};
};

}  // namespace toruscast
