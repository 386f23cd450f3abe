// A node that keeps up takes a shard from every tree, so two faults cost it no time. All times are
// simulated.
#include "tests/sim/data_path_world.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

class Shards : public DataPathWorld {
 protected:
  Shards()
      : DataPathWorld({.shape = *Shape::parse("5x4x4"),
                       .controllers = {kController},
                       .tally_bytes = 140 * KiB}) {}

  // The node votes for the truth, and does this to each shard.
  void tamper(NodeId node, const std::function<void(Bytes&)>& change) {
    replace<Copy>(node, [=, this](Port port, Copy copy) {
      Bytes shard(copy.shard.begin(), copy.shard.end());
      if (!shard.empty()) change(shard);
      copy.shard = shard;
      world.machine(node).inject(port, copy);
    });
  }

  // It tells the far node that it has decided many more entries.
  void claim_lead(NodeId node) {
    replace<Window>(node, [=, this](Port port, Window window) {
      if (world.shape().neighbour(node, port) == far) window.next = window.next + kWindowEntries;
      world.machine(node).inject(port, window);
    });
  }

  // These are the roots of two trees whose shards are plain parts of the entry.
  const NodeId root_a = world.shape().node_at({0, 1, 0});
  const NodeId root_b = world.shape().node_at({0, 0, 1});
  const NodeId far = world.shape().node_at({2, 2, 2});
};

TEST_F(Shards, ComeOnceFromEveryTreeWhileAllIsWell) {
  EXPECT_EQ(deliver(20, 5ms), 0);
  EXPECT_THAT(nodes_that_pulled(), IsEmpty());
  for (NodeId node : healthy) {
    EXPECT_LE(received[node].shards, 6u * 20) << node.value;
    if (is_acceptor(node)) continue;
    EXPECT_EQ(received[node].bare_votes, 0u) << node.value;
  }
  // A parent that learns first that the node has decided leaves its copy out.
  EXPECT_GE(received[far].shards, 6u * 19);
}

TEST_F(Shards, AreNotNeededByAnAcceptorUnlessTheControllerLeavesItOut) {
  deliver(10, 5ms);
  EXPECT_LE(received[root_a].shards, 10u);  // the controller's own copies

  controller().intercept({.on_send = [this](Port port, const Frame& frame) {
    return world.shape().neighbour(kController, port) != root_a ||
           !std::holds_alternative<Accept>(frame);
  }});
  EXPECT_LE(deliver(50, 20ms), 1);
  EXPECT_GE(received[root_a].shards, 4u * 50);
}

class ShardsWithout : public Shards, public testing::WithParamInterface<Absence> {};

TEST_P(ShardsWithout, TwoNodesCostNoTimeNoPullsAndNoSpares) {
  strike(root_a, GetParam());
  strike(root_b, GetParam());
  EXPECT_EQ(deliver(150, 20ms), 0);
  EXPECT_THAT(nodes_that_pulled(), IsEmpty());
  EXPECT_EQ(world.ledger().spare_copies(), 0u);
}

INSTANTIATE_TEST_SUITE_P(, ShardsWithout, testing::ValuesIn(kAbsences));

TEST_F(Shards, AFaultCostsAQuietSourceNoTime) {
  strike(root_a, Absence::kPaused);
  EXPECT_EQ(deliver(6, 7s), 0);
}

TEST_F(Shards, TwoLiarsThatSpoilThemCostNoTime) {
  tamper(root_a, [](Bytes& shard) { shard[0] ^= 1; });
  EXPECT_EQ(deliver(50, 20ms), 0);
  tamper(root_b, [](Bytes& shard) { shard[0] ^= 1; });
  EXPECT_EQ(deliver(50, 20ms), 0);
  EXPECT_THAT(nodes_that_pulled(), IsEmpty());
}

TEST_F(Shards, LiarsThatSpoilOrWithholdThemCostNoTime) {
  tamper(root_a, [](Bytes& shard) { shard[0] ^= 1; });
  tamper(root_b, [](Bytes& shard) { shard.clear(); });
  EXPECT_EQ(deliver(150, 20ms), 0);
  EXPECT_THAT(nodes_that_pulled(), IsEmpty());
}

TEST_F(Shards, ALiarThatMostlyBehavesCostsNoTime) {
  bool withholds = false;
  tamper(root_a, [&](Bytes& shard) { shard.resize(withholds ? 0 : shard.size()); });
  for (int round = 0; round < 16; ++round) {
    withholds = true;
    EXPECT_EQ(deliver(2, 20ms), 0);
    withholds = false;
    EXPECT_EQ(deliver(5, 200ms), 0);
  }
}

