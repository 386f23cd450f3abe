#include "replica/pacer.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

const Shape kShape = *Shape::parse("16x16x16");

Pacer make_pacer(std::optional<Duration> pace = {}) { return {kShape, NodeId(0), pace}; }

WallTime wall_at(Time now) { return WallTime(now.time_since_epoch() + 500'000h + 77us); }

// The mean time between the turns of a node that always has frames and entries, once its savings
// are gone. Each turn first waits `core_wait` for a core.
Duration busy_interval(auto&& pacer, Duration turn_cost, Duration core_wait = {}) {
  Time now = std::max(pacer.next(), Time(1h));
  Time halfway;
  CoreWaits waits;
  for (int turn = 1; turn <= 2000; ++turn) {
    pacer.note_entry();
    pacer.begin_turn(now, wall_at(now), turn);
    if (turn == 1000) halfway = pacer.next();
    if (pacer.wants_core_waits(now)) pacer.note_core_waits(std::exchange(waits, {}), now);
    now = std::max(pacer.next(), now + turn_cost) + core_wait;
    waits = {waits.count + 1, waits.time + core_wait};
  }
  return (pacer.next() - halfway) / 1000;
}

TEST(Pacer, GivesABusyNodeEightHundredTurnsASecondWhateverTheyCost) {
  EXPECT_EQ(busy_interval(make_pacer(), 100us), 1250us);
  EXPECT_EQ(busy_interval(make_pacer(), 600us), 1250us);
  EXPECT_EQ(busy_interval(make_pacer(), 600us, 300us), 1250us);
}

// The time until the next turn of a busy node that decides so many bytes in each.
Duration interval_with(size_t bytes, Pacer& pacer) {
  Time now = std::max(pacer.next(), Time(1h));
  for (uint64_t turn = 1; turn <= 20; ++turn) {
    now = std::max(pacer.next(), now);
    pacer.note_entry(bytes);
    pacer.begin_turn(now, wall_at(now), turn);
  }
  return pacer.next() - now;
}

TEST(Pacer, HalvesALongRestAfterATurnThatMayHaveFilledALink) {
  Pacer pacer = make_pacer(10ms);
  EXPECT_EQ(interval_with(512 * KiB, pacer), 5ms);
  EXPECT_EQ(interval_with(300 * KiB, pacer), 10ms);
}

TEST(Pacer, KeepsItsRestOnShortTurnsAndWhileItLacksCores) {
  Pacer pacer = make_pacer();
  EXPECT_EQ(interval_with(512 * KiB, pacer), 1250us);
  ASSERT_EQ(busy_interval(pacer, 600us, 1500us), 10ms);
  EXPECT_EQ(interval_with(512 * KiB, pacer), 10ms);
}

TEST(Pacer, ExcusesLatePacketsOnlyWhileCoresAreShort) {
  Pacer pacer = make_pacer();
  ASSERT_EQ(busy_interval(pacer, 600us, 1500us), 10ms);
  EXPECT_EQ(pacer.packet_wait(), 20ms);

  pacer.set_slow_links(true);
  busy_interval(pacer, 100us);  // The long turns linger for 10 s.
  ASSERT_EQ(busy_interval(pacer, 100us, 100us), 2500us);
  EXPECT_EQ(pacer.packet_wait(), 0s);
}

TEST(Pacer, LengthensTheTurnsOfANodeThatIsTooSlowEverToRest) {
  EXPECT_EQ(busy_interval(make_pacer(), 1500us, 1500us), 10ms);
}

TEST(Pacer, NeverMakesANodeRestThatHasACoreAndLongTurns) {
  Pacer pacer = make_pacer();
  EXPECT_EQ(busy_interval(pacer, 1500us), 1500us);
  EXPECT_TRUE(pacer.allow_interruption());
}

// Half of its time goes to waiting, as that of a busy controller beside a job does.
TEST(Pacer, IsNotShortOfCoresIfItsWaitsAreManyAndBrief) {
  Pacer pacer = make_pacer();
  for (Time now(1h); now < Time(1h + 10s); now += 50ms) pacer.note_core_waits({125, 25ms}, now);
  EXPECT_TRUE(pacer.allow_interruption());
}

TEST(Pacer, IsNotShortOfCoresIfItsWaitsAreLongAndRare) {
  Pacer pacer = make_pacer();
  for (Time now(1h); now < Time(1h + 10s); now += 50ms) pacer.note_core_waits({1, 4ms}, now);
  EXPECT_TRUE(pacer.allow_interruption());
}

TEST(Pacer, KeepsItsIntervalAfterOneLongWaitForACore) {
  Pacer pacer = make_pacer();
  busy_interval(pacer, 100us);
  const Time now = pacer.next() + 10s;
  pacer.note_core_waits({1, 10s}, now);
  for (int entry = 0; entry < 100; ++entry) pacer.note_entry();
  pacer.begin_turn(now, wall_at(now), 0);
  EXPECT_EQ(pacer.next(), now + 1250us);
}

// The longest that a frame waits between a node's turn and its neighbour's.
Duration longest_hop(const Shape& shape) {
  std::vector<Time> turns;
  for (NodeId node; node.value < shape.nodes(); ++node) {
    Pacer pacer(shape, node, 1200us);
    busy_interval(pacer, 100us + 1us * node.value, 2us * node.value);
    turns.push_back(pacer.next());
  }
  Duration longest{};
  for (NodeId node; node.value < shape.nodes(); ++node) {
    for (Port port; port.value < shape.links(); ++port) {
      const Duration lead = turns[node.value] - turns[shape.neighbour(node, port).value];
      longest = std::max<Duration>(longest, 1200us - (lead + 12s) % 1200us);
    }
  }
  return std::chrono::round<std::chrono::microseconds>(longest);
}

TEST(Pacer, PutsNeighboursAsNearlyHalfAnIntervalApartAsTheirRingAllows) {
  EXPECT_EQ(longest_hop(*Shape::parse("16x4x2")), 600us);
  EXPECT_EQ(longest_hop(*Shape::parse("5x4x4")), 720us);
  EXPECT_EQ(longest_hop(*Shape::parse("3x3x3x3")), 800us);
}

TEST(Pacer, KeepsItsPhaseWheneverAndHoweverManyFramesCome) {
  Pacer pacer = make_pacer();
  busy_interval(pacer, 100us);
  const Time slot = pacer.next();
  for (uint64_t turn = 1; turn < 1000; ++turn) {
    const Time now = pacer.next() + 7us * turn;
    for (int entry = 0; entry < 3; ++entry) pacer.note_entry();
    pacer.begin_turn(now, wall_at(now), turn * turn);
    ASSERT_GT(pacer.next(), now);
    ASSERT_EQ((pacer.next() - slot) % 1250us, 0s);
  }
}

TEST(Pacer, RestsNoLongerWhenTheWallClockIsSet) {
  for (const Duration jump : std::array<Duration, 3>{-24h - 1us, 300us, 24h}) {
    Pacer pacer = make_pacer();
    busy_interval(pacer, 100us);
    const Time now = pacer.next();
    pacer.begin_turn(now, wall_at(now) + jump, 0);
    EXPECT_GT(pacer.next(), now);
    EXPECT_LE(pacer.next(), now + 1250us);
  }
}

TEST(Pacer, RestsLongerOnAMachineThatIsShortOfCores) {
  EXPECT_EQ(busy_interval(make_pacer(), 600us, 600us), 10ms);
  EXPECT_EQ(busy_interval(make_pacer(), 600us, 1ms), 10ms);
  EXPECT_EQ(busy_interval(make_pacer(), 600us, 1500us), 10ms);
  EXPECT_EQ(busy_interval(make_pacer(), 900us, 18ms), 20ms);
}

TEST(Pacer, LetsAProposalBreakALongRestOnlyOnADeepTorus) {
  Pacer deep = make_pacer();
  ASSERT_EQ(busy_interval(deep, 600us, 1500us), 10ms);
  EXPECT_TRUE(deep.allow_interruption());

  Pacer shallow(*Shape::parse("4x4x4"), NodeId(0), {});
  ASSERT_EQ(busy_interval(shallow, 600us, 1500us), 10ms);
  EXPECT_FALSE(shallow.allow_interruption());
}

TEST(Pacer, ComesBackFromLongRestsOnceThereAreCoresAgain) {
  Pacer pacer = make_pacer();
  ASSERT_EQ(busy_interval(pacer, 600us, 18ms), 20ms);
  EXPECT_FALSE(pacer.allow_interruption());
  busy_interval(pacer, 100us);  // The long turns linger for 10 s.
  EXPECT_EQ(busy_interval(pacer, 600us, 70us), 1250us);
  EXPECT_TRUE(pacer.allow_interruption());
}

TEST(Pacer, DoesNotTakeANodeThatWaitsForACoreToBeQuiet) {
  Pacer pacer = make_pacer();
  Time now(1h);
  for (int turn = 1; turn <= 100; ++turn) {
    now += 3ms;
    for (int entry = 0; entry < 6; ++entry) pacer.note_entry();
    pacer.begin_turn(now, wall_at(now), turn);
  }
  EXPECT_GT(pacer.next(), now);
}

TEST(Pacer, TakesHalfAsManyTurnsWhileTheLinksAreSlow) {
  Pacer pacer = make_pacer();
  pacer.set_slow_links(true);
  EXPECT_EQ(busy_interval(pacer, 100us), 2500us);
  EXPECT_TRUE(pacer.allow_interruption());
  pacer.set_slow_links(false);
  EXPECT_EQ(busy_interval(pacer, 100us), 1250us);
}

TEST(Pacer, KeepsToTheSitesPaceWhileCoresSuffice) {
  for (const Duration pace : std::array<Duration, 5>{0ms, 300us, 5ms, 10ms, 100ms})
    EXPECT_EQ(busy_interval(make_pacer(pace), 100us, 100us), pace);
}

TEST(Pacer, DoublesTheSitesPaceWhenTheyDoNot) {
  EXPECT_EQ(busy_interval(make_pacer(300us), 100us, 3ms), 19200us);
  EXPECT_EQ(busy_interval(make_pacer(10ms), 100us, 1ms), 10ms);
  EXPECT_EQ(busy_interval(make_pacer(10ms), 100us, 3ms), 20ms);
  EXPECT_EQ(busy_interval(make_pacer(15ms), 100us, 3ms), 15ms);
  EXPECT_EQ(busy_interval(make_pacer(0ms), 100us, 3ms), 0ms);
}

TEST(Pacer, GathersMessagesLongerWhereTurnsAreLongUnlessEntriesAreFull) {
  Pacer pacer = make_pacer();
  busy_interval(pacer, 100us);
  EXPECT_EQ(pacer.seal_spacing(1).least, 2ms);
  pacer.set_slow_links(true);
  EXPECT_EQ(pacer.seal_spacing(1).least, 9500us);
  busy_interval(pacer, 100us, 1ms);
  EXPECT_EQ(pacer.seal_spacing(1).gathering, 200ms);
  EXPECT_EQ(pacer.seal_spacing(16).gathering, 12500us);
}

int commits_in_100_turns(Pacer pacer) {
  busy_interval(pacer, 100us);
  int commits = 0;
  for (int turn = 0; turn < 100; ++turn) {
    const Time now = pacer.next() + 70us;
    pacer.note_entry();
    pacer.begin_turn(now, wall_at(now), turn);
    if (now < pacer.next_commit()) continue;
    pacer.note_commit();
    ++commits;
  }
  return commits;
}

TEST(Pacer, LeavesOutCommitsOnADeepTorusAndWhereTurnsAreLong) {
  EXPECT_EQ(commits_in_100_turns(make_pacer()), 50);
  EXPECT_EQ(commits_in_100_turns(make_pacer(5ms)), 50);
  EXPECT_EQ(commits_in_100_turns(make_pacer(10ms)), 34);
  EXPECT_EQ(commits_in_100_turns(make_pacer(100ms)), 50);
  EXPECT_EQ(commits_in_100_turns({*Shape::parse("4x4x3"), NodeId(0), {}}), 100);
  EXPECT_EQ(commits_in_100_turns({*Shape::parse("4x4x3"), NodeId(0), 10ms}), 50);
}

TEST(Pacer, SleepsThroughTheEndOfACommitOnlyWhileBusyWithLongTurnsOnADeepTorus) {
  const auto wakes = [](Pacer pacer) {
    EXPECT_TRUE(pacer.wakes_for_commit());
    busy_interval(pacer, 100us);
    return pacer.wakes_for_commit();
  };
  EXPECT_FALSE(wakes(make_pacer(10ms)));
  EXPECT_TRUE(wakes(make_pacer()));
  EXPECT_TRUE(wakes({*Shape::parse("4x4x3"), NodeId(0), 10ms}));
}

TEST(Pacer, TellsOfItsIntervalOnlyWhileThatIsLongAndItIsBusy) {
  Pacer usual = make_pacer();
  busy_interval(usual, 100us);
  EXPECT_EQ(usual.long_interval(), 0s);

  Pacer slow = make_pacer(10ms);
  busy_interval(slow, 100us);
  EXPECT_EQ(slow.long_interval(), 10ms);
  EXPECT_EQ(slow.packet_wait(), 20ms);
  slow.begin_turn(slow.next() + 1s, wall_at(slow.next() + 1s), 0);
  EXPECT_EQ(slow.long_interval(), 0s);
}

// For each write to a neighbour with turns of 20 ms, how long it comes before that one's next turn.
std::vector<Duration> leads_of_writes(NodeId self, Duration own_interval) {
  const Port port(0);
  Pacer neighbour(kShape, kShape.neighbour(self, port), 20ms);
  busy_interval(neighbour, 100us);
  Pacer pacer(kShape, self, own_interval);
  busy_interval(pacer, 100us);
  pacer.set_neighbours_interval(port, 20ms);
  std::vector<Duration> leads;
  for (const Time start = pacer.next() + 40ms; pacer.next() < start + 1s;) {
    const Time now = pacer.next() + 70us;
    pacer.note_entry();
    pacer.begin_turn(now, wall_at(now), now.time_since_epoch().count());
    EXPECT_TRUE(pacer.ports_to_write()[1]);
    if (now >= start && pacer.ports_to_write()[0])
      leads.push_back((neighbour.next() + 1h - now) % 20ms);
  }
  return leads;
}

TEST(Pacer, WritesToASlowerNeighbourOnceShortlyBeforeEachOfItsTurns) {
  for (const NodeId self : {NodeId(0), NodeId(1)}) {
    for (const Duration interval : std::array<Duration, 3>{1250us, 10ms, 20ms}) {
      const std::vector<Duration> leads = leads_of_writes(self, interval);
      ASSERT_EQ(leads.size(), 50);
      EXPECT_GT(std::ranges::min(leads), 3900us);
      EXPECT_LT(std::ranges::max(leads), 4ms + interval);
    }
  }
}

TEST(Pacer, HoldsNothingBackOnceItIsQuiet) {
  Pacer pacer = make_pacer();
  pacer.set_neighbours_interval(Port(0), 100ms);
  busy_interval(pacer, 100us);
  for (Time now = pacer.next() + 50ms; now < pacer.next() + 200ms; now += 1ms) {
    pacer.begin_turn(now, wall_at(now), 2000);
    ASSERT_TRUE(pacer.ports_to_write().all());
  }
}

TEST(Pacer, NeverMakesAQuietNodeWait) {
  Pacer pacer = make_pacer();
  Time now(1h);
  for (int turn = 0; turn < 1000; ++turn) {
    now += turn % 12 == 0 ? 50ms : 100us;
    ASSERT_LE(pacer.next(), now);
    if (turn % 6 == 3) pacer.note_entry();
    pacer.begin_turn(now, wall_at(now), turn + 1);
  }
}

TEST(Pacer, NeverRestsForTurnsThatServeOnlyClients) {
  Pacer pacer = make_pacer();
  for (Time now(1h); now < Time(1h + 1s); now += 20us) {
    ASSERT_LE(pacer.next(), now);
    pacer.begin_turn(now, wall_at(now), 1);
  }
}

TEST(Pacer, AllowsOnlyAFewInterruptionsBetweenTwoTurns) {
  Pacer pacer = make_pacer();
  for (int turn = 0; turn < 2; ++turn) {
    const Time now(1h + turn * 1ms);
    pacer.begin_turn(now, wall_at(now), turn);
    int allowed = 0;
    for (int tries = 0; tries < 100; ++tries) allowed += pacer.allow_interruption();
    EXPECT_EQ(allowed, 8);
  }
}

}  // namespace
}  // namespace toruscast
