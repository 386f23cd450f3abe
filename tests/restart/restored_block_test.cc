// A controller that starts asks the sentinels, so that a block from one backup takes back nothing
// that has settled. That wait must end wherever it safely can.
#include "tests/sim/scripted_world.h"
#include "wire/forced_jump.h"

namespace toruscast::lab {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// The block is the 27 nodes around the controller. It can decide entries by itself.
class Block : public ScriptedWorld {
 protected:
  Block() : ScriptedWorld("4x4x4") {
    for (NodeId node : world.nodes()) {
      const bool is_far = node.value % 4 == 2 || node.value / 4 % 4 == 2 || node.value / 16 == 2;
      (is_far ? rest : block).push_back(node);
    }
  }

  void stop(const std::vector<NodeId>& nodes) {
    for (NodeId node : nodes) world.machine(node).lose_power();
  }
  void start(const std::vector<NodeId>& nodes) {
    for (NodeId node : nodes) world.machine(node).start();
  }
  void back_up() {
    stop(block);
    for (NodeId node : block) backup.emplace(node, world.machine(node).disk().snapshot());
  }
  void restore() {
    stop(world.nodes());
    for (NodeId node : block) world.machine(node).damage_disk().restore(backup.at(node));
  }
  void publish_and_settle(int messages) {
    publish(messages);
    world.run_for(2 * kHeartbeatInterval);
    ASSERT_EQ(controller().quorum().settled_seq(kSource), world.ledger().last_seq(kSource));
  }
  void expect_it_to_go_on_to(Seq last) {
    EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), {kSource});
    EXPECT_THAT(nodes_not_at(last), IsEmpty());
  }
  uint64_t acknowledgements() { return world.ledger().acknowledgements(); }

  std::vector<NodeId> block;
  std::vector<NodeId> rest;
  std::map<NodeId, SimDisk::Snapshot> backup;
};

class RestoredBlock : public Block {
 protected:
  void SetUp() override {
    Block::SetUp();
    back_up();
    start(block);
    ASSERT_TRUE(world.settle(kCatchUpBound));
    publish_and_settle(6);
    restore();
    start(block);
    publish(1);
  }
};

TEST_F(RestoredBlock, SealsNothingWithoutTheRestAndThenCatchesUp) {
  const size_t sealed = world.ledger().proposals(kSource).size();
  world.run_for(30s);
  EXPECT_EQ(world.ledger().proposals(kSource).size(), sealed);
  EXPECT_EQ(acknowledgements(), 7u);
  EXPECT_EQ(controller().status().state, State::kRecovering);
  EXPECT_THAT(controller().status().reason, HasSubstr("waits for 11 of the 16 sentinels"));

  start(rest);
  expect_it_to_go_on_to(Seq(8));
}

// Its nodes are sent the sentinels' statements, and no entry.
TEST_F(RestoredBlock, CannotBeForcedPastSentinelsThatKnowBetter) {
  for (NodeId node : block) {
    world.machine(node).intercept({.on_receive = [](Port, const Frame& frame) {
      return !std::holds_alternative<Copy>(frame) && !std::holds_alternative<Pulled>(frame);
    }});
  }
  start(rest);
  world.run_for(2 * kFreshFor);
  EXPECT_THAT(controller().status().reason, HasSubstr("from a backup"));
  EXPECT_FALSE(controller().force_recovery());
  world.run_for(kCatchUpBound);
  EXPECT_EQ(acknowledgements(), 7u);
}

// Only the first acceptor had the entry when the backup was made, and the next start left it out.
// With one acceptor down, each of the others must take that lock over.
TEST_F(Block, NeighboursFromABackupDoNotFinishAnEntryThatHasLost) {
  for (uint8_t port = 1; port < 6; ++port) world.network().set_cut(kController, Port(port), true);
  world.publish(kSource, 64, /*with_publish_id=*/false);
  world.run_for(50ms);
  ASSERT_EQ(acceptor(0).store().staged(kSource).size(), 1u);
  const Index lost = acceptor(0).store().next(kSource);
  back_up();
  world.network().repair();
  for (NodeId node : block) {
    if (node != acceptor(0).id()) world.machine(node).start();
  }
  publish(1);
  ASSERT_TRUE(world.run_until([&] { return acknowledgements() >= 2; }, kCatchUpBound));
  publish_and_settle(1);
  ASSERT_EQ(world.ledger().entry(kSource, lost)->header().count, 0u);

  restore();
  for (NodeId node : block) {
    if (node != kController && node != acceptor(5).id()) world.machine(node).start();
  }
  world.run_for(30s);
  for (uint8_t port = 1; port < 5; ++port) {
    const StagedEntry* staged = acceptor(port).store().find_staged(kSource, lost);
    ASSERT_TRUE(staged && staged->inherited);
    EXPECT_FALSE(staged->vouched);
  }
  start(world.nodes());
  expect_it_to_go_on_to(world.ledger().last_seq(kSource));
}

// An entry of an earlier start could still settle in the rest.
TEST_F(Block, AControllerThatIsCutOffAfterItHasAdoptedAChainTakesNoPublishes) {
  controller().kill();
  controller().intercept({.on_send = [this](Port, const Frame& frame) {
    if (!std::holds_alternative<Lead>(frame)) return true;
    for (NodeId node : rest) {
      for (Port port : world.ports()) world.network().set_cut(node, port, true);
    }
    return true;
  }});
  const Index closing = acceptor(0).store().next(kSource);
  controller().start();
  publish(1);
  world.run_for(30s);
  ASSERT_EQ(controller().store().next(kSource), closing + 1);
  EXPECT_EQ(acknowledgements(), 1u);
  EXPECT_THAT(controller().status().reason, HasSubstr("to log the entry that ends its recovery"));

  world.repair();
  expect_it_to_go_on_to(Seq(2));
}