TEST_F(Shards, ComeAgainAfterAFaultAndCoverTheNextTwo) {
  strike(far, Absence::kPaused);
  deliver(150, 20ms);
  bring_back(world, {far}, Absence::kPaused);
  healthy.push_back(far);
  ASSERT_TRUE(world.settle(kCatchUpBound));
  deliver(150, 20ms);
  strike(world.neighbours(far)[2], Absence::kPaused);
  strike(world.neighbours(far)[4], Absence::kPaused);
  EXPECT_EQ(deliver(10, 20ms), 0);
  EXPECT_THAT(nodes_that_pulled(), IsEmpty());
}

TEST_F(Shards, AreGivenUpWhenThreeParentsClaimToBeFarAheadAndNotWhenTwoDo) {
  claim_lead(world.neighbours(far)[2]);
  claim_lead(world.neighbours(far)[4]);
  EXPECT_EQ(deliver(200, 20ms), 0);
  EXPECT_THAT(nodes_that_pulled(), IsEmpty());
  EXPECT_EQ(received[far].bare_votes, 0u);

  claim_lead(world.neighbours(far)[0]);
  deliver(20, 20ms);
  EXPECT_THAT(nodes_that_pulled(), testing::Contains(far.value));
}

// No neighbour supplies it or sends it spare copies, so the entry can come only as the shards
// that it had declined.
TEST_F(Shards, FollowBareVotesOnceANodeAsksForThemAgain) {
  const std::vector<NodeId> parents = world.neighbours(far);
  for (size_t i = 0; i < 3; ++i) claim_lead(parents[i]);
  deliver(20, 20ms);
  for (NodeId parent : parents) {
    std::erase(healthy, parent);
    world.machine(parent).intercept({.on_send = [](Port, const Frame& frame) {
      const Copy* copy = std::get_if<Copy>(&frame);
      return copy ? copy->family == kOwnFamily
                  : !std::holds_alternative<Pulled>(frame) &&
                        !std::holds_alternative<BulkPiece>(frame);
    }});
  }
  deliver(1, 0ms, kCatchUpBound);
  EXPECT_EQ(received[far].pulled_pieces, 0u);
  EXPECT_GE(received[far].bare_votes, 4u);
  EXPECT_EQ(world.ledger().spare_decisions(), 0u);
}

// Its first windows ask for shards, before it knows that it is behind.
TEST_F(Shards, CatchingUpTakesEachByteAboutOnce) {
  strike(far, Absence::kDead);
  for (int message = 0; message < 400; ++message) {
    world.publish(kSource, 4 * KiB);
    world.run_for(1ms);
  }
  received.clear();
  bring_back(world, {far}, Absence::kDead);
  ASSERT_TRUE(world.settle(kCatchUpBound));
  size_t missed_bytes = 0;
  const Store& store = world.machine(far).store();
  for (Index index = store.next(kSource) - 1;; index = index - 1) {
    const EntryPtr entry = world.ledger().entry(kSource, index);
    if (entry->bytes().size() < 4 * KiB) break;
    missed_bytes += entry->bytes().size();
  }
  EXPECT_GE(received[far].entry_bytes, missed_bytes);
  EXPECT_LT(received[far].entry_bytes, missed_bytes * 4.3 / 4);
}

// A node passes on true copies, but late. The parameter is the size of a message.
class ShardsBesideASlowTree : public Shards, public testing::WithParamInterface<size_t> {
 protected:
  // `due` gives a copy's time from that of the copy before it on the same link.
  void hold_back(NodeId node, const std::function<Time(Time)>& due) {
    replace<Copy>(node, [=, this](Port port, Copy copy) {
      Time& last = last_due[port.value];
      last = std::max({last, due(last), now()});
      send_at(last, node, port, copy);
    });
  }

  std::array<Time, kMaxLinks> last_due{};
};

TEST_P(ShardsBesideASlowTree, OneThatTricklesThrottlesNobody) {
  hold_back(root_a, [](Time last) { return last + 3ms; });
  EXPECT_LE(worst_lag(300, GetParam()), 20u);
}

// It would have each timeout grow, if the nodes took its delay for their usual wait.
TEST_P(ShardsBesideASlowTree, OneThatGrowsSlowerByDegreesDelaysNobodyForLong) {
  const Time start = now();
  hold_back(root_a, [&](Time) { return now() + (now() - start) / 20; });
  EXPECT_LE(worst_lag(1000, GetParam()), 20u);
}

