// A node that is behind takes only votes, and pulls each entry from one neighbour. These tests ask
// what that costs, and what liars can do to it. All times are simulated.
#include <gtest/gtest-spi.h>

#include "lab/sim/replay.h"
#include "tests/sim/data_path_world.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

// It takes several frames to answer a pull of such a message.
constexpr size_t kLargeMessageBytes = 20 * KiB;

class Pulls : public DataPathWorld {
 protected:
  Pulls()
      : DataPathWorld(
            {.shape = *Shape::parse("4x4x4"), .controllers = {kController}, .prefer_pull = true}) {}

  // The suppliers are two of the three neighbours that have each entry before the victim does.
  const NodeId victim = world.shape().node_at({1, 1, 1});
  const std::array<NodeId, 2> suppliers{world.shape().node_at({0, 1, 1}),
                                        world.shape().node_at({1, 0, 1})};
};

TEST_F(Pulls, BringEachByteOnceAndNoShards) {
  deliver(20, 5ms);
  const size_t entry_bytes = world.ledger().last_entry(kSource)->bytes().size();
  for (NodeId node : healthy) {
    if (is_acceptor(node)) continue;
    EXPECT_EQ(received[node].shards, 0u) << node.value;
    EXPECT_NEAR(received[node].entry_bytes, 20 * entry_bytes, entry_bytes / 10) << node.value;
  }
}

class PullsWithout : public Pulls, public testing::WithParamInterface<Absence> {};

// Each supplier goes away as the request reaches it, so that the victim is left waiting.
TEST_P(PullsWithout, TwoSuppliersThatOweEntriesCostLittleTime) {
  std::vector<NodeId> struck;
  world.machine(victim).intercept({.on_send = [&](Port port, const Frame& frame) {
    const NodeId supplier = world.shape().neighbour(victim, port);
    if (std::holds_alternative<Pull>(frame) && struck.size() < 2 &&
        !std::ranges::count(struck, supplier)) {
      struck.push_back(supplier);
      world.clock().after(1us, [=, this] { strike(supplier, GetParam()); });
    }
    return true;
  }});
  deliver(20, 20ms, kDeliveryBound);
  EXPECT_EQ(struck.size(), 2u);
  EXPECT_EQ(deliver(20, 20ms), 0);
}

INSTANTIATE_TEST_SUITE_P(, PullsWithout, testing::ValuesIn(kAbsences));

enum class Lie { kSendsNothing, kClaimsToHaveAll, kTrickles, kSendsFalseBytes, kStopsHalfway };

class PullsBesideLiars : public Pulls, public testing::WithParamInterface<Lie> {
 protected:
  void SetUp() override {
    Pulls::SetUp();
    for (NodeId liar : suppliers) {
      std::erase(healthy, liar);
      world.machine(liar).intercept({.on_send = [=, this](Port port, const Frame& frame) {
        if (const Pulled* pulled = std::get_if<Pulled>(&frame)) {
          answer(liar, port, *pulled);
          return false;
        }
        if (!std::holds_alternative<Window>(frame) || GetParam() != Lie::kClaimsToHaveAll) {
          return true;
        }
        Window window = std::get<Window>(frame);
        window.next = window.next + 1'000'000;
        world.machine(liar).inject(port, window);
        return false;
      }});
    }
  }

  void answer(NodeId liar, Port port, Pulled pulled) {
    Bytes piece(pulled.piece.begin(), pulled.piece.end());
    if (GetParam() == Lie::kTrickles && pulled.offset == 0) {
      for (uint32_t byte = 0; byte < 200; ++byte) {
        send_at(now() + byte * 1ms, liar, port,
                Pulled{kSource, pulled.index, byte, pulled.piece.subspan(byte, 1)});
      }
    } else if (GetParam() == Lie::kSendsFalseBytes || GetParam() == Lie::kStopsHalfway) {
      GetParam() == Lie::kStopsHalfway ? piece.pop_back() : void(piece.back() ^= 1);
      pulled.piece = piece;
      world.machine(liar).inject(port, pulled);
    }
  }
};

