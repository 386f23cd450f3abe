// Bugs that the simulator found, each as a script: a seed tells another story once the code
// changes.
#include <gtest/gtest.h>

#include "broadcast/child_progress.h"
#include "broadcast/head_tracker.h"
#include "lab/sim/campaigns.h"
#include "tests/sim/rot.h"
#include "tests/sim/solo.h"
#include "wire/codec.h"
#include "wire/content_hash.h"

namespace toruscast::lab::regression_test {
namespace {

constexpr Source kSource{0};
constexpr NodeId kController{0};

WorldOptions torus(std::string_view shape) {
  return {.shape = *Shape::parse(shape), .controllers = {kController}};
}

void publish(World& world, int messages) {
  for (; messages > 0; --messages) {
    world.publish(kSource);
    world.run_for(10ms);
  }
}

void rot(World& world, NodeId node, Index index) {
  rot_entry(world.machine(node).damage_disk(), world.ledger().entry(kSource, index)->bytes());
}

// Restarts it with the second of these entries, and a hole where the first was.
void start_with_a_hole(Solo& solo, const EntryPtr& first, const EntryPtr& second) {
  for (const EntryPtr& entry : {first, second}) {
    for (Port port; port.value < 6; ++port) solo.hear_copy(port, *entry);
    solo.turn();
  }
  rot_entry(solo.disk, first->bytes());
  solo.start();
  for (Port port; port.value < 6; ++port) solo.reconnect(port);
  solo.turn();
  ASSERT_TRUE(solo.log->has_holes());
}

void expect_all_to_reach(World& world, Seq last) {
  world.repair();
  EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
  EXPECT_EQ(world.ledger().last_seq(kSource), last);
  EXPECT_EQ(world.violation(), "");
}

// With one answer each, two starts could be granted one incarnation by different neighbours.
TEST(Regression, OnARingAControllerNeedsBothNeighbours) {
  World world(torus("5"));
  world.network().set_cut(kController, Port(0), true);
  world.run_for(2s);
  EXPECT_EQ(world.machine(kController).status().state, State::kRecovering);
  expect_all_to_reach(world, Seq(0));
}

TEST(Regression, AControllerFillsAHoleThatOnlyThreeNeighboursCanSupply) {
  World world(torus("3x3x3"));
  world.ask_for_early_answers();
  ASSERT_TRUE(world.settle(kCatchUpBound));
  std::vector<NodeId> stagers = world.neighbours(kController);
  stagers.resize(4);
  for (NodeId node : world.nodes()) {
    if (node != kController && !std::ranges::count(stagers, node)) world.machine(node).kill();
  }
  publish(world, 3);
  ASSERT_EQ(world.ledger().acknowledgements(), 3u);

  for (NodeId node : stagers) world.machine(node).kill();
  world.machine(stagers[0]).damage_disk().wipe();
  world.machine(kController).kill();
  rot(world, kController, Index(1));
  expect_all_to_reach(world, Seq(3));
}

TEST(Regression, AControllerNotesThePublishIdsThatFollowAFilledHole) {
  Solo controller(Solo::settings_of(kController));
  const EntryPtr first = controller.seal(nullptr, 8);
  const EntryPtr second = controller.seal(first, 8);
  const MessageView once{.topic = "routes", .publish_id = "once"};
  StoredMessage stored = uncompressed(once);
  stored.content_hash = hash_content(once);
  Bytes body;
  append_stored(body, stored);
  const EntryPtr third = Entry::seal(controller.seal(second, 0)->header(), body,
                                     controller.settings.cluster, *controller.signer);
  start_with_a_hole(controller, first, second);

  const AcceptorState asked = controller.log->acceptor_state(kSource);
  for (Port port; port.value < 6; ++port) controller.hear(port, Noted{asked.promised});
  controller.turn();
  const Promise promise{asked.nonce, asked.promised, true, false, second->bytes()};
  controller.hear(Port(0), promise);
  for (Port port; port.value < 6; ++port) controller.hear_copy(port, *third);
  controller.turn(200ms);
  controller.hear(Port(0), Fetched{first->bytes()});
  controller.turn();
  ASSERT_EQ(controller.log->next(kSource), Index(4));
  for (Port port(1); port.value < 6; ++port) controller.hear(port, promise);
  controller.turn();
  controller.deliver_proposals();
  EXPECT_EQ(controller.node->publish(once).value_or(Seq()), Seq(3));
}

TEST(Regression, WhatItLeaptOverReplacesTheLiesThatWerePassedOn) {
  Solo relay(Solo::settings_of(NodeId(13)));
  const EntryPtr first = relay.seal(nullptr, 8);
  const EntryPtr second = relay.seal(first, 8);
  for (const EntryPtr& entry : {first, second}) {
    for (Port port; port.value < 6; ++port) relay.hear_copy(port, *entry);
    relay.turn();
  }
  relay.start();  // so that a checkpoint follows them
  for (const EntryPtr& entry : {first, second}) rot_entry(relay.disk, entry->bytes());
  relay.start();
  for (Port port; port.value < 6; ++port) {
    relay.reconnect(port);
    relay.hear(port, Window{kSource, Index(1), kMaxLaneBytes});
    relay.hear_copy(port, *relay.seal(nullptr, 9 + port.value));
    relay.hear(port, RangeAdvert{kSource, Index(2), Index(2)});
  }
  for (int turns = 0; turns < 5; ++turns) relay.turn(300ms);
  ASSERT_EQ(relay.log->next(kSource), Index(2));
  for (Port port; port.value < 6; ++port) relay.hear_copy(port, *second);
  relay.turn();
  relay.outbox = {};

  Bytes entries;
  Writer{entries}(first->bytes());
  relay.hear(Port(0), BackfillReply{kSource, Index(1), entries});
  relay.turn();
  const auto is_true = [&](const Bytes& bytes) {
    const Frame frame = *decode_frame(bytes);
    const Copy* copy = std::get_if<Copy>(&frame);
    return copy && copy->digest == first->digest();
  };
  for (Port port; port.value < 6; ++port) {
    EXPECT_TRUE(std::ranges::any_of(relay.outbox[port.value], is_true));
  }
}

// No certificate may exist for that entry, until this neighbour has vouched for it.
TEST(Regression, ANeighbourVouchesForTheFirstEntryAfterASkip) {
  Settings settings = Solo::settings_of(NodeId(1));
  settings.skip_gaps = true;
  Solo neighbour(settings);
  for (Port port; port.value < 6; ++port) {
    neighbour.reconnect(port);
    neighbour.hear(port, RangeAdvert{kSource, Index(2), Index(2)});
  }
  for (int turns = 0; turns < 5; ++turns) neighbour.turn(300ms);
  ASSERT_EQ(neighbour.log->next(kSource), Index(2));

  const Port controller = *settings.port_to(kController);
  neighbour.hear(controller, Lead{Incarnation(1), Index(2)});
  neighbour.hear(controller, Accept{neighbour.seal(neighbour.seal(nullptr, 8), 8)->bytes()});
  neighbour.turn();
  EXPECT_TRUE(std::ranges::any_of(neighbour.outbox[controller.value], is_frame<Accepted>));
}

TEST(Regression, AfterASkipAllParentsHearAtOnce) {
  Settings settings = Solo::settings_of(NodeId(1));
  settings.skip_gaps = true;
  Solo neighbour(settings);
  for (Port port; port.value < 6; ++port) {
    neighbour.reconnect(port);
    neighbour.hear(port, RangeAdvert{kSource, Index(5), Index(6)});
  }
  neighbour.turn();
  neighbour.turn(900ms);  // a tick, so that the skip falls between two
  neighbour.outbox = {};
  neighbour.turn(100ms);
  ASSERT_EQ(neighbour.log->next(kSource), Index(5));

  for (Port port; port.value < 6; ++port) {
    ChildProgress child;  // as the parent keeps it
    child.move_window({kSource, Index(1), 1000});
    for (Index index(1); index <= Index(6); ++index) child.sent(index, 10);
    ASSERT_FALSE(neighbour.outbox[port.value].empty());
    for (const Bytes& frame : neighbour.outbox[port.value]) {
      child.move_window(std::get<Window>(*decode_frame(frame)));
    }
    EXPECT_TRUE(child.is_open());
    EXPECT_EQ(child.cursor(), Index(7));
    EXPECT_EQ(child.next(), Index(5));
  }
}

TEST(Regression, RetentionOvertakesAHole) {
  World world(torus("3x3x3"));
  ASSERT_TRUE(world.settle(kCatchUpBound));
  publish(world, 3);
  const NodeId victim(1);
  Machine& machine = world.machine(victim);
  machine.kill();
  rot(world, victim, Index(1));

  // Nobody hears it ask for the entry, and meanwhile the stream fills its segments.
  machine.intercept({.on_send = [](Port, const Frame& frame) {
    return !std::holds_alternative<BackfillRequest>(frame);
  }});
  machine.set_log_limits({.segment_bytes = 4 * kBlockBytes, .retain_bytes = 32 * kBlockBytes});
  machine.start();
  world.run_for(10ms);
  ASSERT_FALSE(machine.store().holes(kSource).empty());
  publish(world, 40);
  ASSERT_TRUE(machine.store().holes(kSource).empty());
  expect_all_to_reach(world, Seq(43));
}

TEST(Regression, ANeighbourThatAlonePromisedAHigherIncarnationStillHelps) {
  World world(torus("3x3x3"));
  ASSERT_TRUE(world.settle(kCatchUpBound));
  Machine& controller = world.machine(kController);
  for (Port port : world.ports()) world.network().set_cut(kController, port, port != Port(0));
  for (int starts = 0; starts < 20; ++starts) {
    controller.kill();
    controller.start();
    world.run_for(10ms);
  }
  controller.kill();
  for (Port port : world.ports()) world.network().set_cut(kController, port, port == Port(0));
  controller.damage_disk().wipe();
  controller.start();
  world.run_for(1s);

  // Without these two, the majority takes the neighbour that promised.
  for (Port port : world.ports()) world.network().set_cut(kController, port, port >= Port(4));
  publish(world, 2);
  EXPECT_EQ(world.ledger().acknowledgements(), 2u);
  expect_all_to_reach(world, Seq(2));
}

// As above, but the dead starts reach enough neighbours to ask one of them for its promise.
TEST(Regression, ABidThatAMajorityNotedOutlastsAPowerCut) {
  World world(torus("3x3x3"));
  ASSERT_TRUE(world.settle(kCatchUpBound));
  Machine& controller = world.machine(kController);
  const std::vector<NodeId> neighbours = world.neighbours(kController);
  const auto promised = [&] {
    return world.machine(neighbours[0]).store().acceptor_state(kSource).promised;
  };
  for (Port port : world.ports()) world.network().set_cut(kController, port, port != Port(0));
  for (int starts = 0; starts < 20; ++starts) {
    controller.kill();
    controller.start();
    world.run_for(10ms);
  }
  for (Port port : world.ports()) world.network().set_cut(kController, port, port >= Port(4));
  for (int steps = 0; promised() < Incarnation(20); ++steps) {
    ASSERT_LT(steps, 10'000);
    world.run_for(10us);
  }
  controller.kill();
  for (size_t i = 1; i < 6; ++i) world.machine(neighbours[i]).lose_power();
  world.run_for(10ms);

  controller.damage_disk().wipe();
  world.repair();
  world.network().set_cut(kController, Port(0), true);
  world.run_for(2s);
  for (Port port : world.ports()) world.network().set_cut(kController, port, port >= Port(4));
  publish(world, 2);
  EXPECT_EQ(world.ledger().acknowledgements(), 2u);
  expect_all_to_reach(world, Seq(2));
}

TEST(Regression, BlankDisksDoNotTellEachOtherThatTheStreamIsEmpty) {
  World world(torus("3x3x3"));
  ASSERT_TRUE(world.settle(kCatchUpBound));
  publish(world, 1);
  for (NodeId node : world.nodes()) {
    world.machine(node).kill();
    if (node != NodeId(13)) world.machine(node).damage_disk().wipe();
  }
  world.repair();
  world.run_for(3s);
  EXPECT_EQ(world.machine(NodeId(26)).status().state, State::kCatchingUp);
}

}  // namespace
}  // namespace toruscast::lab::regression_test
