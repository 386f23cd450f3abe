// A source's spare families at one node, and when the node turns to them.
#pragma once

#include <list>

#include "broadcast/spare_family.h"

namespace toruscast {

// An outage can cut three of the six paths of whole slabs of healthy nodes. Other roots' trees give
// them other paths, to nodes that have decided. A spare only spreads a decision, and costs nothing
// until an entry is overdue. See docs/spare-trees.md.
class SpareTrees {
 public:
  SpareTrees(Context& context, const Controller& controller, const TreeFamily& own);

  std::list<SpareFamily>& families() { return families_; }
  const std::list<SpareFamily>& families() const { return families_; }
  SpareFamily* find(Family family);

  // `by` is the family whose majority decided the entry.
  void decided(const Entry& entry, Family by, Time now);
  void pass_gap(Index next, Time now);
  void close_all();

  // Opens the lanes that this node or its children need. Returns when to call it again.
  Time open_lanes(Time now);
  bool send_round();
  bool is_blocked() const;

  bool have_decided_lately(Time now) const;
  size_t tally_bytes() const;

 private:
  Context& context_;
  const Source source_;
  const TreeFamily& own_;
  std::list<SpareFamily> families_;
  // One for the copies that come on each port, so that a liar can make only its own slower. The
  // last is for the children's requests.
  std::vector<OverdueTimer> timers_;
};

}  // namespace toruscast
