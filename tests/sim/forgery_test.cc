// The two locks, each on its own: the majority, and the controller's signature.
#include <gmock/gmock.h>

#include "lab/sim/campaigns.h"

namespace toruscast::lab::forgery_test {
namespace {

using testing::HasSubstr;

constexpr Source kSource{0};
constexpr NodeId kVictim{42};  // (2, 2, 2), as far from the source as can be

class Forgery : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(world.settle(kCatchUpBound)); }

  void surround(NodeId victim, size_t liars, StolenKeys keys) {
    gang = world.neighbours(victim);
    gang.resize(liars);
    for (NodeId liar : gang) world.machine(liar).set_plan({{.stolen_keys = keys}});
  }

  void publish(int messages) {
    for (; messages > 0; --messages) {
      world.publish(kSource);
      world.run_for(20ms);
    }
  }

  void expect_recovery(Seq last) {
    world.repair();
    EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
    EXPECT_EQ(world.machine(kVictim).delivered(kSource), last);
    EXPECT_EQ(world.violation(), "");
  }

  World world{{.shape = *Shape::parse("4x4x4"), .controllers = {NodeId(0)}}};
  std::vector<NodeId> gang;
};

TEST_F(Forgery, TwoLiarsWithTheKeyStallNothing) {
  surround(kVictim, 2, world.signing_keys());
  publish(8);
  EXPECT_EQ(world.ledger().last_seq(kSource), Seq(8));
  EXPECT_THAT(world.behind(kSource), testing::IsEmpty());
  EXPECT_EQ(world.violation(), "");

  const Status status = world.machine(kVictim).status();
  EXPECT_GT(status.ports[0].bad_copies + status.ports[1].bad_copies, 0u);
}

TEST_F(Forgery, TwoLiarsWithTheKeyBesideTheSourceStallNothing) {
  surround(NodeId(0), 2, world.signing_keys());
  publish(8);
  EXPECT_EQ(world.ledger().last_seq(kSource), Seq(8));
  EXPECT_THAT(world.behind(kSource), testing::IsEmpty());
  EXPECT_EQ(world.violation(), "");
}

TEST_F(Forgery, ThreeLiarsWithTheKeyStallTheirVictimWhichSaysWhy) {
  surround(kVictim, 3, world.signing_keys());
  publish(8);
  EXPECT_EQ(world.machine(kVictim).delivered(kSource), Seq(0));

  const auto waiting = world.machine(kVictim).status().sources[0].waiting_for;
  ASSERT_TRUE(waiting);
  EXPECT_EQ(waiting->first_seq, Seq(1));
  EXPECT_GT(waiting->age, 100ms);
  const Digest truth = world.ledger().entry(kSource, waiting->index)->digest();
  EXPECT_EQ(std::ranges::count(waiting->votes, truth), 3);
  EXPECT_EQ(std::ranges::count(waiting->votes, std::optional<Digest>()), 0);
  expect_recovery(Seq(8));
}

// No promise covers this. It shows that the liars of the other tests lack only a fourth.
TEST_F(Forgery, FourLiarsWithTheKeyDoGetAForgeryDelivered) {
  surround(kVictim, 4, world.signing_keys());
  publish(1);
  EXPECT_THAT(world.violation(), HasSubstr("two contents"));
}

TEST_F(Forgery, SixLiarsWithoutTheKeyRaiseAnAlarmAndNothingElse) {
  surround(kVictim, 6, {});
  publish(8);
  EXPECT_EQ(world.machine(kVictim).delivered(kSource), Seq(0));
  EXPECT_THAT(world.machine(kVictim).status().sources[0].alarm, HasSubstr("signature"));
  expect_recovery(Seq(8));
}

// The liars vote for the true entry and spoil their shards of it, so no forgery has a majority.
class SpoiledShards : public Forgery {
 protected:
  void spoil(size_t liars) {
    for (Port port; port.value < liars; ++port) {
      Machine& liar = world.machine(world.shape().neighbour(kVictim, port));
      liar.intercept({.on_send = [&liar](Port to, const Frame& frame) {
        if (!std::holds_alternative<Copy>(frame)) return true;
        Copy copy = std::get<Copy>(frame);
        Bytes shard(copy.shard.begin(), copy.shard.end());
        if (!shard.empty()) shard[0] ^= 1;
        copy.shard = shard;
        liar.inject(to, copy);
        return false;
      }});
    }
  }

  std::string alarm() { return world.machine(kVictim).status().sources[0].alarm; }
};

TEST_F(SpoiledShards, FromThreeTreesRaiseAnAlarm) {
  spoil(3);
  publish(2);
  EXPECT_EQ(world.machine(kVictim).delivered(kSource), Seq(2));  // It has pulled the entries.
  EXPECT_THAT(alarm(), HasSubstr("false shards"));
  EXPECT_EQ(world.violation(), "");
}

// The victim must pull just the same, but a silent tree is no proof of a lie.
TEST_F(SpoiledShards, FromTwoTreesRaiseNoneEvenBesideASilentOne) {
  spoil(2);
  world.network().set_cut(kVictim, Port(2), true);
  publish(2);
  EXPECT_EQ(world.machine(kVictim).delivered(kSource), Seq(2));
  EXPECT_EQ(alarm(), "");
  EXPECT_EQ(world.violation(), "");
}

TEST_F(Forgery, WithoutTheKeyEveryOtherNodeMayLie) {
  for (NodeId node : world.nodes()) {
    if (node != kVictim && node != NodeId(0)) world.machine(node).set_plan({Act{}});
  }
  publish(8);
  expect_recovery(Seq(8));
}

TEST_F(Forgery, TwoSprayersWithTheKeyEvictNothing) {
  for (Port port : {Port(0), Port(1)}) {
    world.machine(world.shape().neighbour(kVictim, port))
        .set_plan({{.kind = Act::kSpray, .per_s = 100'000, .stolen_keys = world.signing_keys()}});
  }
  publish(8);
  EXPECT_EQ(world.ledger().last_seq(kSource), Seq(8));
  EXPECT_THAT(world.behind(kSource), testing::IsEmpty());

  const Status status = world.machine(kVictim).status();
  EXPECT_GT(status.ports[0].bad_frames, 100u);
  EXPECT_GT(status.sources[0].undecided, 100u);
  EXPECT_LE(status.tally_bytes, 2 * kMaxLaneBytes);
  expect_recovery(Seq(8));
}

}  // namespace
}  // namespace toruscast::lab::forgery_test
