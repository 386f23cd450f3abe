// A controller recovers although retention has taken every entry before those that are undecided.
// It then holds no decided entry for its neighbours' chains to follow.
#include <gmock/gmock.h>

#include <set>

#include "lab/sim/campaigns.h"
#include "tests/sim/solo.h"

namespace toruscast::lab::recovery_after_gap_test {
namespace {

constexpr Source kSource{0};

// On a ring both neighbours must vote for an entry, and they have no detour on which to exchange
// certificates. One of them decides the last entry and trims all before it. The other has only
// staged that entry, and loses its certificate in a restart. So no majority can bring the entry to
// the controller, and only the controller can bring the missing vote about.
TEST(RecoveryAfterAGap, AdoptsAnEntryThatOneNeighbourHasDecidedAndTheOtherHasOnlyStaged) {
  constexpr Source kBusySource{2};
  World world(
      {.shape = *Shape::parse("4"),
       .controllers = {NodeId(kSource.value), NodeId(kBusySource.value)},
       .machine = {.log = {.segment_bytes = 4 * kBlockBytes, .retain_bytes = 16 * kBlockBytes}}});
  for (int i = 0; i < 3; ++i) {
    world.publish(kSource, 64, /*with_publish_id=*/false);
    ASSERT_TRUE(world.settle(kCatchUpBound));
  }
  Machine& controller = world.controller(kSource);
  Machine& ahead = world.machine(NodeId(1));
  Machine& behind = world.machine(NodeId(3));

  behind.intercept({.on_receive = [](Port, const Frame& frame) {
    const Copy* copy = std::get_if<Copy>(&frame);
    return !copy || copy->source != kSource;
  }});
  world.publish(kSource, 64, /*with_publish_id=*/false);
  for (int i = 0; i < 50; ++i) {
    world.run_for(10ms);
    world.publish(kBusySource, 2 * KiB, /*with_publish_id=*/false);
  }
  world.run_for(1s);
  const Index last = world.ledger().last_entry(kSource)->index();
  ASSERT_EQ(ahead.store().floor(kSource), last);
  ASSERT_EQ(behind.store().next(kSource), last);

  controller.kill();
  controller.damage_disk().wipe();
  controller.settings().skip_gaps = true;  // for the busy source
  behind.kill();
  world.repair();
  EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
  world.publish(kSource);
  EXPECT_TRUE(world.settle(kDeliveryBound));
  EXPECT_EQ(behind.delivered(kSource), Seq(5));
  EXPECT_EQ(world.violation(), "");
}

// The controller has skipped to entry 3. Two liars offer an entry 3 of an incarnation that has
// lost, while the honest neighbours' chains end at entry 2, in a later incarnation.
TEST(RecoveryAfterAGap, AdoptsNoChainThatATipInsideTheGapOutranks) {
  Settings settings = Solo::settings_of(NodeId(kSource.value));
  settings.first_incarnation = Incarnation(9);
  Solo controller(settings);
  const auto seal = [&](const EntryPtr& previous, Incarnation incarnation) {
    return Entry::seal(header_after(kSource, previous.get(), incarnation), {}, settings.cluster,
                       *controller.signer);
  };
  const EntryPtr first = seal(nullptr, Incarnation(1));
  const EntryPtr abandoned = seal(seal(first, Incarnation(1)), Incarnation(1));
  const EntryPtr committed = seal(first, Incarnation(2));
  controller.log->skip_to(kSource, Index(3));
  controller.turn();
  controller.start();

  const auto leads_after = [&](const EntryPtr& honest_tip) {
    const AcceptorState asked = controller.log->acceptor_state(kSource);
    for (Port port; port.value < 6; ++port) {
      controller.reconnect(port);
      controller.hear(port, Noted{asked.promised});
    }
    controller.turn();
    for (Port port; port.value < 6; ++port) {
      const EntryPtr& tip = port < Port(2) ? abandoned : honest_tip;
      controller.hear(port, Promise{asked.nonce, asked.promised, true, false, tip->bytes()});
    }
    for (int turns = 0; turns < 5; ++turns) controller.turn(200ms);
    return std::ranges::any_of(controller.outbox[0], is_frame<Lead>);
  };
  EXPECT_FALSE(leads_after(committed));
  EXPECT_TRUE(leads_after(seal(committed, Incarnation(2))));
}

// A liar promises, and names a tip inside the gap that outranks the true chain, so that its answer
// never counts. One honest neighbour refuses the first three bids.
TEST(RecoveryAfterAGap, ATipInsideTheGapDoesNotEndTheBidding) {
  Settings settings = Solo::settings_of(NodeId(kSource.value));
  settings.first_incarnation = Incarnation(9);
  Solo controller(settings);
  const auto seal = [&](const EntryPtr& previous, Incarnation incarnation) {
    return Entry::seal(header_after(kSource, previous.get(), incarnation), {}, settings.cluster,
                       *controller.signer);
  };
  const EntryPtr first = seal(nullptr, Incarnation(1));
  const EntryPtr true_tip = seal(seal(first, Incarnation(1)), Incarnation(1));
  const EntryPtr false_tip = seal(first, Incarnation(2));
  controller.log->skip_to(kSource, Index(3));
  controller.turn();
  controller.start();
  for (Port port; port.value < 6; ++port) controller.reconnect(port);

  std::set<Incarnation> bids;
  for (int look = 0; look < 100; ++look, controller.turn(200ms)) {
    const AcceptorState asked = controller.log->acceptor_state(kSource);
    if (!bids.insert(asked.promised).second) continue;
    for (Port port; port.value < 6; ++port) controller.hear(port, Noted{asked.promised});
    controller.turn();
    for (Port port; port.value < 6; ++port) {
      const bool granted = port != Port(1) || bids.size() > 3;
      const EntryPtr& tip = port == Port(0) ? false_tip : true_tip;
      controller.hear(port, Promise{asked.nonce, asked.promised, granted, false, tip->bytes()});
    }
  }
  EXPECT_TRUE(std::ranges::any_of(controller.outbox[2], is_frame<Lead>));
}

// The setting stays in the config long after a renumbering, and must not bring the wait back.
TEST(RecoveryAfterAGap, TakesResumeAfterAsReachedIfTheGapEndsPastIt) {
  const auto leads = [](Seq resume_after) {
    Solo controller(Solo::settings_of(NodeId(kSource.value)));
    controller.settings.first_incarnation = Incarnation(9);
    controller.settings.controllers[0].resume_after = resume_after;
    const EntryPtr third = controller.seal(controller.seal(controller.seal(nullptr, 1), 1), 1);
    controller.log->skip_to(kSource, third->index());
    controller.turn();
    controller.start();

    const AcceptorState asked = controller.log->acceptor_state(kSource);
    for (Port port; port.value < 6; ++port) controller.reconnect(port);
    for (const Frame& answer :
         {Frame(Noted{asked.promised}),
          Frame(Promise{asked.nonce, asked.promised, true, false, third->bytes()})}) {
      for (Port port; port.value < 6; ++port) controller.hear(port, answer);
      controller.turn();
    }
    controller.turn(1s);
    return std::ranges::any_of(controller.outbox[0], is_frame<Lead>);
  };
  EXPECT_TRUE(leads(Seq()));
  EXPECT_TRUE(leads(Seq(2)));
  EXPECT_FALSE(leads(Seq(3)));
}

}  // namespace
}  // namespace toruscast::lab::recovery_after_gap_test