TEST_P(PullsBesideLiars, EveryMessageArrivesInTime) {
  deliver(10, 20ms, kDeliveryBound);
  deliver(10, 20ms, kDeliveryBound, kLargeMessageBytes);
  deliver(3, 7s, kDeliveryBound);  // The nodes have forgotten who lied.
}

TEST_P(PullsBesideLiars, NobodyIsThrottled) {
  EXPECT_LE(worst_lag(1000), kDeliveryBound / 1ms / 2);
}

INSTANTIATE_TEST_SUITE_P(, PullsBesideLiars,
                         testing::Values(Lie::kSendsNothing, Lie::kClaimsToHaveAll, Lie::kTrickles,
                                         Lie::kSendsFalseBytes, Lie::kStopsHalfway));

// They would have the timeout grow without end, if the nodes took their delay for the usual one.
TEST_F(Pulls, SuppliersThatGrowSlowerByDegreesDelayNobodyForLong) {
  const Time start = now();
  for (NodeId liar : suppliers) {
    replace<Pulled>(liar, [=, this](Port port, Pulled pulled) {
      send_at(now() + (now() - start) / 10, liar, port, pulled);
    });
  }
  EXPECT_LE(worst_lag(1000), 20u);
}

// Each liar answers pulls that were never made, with a signed entry that has no majority.
TEST_F(Pulls, AnEntryThatTheTreesDidNotNameIsNeverTaken) {
  for (NodeId liar : suppliers) {
    world.ledger().turned_rogue(liar);
    replace<Pulled>(liar, [=, this](Port port, Pulled pulled) {
      const EntryPtr previous = world.ledger().entry(kSource, pulled.index - 1);
      const auto forge = [&](size_t bytes) {
        return world.sign(kSource, previous, previous->header().incarnation, std::string(bytes, 0));
      };
      const EntryPtr forgery = forge(1 + pulled.piece.size() - forge(1)->bytes().size());
      pulled.piece = forgery->bytes();
      world.machine(liar).inject(port, pulled);
    });
  }
  deliver(20, 300ms, kDeliveryBound);
}

class PullsOverLongHops : public ScriptedWorld {
 protected:
  PullsOverLongHops()
      : ScriptedWorld({.shape = *Shape::parse("4x4x4"),
                       .controllers = {kController},
                       .network = {.delay = 10ms},
                       .prefer_pull = true}) {}
};

// The nodes must not give up on a supplier before its answer can have come.
TEST_F(PullsOverLongHops, AreSeldomRepeated) {
  publish(200, 1 * KiB);
  const Index first = world.ledger().last_entry(kSource)->index();
  world.network().reset_counts();
  publish(200, 1 * KiB);
  const uint64_t entries = world.ledger().last_entry(kSource)->index() - first;
  EXPECT_GT(world.network().sent<Pull>(), entries * world.shape().nodes() / 2);
  EXPECT_LT(world.network().sent<Pull>(), entries * world.shape().nodes());
}

// Every node may receive 2 MB/s, which is less than six shards of each message would take.
class FullLinks : public DataPathWorld {
 protected:
  static constexpr uint64_t kBytesPerS = 2'000'000;
  static constexpr size_t kStormMessageBytes = 8'000;

  explicit FullLinks(uint64_t seed = 1)
      : DataPathWorld(
            {.shape = *Shape::parse("4x3x3"), .controllers = {kController}, .seed = seed}) {}

  void set_rates(uint64_t bytes_per_s) {
    for (NodeId node : world.nodes()) world.network().set_receive_rate(node, bytes_per_s);
  }

  // Offers one and a quarter times the rate. Returns the payload that the slowest node delivered.
  size_t storm(Duration length) {
    const Seq before = least_delivered();
    for (const Time end = now() + length; now() < end; world.run_for(3200us)) {
      world.publish(kSource, kStormMessageBytes);
    }
    return (least_delivered() - before) * kStormMessageBytes;
  }

