#include <gmock/gmock.h>

#include <random>

#include "tests/rollcall/hall.h"

namespace toruscast::rollcall {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Bytes encoded(const Frame& frame) {
  Bytes bytes;
  encode_frame(frame, bytes);
  return bytes;
}

TEST(RollCall, CostsNothingUntilItIsCalledAndFallsQuietAfter) {
  Hall hall("3x3x3");
  for (uint32_t id = 0; id < 27; ++id) EXPECT_EQ(hall[id].clerk.step(hall.now), Time::max());
  EXPECT_EQ(hall.frames, 0u);
  hall.call_roll();
  hall.run_until_quiet();
  EXPECT_EQ(hall.frames, 26u * 6 * 2);  // a call and an answer, on each edge of each tree
}

TEST(RollCall, PlacesEveryReportOnEveryKindOfShape) {
  for (const char* sides : {"1", "2", "7", "2x2", "5x3", "2x3x4", "6x5x7", "3x2x3x3"}) {
    Hall hall(sides);
    for (uint32_t id = 0; id < hall.shape.nodes(); ++id) hall[id].report.delivered = Seq(100 + id);
    const std::vector<Report> survey = hall[0].clerk.survey(hall.call_roll());
    for (uint32_t id = 0; id < hall.shape.nodes(); ++id) {
      ASSERT_EQ(survey[id].delivered, Seq(100 + id)) << sides;
      ASSERT_GE(survey[id].answered, hall.shape.links()) << sides;
    }
  }
}

TEST(RollCall, NoTwoLiarsCanVouchForANodeOrHideOne) {
  for (uint32_t first = 1; first < 48; ++first) {
    for (uint32_t second = 1; second < first; ++second) {
      Hall hall("4x4x3");
      hall[first].lies = hall[second].lies = true;
      std::set<uint32_t> behind;
      for (uint32_t id = 1 + (first + second) % 2; id < 48; id += 2) {
        hall[id].report.delivered = Seq(9);
        if (!hall[id].lies) behind.insert(id);
      }
      const Round round = hall.call_roll();
      std::set<uint32_t> lacking = hall.lacking(10, round);
      std::erase_if(lacking, [&](uint32_t id) { return hall[id].lies; });
      ASSERT_EQ(lacking, behind) << first << " and " << second;

      const std::vector<Report> survey = hall[0].clerk.survey(round);
      for (uint32_t id = 0; id < 48; ++id) {
        const Report& is = survey[id];
        ASSERT_TRUE(hall[id].lies ||
                    !(is.state | is.stuck_s | is.troubles | is.links_down | is.forged));
      }
    }
  }
}

// The independent check met this case, with every node moved by (1, 0, 4). The liars lie on three
// different paths of the paused node, and each of them fills its empty place.
TEST(RollCall, ThreeLiarsCannotVouchForAPausedNode) {
  Hall hall("6x6x6");
  hall[181].lies = hall[187].lies = hall[211].lies = true;
  hall[145].is_paused = true;
  const Round round = hall.call_roll();
  ASSERT_EQ(hall[0].clerk.survey(round)[145].answered, 3);
  EXPECT_TRUE(hall.lacking(10, round).contains(145));
}

TEST(RollCall, NoThreeLiarsCanVouchForANode) {
  for (uint32_t first = 1; first < 27; ++first) {
    for (uint32_t second = 1; second < first; ++second) {
      for (uint32_t third = 1; third < second; ++third) {
        Hall hall("3x3x3");
        hall[first].lies = hall[second].lies = hall[third].lies = true;
        for (uint32_t id = 1; id < 27; ++id) hall[id].report.delivered = Seq(9);
        ASSERT_EQ(hall.lacking(10, hall.call_roll()).size(), 26u)
            << first << ", " << second << " and " << third;
      }
    }
  }
}

TEST(RollCall, FourLiarsCan) {
  Hall hall("3x3x3");
  hall[12].lies = hall[10].lies = hall[4].lies = hall[14].lies = true;
  hall[13].report.delivered = Seq(9);
  EXPECT_FALSE(hall.lacking(10, hall.call_roll()).contains(13));
}

TEST(RollCall, ANodeDoesNotHoldWhatItSkipped) {
  Hall hall("3x3");
  hall[5].report.held = 2;
  const Round round = hall.call_roll();
  EXPECT_THAT(hall.lacking(8, round), ElementsAre(5));
  EXPECT_THAT(hall.lacking(9, round), IsEmpty());
}

TEST(RollCall, DoesNotTakeAnOldReportForANewOne) {
  Hall hall("3x3x3");
  EXPECT_THAT(hall.lacking(10, hall.call_roll()), IsEmpty());
  hall[13].is_paused = true;
  EXPECT_THAT(hall.lacking(10, hall.call_roll()), ElementsAre(13));
  hall[13].is_paused = false;
  EXPECT_THAT(hall.lacking(10, hall.call_roll()), IsEmpty());
}

TEST(RollCall, DoesNotWaitForLinksThatAreDownAndUsesThemOnceTheyAreBack) {
  Hall hall("3x3x3");
  const auto tell_neighbours = [&](auto news) {
    for (Port port; port.value < 6; ++port) {
      (hall[hall.shape.neighbour(NodeId(13), port).value].clerk.*news)(hall.shape.opposite(port));
    }
  };
  tell_neighbours(&Clerk::link_down);
  EXPECT_THAT(hall.lacking(10, hall.call_roll()), ElementsAre(13));
  EXPECT_LT(hall.now - Time(), 10ms);
  tell_neighbours(&Clerk::link_up);
  EXPECT_THAT(hall.lacking(10, hall.call_roll()), IsEmpty());
}

TEST(RollCall, GetsThereInTheEndOverLinksFarSlowerThanItsPatience) {
  Hall hall("6x6x6");
  hall.latency = 100ms;
  const Round first = hall.call_roll();
  EXPECT_EQ(hall.lacking(10, first).size(), 215u);
  while (!hall.lacking(10, first).empty()) {
    ASSERT_LT(hall.now - Time(), 10s);
    hall.call_roll();
  }
}

TEST(RollCall, SendsNothingOnAFullLinkAndAnswersWhenItHasDrained) {
  Hall hall("2");
  hall[1].is_full = true;
  const Round round = hall.call_roll();
  EXPECT_EQ(hall.frames, 1u);
  hall[1].is_full = false;
  hall.post(hall.now, NodeId(1));
  hall.call_roll();
  EXPECT_THAT(hall.lacking(10, round), IsEmpty());
}

TEST(RollCall, ANodeThatHasBeenSlowMakesUpForAFewRounds) {
  Hall hall("2");
  const Port from_controller = hall.shape.opposite(Port(0));
  for (uint32_t call = 0; call < 10; ++call) {
    hall[1].clerk.receive(from_controller, encoded(RollCall{Source(0), call}));
    hall[1].clerk.step(hall.now + call * 1ms);
  }
  EXPECT_EQ(hall.frames, 4u);
}

TEST(RollCall, AFloodOfCallsIsThinnedAtTheFirstHonestNode) {
  Hall hall("4x4x4");
  const Port from_controller = hall.shape.opposite(Port(0));
  for (uint32_t call = 0; call < 100'000; ++call) {
    hall.post(hall.now + call * 10us, NodeId(1), from_controller,
              encoded(RollCall{Source(0), call}));
  }
  hall.run_until_quiet();
  EXPECT_LE(hall.frames, 26u * 63 * 2);  // a second's rounds, in one tree
}

TEST(RollCall, AChildCannotSpeakOutsideItsSubtree) {
  Hall hall("7");  // going round by +x, node 5 has only node 6 below it
  hall.call_roll();
  const Bytes one(Report::kBytes, 1), two(2 * Report::kBytes, 1), torn(5, 1);
  const auto is_refused = [&](uint32_t first, const Bytes& reports) {
    return !hall[5].clerk.receive(Port(0), encoded(RollAnswer{Source(0), 0, first, reports}));
  };
  EXPECT_FALSE(is_refused(0, one));
  EXPECT_TRUE(is_refused(1, one));
  EXPECT_TRUE(is_refused(UINT32_MAX, one));
  EXPECT_TRUE(is_refused(0, two));
  EXPECT_TRUE(is_refused(0, torn));
}

TEST(RollCall, RandomFramesFromTwoNodesChangeNoAnswer) {
  Hall hall("3x3x3");
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    for (int frame = 0; frame < 50; ++frame) {
      const NodeId from(frame % 2 ? 1 : 13);
      const Port port(random() % 6);
      Bytes noise(Report::kBytes * (random() % 4));
      for (uint8_t& byte : noise) byte = random();
      const auto small = [&](uint32_t bound) -> uint32_t { return random() % bound; };
      hall.post(hall.now + small(50) * 1ms, hall.shape.neighbour(from, port),
                hall.shape.opposite(port),
                encoded(small(2) ? Frame(RollCall{Source(small(2)), small(200)})
                                 : RollAnswer{Source(small(2)), small(200), small(9), noise}));
    }
    const Round since = hall.call_roll();
    for (const uint32_t id : hall.lacking(10, since)) ASSERT_TRUE(id == 1 || id == 13) << id;
    ASSERT_GE(hall.lacking(11, since).size(), 25u);
  }
}

TEST(RollCall, TakesOneRoundAtFullSize) {
  Hall hall("16x16x16");
  EXPECT_THAT(hall.lacking(10, hall.call_roll()), IsEmpty());
  fmt::print("simulated: {} frames, {} bytes, {} ms\n", hall.frames, hall.bytes,
             (hall.now - Time()) / 1ms);

  hall[1].lies = true;
  hall[16].is_paused = true;
  hall[2].report.delivered = hall[2184].report.delivered = Seq(9);
  hall.run_until_quiet();
  const Time start = hall.now;
  EXPECT_THAT(hall.lacking(10, hall.call_roll()), ElementsAre(2, 16, 2184));
  fmt::print("with a liar and a paused node: {} ms\n", (hall.now - start) / 1ms);
}

}  // namespace
}  // namespace toruscast::rollcall
