// Answers the neighbours' pulls for one source. See docs/design/flow-control.md.
#pragma once

#include "broadcast/relay.h"

namespace toruscast {

// It sends each entry in pieces, so that a large one does not hold up other sources' frames on a
// slow link. The entries come from the log, under the asker's read budget.
class PullServer {
 public:
  // A link with a wide window is quick, and gets larger pieces.
  static constexpr size_t kLeastPieceBytes = 8 * KiB;

  // What is yet to be sent for one Pull.
  struct Wanted {
    Index index;
    uint32_t from;
    uint32_t to;
  };

  PullServer(Context& context, Source source) : context_(context), source_(source) {}

  void receive(Port port, const Pull& pull);
  void link_down(Port port) { wanted_[port.value].clear(); }

  // As in Flow. The neighbour has decided all before `child_next`, so it no longer needs that.
  bool has_next(Port port) const { return !wanted_[port.value].empty(); }
  Sending send_next(Port port, Index child_next);

 private:
  Context& context_;
  const Source source_;
  std::array<std::vector<Wanted>, kMaxLinks> wanted_;  // by port, in the order of asking
};

}  // namespace toruscast
