#include "broadcast/old_config_guard.h"

#include <gtest/gtest.h>

#include <deque>

#include "broadcast/context.h"
#include "lab/disk/sim_disk.h"
#include "log/log.h"

namespace toruscast::lab {
namespace {

constexpr Source kNew{7};
constexpr NodeId kHost{100};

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

  Guards() {
    const ClusterId cluster = cluster_id("guards");
    INVARIANT(Log::found(disk, cluster, NodeId(0), {}));
    log = std::move(*Log::open(disk, {cluster, NodeId(0), {}, {}}, {}));
    for (NodeId node; node.value < shape.nodes(); ++node) {
      Settings settings{.shape = shape, .self = node, .fault_budget = 2};
      if (knows(node)) settings.controllers = {{kNew, kHost}};
      members.emplace_back(*this, std::move(settings));
    }
  }

  bool knows(NodeId node) const { return node == kHost || shape.port_to(kHost, node); }

  void tell(NodeId from, Port port, const UnknownSources& frame) {
    EXPECT_TRUE(members[shape.neighbour(from, port).value].guard.hear(shape.opposite(port), frame));
  }

  void show_the_new_stream() {
    for (NodeId node; node.value < shape.nodes(); ++node) {
      for (Port port; port.value < shape.links() && knows(node) && node != kHost; ++port) {
        members[shape.neighbour(node, port).value].guard.note_window(shape.opposite(port),
                                                                     {kNew, Index(2)});
      }
    }
  }

  // It names the same made-up source on each of the first hosts, to all its neighbours.
  void lie(NodeId liar) {
    members[liar.value].runs = false;
    Bytes items;
    for (NodeId host; host.value < OldConfigGuard::kMostItems; ++host)
      Writer{items}(Source(9), host);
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

  const Shape shape = *Shape::parse("6x6x6");
  SimDisk disk{1};
  std::unique_ptr<Log> log;
  std::deque<Member> members;
};

TEST_F(Guards, AllLearnOfASourceThatOnlyItsHostAndThreeOfItsNeighboursCanTellOf) {
  EXPECT_EQ(nodes_that_refuse(), 0u);
  show_the_new_stream();
  EXPECT_EQ(nodes_that_refuse(), shape.nodes() - 7);
  for (uint8_t port = 0; port < 3; ++port) switch_off(shape.neighbour(kHost, Port(port)));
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

}  // namespace
}  // namespace toruscast::lab
