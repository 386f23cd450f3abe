// Parity on demand: what it saves, and what a fault may cost. All times are simulated.
#include <random>

#include "broadcast/parity_demand.h"
#include "lab/sim/box.h"
#include "tests/sim/scripted_world.h"
#include "torus/trees.h"

namespace toruscast::lab {
namespace {

// No node asks for parity sooner than this, so a message that is faster has not waited for it.
constexpr Duration kTimeout = 4ms;
constexpr size_t kMessageBytes = 2 * KiB;

class Parity : public ScriptedWorld {
 protected:
  explicit Parity(uint64_t full_parity_bytes_per_s = 0)
      : ScriptedWorld({.shape = *Shape::parse("5x4x4"),
                       .controllers = {kController},
                       .tally_bytes = 140 * KiB,
                       .full_parity_bytes_per_s = full_parity_bytes_per_s}) {}

  void SetUp() override {
    ScriptedWorld::SetUp();
    for (NodeId node : world.nodes()) {
      if (node != kController) healthy.push_back(node);
      count_shards_at(node);
    }
    deliver(100, 30ms);
  }

  // On this shape the trees of the x axis carry parity.
  bool is_parity_port(NodeId node, Port port) const {
    return routes_at(world.shape(), kController, node).in[port.value].value < 2;
  }

  void count_shards_at(NodeId node) {
    world.machine(node).intercept({.on_receive = [this, node](Port port, const Frame& frame) {
      const Copy* copy = std::get_if<Copy>(&frame);
      if (copy) (copy->shard.empty() ? bare_votes : shards)[node] += 1;
      if (copy && !copy->shard.empty() && is_parity_port(node, port)) parity_shards[node] += 1;
      return true;
    }});
  }

  // Publishes messages one by one. Returns how many of them waited for a timeout somewhere.
  int deliver(int messages, Duration pause) {
    shards.clear();
    parity_shards.clear();
    bare_votes.clear();
    int delayed = 0;
    for (int message = 0; message < messages; ++message) {
      const Seq seq = world.ledger().last_seq(kSource) + 1;
      const auto everywhere = [&] {
        return std::ranges::all_of(
            healthy, [&](NodeId node) { return world.machine(node).delivered(kSource) >= seq; });
      };
      world.publish(kSource, kMessageBytes);
      world.run_for(kTimeout);
      delayed += !everywhere();
      EXPECT_TRUE(world.run_until(everywhere, 5 * kTimeout)) << world.lagging(healthy, {kSource});
      world.run_for(pause);
    }
    return delayed;
  }

  // The nodes that got more than four shards of the last `messages`.
  size_t nodes_with_parity(int messages) {
    return std::ranges::count_if(healthy, [&](NodeId node) { return shards[node] > 4 * messages; });
  }

  void strike(NodeId node, Absence absence) {
    take_out(world, {node}, absence);
    std::erase(healthy, node);
  }

  // The node votes for the truth, and does this to each shard.
  void tamper(NodeId node, const std::function<void(Bytes&)>& change) {
    rewrite(node, [=](Copy&, Bytes& shard) {
      if (!shard.empty()) change(shard);
    });
  }

  void rewrite(NodeId node, std::function<void(Copy&, Bytes& shard)> change) {
    std::erase(healthy, node);
    world.machine(node).intercept({.on_send = [=, this](Port port, const Frame& frame) {
      if (tampering || !std::holds_alternative<Copy>(frame)) return true;
      Copy copy = std::get<Copy>(frame);
      Bytes shard(copy.shard.begin(), copy.shard.end());
      change(copy, shard);
      copy.shard = shard;
      tampering = true;
      world.machine(node).inject(port, copy);
      return tampering = false;
    }});
  }

