// What the round between a controller and its neighbours sends, and what it waits for.
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

class CommitRound : public ScriptedWorld {
 protected:
  CommitRound() : ScriptedWorld("3x3x3") {}

  void publish_one_by_one(int count) {
    for (; count > 0; --count, world.run_for(20ms)) world.publish(kSource, 64, false);
  }
};

TEST_F(CommitRound, SendsEachAcceptorOneCertificateForAnEntry) {
  world.run_for(11s);  // Certificates may have failed while the nodes started.
  world.network().reset_counts();
  publish_one_by_one(10);
  EXPECT_THAT(nodes_not_at(Seq(11)), IsEmpty());
  EXPECT_EQ(world.network().sent<Certificate>(), 6 * 10u);
}

TEST_F(CommitRound, GoesOnBesideTwoLiarsWhoseFalseProofsAlwaysComeFirst) {
  world.run_for(11s);
  for (const uint8_t liar : {0, 2}) {
    acceptor(liar).intercept({.on_send = [this, liar](Port to, const Frame& frame) {
      const auto* accepted = std::get_if<Accepted>(&frame);
      if (accepted)
        acceptor(liar).inject(
            to, Accepted{accepted->index, accepted->digest, Bytes(accepted->proof.size())});
      return accepted == nullptr;
    }});
  }
  for (const uint8_t honest : {1, 3, 4, 5})
    world.network().set_extra_delay(kController, Port(honest), 1ms);
  for (uint64_t seq = 2; seq < 12; ++seq) {
    publish_one_by_one(1);
    EXPECT_THAT(nodes_not_at(Seq(seq)), IsEmpty());
  }
}

TEST_F(CommitRound, DeliversAtTheControllerBeforeTheNotesAreSyncedAndAcknowledgesAfter) {
  std::array<Progress, 6> last;
  for (uint8_t port = 0; port < 3; ++port) {
    acceptor(port).intercept({.on_send = [&, port](Port to, const Frame& frame) {
      if (!std::holds_alternative<Progress>(frame)) return true;
      Progress progress = last[port] = std::get<Progress>(frame);
      progress.unsynced = 1;
      progress.delivered = progress.committed - 1;
      acceptor(port).inject(to, progress);
      return false;
    }});
  }
  publish_one_by_one(1);
  world.run_for(500ms);
  EXPECT_EQ(controller().delivered(kSource), Seq(2));
  EXPECT_EQ(world.ledger().acknowledgements(), 1u);

  acceptor(0).inject(world.shape().opposite(Port(0)), last[0]);
  world.run_for(20ms);
  EXPECT_EQ(world.ledger().acknowledgements(), 2u);
  for (uint8_t port = 0; port < 3; ++port) acceptor(port).intercept({});
}

}  // namespace
}  // namespace toruscast::lab
