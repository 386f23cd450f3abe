// Passing one source's stream on to the children in one family of trees.
#pragma once

#include <bit>

#include "broadcast/child_progress.h"
#include "broadcast/context.h"
#include "broadcast/tally.h"
#include "torus/trees.h"

namespace toruscast {

enum class Sending {
  kNothing,
  kSent,
  kLater,  // a frame waits for a budget or for a read, and there will be another step soon
};

// For each index in a child's window it sends the best that this node has:
//
//   decided      its own shard of the entry, whatever its parent in that tree said. This heals the
//                tree below a fault, and is also how a child catches up.
//   undecided    its parent's copy, as it came. That is no vote of this node's, and without it
//                the nodes would all wait for each other.
//
// A child that asks for votes only is sent either of these without its shard, unless that is tiny.
//
// The source may lie too. So where the parent is the source, an undecided copy goes on only if it
// is this node's own certified vote, or once other trees confirm it. See docs/design/consensus.md.
class Relay {
 public:
  Relay(Context& context, Source source, Family family, NodeId root, const Routes& routes);

  std::optional<Port> root_port() const { return root_port_; }  // if the root is a neighbour
  ChildProgress& child(Port port) { return children_[port.value]; }
  const ChildProgress& child(Port port) const { return children_[port.value]; }
  // This node now has something else for `index` than it may have sent down `tree`.
  void outdate(Tree tree, Index index);
  // It now has the shard that goes with the vote that it may have sent.
  void offer_shard(Tree tree, Index index);
  // This node no longer stands by what it may have sent down `tree`, from this index on.
  void retract(Tree tree, Index from);

  // At a neighbour of the source: the highest of the source's copies that it has passed on
  // undecided.
  const EntryId& last_confirmed() const { return last_confirmed_; }

  // Adds to what may be read and passed on.
  void earn(const Entry& decided);

  // As in Flow.
  bool has_next(Port port, const Tally& tally) const {
    const ChildProgress& progress = child(port);
    if (progress.owes_retraction()) return true;
    const Index cursor = progress.cursor();
    const bool has_more = cursor < tally.next() || cursor <= tally.newest(routes_.out[port.value]);
    return progress.is_open() && (progress.due() < cursor || (has_more && progress.has_room()));
  }
  Sending send_next(Port port, const Tally& tally);

 private:
  void for_each_child(Tree tree, const auto& visit) {
    for (unsigned ports = ports_by_tree_[tree.value]; ports != 0; ports &= ports - 1)
      visit(children_[std::countr_zero(ports)]);
  }
  const RecentVotes::Vote* remembered_vote(Port port, Index index) const;
  bool can_afford(Port port, const Tally& tally);
  bool may_pass_on(Tree tree, const Tally::Vote& vote, const Tally& tally) const;
  ByteSpan shard_for(const Tally::Vote& vote);
  bool send_one(Port port, const Tally& tally);
  bool send(Port port, Index index, const Tally& tally);

  Context& context_;
  Source source_;
  Family family_;
  const Routes routes_;
  std::array<uint8_t, kMaxLinks> ports_by_tree_{};  // a bit for each child in that tree
  std::array<ChildProgress, kMaxLinks> children_;   // by port
  // Limits the undecided copies forwarded on each port. Without it, a Byzantine ancestor could make
  // this node forward replacements without end.
  std::array<RateLimit, kMaxLinks> undecided_;
  bool at_root_;
  std::optional<Port> root_port_;
  EntryId last_confirmed_;
};

Copy copy_of(const Entry& entry, Family family, Tree tree, Context& context,
             bool with_shard = true);

}  // namespace toruscast
