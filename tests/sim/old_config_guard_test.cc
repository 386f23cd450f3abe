#include "broadcast/old_config_guard.h"

#include <gtest/gtest.h>

#include <deque>

#include "broadcast/context.h"
#include "lab/disk/sim_disk.h"
#include "log/log.h"

namespace toruscast::lab {
namespace {

constexpr Source kNew{700};
constexpr Source kEarlier{500};

// A torus of nodes that have nothing but their guards, and one empty log among them.
class Guards : public testing::Test {
 protected:
  struct Member final : Links {
    Member(Guards& all, Settings settings)
        : torus(all), context(std::move(settings), *all.log, *this, Time()) {
      for (Port port : context.ports) context.links.link_up(port);
    }
    void send(Port port, const Frame& frame) override {
      torus.tell(context.settings.self, port, std::get<UnknownSources>(frame));
    }
    bool has_room(Port) const override { return true; }

    Guards& torus;
    Context context;
    OldConfigGuard guard{context};
    bool runs = true;
  };

  // Only the new source's host and its neighbours know of it.
  Guards()
      : Guards("6x6x6", NodeId(100),
               [this](NodeId node) { return node == host || shape.port_to(host, node); }) {}

  Guards(std::string_view sides, NodeId new_host, std::function<bool(NodeId)> has_new_config,
         std::function<bool(NodeId)> knows_the_earlier = {})
      : shape(*Shape::parse(sides)), host(new_host), knows(std::move(has_new_config)) {
    const ClusterId cluster = cluster_id("guards");
    INVARIANT(Log::found(disk, cluster, NodeId(0), {}));
    log = std::move(*Log::open(disk, {cluster, NodeId(0), {}, {}}, {}));
    for (NodeId node; node.value < shape.nodes(); ++node) {
      Settings settings{.shape = shape, .self = node, .fault_budget = 2};
      settings.controllers = {{Source(1), NodeId(0)}};
      if (knows(node)) settings.controllers.push_back({kNew, host});
      if (knows_the_earlier && knows_the_earlier(node))
        settings.controllers.push_back({kEarlier, NodeId(2)});
      members.emplace_back(*this, std::move(settings));
    }
  }

  void tell(NodeId from, Port port, const UnknownSources& frame) {
    EXPECT_TRUE(members[shape.neighbour(from, port).value].guard.hear(shape.opposite(port), frame));
  }

  void show_the_new_stream() {
    for (NodeId node; node.value < shape.nodes(); ++node) {
      for (Port port; port.value < shape.links() && knows(node) && node != host; ++port) {
        members[shape.neighbour(node, port).value].guard.note_window(shape.opposite(port),
                                                                     {kNew, Index(2)});
      }
    }
  }

  // It names the same made-up source on each of the first roots, to all its neighbours.
  void lie(NodeId liar) {
    members[liar.value].runs = false;
    Bytes items;
    for (NodeId root; root.value < OldConfigGuard::kMostItems; ++root)
      Writer{items}(Source(2), root);
    for (Port port; port.value < shape.links(); ++port) tell(liar, port, {items});
  }

  void switch_off(NodeId node) {
    members[node.value].runs = false;
    for (Port port; port.value < shape.links(); ++port)
      members[shape.neighbour(node, port).value].guard.link_down(shape.opposite(port));
  }

  // Once the word has had time to cross the torus.
  size_t nodes_that_refuse() {
    for (uint32_t round = 0; round < 3 * shape.diameter(); ++round) {
      for (Member& member : members) {
        member.context.now += 100ms;
        if (member.runs) member.guard.step();
      }
    }
    return std::ranges::count_if(
        members, [](Member& member) { return member.runs && member.guard.unknown_source(); });
  }

  const Shape shape;
  const NodeId host;
  const std::function<bool(NodeId)> knows;
  SimDisk disk{1};
  std::unique_ptr<Log> log;
  std::deque<Member> members;
};

TEST_F(Guards, AllLearnOfASourceThatOnlyItsHostAndThreeOfItsNeighboursCanTellOf) {
  EXPECT_EQ(nodes_that_refuse(), 0u);
  show_the_new_stream();
  EXPECT_EQ(nodes_that_refuse(), shape.nodes() - 7);
  for (uint8_t port = 0; port < 3; ++port) switch_off(shape.neighbour(host, Port(port)));
  EXPECT_EQ(nodes_that_refuse(), shape.nodes() - 7);
}

TEST_F(Guards, TwoLiarsConvinceNobodyAndThreeDo) {
  lie(NodeId(0));
  lie(NodeId(43));
  EXPECT_EQ(nodes_that_refuse(), 0u);
  lie(NodeId(93));
  EXPECT_GT(nodes_that_refuse(), 0u);
}

TEST_F(Guards, TheWordOfALiarEndsWithItsLinks) {
  lie(NodeId(0));
  lie(NodeId(43));
  EXPECT_EQ(nodes_that_refuse(), 0u);
  switch_off(NodeId(0));
  lie(NodeId(93));
  EXPECT_EQ(nodes_that_refuse(), 0u);
}

struct GuardsOfAnOldPlane : Guards {
  GuardsOfAnOldPlane()
      : Guards("3x3x3", NodeId(26), [](NodeId node) { return node.value / 9 != 1; }) {}
};

TEST_F(GuardsOfAnOldPlane, AllLearnThoughALiarFillsItsFramesWithLowerSources) {
  constexpr NodeId kLiar{4};
  members[kLiar.value].runs = false;
  show_the_new_stream();
  // By port. Below the liar, their trees take the most links into the plane.
  constexpr std::array<uint32_t, 6> kRoots{7, 7, 22, 13, 3, 1};
  for (Port port; port.value < shape.links(); ++port) {
    Bytes items;
    for (uint32_t item = 0; item < OldConfigGuard::kMostItems; ++item)
      Writer{items}(Source(2 + item), NodeId(kRoots[port.value]));
    tell(kLiar, port, {items});
  }
  EXPECT_EQ(nodes_that_refuse(), 9u);
}

struct GuardsOfTwoOldConfigs : Guards {
  GuardsOfTwoOldConfigs()
      : Guards(
            "4x4x3", NodeId(47), [](NodeId node) { return node.value / 16 != 1; },
            [this](NodeId node) { return knows(node) || node == NodeId(21); }) {}
};

TEST_F(GuardsOfTwoOldConfigs, ANodeLearnsAmongOthersThatAlsoLackASourceWhichItKnows) {
  for (NodeId node; node.value < shape.nodes(); ++node) {
    for (Port port; port.value < shape.links() && knows(node); ++port) {
      members[shape.neighbour(node, port).value].guard.note_window(shape.opposite(port),
                                                                   {kEarlier, Index(2)});
    }
  }
  show_the_new_stream();
  EXPECT_EQ(nodes_that_refuse(), 16u);
}

}  // namespace
}  // namespace toruscast::lab