// It lets its copies go in bursts, each a little later than the one before.
TEST_P(ShardsBesideASlowTree, OneThatSendsEverRarerBurstsDelaysNobodyForLong) {
  const Time start = now();
  hold_back(root_a,
            [&](Time last) { return last > now() ? last : now() + 1ms + (now() - start) / 20; });
  EXPECT_LE(worst_lag(1000, GetParam()), 20u);
}

INSTANTIATE_TEST_SUITE_P(, ShardsBesideASlowTree, testing::Values(256, 1 * KiB));

// A pause between the third vote and the fourth looks like one very long wait for votes.
TEST_F(Shards, OneLongWaitDoesNotMakeANodeEndlesslyPatient) {
  int copies = 0;
  world.machine(far).intercept({.on_receive = [&](Port, const Frame& frame) {
    return !std::holds_alternative<Copy>(frame) || ++copies <= 3 || copies > 6;
  }});
  publish(1, kMessageBytes);
  world.machine(far).set_paused(true);
  copies = 6;
  for (NodeId neighbour : world.neighbours(far)) {
    world.machine(neighbour).inject_copy_everywhere(*world.ledger().last_entry(kSource));
  }
  world.run_for(20s);
  world.machine(far).set_paused(false);
  world.run_for(500ms);

  strike(world.neighbours(far)[2], Absence::kDead);
  publish(1, kMessageBytes);
  const Time start = world.clock().now();
  const Seq last = world.ledger().last_seq(kSource);
  world.run_until([&] { return world.machine(far).delivered(kSource) == last; }, 60s);
  EXPECT_LE((world.clock().now() - start) / 1ms, 400);
}

// A compromised controller delays three of its links, so its own fourth vote is always late. A liar
// in a tree of an honest source then holds that source's copies back. The lanes are about as
// wide as with 40 sources and the default memory.
class ShardsBesideASlowController : public ScriptedWorld, public testing::WithParamInterface<int> {
 protected:
  static constexpr NodeId kCompromised{52};
  static constexpr Source kSlowSource{52};
  static constexpr Duration kShortestSpareTimeout = 10ms;

  ShardsBesideASlowController()
      : ScriptedWorld({.shape = *Shape::parse("5x4x4"),
                       .controllers = {kController, kCompromised},
                       .tally_bytes = 600 * KiB}) {}

  void hold_back(Duration delay) {
    world.machine(liar).intercept({.on_send = [=, this](Port port, const Frame& frame) {
      const Copy* copy = std::get_if<Copy>(&frame);
      if (releasing || !copy || copy->source != kSource) return true;
      Bytes bytes;
      encode_frame(frame, bytes);
      world.clock().after(delay, [=, this] {
        releasing = true;
        world.machine(liar).inject(port, *decode_frame(bytes));
        releasing = false;
      });
      return false;
    }});
  }

  void publish_slow_source(int messages, bool and_honest_one) {
    for (; messages > 0; --messages) {
      world.publish(kSlowSource, 256);
      if (and_honest_one) world.publish(kSource, 10 * KiB);
      world.run_for(5ms);
    }
  }

  const NodeId liar = world.shape().node_at({0, 1, 0});
  bool releasing = false;
};

TEST_P(ShardsBesideASlowController, ALiarHoldsNoOtherSourceFarBehind) {
  for (int message = 0; message < 100; ++message) {
    world.publish(kSource, 256);
    world.run_for(30ms);
  }
  for (Port port; port.value < 3; ++port) world.network().set_extra_delay(kCompromised, port, 60ms);
  publish_slow_source(200, /*and_honest_one=*/false);
  hold_back(GetParam() * 1ms);
  const Seq last = world.ledger().last_seq(kSource) + 150;
  publish_slow_source(150, /*and_honest_one=*/true);
  const auto is_healthy = [&](NodeId node) { return node != liar && node != kCompromised; };
  const auto is_far_behind = [&](Machine& machine) {
    return is_healthy(machine.id()) && last - machine.delivered(kSource) > 1;
  };
  const auto has_longer_timeout = [&](Machine& machine) {
    return is_healthy(machine.id()) &&
           machine.round_trips().spare_timeout() > kShortestSpareTimeout;
  };
  EXPECT_THAT(nodes_where(is_far_behind), testing::IsEmpty());
  EXPECT_THAT(nodes_where(has_longer_timeout), testing::IsEmpty());
}

// The liar's delay in milliseconds: from under every timeout to over the controller's own delay.
INSTANTIATE_TEST_SUITE_P(, ShardsBesideASlowController, testing::Values(3, 12, 30, 100));

}  // namespace
}  // namespace toruscast::lab
