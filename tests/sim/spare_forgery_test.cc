// Spare trees must give liars nothing. In all of these tests the liars have the controller's key,
// so the majority is all that stands in their way.
#include "lab/sim/byzantine_controller.h"
#include "tests/sim/spare_world.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

class SpareForgery : public SpareWorld {
 protected:
  EntryPtr forge(std::string_view data) {
    const EntryPtr last = world.ledger().last_entry(kSource);
    return world.sign(kSource, last, last->header().incarnation, data);
  }

  // They vote in every family for a next entry of their own, and then the true one is published.
  // The only copies that they send are their forgeries.
  void lie(const std::vector<NodeId>& liars, int entries) {
    for (NodeId liar : liars) {
      world.machine(liar).intercept({.on_send = [](Port, const Frame& frame) {
        return !std::holds_alternative<Copy>(frame);
      }});
    }
    for (; entries > 0; --entries) {
      const EntryPtr forgery = forge("forged");
      world.publish(kSource);
      for (int round = 0; round < 10; ++round) {
        for (NodeId liar : liars) world.machine(liar).inject_copy_everywhere(*forgery);
        world.run_for(round * 3ms + 100us);
      }
    }
  }

  void expect_recovery() {
    world.repair();
    // A liar's own node believes that it has sent the copies that were held back.
    for (NodeId liar : world.ledger().rogues()) {
      for (Port port : world.ports()) world.network().reset(liar, port);
    }
    EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
  }

  // The node gets no copy but those that the test injects. It waits for an entry that three of its
  // own trees have carried, until it has opened its spares.
  EntryPtr starve(NodeId victim) {
    for (Port port : world.ports()) {
      neighbour(victim, port).intercept({.on_send = [=, this](Port out, const Frame& frame) {
        return out != world.shape().opposite(port) || !std::holds_alternative<Copy>(frame);
      }});
    }
    deliver(without(world.nodes(), {victim}));
    const EntryPtr entry = world.ledger().last_entry(kSource);
    vote(victim, {0, 1, 2}, kOwnFamily, *entry);
    world.run_for(3s);
    return entry;
  }

  Machine& neighbour(NodeId node, Port port) {
    return world.machine(world.shape().neighbour(node, port));
  }

  void vote(NodeId victim, std::vector<uint8_t> ports, Family family, const Entry& entry) {
    for (uint8_t port : ports) {
      neighbour(victim, Port(port)).inject_copy(world.shape().opposite(Port(port)), entry, family);
    }
    world.run_for(5ms);
  }

  bool has(NodeId node, const Entry& entry) {
    return world.machine(node).store().next(kSource) > entry.index();
  }
};

TEST_F(SpareForgery, VotesOfTwoFamiliesNeverAddUp) {
  const NodeId victim = at(2, 4, 3);
  const EntryPtr entry = starve(victim);
  vote(victim, {3, 4, 5}, Family(1), *entry);
  vote(victim, {0, 2, 4}, Family(2), *entry);
  vote(victim, {1, 3, 5}, Family(3), *entry);
  EXPECT_FALSE(has(victim, *entry));

  vote(victim, {1}, Family(2), *entry);
  EXPECT_TRUE(has(victim, *entry));
}

TEST_F(SpareForgery, AFamilyThatDoesNotExistDecidesNothing) {
  const NodeId victim = at(2, 4, 3);
  const EntryPtr entry = starve(victim);
  for (uint8_t family : {4, 5, 128, 255}) vote(victim, {0, 1, 2, 3, 4, 5}, Family(family), *entry);
  EXPECT_FALSE(has(victim, *entry));
}

TEST_F(SpareForgery, TheRootOfASpareHasNoVoteInItAndOneInEveryOther) {
  const NodeId victim = world.shape().neighbour(roots[2], world.shape().opposite(Port(0)));
  const EntryPtr entry = starve(victim);
  vote(victim, {0, 1, 2, 3}, Family(2), *entry);
  EXPECT_FALSE(has(victim, *entry));

  vote(victim, {0, 1, 2, 3}, Family(1), *entry);
  EXPECT_TRUE(has(victim, *entry));
}