  Seq least_delivered() {
    Seq least(UINT64_MAX);
    for (NodeId node : healthy) least = std::min(least, world.machine(node).delivered(kSource));
    return least;
  }
};

// One source alone does not fill the links, since all of it must leave through six nodes.
TEST_F(FullLinks, CarryOverHalfOfTheirRateForOneSourceAndEachByteOnce) {
  set_rates(kBytesPerS);
  storm(1s);
  received.clear();
  const size_t delivered = storm(2s);
  EXPECT_GT(delivered, kBytesPerS);
  for (NodeId node : healthy)
    EXPECT_LT(received[node].entry_bytes, delivered * 4 / 3) << node.value;
}

// Any change of timing deals the shares out anew, so no one seed can stand for the best or worst.
// See journal/bugs/slow-links-half-used.md.
TEST(KnownIssueOfSlowLinks, OneSourceGetsThreeQuartersOfTheirRateOnlyWithSomeSeeds) {
  struct Trial : FullLinks {
    Trial(uint64_t seed, bool early) : FullLinks(seed) { world.ask_for_early_answers(early); }
    void TestBody() override {}
    double share_of_rate() {
      SetUp();
      set_rates(kBytesPerS);
      storm(1s);
      const size_t delivered = storm(2s);
      TearDown();
      return static_cast<double>(delivered) / (2 * kBytesPerS);
    }
  };
  std::vector<double> shares;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    for (const bool early : {true, false}) shares.push_back(Trial(seed, early).share_of_rate());
  }
  RecordProperty("shares", testing::PrintToString(shares));
  EXPECT_GT(std::ranges::max(shares), 0.75);
  EXPECT_GT(std::ranges::min(shares), 0.5);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(std::ranges::min(shares), 0.75), "shares");
}

