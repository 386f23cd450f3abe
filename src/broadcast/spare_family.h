// A spare family of trees, and which of its lanes are open.
#pragma once

#include "broadcast/overdue_timer.h"
#include "broadcast/tree_family.h"

namespace toruscast {

// A node opens all lanes for its own sake when an entry is overdue. It opens one lane for a child's
// sake when that child asks for an overdue entry which this node lacks too. Either is a trial,
// which is extended for as long as it helps. Lanes close only when an entry is decided, and never
// those that brought it. So an outage costs one delay, however rarely the source publishes.
class SpareFamily {
 public:
  SpareFamily(Context& context, Source source, Family family, NodeId root);

  TreeFamily& trees() { return trees_; }
  const TreeFamily& trees() const { return trees_; }
  // The root lies on all six paths to every node, so nothing that it says in this family counts.
  bool listens_to(Port port) const { return port != trees_.root_port(); }
  // While it is not, nothing below needs to be called but receive() and decided().
  bool is_in_use() const { return in_use_; }
  bool has_decided_lately(Time now) const { return now < won_until_; }
  // The highest entry that a child has called overdue.
  Index asked_for() const;

  void receive(Port port, const Window& window);
  void link_down(Port port);
  void open_all(Index overdue, Time now);
  // To free its memory. It opens again as it first did.
  void close_all();

  // `won` says that this family's majority decided the entry. Lanes that help are `wide_bytes`
  // wide.
  void decided(const Entry& entry, bool won, size_t wide_bytes, Time now);
  void pass_gap(Index next, Time now);

  // Opens the lanes that children need. Returns when to call it again.
  Time serve_children(Time now);
  bool report_window(Port port, bool urgent) {
    return trees_.report_window(port, urgent, lanes_[port.value].overdue);
  }

 private:
  struct Lane {
    OverdueTimer timer;  // for the entry that the children in this lane's tree have asked for
    Time relayed_until;  // open for the children's sake
    Index overdue;       // as the parent is told
  };

  void open(Port port, Index overdue);
  void close(Port port);
  // Of the children in the tree that arrives on `port`: nothing if all their windows are closed.
  std::optional<Index> asked_below(Port port) const;

  Context& context_;
  TreeFamily trees_;
  std::vector<Lane> lanes_;             // by the parent's port
  std::array<Index, kMaxLinks> asked_;  // by the child's port
  Time wanted_until_;                   // open for this node's own sake
  Time won_until_;
  Time helped_until_;  // it has won, or a lane has been relayed
  bool in_use_ = false;
};

}  // namespace toruscast
