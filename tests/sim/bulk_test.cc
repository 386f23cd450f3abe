// On the bulk path a node takes only votes from its parents, and whole entries from one neighbour.
// These tests ask what that costs, and what liars can do to it. All times are simulated.
#include "lab/rogue/bad_supplier.h"
#include "tests/sim/data_path_world.h"

namespace toruscast::lab {
namespace {

class BulkWorld : public ScriptedWorld {
 protected:
  struct Received {
    size_t shards = 0;
    size_t votes = 0;
    size_t spare_copies = 0;
    size_t bulk_bytes = 0;
    std::array<size_t, kMaxLinks> pieces{};  // by port
  };

  explicit BulkWorld(uint32_t long_turns_in_four, Level level = kThirdLevel)
      : ScriptedWorld({.shape = *Shape::parse("4x4x4"),
                       .controllers = {kController},
                       .long_turns_in_four = long_turns_in_four,
                       .level = level}) {}

  void SetUp() override {
    ScriptedWorld::SetUp();
    for (NodeId node : world.nodes()) {
      if (node != kController) healthy.push_back(node);
      world.machine(node).intercept({.on_receive = [this, node](Port port, const Frame& frame) {
        count(received[node], port, frame);
        return true;
      }});
    }
    worst_lag(50);
    ASSERT_TRUE(world.settle(kCatchUpBound));
    received.clear();
  }

  static void count(Received& counts, Port port, const Frame& frame) {
    if (const auto* copy = std::get_if<Copy>(&frame)) {
      ++(copy->family != kOwnFamily ? counts.spare_copies
         : copy->shard.empty()      ? counts.votes
                                    : counts.shards);
    } else if (const auto* piece = std::get_if<BulkPiece>(&frame)) {
      counts.bulk_bytes += piece->bytes.size();
      ++counts.pieces[port.value];
    }
  }

  // Publishes an entry's worth every 2 ms. Returns the most that a healthy node fell behind.
  Duration worst_lag(int messages) {
    uint64_t worst = 0;
    for (; messages > 0; --messages) {
      world.publish(kSource, 2 * KiB);
      world.run_for(2ms);
      const Seq last = controller().delivered(kSource);
      for (NodeId node : healthy)
        worst = std::max(worst, last - std::min(last, world.machine(node).delivered(kSource)));
    }
    return 2ms * static_cast<int64_t>(worst);
  }

  bool is_everywhere_within(Duration limit) {
    const auto has_all = [this](NodeId node) {
      return world.machine(node).delivered(kSource) == world.ledger().last_seq(kSource);
    };
    return world.run_until([&] { return std::ranges::all_of(healthy, has_all); }, limit);
  }

  Index next() { return controller().store().next(kSource); }

  size_t bytes_from(Index first) {
    size_t bytes = 0;
    for (Index index = first; index < next(); ++index)
      bytes += world.ledger().entry(kSource, index)->bytes().size();
    return bytes;
  }

  // The node calls `lie` instead of sending a piece.
  void replace_pieces(NodeId node, std::function<void(Port, BulkPiece)> lie) {
    std::erase(healthy, node);
    world.ledger().turned_rogue(node);
    world.machine(node).intercept({.on_send = [lie](Port port, const Frame& frame) {
      const auto* piece = std::get_if<BulkPiece>(&frame);
      if (piece) lie(port, *piece);
      return !piece;
    }});
  }

  // Pauses these nodes while many entries pass, and begins the counts anew.
  void leave_behind(const std::vector<NodeId>& nodes, int entries) {
    for (NodeId node : nodes) world.machine(node).set_paused(true);
    worst_lag(entries);
    world.run_for(500ms);
    received.clear();
    for (NodeId node : nodes) world.machine(node).set_paused(false);
  }

