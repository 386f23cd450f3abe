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

  size_t macs_passed_on() const {
    size_t count = 0;
    for (const auto& frames : relay.outbox) {
      count += std::ranges::count_if(frames, is_frame<SealMacs>);
    }
    return count;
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

TEST_F(NodeWithMacs, NeedsAGoodMacFromOnlyOneOfTheTwoTrees) {
  const Port second_parent = *relay.settings.port_to(NodeId(3));
  const SealMac good = seal_mac(*key().mac_key, first->seal_digest());
  relay.hear(second_parent, SealMacs{Solo::kSource, first->index(), good, 1});
  hear_mac(parent, first->index(), SealMac{1});
  EXPECT_TRUE(delivers(*first));

  const EntryPtr next = relay.seal(first, 100);
  hear_mac(parent, *next);
  relay.hear(second_parent, SealMacs{Solo::kSource, next->index(), SealMac{1}, 1});
  EXPECT_TRUE(delivers(*next));
  EXPECT_EQ(relay.key->checks, 0);
}

TEST_F(NodeWithMacs, CountsAFrameOfAThirdTreeAsBad) {
  relay.hear(parent, SealMacs{Solo::kSource, first->index(), SealMac{1}, 2});
  EXPECT_EQ(relay.node->status(relay.now).ports[parent.value].bad_frames, 1u);
}

// It gets no MACs, only votes, and pulls the entries from its neighbours.
class NodeThatCatchesUp : public NodeWithMacs {
 protected:
  void catch_up_on(const std::vector<EntryPtr>& entries) {
    for (Port port; port.value < 6; ++port) {
      relay.hear(port, Window{Solo::kSource, entries.back()->index() + 1, 64 * KiB});
      for (const EntryPtr& each : entries)
        relay.hear(port, Copy{Solo::kSource, each->index(), each->digest(),
                              uint32_t(each->bytes().size())});
    }
    for (int turn = 0; turn < 100; ++turn, relay.turn()) {
      for (Port port; port.value < 6; ++port) {
        for (const Bytes& bytes : std::exchange(relay.outbox[port.value], {})) {
          if (!is_frame<Pull>(bytes)) continue;
          const Index index = std::get<Pull>(*decode_frame(bytes)).index;
          relay.hear(port, Pulled{.source = Solo::kSource,
                                  .index = index,
                                  .piece = entries.at(index.value - 1)->bytes()});
        }
      }
    }
  }

  EntryPtr forge(const EntryPtr& previous) const {
    return Entry::seal(header_after(Solo::kSource, previous.get(), Incarnation(1)), {},
                       cluster_id("another"), *relay.key);
  }
};

TEST_F(NodeThatCatchesUp, ChecksOnlyTheNewestSignatureOfAChain) {
  std::vector<EntryPtr> entries{first};
  while (entries.size() < 20) entries.push_back(relay.seal(entries.back(), 100));
  catch_up_on(entries);
  EXPECT_EQ(relay.log->next(Solo::kSource), Index(21));
  EXPECT_LE(relay.key->checks, 5) << "one for each wave of pulls";
  const SourceStatus status = relay.node->status(relay.now).sources[0];
  EXPECT_EQ(status.seals, 20u);
  EXPECT_EQ(status.signature_checks + status.chained_seals, 20u);
}

TEST_F(NodeThatCatchesUp, TakesNoForgeryThatATrueEntryComesAfter) {
  const EntryPtr empty = Entry::seal(forged->header(), {}, relay.settings.cluster, *relay.signer);
  catch_up_on({forged, relay.seal(empty, 100)});
  EXPECT_EQ(relay.log->next(Solo::kSource), Index(1));
}

TEST_F(NodeThatCatchesUp, TakesTheTrueEntriesBeforeAForgery) {
  const EntryPtr second = relay.seal(first, 100);
  catch_up_on({first, second, forge(second), forge(forge(second))});
  EXPECT_EQ(relay.log->next(Solo::kSource), Index(3));
}

TEST_F(NodeWithMacs, CountsAMacThatItsEntryOvertookAndPassesItOn) {
  EntryPtr entry;
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(delivers(*(entry = relay.seal(entry, 100))));
  hear_mac(parent, *first);
  entry = relay.seal(entry, 100);
  hear_mac(parent, *entry);

  const SourceStatus status = relay.node->status(relay.now).sources[0];
  EXPECT_EQ(status.late_macs, 1u);
  EXPECT_EQ(status.last_mac, entry->index());
  EXPECT_EQ(macs_passed_on(), 2 * 2u);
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
  EXPECT_EQ(macs_passed_on(), 2 * kWindowEntries);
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

TEST_F(TorusWithMacs, OnlyTheNodesBehindADeadOneInBothTreesCheckSignatures) {
  EXPECT_THAT(nodes_that_check(), IsEmpty());
  world.machine(NodeId(7)).kill();  // (2, 1, 0)
  EXPECT_THAT(nodes_that_check(), IsEmpty());
  world.machine(NodeId(25)).kill();  // (0, 0, 1)
  EXPECT_THAT(nodes_that_check(), ElementsAre(32, 37));
}

// On real daemons the share of MACs that entries overtake depends on the machine's scheduler. Here
// the nodes rest between their turns as busy daemons do, and the schedule is the same in every run.
class RestingTorusWithMacs : public ScriptedWorld {
 protected:
  RestingTorusWithMacs()
      : ScriptedWorld({.shape = *Shape::parse("3x3x3"),
                       .controllers = {kController},
                       .machine = {.pace = 1ms}}) {}
};

TEST_F(RestingTorusWithMacs, NoNodeChecksASignature) {
  publish(200);
  ASSERT_TRUE(world.settle(kCatchUpBound));
  EXPECT_THAT(nodes_where([&](Machine& machine) {
                return machine.status().sources[0].signature_checks > 0;
              }),
              IsEmpty());
}

// The load of the independent check's suite `macs`, and two of its faults, on a schedule that is
// the same in every run. Work costs what it does in a daemon, so the nodes rest and are interrupted
// as daemons are. The parameter is the number of cores that the 27 nodes share.
class LoadedTorusWithMacs : public ScriptedWorld, public testing::WithParamInterface<int> {
 protected:
  static constexpr uint64_t kCountedEntries = 200;

  LoadedTorusWithMacs()
      : ScriptedWorld({.shape = *Shape::parse("3x3x3"),
                       .controllers = {kController, NodeId(14), NodeId(25)},
                       .machine = {.costs = kDaemonCosts},
                       .nodes_per_computer = 27,
                       .cores = static_cast<double>(GetParam())}) {}

  uint32_t distance(NodeId from, NodeId to) const {
    return (from.value % 3 != to.value % 3) + (from.value / 3 % 3 != to.value / 3 % 3) +
           (from.value / 9 != to.value / 9);
  }

  // Publishes 300 messages a second, at random times, until each source has made so many entries.
  void publish_entries(uint64_t count) {
    std::map<Source, Index> ends;
    for (Source source : world.sources()) ends[source] = next_entry(source) + count;
    const auto is_short = [&](Source source) { return next_entry(source) < ends[source]; };
    const Time deadline = world.clock().now() + kCatchUpBound;
    while (std::ranges::any_of(world.sources(), is_short)) {
      ASSERT_LT(world.clock().now(), deadline);
      world.publish(world.sources()[random_.below(3)], random_.between(1, 4000));
      world.run_for(Duration(random_.below(Duration(2s).count() / 300)));
    }
  }

  // Each healthy node checks under 5% of the signatures of each source, unless a faulty node lies
  // on a shortest path between them.
  void expect_few_checks(const std::vector<NodeId>& faulty) {
    std::map<std::pair<NodeId, Source>, std::pair<Index, uint64_t>> before;
    const auto counters = [&](NodeId node, Source source) {
      const Status status = world.machine(node).status();
      return std::pair(
          world.machine(node).store().next(source),
          std::ranges::find(status.sources, source, &SourceStatus::source)->signature_checks);
    };
    for (Source source : world.sources()) {
      const NodeId root(source.value);
      for (NodeId node : world.nodes()) {
        const auto is_in_the_way = [&](NodeId fault) {
          return distance(root, fault) + distance(fault, node) == distance(root, node);
        };
        if (node == root || std::ranges::any_of(faulty, is_in_the_way)) continue;
        before[{node, source}] = counters(node, source);
      }
    }
    publish_entries(kCountedEntries);
    for (const auto& [pair, start] : before) {
      const auto [next, checks] = counters(pair.first, pair.second);
      EXPECT_LT(20 * (checks - start.second), next - start.first)
          << "node " << pair.first.value << ", source " << pair.second.value;
    }
  }

 private:
  Index next_entry(Source source) { return world.controller(source).store().next(source); }

  Random random_{1};
};

TEST_P(LoadedTorusWithMacs, EachNodeChecksUnderOneSignatureInTwenty) {
  publish_entries(10);
  for (int count = 0; count < 3; ++count) expect_few_checks({});
  world.machine(NodeId(1)).kill();
  world.machine(NodeId(3)).set_paused(true);
  expect_few_checks({NodeId(1), NodeId(3)});
}

INSTANTIATE_TEST_SUITE_P(, LoadedTorusWithMacs, testing::Values(27, 2));

}  // namespace
}  // namespace toruscast::lab
