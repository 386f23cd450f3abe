// What one node's trees tell its parents, and what it learns from its spares. There is no network.
#include "tests/consensus/rig.h"

namespace toruscast::lab::one_node_test {
namespace {

class VoteStride : public ConsensusRig {
 protected:
  VoteStride() : ConsensusRig(NodeId(13)) {}

  // The node is at entry 200 and needs every fourth vote. Its child needs every second.
  int asked_of_parent(Index childs_last_window) {
    TreeFamily trees(context, kSource, kOwnFamily, kController, kMaxLaneBytes);
    const Port child(0);
    const Port parent = *std::ranges::find_if(context.ports, [&](Port port) {
      return trees.routes().in[port.value] == trees.routes().out[child.value];
    });
    trees.set_open(parent, true);
    trees.pass_gap(Index(200));
    trees.set_demand({}, /*is_pulling=*/false, /*vote_stride=*/4);
    trees.relay().child(child).move_window({.source = kSource,
                                            .next = childs_last_window,
                                            .lane_bytes = kMaxLaneBytes,
                                            .vote_stride = {2}});
    trees.send_window(parent, Index());
    return sent<Window>(parent).back().vote_stride.value;
  }
};

TEST_F(VoteStride, AlsoSuitsAChildThatMayBeLevelAndHasNotSaidSo) {
  EXPECT_EQ(asked_of_parent(Index(180)), 2);
  EXPECT_EQ(asked_of_parent(Index(100)), 4);
}

class OneNodesTrees : public ConsensusRig {
 protected:
  static constexpr Port kParent{0};

  OneNodesTrees() : ConsensusRig(NodeId(13)) {
    trees.set_open(kParent, true);
    trees.send_window(kParent, Index());
  }

  TreeFamily trees{context, kSource, kOwnFamily, kController, kMaxLaneBytes};
};

// The parent still counts the votes that it sent before with their shards.
TEST_F(OneNodesTrees, AParentHearsOfRoomInTheNarrowLaneOfTheBulkPath) {
  context.least_lane_bytes = context.settings.narrowest_lane_bytes();
  trees.set_demand({}, /*is_pulling=*/false, /*vote_stride=*/1);
  trees.send_window(kParent, Index());
  const auto signer = controller_signer(make_key({}, kController, {}).signer, kController, {});
  const Bytes data(60 * KiB);
  for (EntryPtr entry; trees.decided_bytes() < sent<Window>(kParent).back().lane_bytes;) {
    Header header = header_after(kSource, entry.get(), Incarnation(1));
    header.count = 1;
    Bytes body;
    append_message(body, {.topic = "routes", .data = data});
    entry = Entry::seal(header, body, context.settings.cluster, *signer);
    trees.decided(*entry);
  }
  EXPECT_TRUE(trees.owes_window(kParent, /*urgent=*/false, Index()));
}

TEST_F(OneNodesTrees, AnEntryThatStoodForAnHourTeachesNoLongerTimeoutThanAnyOther) {
  SpareTrees spares(context, context.settings.controllers[0], trees);
  const EntryPtr entry = seal(nullptr);
  const Tree tree = trees.routes().in[kParent.value];
  ASSERT_TRUE(trees.receive(kParent, copy_of(*entry, kOwnFamily, tree, context)));
  context.now = spares.open_lanes(/*is_held_up=*/false, /*awaits_bytes=*/false, context.now);
  spares.open_lanes(/*is_held_up=*/false, /*awaits_bytes=*/false, context.now);
  context.now += 1h;
  spares.decided(*entry, kOwnFamily, context.now);
  EXPECT_EQ(context.spare_backoff.timeout(context.now), OverdueTimer::kLongestTimeout);
}

}  // namespace
}  // namespace toruscast::lab::one_node_test