  // These are the roots of two data trees.
  const NodeId root_a = world.shape().node_at({0, 1, 0});
  const NodeId root_b = world.shape().node_at({0, 0, 1});
  std::vector<NodeId> healthy;
  std::map<NodeId, int> shards;
  std::map<NodeId, int> parity_shards;
  std::map<NodeId, int> bare_votes;
  bool tampering = false;
};

TEST_F(Parity, IsLeftOutWhileAllIsWellAndItsVotesAreNot) {
  EXPECT_EQ(deliver(20, 5ms), 0);
  EXPECT_EQ(nodes_with_parity(20), 0u);
  const NodeId far = world.shape().node_at({2, 2, 2});
  EXPECT_EQ(shards[far], 4 * 20);
  EXPECT_GE(bare_votes[far], 2 * 19);
}

TEST_F(Parity, AnAcceptorNeedsNoShardsUnlessTheControllerLeavesItOut) {
  deliver(10, 5ms);
  EXPECT_LE(shards[root_a], 10);  // the controller's own copies

  world.machine(kController).intercept({.on_send = [this](Port port, const Frame& frame) {
    return world.shape().neighbour(kController, port) != root_a ||
           !std::holds_alternative<Accept>(frame);
  }});
  EXPECT_EQ(deliver(50, 20ms), 1);
  EXPECT_GE(shards[root_a], 4 * 50);
}

class ParityWithout : public Parity, public testing::WithParamInterface<Absence> {};

// The run lasts many times as long as parity stays after a single delay.
TEST_P(ParityWithout, TwoNodesCostsOneDelayAndNoSpares) {
  strike(root_a, GetParam());
  strike(root_b, GetParam());
  EXPECT_EQ(deliver(150, 20ms), 1);
  deliver(10, 20ms);
  // Both parity trees stand in everywhere, so no node waits for healing or takes a fifth shard.
  EXPECT_EQ(nodes_with_parity(10), 0u);
  for (NodeId node : healthy) {
    if (world.shape().port_to(node, kController)) continue;
    EXPECT_EQ(parity_shards[node], 2 * 10) << node.value;
  }
  EXPECT_EQ(world.ledger().spare_copies(), 0u);
}

INSTANTIATE_TEST_SUITE_P(, ParityWithout, testing::ValuesIn(kAbsences));

TEST_F(Parity, OneTreeStandsInForOneLiar) {
  tamper(root_a, [](Bytes& shard) { shard[0] ^= 1; });
  EXPECT_EQ(deliver(50, 20ms), 1);
  deliver(10, 20ms);
  const NodeId far = world.shape().node_at({2, 2, 2});
  EXPECT_EQ(parity_shards[far], 10);
}

TEST_F(Parity, AFaultCostsAQuietSourceOneDelay) {
  strike(root_a, Absence::kPaused);
  EXPECT_EQ(deliver(6, 7s), 1);
}

TEST_F(Parity, LiarsThatSpoilOrWithholdShardsCostOneDelay) {
  tamper(root_a, [](Bytes& shard) { shard[0] ^= 1; });
  tamper(root_b, [](Bytes& shard) { shard.clear(); });
  EXPECT_EQ(deliver(150, 20ms), 1);
}

TEST_F(Parity, GoesAgainAfterTheFault) {
  strike(root_a, Absence::kPaused);
  deliver(20, 20ms);
  bring_back(world, {root_a}, Absence::kPaused);
  deliver(150, 20ms);
  EXPECT_EQ(deliver(10, 20ms), 0);
  EXPECT_EQ(nodes_with_parity(10), 0u);
}

// It withholds a shard now and then, so parity would be gone each time if its hold did not grow.
TEST_F(Parity, ALiarThatMostlyBehavesCausesFewDelays) {
  bool withholds = false;
  tamper(root_a, [&](Bytes& shard) { shard.resize(withholds ? 0 : shard.size()); });
  int delayed = 0;
  for (int round = 0; round < 16; ++round) {
    withholds = true;
    delayed += deliver(2, 20ms);
    withholds = false;
    deliver(5, 200ms);
  }
  EXPECT_LE(delayed, 4);
}

// One liar is the root of a data tree, and the other of the tree that would stand in for it.
class ParityBesideFalseWarnings : public Parity {
 protected:
  const std::array<NodeId, 2> liars{root_a, world.shape().node_at({1, 0, 0})};
  std::mt19937 random{1};
};

TEST_F(ParityBesideFalseWarnings, ThatComeAndGoDelayNobody) {
  for (NodeId liar : liars) {
    rewrite(liar, [this](Copy& copy, Bytes&) { copy.tree_is_broken = random() % 32 == 0; });
  }
  EXPECT_EQ(deliver(200, 20ms), 0);
}

TEST_F(Parity, CatchingUpTakesFourShards) {
  const NodeId node = world.shape().node_at({2, 2, 2});
  strike(node, Absence::kDead);
  for (int message = 0; message < 400; ++message) {
    world.publish(kSource, 4 * KiB);
    world.run_for(1ms);
  }
  shards.clear();
  bring_back(world, {node}, Absence::kDead);
  count_shards_at(node);
  ASSERT_TRUE(world.settle(kCatchUpBound));
  EXPECT_GE(shards[node], 4 * 400);
  EXPECT_LT(shards[node], 4.3 * 400);  // its first windows ask for everything
}

// A node in a data tree passes on true copies, but late. No single entry lacks its shard for as
// long as the timeout once the entry before it is decided.
class ParityBesideASlowTree : public Parity {
 protected:
  // `due` gives a copy's time from that of the copy before it on the same link.
  void hold_back(NodeId node, std::function<Time(Time)> due) {
    std::erase(healthy, node);
    world.machine(node).intercept({.on_send = [=, this](Port port, const Frame& frame) {
      if (tampering || !std::holds_alternative<Copy>(frame)) return true;
      Bytes bytes;
      encode_frame(frame, bytes);
      Time& last = last_due[port.value];
      last = std::max({last, due(last), world.clock().now()});
      world.clock().at(last, [=, this] {
        tampering = true;
        world.machine(node).inject(port, *decode_frame(bytes));
        tampering = false;
      });
      return false;
    }});
  }