  // Of its neighbours, only these two are nearer to the controller, so one of them supplies it.
  const NodeId victim = world.shape().node_at({1, 1, 0});
  const std::array<NodeId, 2> upstream{world.shape().node_at({0, 1, 0}),
                                       world.shape().node_at({1, 0, 0})};
  std::vector<NodeId> healthy;
  std::map<NodeId, Received> received;
};

class BulkOnLongTurns : public BulkWorld {
 protected:
  BulkOnLongTurns() : BulkWorld(4) {}
};

TEST_F(BulkOnLongTurns, BringsEachByteOnceAndNoShards) {
  const Index first = next();
  EXPECT_LE(worst_lag(200), 6ms);
  ASSERT_TRUE(is_everywhere_within(kDeliveryBound));
  for (NodeId node : healthy) {
    if (world.shape().port_to(node, kController)) continue;
    EXPECT_EQ(received[node].shards, 0u) << node.value;
    EXPECT_EQ(received[node].bulk_bytes, bytes_from(first)) << node.value;
  }
}

// The supplier has no majority, and the victim has the bytes only from it.
TEST_F(BulkOnLongTurns, BytesDoNotWaitForTheSuppliersMajority) {
  worst_lag(1);
  ASSERT_TRUE(is_everywhere_within(kDeliveryBound));
  const NodeId far = world.shape().node_at({2, 2, 1});
  const auto& pieces = received[far].pieces;
  const Port port(static_cast<uint8_t>(std::ranges::max_element(pieces) - pieces.begin()));
  const NodeId supplier = world.shape().neighbour(far, port);
  world.machine(supplier).intercept({.on_receive = [](Port, const Frame& frame) {
    return !std::holds_alternative<Copy>(frame);
  }});
  std::erase(healthy, supplier);
  EXPECT_LE(worst_lag(20), 6ms);
  EXPECT_EQ(pieces[port.value], 21u);
}

// The victim starts anew, so its parents have sent it nothing ahead.
TEST_F(BulkOnLongTurns, OnlyTheSupplierReadsEntriesForANodeThatIsBehind) {
  world.machine(victim).kill();
  std::erase(healthy, victim);
  const Index first = next();
  worst_lag(120);
  ASSERT_TRUE(is_everywhere_within(kDeliveryBound));
  const auto reads = [this] {
    uint64_t total = 0;
    for (NodeId node : world.neighbours(victim)) total += world.machine(node).entries_read();
    return total;
  };
  const uint64_t before = reads();
  world.machine(victim).start();
  healthy.push_back(victim);
  ASSERT_TRUE(is_everywhere_within(kCatchUpBound));
  EXPECT_GE(reads() - before, next() - first);
  EXPECT_LE(reads() - before, (next() - first) * 3 / 2);
}

TEST_F(BulkOnLongTurns, TwoPausedSuppliersCostOneShortWait) {
  for (NodeId node : upstream) {
    world.machine(node).set_paused(true);
    std::erase(healthy, node);
  }
  EXPECT_LE(worst_lag(100), 100ms);
  EXPECT_LE(worst_lag(1000), 10ms);
}

// The trees then have to bring the bytes again.
TEST_F(BulkOnLongTurns, NoDeliveryDependsOnASupplier) {
  for (NodeId node : world.nodes()) {
    world.machine(node).intercept({.on_send = [](Port, const Frame& frame) {
      return !std::holds_alternative<BulkPiece>(frame);
    }});
  }
  world.publish(kSource, 2 * KiB);
  world.run_for(10ms);
  EXPECT_TRUE(is_everywhere_within(3s));
}

TEST_F(BulkOnLongTurns, BytesWithoutAMajorityAreNotDelivered) {
  size_t pieces = 0;
  world.machine(victim).intercept({.on_receive = [&](Port port, const Frame& frame) {
    pieces += std::holds_alternative<BulkPiece>(frame);
    const auto* copy = std::get_if<Copy>(&frame);
    return !copy || port.value < 3;
  }});
  const Seq before = world.machine(victim).delivered(kSource);
  publish(10, 2 * KiB);
  world.run_for(5s);
  EXPECT_GE(pieces, 10u);
  EXPECT_EQ(world.machine(victim).delivered(kSource), before);
}

// The liars have stolen the controller's key, so only the votes and the hashes stand in their way.
class BulkBesideLiars : public BulkOnLongTurns,
                        public testing::WithParamInterface<BadSupplier::Lie> {
 protected:
  struct Wire final : Links {
    explicit Wire(Machine& from) : machine(from) {}
    void send(Port port, const Frame& frame) override { machine.inject(port, frame); }
    bool has_room(Port) const override { return true; }
    Machine& machine;
  };

  void begin_lying() {
    for (NodeId liar : upstream) {
      Machine& machine = world.machine(liar);
      BadSupplier& supplier = suppliers.emplace_back(
          machine.settings(), const_cast<Store&>(machine.store()), wires.emplace_back(machine));
      replace_pieces(liar, [this, &supplier](Port port, BulkPiece piece) {
        const uint64_t gang = GetParam() + BadSupplier::kLies - piece.session % BadSupplier::kLies;
        // One endless run for each session is enough.
        if (GetParam() == BadSupplier::kEndlessRun &&
            !flooded.emplace(&supplier, port, piece.session).second) {
          return;
        }
        ++lies;
        supplier.twist({.gang = gang, .stolen_keys = world.signing_keys()}, port, piece);
      });
      keep_stepping(supplier);
    }
  }

  void keep_stepping(BadSupplier& supplier) {
    world.clock().at(supplier.step(world.clock().now()),
                     [this, &supplier] { keep_stepping(supplier); });
  }

  std::list<Wire> wires;
  std::list<BadSupplier> suppliers;
  std::set<std::tuple<const BadSupplier*, Port, uint32_t>> flooded;
  size_t lies = 0;
};

TEST_P(BulkBesideLiars, NobodyIsThrottled) {
  begin_lying();
  EXPECT_LE(worst_lag(1500), 150ms);
  EXPECT_TRUE(is_everywhere_within(150ms));
  EXPECT_GT(lies, 0u);
}

TEST_P(BulkBesideLiars, ANodeThatIsBehindCatchesUpSoon) {
  leave_behind({victim}, 600);
  begin_lying();
  EXPECT_TRUE(is_everywhere_within(300ms));
  EXPECT_GT(lies, 0u);
}

INSTANTIATE_TEST_SUITE_P(, BulkBesideLiars,
                         testing::Values(BadSupplier::kSpoiledBody, BadSupplier::kForgedRun,
                                         BadSupplier::kEndlessRun, BadSupplier::kTrickle));

// The victim hears no votes, so only its credit can end the run.
TEST_F(BulkOnLongTurns, ARunPastItsCreditIsCutOff) {
  std::optional<std::pair<Port, BulkPiece>> first;
  world.machine(victim).intercept({.on_receive = [&](Port port, const Frame& frame) {
    if (const auto* piece = std::get_if<BulkPiece>(&frame); piece && !first) first = {port, *piece};
    return !std::holds_alternative<Copy>(frame);
  }});
  publish(1, 2 * KiB);
  ASSERT_TRUE(first);
  const auto [port, piece] = *first;
  Machine& supplier = world.machine(world.shape().neighbour(victim, port));
  EntryPtr entry = world.ledger().entry(kSource, piece.index);
  for (size_t bytes = 0; bytes < 3 * MiB; bytes += entry->bytes().size()) {
    EXPECT_TRUE(bytes > 1 * MiB ||
                world.machine(victim).status().ports[port.value].bad_frames == 0);
    entry = world.sign(kSource, entry, entry->header().incarnation, std::string(60 * KiB, 'x'));
    supplier.inject(world.shape().opposite(port),
                    BulkPiece{kSource, piece.session, entry->index(),
                              static_cast<uint32_t>(entry->bytes().size()), 0, entry->bytes()});
    world.run_for(1ms);
  }
  EXPECT_EQ(world.machine(victim).status().ports[port.value].bad_frames, 1u);
}

// Each machine holds a block of eight nodes, and the links between machines are longer.
class BulkAcrossMachines : public BulkOnLongTurns {
 protected:
  BulkAcrossMachines() {
    for (NodeId node : world.nodes()) {
      for (Port port : world.ports()) {
        if (is_between_machines(node, port)) world.network().set_extra_delay(node, port, 300us);
      }
    }
  }

