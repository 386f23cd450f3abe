// A spare family of trees, and which of its lanes are open.
#pragma once

#include "broadcast/overdue_timer.h"
#include "broadcast/tree_family.h"

namespace toruscast {

// A node opens all lanes for its own sake when an entry is overdue. It opens one lane for a child's
// sake when that child asks for an overdue entry which this node lacks too. Lanes close only when
// an entry is decided without them, so whatever brought one entry is still there for the next. That
// is why an outage costs one delay, however rarely the source publishes.
class SpareFamily {
 public:
  SpareFamily(Context& context, Source source, Family family, NodeId root);

  TreeFamily& trees() { return trees_; }
  const TreeFamily& trees() const { return trees_; }
  // The root lies on all six paths to every node, so nothing that it says in this family counts.
  // planted: a-spares-root-is-believed
  bool listens_to(Port port) const { return port != trees_.root_port(); }
  // No lane is open, and no child's.
  bool is_idle() const;

  void receive(Port port, const Window& window);
  void link_down(Port port);
  void open_all(Index overdue, Time now);
  // To free its memory. It opens again as it first did.
  void close_all();

  // `won` says that this family's majority decided the entry. Once the family has been of use, its
  // lanes are `wide_bytes` wide.
  void decided(const Entry& entry, bool won, size_t wide_bytes, Time now);
  void pass_gap(Index next, Time now);

  // Opens the lanes that children need. Returns when to call it again.
  Time serve_children(Time now);
  // The entry that the parent on this port is told to be overdue, or 0.
  Index overdue(Port port) const { return lanes_[port.value].overdue; }

 private:
  // A reason to be open. It lasts for a trial, and then while it is of use to most entries.
  class Lease {
   public:
    bool is_held() const { return held_; }
    void begin_trial(Time now);
    void note_entry(bool was_of_use, Time now);

   private:
    bool held_ = false;
    int credit_ = 0;
    Time trial_ends_;
  };

  struct Lane {
    OverdueTimer timer;  // for the entry that the children in this lane's tree have asked for
    Lease for_children;
    Index overdue;  // as the parent is told
  };

  // The children in one tree whose windows are open.
  struct Below {
    Index asked;   // the highest entry that one has called overdue
    Index cursor;  // the furthest
  };

  void open(Port port, Index overdue);
  void close(Port port);
  Below below(Port parent) const;

  Context& context_;
  TreeFamily trees_;
  Lease for_itself_;
  std::vector<Lane> lanes_;             // by the parent's port
  std::array<Index, kMaxLinks> asked_;  // by the child's port
};

}  // namespace toruscast
