// How a controller's MACs reach the nodes. See docs/seal-macs.md.
#pragma once

#include "base/limits.h"
#include "broadcast/context.h"
#include "torus/shortest_paths.h"

namespace toruscast {

// The MACs of a seal go down one tree of shortest paths, ahead of its entries. Each node keeps its
// own, and gives each child those of its subtree. Nothing is sent again and nobody waits: a node
// whose MAC is missing or wrong checks the signature.
class MacTree {
 public:
  MacTree(Context& context, const Controller& controller);

  // `next` is the stream's first undecided entry.
  void receive(Port port, const SealMacs& frame, Index next);
  // At the controller: `macs` has one for each node, in preorder.
  void send(Index index, ByteSpan macs);
  // What came for the stretch that begins with this entry, or else some other bytes.
  const SealMac& mac_for(Index index) const { return own_[index.value % own_.size()]; }
  // The highest entry for which a MAC has come.
  Index last() const { return last_; }
  // How many MACs have come after their entries were decided.
  uint64_t late() const { return late_; }

 private:
  Context& context_;
  const Source source_;
  const ShortestPathLinks links_;
  Index last_;  // the highest that has been passed on
  // planted: some-macs-are-late
  uint64_t late_ = 0;
  std::array<SealMac, kWindowEntries> own_{};
};

}  // namespace toruscast