// Each source is guaranteed one such message a second, and sends three. The links carry five.
TEST(VerySlowLinks, ANodeTakesTheGuaranteedRatesOfThreeSources) {
  constexpr NodeId kSlow{13};
  constexpr uint64_t kSeconds = 60;
  World world({.shape = *Shape::parse("3x3x3"), .controllers = {NodeId(0), NodeId(8), NodeId(26)}});
  ASSERT_TRUE(world.settle(kCatchUpBound));
  for (Port port : world.ports()) {
    world.network().set_rate(kSlow, port, 56'250);
    world.network().set_rate(world.shape().neighbour(kSlow, port), world.shape().opposite(port),
                             56'250);
  }
  for (uint64_t second = 0; second < kSeconds; ++second) {
    for (int i = 0; i < 3; ++i)
      for (Source source : world.sources()) world.publish(source, 65000);
    world.run_for(1s);
  }
  uint64_t delivered = 0;
  for (Source source : world.sources()) delivered += world.machine(kSlow).delivered(source).value;
  EXPECT_EQ(world.violation(), "");
  EXPECT_GE(delivered, 3 * kSeconds);
}

// Six shards of each entry could carry two thirds of the rate at most.
TEST(FullLinksOfSixSources, MakeNodesCheaperSoThatTheyDeliverMoreThanShardsCouldCarry) {
  Replay load{.shape = *Shape::parse("4x3x3"),
              .hop = 500us,
              .sync = 500us,
              .load_ends = 3s,
              .bytes_per_s = 12'500'000,
              .cores = 1};
  for (uint32_t node : {0, 6, 13, 19, 26, 33}) load.controllers.emplace_back(node);
  for (size_t i = 0; i < 6000; ++i) {
    load.messages.push_back({i * 500us, Source(load.controllers[i % 6].value), 10'000});
  }
  const ReplayOutcome outcome = replay(load).value();
  EXPECT_EQ(outcome.missing, 0u);
  EXPECT_GT(outcome.goodput_bytes * 1.0s / outcome.elapsed, load.bytes_per_s * 3 / 4);
}

// The rates stay, and the load falls to a twentieth of them.
TEST_F(FullLinks, OnceTheLoadFallsEveryNodeTakesShardsAgain) {
  set_rates(kBytesPerS);
  storm(2s);
  ASSERT_GT(nodes_that_pulled().size(), healthy.size() / 2);
  ASSERT_TRUE(world.settle(kCatchUpBound));
  deliver(150, 16ms, kDeliveryBound);
  deliver(20, 16ms);
  EXPECT_THAT(nodes_that_pulled(), IsEmpty());
  for (NodeId node : healthy) {
    if (is_acceptor(node)) continue;
    EXPECT_EQ(received[node].bare_votes, 0u) << node.value;
  }

  set_rates(0);
  strike(world.shape().node_at({0, 1, 0}), Absence::kPaused);
  strike(world.shape().node_at({0, 0, 1}), Absence::kPaused);
  EXPECT_EQ(deliver(10, 20ms), 0);
}

// A storm over hops of 6 ms, with lanes so narrow that any wait for an entry lowers the rate. Two
// liars vote at once, and send the bytes, as shards or as answers to pulls, this much later.
class StormBesideSlowLiars : public testing::TestWithParam<bool> {
 protected:
  class Cluster : public DataPathWorld {
   public:
    explicit Cluster(bool prefer_pull)
        : DataPathWorld({.shape = *Shape::parse("6x3x3"),
                         .controllers = {kController},
                         .network = {.delay = 5ms, .jitter = 2ms},
                         .tally_bytes = 140 * KiB,
                         .prefer_pull = prefer_pull}) {
      ScriptedWorld::SetUp();
    }
    ~Cluster() override { TearDown(); }

    // The messages that the farthest node delivers in 500 ms. Without a delay the liars are dead.
    uint64_t rate(std::optional<Duration> delay) {
      for (NodeId liar : {world.neighbours(kController)[2], world.shape().node_at({1, 0, 0})}) {
        delay ? hold_back_bytes(liar, *delay) : strike(liar, Absence::kDead);
      }
      const Machine& farthest = world.machine(world.shape().node_at({3, 1, 1}));
      blow(500);
      const Seq before = farthest.delivered(kSource);
      blow(500);
      return farthest.delivered(kSource) - before;
    }

   private:
    void TestBody() override {}

    void blow(int milliseconds) {
      for (; milliseconds > 0; --milliseconds, world.run_for(1ms)) {
        for (int i = 0; i < 2; ++i) world.publish(kSource, 4 * KiB, /*with_publish_id=*/false);
      }
    }

    void hold_back_bytes(NodeId liar, Duration delay) {
      world.machine(liar).intercept({.on_send = [=, this](Port port, const Frame& frame) {
        const Copy* copy = std::get_if<Copy>(&frame);
        const bool has_shard = copy && !copy->shard.empty();
        if (!has_shard && !std::holds_alternative<Pulled>(frame)) return true;
        if (has_shard) {
          Copy vote = *copy;
          vote.shard = {};
          world.machine(liar).inject(port, vote);
        }
        send_at(now() + delay, liar, port, frame);
        return false;
      }});
    }
  };
};

TEST_P(StormBesideSlowLiars, GoesAsFastAsBesideDeadNodes) {
  const uint64_t beside_dead_nodes = Cluster(GetParam()).rate(std::nullopt);
  ASSERT_GT(beside_dead_nodes, 0u);
  ASSERT_LT(beside_dead_nodes, 900u);  // of 1,000, or the lanes are not what limits the rate
  for (const Duration delay : {8ms, 35ms, 150ms}) {
    const uint64_t rate = Cluster(GetParam()).rate(delay);
    EXPECT_GE(rate, beside_dead_nodes * 9 / 10) << delay / 1ms << " ms";
  }
}

INSTANTIATE_TEST_SUITE_P(, StormBesideSlowLiars, testing::Bool(),
                         [](const auto& mode) { return mode.param ? "ByPulls" : "ByShards"; });

}  // namespace
}  // namespace toruscast::lab