TEST_F(Block, AControllerThatIsForcedOnlyAfterItsClosingEntryStillJumps) {
  world.ask_for_early_answers();
  controller().kill();
  controller().intercept({.on_send = [this](Port, const Frame& frame) {
    if (!std::holds_alternative<Lead>(frame)) return true;
    for (NodeId node : rest) {
      for (Port port : world.ports()) world.network().set_cut(node, port, true);
    }
    return true;
  }});
  controller().start();
  publish(1);
  world.run_for(30s);
  ASSERT_THAT(controller().status().reason, HasSubstr("to log the entry that ends its recovery"));
  ASSERT_TRUE(controller().force_recovery());
  ASSERT_TRUE(world.run_until([&] { return acknowledgements() == 2; }, kCatchUpBound));
  const Seq last = world.ledger().last_seq(kSource);
  EXPECT_GT(last.value, kLeastJumpSeqs);
  world.repair();
  expect_it_to_go_on_to(last);
}

TEST_F(Block, WithoutAQuorumOneCommandEndsTheWaitForOneStart) {
  world.ask_for_early_answers();
  stop(rest);
  for (uint64_t start = 1; start <= 2; ++start) {
    controller().kill();
    controller().start();
    publish(1);
    world.run_for(1s);
    EXPECT_FALSE(controller().force_recovery()) << "the sentinels may be about to answer";
    world.run_for(kCatchUpBound);
    EXPECT_EQ(acknowledgements(), start);
    EXPECT_THAT(controller().status().reason, HasSubstr("force-recovery"));
    EXPECT_TRUE(controller().force_recovery());
    EXPECT_TRUE(world.run_until([&] { return acknowledgements() == start + 1; }, kCatchUpBound));
  }
  start(rest);
  const Seq last = world.ledger().last_seq(kSource);
  EXPECT_GT(last.value, 2 * kLeastJumpSeqs);
  EXPECT_EQ(last.value % kJumpUnitSeqs, 3u);
  expect_it_to_go_on_to(last);
}

TEST_F(Block, APowerCutOfAllNeedsNoCommandEvenIfHalfTheSentinelsAreReimaged) {
  publish(3);
  stop(world.nodes());
  size_t reimaged = 0;
  for (const Sentinel& sentinel : controller().settings().sentinels) {
    if (reimaged == 8 || sentinel.node == kController ||
        world.shape().port_to(kController, sentinel.node))
      continue;
    world.machine(sentinel.node).damage_disk().wipe();
    ++reimaged;
  }
  ASSERT_EQ(reimaged, 8u);
  start(world.nodes());
  publish(1);
  expect_it_to_go_on_to(Seq(5));
}

// The disks are as in KnownIssueOfAStrandedEntry, so this is what its wait is for.
TEST_F(Block, NoNodeIsReadyWithoutASettledEntryThatOnlyThreeSentinelsHaveKept) {
  std::vector<NodeId> holders;
  std::vector<NodeId> other_sentinels;
  for (const Sentinel& sentinel : controller().settings().sentinels) {
    const bool holds = holders.size() < 3 && std::ranges::count(rest, sentinel.node) > 0;
    (holds ? holders : other_sentinels).push_back(sentinel.node);
  }
  block = world.nodes();
  for (NodeId holder : holders) std::erase(block, holder);
  for (NodeId node : block) backup.emplace(node, world.machine(node).disk().snapshot());
  publish_and_settle(1);
  restore();
  // The other sentinels come last, so that no node hears a quorum before it hears the holders.
  for (NodeId node : world.nodes()) {
    if (node != kController && std::ranges::count(other_sentinels, node) == 0) start({node});
  }
  world.run_for(kCatchUpBound);
  start(other_sentinels);
  world.run_for(kCatchUpBound);
  for (NodeId node : block) {
    if (node == kController || world.machine(node).delivered(kSource) == Seq(2)) continue;
    EXPECT_NE(world.machine(node).status().state, State::kReady) << node.value;
  }
}

// No node has decided them, so no sentinel names them, and only the restart can finish them.
TEST_F(Block, EntriesThatAreOnlyStagedDoNotHoldUpTheRestart) {
  prevent_termination();
  controller().intercept({.on_send = [](Port, const Frame& frame) {
    return !std::holds_alternative<Certificate>(frame);
  }});
  publish(3);
  stop(world.nodes());
  controller().intercept({});
  start(world.nodes());
  expect_it_to_go_on_to(Seq(4));
}

// Two starts from one backup may have the same header, so the body must tell them apart.
TEST(ClosingEntry, HasAnotherBodyAtEachStart) {
  const auto closing_entry = [](uint64_t seed) {
    World world({.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0)}, .seed = seed});
    EXPECT_TRUE(world.settle(kCatchUpBound));
    return world.ledger().entry(Source(0), Index(1));
  };
  EXPECT_NE(closing_entry(1)->header().body, closing_entry(2)->header().body);
}

}  // namespace
}  // namespace toruscast::lab