  bool is_between_machines(NodeId node, Port port) const {
    const auto machine_of = [this](NodeId each) {
      Coordinates at = world.shape().coordinates(each);
      for (uint32_t& coordinate : at) coordinate /= 2;
      return at;
    };
    return machine_of(node) != machine_of(world.shape().neighbour(node, port));
  }
};

TEST_F(BulkAcrossMachines, EachMachineTakesEachByteOnce) {
  const Index first = next();
  worst_lag(100);
  ASSERT_TRUE(is_everywhere_within(kDeliveryBound));
  size_t crossings = 0;
  for (NodeId node : healthy) {
    for (Port port : world.ports())
      crossings += is_between_machines(node, port) ? received[node].pieces[port.value] : 0;
  }
  EXPECT_GT(crossings, 0u);
  EXPECT_LE(crossings, 7 * (next() - first));
}

class BulkWhileBehind : public BulkWorld {
 protected:
  BulkWhileBehind() : BulkWorld(0) {}
};

TEST_F(BulkWhileBehind, TakesFewVotesAndEachByteAboutOnce) {
  const Index first = next();
  leave_behind({victim}, 2000);
  ASSERT_TRUE(is_everywhere_within(500ms));
  // The parents had filled its windows with shards while it was paused.
  const uint64_t entries = next() - first;
  EXPECT_LE(received[victim].shards, 6 * kWindowEntries);
  EXPECT_LE(received[victim].votes, entries);
  EXPECT_LE(received[victim].bulk_bytes, bytes_from(first));
  EXPECT_GE(received[victim].bulk_bytes, bytes_from(first + 2 * kWindowEntries));
  EXPECT_EQ(received[victim].spare_copies, 0u);
}

// No node of the block has four neighbours that are ahead, so the votes must pass through it.
TEST_F(BulkWhileBehind, ABlockCatchesUpTogether) {
  std::vector<NodeId> block;
  for (uint32_t corner = 0; corner < 8; ++corner)
    block.push_back(world.shape().node_at({2 + corner % 2, 2 + corner / 2 % 2, 2 + corner / 4}));
  const Index first = next();
  leave_behind(block, 2000);
  ASSERT_TRUE(is_everywhere_within(500ms));
  for (NodeId node : block) {
    EXPECT_LE(received[node].votes, 2 * (next() - first)) << node.value;
    EXPECT_GE(received[node].bulk_bytes, bytes_from(first + 2 * kWindowEntries)) << node.value;
  }
}

// The forgeries have the controller's signature, and lie between the entries that have votes.
TEST_F(BulkWhileBehind, AForgeryAmongTrueEntriesIsNotTaken) {
  size_t forgeries = 0;
  for (NodeId liar : upstream) {
    replace_pieces(liar, [&, liar](Port port, BulkPiece piece) {
      const EntryPtr previous = world.ledger().entry(kSource, piece.index - 1);
      const EntryPtr forgery = world.sign(kSource, previous, previous->header().incarnation, "x");
      if (piece.index.value % 32 == 15) {
        piece.bytes = forgery->bytes();
        piece.entry_bytes = static_cast<uint32_t>(piece.bytes.size());
        ++forgeries;
      }
      world.machine(liar).inject(port, piece);
    });
  }
  leave_behind({victim}, 600);
  EXPECT_TRUE(is_everywhere_within(300ms));
  EXPECT_GT(forgeries, 0u);
}

TEST_F(BulkWhileBehind, EndsOnceTheNodeHasCaughtUp) {
  leave_behind({victim}, 600);
  worst_lag(1000);
  received.clear();
  worst_lag(50);
  EXPECT_EQ(received[victim].bulk_bytes, 0u);
  EXPECT_GE(received[victim].shards, 4 * 40u);
}

}  // namespace
}  // namespace toruscast::lab
