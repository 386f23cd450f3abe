// What the thief of an acceptor's node key leaves on that acceptor's disk. The keys of statements
// are pairwise, so the thief can forge every peer's Poll to it.
#include <gtest/gtest.h>

#include "tests/sim/scripted_world.h"
#include "tests/sim/solo.h"

namespace toruscast::lab {
namespace {

bool stages_for_an_honest_controller(Solo& acceptor) {
  const Port controller = *acceptor.settings.port_to(NodeId(0));
  const Header header = header_after(Solo::kSource, nullptr, Incarnation(1));
  const EntryPtr entry = Entry::seal(header, {}, acceptor.settings.cluster, *acceptor.signer);
  acceptor.reconnect(controller);
  acceptor.hear(controller, Lead{Incarnation(1)});
  acceptor.hear(controller, Accept{entry->bytes()});
  for (int turn = 0; turn < 4; ++turn) acceptor.turn();
  return !acceptor.log->staged(Solo::kSource).empty();
}

// See journal/bugs/promise-outlasts-a-stolen-key.md.
TEST(PlantedPromise, IsDroppedUnderTheNewKey) {
  Solo acceptor(Solo::settings_of(NodeId(1)));
  acceptor.peers_promised = Incarnation(first_incarnation_of(Generation(1)).value - 1);
  acceptor.start();

  acceptor.peers_promised = {};
  ++acceptor.settings.node_key_tag;
  acceptor.start();
  EXPECT_FALSE(stages_for_an_honest_controller(acceptor));  // the peers have yet to confirm
  acceptor.catch_up(/*number=*/1000);
  EXPECT_TRUE(stages_for_an_honest_controller(acceptor));
}

// The promise comes here by a Lead that no run of the controller has made.
class UnfoundedPromise : public ScriptedWorld {
 protected:
  UnfoundedPromise() : ScriptedWorld("3x3x3") {}

  void plant_at(uint8_t port) {
    world.network().reset(kController, Port(port));
    controller().intercept(
        {.on_send = [](Port, const Frame& frame) { return !std::holds_alternative<Lead>(frame); }});
    world.run_for(100ms);
    controller().inject(Port(port), Lead{kPlanted});
    world.run_for(100ms);
    controller().intercept({});
    ASSERT_TRUE(has_it(port));
  }

  void restart(uint8_t port) {
    acceptor(port).kill();
    acceptor(port).start();
    world.run_for(3s);
  }

  bool has_it(uint8_t port) {
    return acceptor(port).store().acceptor_state(kSource).promised == kPlanted;
  }

  static constexpr Incarnation kPlanted{first_incarnation_of(Generation(1)).value - 1};
};

TEST_F(UnfoundedPromise, IsDroppedWithItsAlarmOnlyOnceEveryPeerDeniesIt) {
  plant_at(0);
  acceptor(5).kill();
  restart(0);
  EXPECT_TRUE(has_it(0));
  EXPECT_NE(acceptor(0).status().sources[0].alarm, "");

  acceptor(5).start();
  world.run_for(3s);
  EXPECT_EQ(acceptor(0).status().sources[0].alarm, "");
  for (uint8_t port : {2, 4}) acceptor(port).kill();
  publish(1);
  world.run_for(3s);
  EXPECT_THAT(nodes_not_at(Seq(2)), testing::IsEmpty());
}

TEST_F(UnfoundedPromise, IsKeptIfOnePeerHasItToo) {
  for (uint8_t port : {0, 2}) plant_at(port);
  restart(0);
  EXPECT_TRUE(has_it(0));
}

TEST_F(UnfoundedPromise, IsKeptByTheRunThatHasFollowedItsLeader) {
  plant_at(0);
  world.network().reset(kController, Port(0));
  world.run_for(3s);
  EXPECT_TRUE(has_it(0));
}

}  // namespace
}  // namespace toruscast::lab
