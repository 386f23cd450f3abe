// A MAC from the controller spares a node the check of a signature, and nothing else does.
#include "tests/sim/scripted_world.h"
#include "tests/sim/solo.h"

namespace toruscast::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Node 4 is at (1, 1, 0). Its MACs come from node 1, and it has those of the two nodes above and
// below it to pass on.
class NodeWithMacs : public testing::Test {
 protected:
  NodeWithMacs() {
    for (Port port; port.value < 6; ++port) relay.reconnect(port);
  }

  ControllerKey& key() { return relay.settings.controllers[0].keys[0]; }

  void hear_mac(Port port, Index index, const SealMac& mac) {
    Bytes macs(3 * sizeof mac);
    copy_bytes(mac, macs.data());
    relay.hear(port, SealMacs{Solo::kSource, index, macs});
  }
  void hear_mac(Port port, const Entry& entry) {
    hear_mac(port, entry.index(), seal_mac(*key().mac_key, entry.seal_digest()));
  }

  // All six trees agree on it.
  bool delivers(const Entry& entry) {
    for (Port port; port.value < 6; ++port) relay.hear_copy(port, entry);
    relay.turn();
    return relay.log->next(Solo::kSource) > entry.index();
  }

  Solo relay{Solo::settings_of(NodeId(4))};
  const Port parent = *relay.settings.port_to(NodeId(1));
  const EntryPtr first = relay.seal(nullptr, 100);
  const EntryPtr forged = Entry::seal(header_after(Solo::kSource, nullptr, Incarnation(1)), {},
                                      cluster_id("another"), *relay.key);
};

TEST_F(NodeWithMacs, ChecksNoSignatureIfItsMacIsGood) {
  hear_mac(parent, *first);
  EXPECT_TRUE(delivers(*first));
  EXPECT_EQ(relay.key->checks, 0);
}

TEST_F(NodeWithMacs, ChecksTheSignatureIfItsMacIsWrongOrMissing) {
  hear_mac(parent, first->index(), SealMac{1});
  EXPECT_TRUE(delivers(*first));
  EXPECT_TRUE(delivers(*relay.seal(first, 100)));
  EXPECT_EQ(relay.key->checks, 2);
}

TEST_F(NodeWithMacs, TakesNoMacInPlaceOfAMajority) {
  hear_mac(parent, *first);
  for (Port port; port.value < 3; ++port) relay.hear_copy(port, *first);
  relay.turn();
  EXPECT_EQ(relay.log->next(Solo::kSource), first->index());
}

TEST_F(NodeWithMacs, RefusesAForgeryThatComesWithATrueEntrysMac) {
  hear_mac(parent, *first);
  EXPECT_FALSE(delivers(*forged));
}

TEST_F(NodeWithMacs, RefusesAForgeryWithAMacUnderALiarsOwnKey) {
  const Solo liar(Solo::settings_of(NodeId(1)));
  const MacKey liars = *liar.settings.controllers[0].keys[0].mac_key;
  hear_mac(parent, forged->index(), seal_mac(liars, forged->seal_digest()));
  EXPECT_FALSE(delivers(*forged));
}

TEST_F(NodeWithMacs, TakesNoMacUnderAKeyWhoseTermIsOver) {
  key().last_seq = Seq(0);
  relay.start();
  for (Port port; port.value < 6; ++port) relay.reconnect(port);
  hear_mac(parent, *first);
  EXPECT_FALSE(delivers(*first));
}

TEST_F(NodeWithMacs, LetsNoOtherNeighbourSpoilItsMac) {
  for (Port port; port.value < 6; ++port) {
    if (port != parent) hear_mac(port, first->index(), SealMac{1});
  }
  hear_mac(parent, *first);
  EXPECT_TRUE(delivers(*first));
  EXPECT_EQ(relay.key->checks, 0);
}

TEST_F(NodeWithMacs, PassesOnOneWindowOfAFlood) {
  for (uint64_t i = 0; i < 10'000; ++i) hear_mac(parent, Index(i % 1000), SealMac{1});
  size_t passed_on = 0;
  for (const auto& frames : relay.outbox)
    passed_on += std::ranges::count_if(frames, is_frame<SealMacs>);
  EXPECT_EQ(passed_on, 2 * kWindowEntries);
}

class TorusWithMacs : public ScriptedWorld {
 protected:
  TorusWithMacs() : ScriptedWorld("5x5x3") {}

  // The nodes that check a signature for any of twenty messages. Those must check most of them.
  std::vector<uint32_t> nodes_that_check() {
    const auto checks = [](Machine& machine) {
      return machine.status().sources[0].signature_checks;
    };
    std::map<NodeId, uint64_t> before;
    for (uint32_t node : nodes_where([](Machine&) { return true; })) {
      before[NodeId(node)] = checks(world.machine(NodeId(node)));
    }
    const Seq last = controller().delivered(kSource) + 20;
    publish(20);
    world.run_for(500ms);
    EXPECT_THAT(nodes_not_at(last), IsEmpty());
    return nodes_where([&](Machine& machine) {
      const uint64_t checked = checks(machine) - before[machine.id()];
      EXPECT_TRUE(checked == 0 || checked > 10) << machine.id().value << " checked " << checked;
      return checked > 0;
    });
  }
};

TEST_F(TorusWithMacs, OnlyTheNodesBehindADeadOneCheckSignatures) {
  EXPECT_THAT(nodes_that_check(), IsEmpty());
  world.machine(NodeId(7)).kill();  // (2, 1, 0)
  EXPECT_THAT(nodes_that_check(), ElementsAre(12, 32, 37, 57, 62));
}

}  // namespace
}  // namespace toruscast::lab