TEST_F(SpareForgery, TwoLiarsOfWhichOneIsARootStallOnlyWhomTheRuleCannotReach) {
  for (NodeId root : without(roots, {kController})) {
    SCOPED_TRACE(root.value);
    std::vector<NodeId> faulty{root, at(2, 4, 1)};
    take_out(world, plane, Absence::kPaused);
    deliver(healthy);
    lie(faulty, 3);

    faulty.insert(faulty.end(), plane.begin(), plane.end());
    const std::vector<NodeId> deciders = nodes_that_decide(world.shape(), kController, faulty);
    EXPECT_GT(deciders.size(), healthy.size() - 10);
    const auto obstacle = [&] { return world.unfinished(deciders, {kSource}); };
    EXPECT_TRUE(world.run_until([&] { return obstacle().empty(); }, kCatchUpBound)) << obstacle();
    expect_recovery();
  }
}

TEST_F(SpareForgery, ThreeLiarsGetNoForgeryDeliveredWhereverTheyAre) {
  const NodeId victim = stalled[stalled.size() / 2];
  const std::vector<NodeId> beside_victim = without(world.neighbours(victim), plane);
  const std::vector<NodeId> beside_root = world.neighbours(roots[2]);
  const std::vector<NodeId> acceptors = without(world.neighbours(kController), plane);
  const std::vector<std::vector<NodeId>> gangs{
      {roots[1], roots[2], roots[3]},
      {beside_victim[0], beside_victim[1], beside_victim[2]},
      {beside_victim[3], beside_victim[4], roots[1]},
      {beside_root[0], beside_root[2], beside_root[4]},
      {beside_root[1], beside_root[3], roots[2]},
      {acceptors[0], roots[1], roots[3]}};
  for (const std::vector<NodeId>& gang : gangs) {
    SCOPED_TRACE(fmt::format("{}", fmt::join(gang, ", ")));
    take_out(world, plane, Absence::kPaused);
    deliver(healthy);
    const uint64_t before = world.ledger().spare_decisions();
    lie(gang, 2);
    EXPECT_GT(world.ledger().spare_decisions(), before);
    expect_recovery();
    ASSERT_EQ(world.violation(), "");
  }
}

TEST_F(SpareForgery, AControllerAndARootCannotHaveAnUncommittedEntryDelivered) {
  take_out(world, plane, Absence::kPaused);
  deliver(healthy);
  world.ledger().compromise(kSource);
  const std::array rivals{forge("A"), forge("B")};
  for (NodeId liar : {kController, roots[2]}) {
    world.machine(liar).intercept({.on_send = [](Port, const Frame&) { return false; }});
  }
  for (int round = 0; round < 20; ++round) {
    controller().inject_copy_everywhere(*rivals[round / 2 % 2]);
    world.machine(roots[2]).inject_copy_everywhere(*rivals[round % 2]);
    world.run_for(round * 10ms);
  }
  EXPECT_THAT(nodes_where([&](Machine& machine) { return has(machine.id(), *rivals[0]); }),
              IsEmpty());
}

// The ledger objects if two nodes ever decide different entries.
TEST_F(SpareForgery, AControllerAndALiarCannotSplitTheNodes) {
  const uint64_t before = world.ledger().spare_decisions();
  for (NodeId accomplice : {roots[1], roots[2], roots[3], at(1, 0, 0)}) {
    take_out(world, plane, Absence::kPaused);
    // The attacker may take over before the answer. A successor forgets the ids, so the client must
    // not retry.
    deliver(healthy, /*with_publish_id=*/false);
    ByzantineController attacker(world, kSource, accomplice, /*seed=*/accomplice.value);
    attacker.take_over();
    world.run_for(300ms);
    attacker.rest();
    world.repair();
    world.replace_controller(kSource);
    ASSERT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
  }
  EXPECT_GT(world.ledger().spare_decisions(), before);
}

}  // namespace
}  // namespace toruscast::lab