  // Publishes a message each millisecond. Returns the most that a healthy node fell behind.
  uint64_t worst_lag(int messages) {
    uint64_t worst = 0;
    for (; messages > 0; --messages) {
      world.publish(kSource, 256);
      world.run_for(1ms);
      const Seq last = world.machine(kController).delivered(kSource);
      for (NodeId node : healthy) {
        worst = std::max(worst, last - std::min(last, world.machine(node).delivered(kSource)));
      }
    }
    return worst;
  }

  std::array<Time, kMaxLinks> last_due{};
};

TEST_F(ParityBesideASlowTree, OneThatTricklesThrottlesNobody) {
  hold_back(root_a, [](Time last) { return last + 3ms; });
  EXPECT_LE(worst_lag(300), 20u);
}

// It would have each timeout grow, if the nodes took its delay for their usual wait.
TEST_F(ParityBesideASlowTree, OneThatGrowsSlowerByDegreesDelaysNobodyForLong) {
  const Time start = world.clock().now();
  hold_back(root_a, [&](Time) { return world.clock().now() + (world.clock().now() - start) / 20; });
  EXPECT_LE(worst_lag(1000), 20u);
}

// It lets its copies go in bursts, each a little later than the one before.
TEST_F(ParityBesideASlowTree, OneThatSendsEverRarerBurstsDelaysNobodyForLong) {
  const Time start = world.clock().now();
  hold_back(root_a, [&](Time last) {
    const Time now = world.clock().now();
    return last > now ? last : now + 1ms + (now - start) / 20;
  });
  EXPECT_LE(worst_lag(1000), 20u);
}

// A pause between the third vote and the fourth looks like one very long wait for votes.
TEST_F(Parity, OneLongWaitDoesNotMakeANodeEndlesslyPatient) {
  const NodeId node = world.shape().node_at({2, 2, 2});
  int copies = 0;
  world.machine(node).intercept({.on_receive = [&](Port, const Frame& frame) {
    return !std::holds_alternative<Copy>(frame) || ++copies <= 3 || copies > 6;
  }});
  publish(1, kMessageBytes);
  world.machine(node).set_paused(true);
  copies = 6;
  for (NodeId neighbour : world.neighbours(node)) {
    world.machine(neighbour).inject_copy_everywhere(*world.ledger().last_entry(kSource));
  }
  world.run_for(20s);
  world.machine(node).set_paused(false);
  world.run_for(500ms);

  strike(world.neighbours(node)[2], Absence::kDead);  // its parent in a data tree
  publish(1, kMessageBytes);
  const Time start = world.clock().now();
  const Seq last = world.ledger().last_seq(kSource);
  world.run_until([&] { return world.machine(node).delivered(kSource) == last; }, 60s);
  EXPECT_LE((world.clock().now() - start) / 1ms, 400);
}

// A compromised controller delays three of its links, so its own fourth vote is always late. A liar
// in a data tree of an honest source then holds that source's copies back. The lanes are about as
// wide as with 40 sources and the default memory.
class ParityBesideASlowController : public ScriptedWorld, public testing::WithParamInterface<int> {
 protected:
  static constexpr NodeId kCompromised{52};
  static constexpr Source kSlowSource{52};

  ParityBesideASlowController()
      : ScriptedWorld({.shape = *Shape::parse("5x4x4"),
                       .controllers = {kController, kCompromised},
                       .tally_bytes = 600 * KiB,
                       .full_parity_bytes_per_s = 0}) {}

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

TEST_P(ParityBesideASlowController, ALiarHoldsNoOtherSourceFarBehind) {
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
    return is_healthy(machine.id()) && machine.round_trips().parity_timeout() > kTimeout;
  };
  EXPECT_THAT(nodes_where(is_far_behind), testing::IsEmpty());
  EXPECT_THAT(nodes_where(has_longer_timeout), testing::IsEmpty());
}

// The liar's delay in milliseconds: under the timeout, and from just over it to over the
// controller's own delay.
INSTANTIATE_TEST_SUITE_P(, ParityBesideASlowController, testing::Values(3, 12, 30, 100));

class ParityInLightTraffic : public Parity {
 protected:
  ParityInLightTraffic() : Parity(512 * KiB) {}
};

TEST_F(ParityInLightTraffic, IsAlwaysThereSoAFaultCostsNothing) {
  strike(root_a, Absence::kPaused);
  EXPECT_EQ(deliver(20, 20ms), 0);
}

TEST_F(ParityInLightTraffic, IsLeftOutOnlyDuringABurst) {
  const auto burst = [this](int messages) {
    shards.clear();
    for (; messages > 0; --messages) {
      world.publish(kSource, kMessageBytes);
      world.run_for(2ms);
    }
  };
  burst(400);
  burst(20);
  EXPECT_EQ(nodes_with_parity(21), 0u);
  deliver(100, 30ms);
  deliver(10, 20ms);
  EXPECT_GE(nodes_with_parity(10), healthy.size() - 6);  // a neighbour has one shard of its own
}

}  // namespace
}  // namespace toruscast::lab
