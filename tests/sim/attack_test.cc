// What a hostile neighbour can make a node do. Each test counts work, and times nothing.
#include <gtest/gtest.h>

#include "consensus/attestor.h"
#include "lab/sim/random.h"
#include "tests/sim/solo.h"

namespace toruscast::lab::attack_test {
namespace {

constexpr Source kSource = Solo::kSource;

// Over ten seconds, with a turn after each move.
void keep_up(Solo& victim, const std::function<void(uint64_t)>& move) {
  for (uint64_t round = 1; round <= 2000; ++round) {
    move(round);
    victim.turn(5ms);
  }
}

template <class Kind>
size_t take(Solo& victim, Port port) {
  return std::ranges::count_if(
      std::exchange(victim.outbox[port.value], {}),
      [](const Bytes& frame) { return std::holds_alternative<Kind>(*decode_frame(frame)); });
}

// Node 1, which is beside the controller.
class Attack : public testing::Test {
 protected:
  Attack() {
    for (Port port; port.value < 6; ++port) victim.reconnect(port);
  }

  static Settings settings() {
    Settings settings = Solo::settings_of(NodeId(1));
    settings.replay_bytes = 8 * MiB;
    return settings;
  }

  void deliver(size_t entries, size_t data_bytes) {
    for (; entries > 0; --entries) {
      last = victim.seal(last, data_bytes);
      for (Port port; port.value < 6; ++port) victim.hear_copy(port, *last);
      victim.turn();
    }
    ASSERT_EQ(victim.log->next(kSource), last->index() + 1);
  }

  Solo victim{settings()};
  const Port controller = *victim.settings.port_to(NodeId(0));
  const Port attacker = *victim.settings.port_to(NodeId(4));
  EntryPtr last;

  // The allowance, ten seconds of its refill, and a little.
  static constexpr size_t kMostRead = (8 + 10 * 4 + 2) * MiB;
};

TEST_F(Attack, AskingForTheWholeLogAgainAndAgain) {
  deliver(32, 60 * KiB);
  victim.bytes_read = 0;
  keep_up(victim, [&](uint64_t round) {
    if (round % 20 != 0) return;  // as often as the links allow a handshake
    victim.reconnect(attacker);
    victim.hear(attacker, Window{kSource, Index(1), ~0u});
  });
  EXPECT_LT(victim.bytes_read, kMostRead);

  // Another neighbour is served at once, and even this one is served in the end.
  const Port other = *victim.settings.port_to(NodeId(7));
  victim.hear(other, Window{kSource, Index(1), ~0u});
  victim.turn();
  EXPECT_EQ(take<Copy>(victim, other), 16u);  // a whole share of the step
  for (int turns = 0; turns < 2; ++turns) victim.turn();
  EXPECT_EQ(take<Copy>(victim, other), 16u);
  victim.turn(1s);
  for (int turns = 0; turns < 2; ++turns) victim.turn();
  EXPECT_EQ(take<Copy>(victim, attacker), 32u);
}

// No link fills with votes, so only the share of a step stops the reading.
TEST(AttackOnARelay, AskingForOldVotesInEveryFamily) {
  for (const size_t data_bytes : {size_t{8}, 60 * KiB}) {
    Solo victim(Solo::settings_of(NodeId(4)));
    for (Port port; port.value < 6; ++port) victim.reconnect(port);
    EntryPtr last;
    for (int entries = 0; entries < 100; ++entries) {
      last = victim.seal(last, data_bytes);
      for (Port port; port.value < 6; ++port) victim.hear_copy(port, *last);
      victim.turn();
    }
    for (Family family; family.value < kMaxFamilies; ++family) {
      victim.hear(Port(0), Window{kSource, Index(1), UINT32_MAX, family, {}, true});
    }
    size_t votes = 0;
    for (int turns = 0; turns < 30; ++turns) {
      victim.bytes_read = 0;
      victim.turn();
      victim.node->step(victim.now);  // a further step brings no further share
      const size_t now_sent = take<Copy>(victim, Port(0));
      ASSERT_LE(now_sent, 128u);
      ASSERT_LE(victim.bytes_read, MiB + kMaxEntryBytes);
      votes += now_sent;
    }
    EXPECT_EQ(votes, 100 * kMaxFamilies);
  }
}

// In a storm one step decides several times the share, and all of it must go on at once.
TEST(AttackOnARelay, TheShareOfAStepHoldsBackNoLiveEntry) {
  Solo victim(Solo::settings_of(NodeId(4)));
  for (Port port; port.value < 6; ++port) victim.reconnect(port);
  const Routes routes = routes_at(victim.settings.shape, NodeId(0), NodeId(4));
  const Port child(0);
  victim.hear(child, Window{kSource, Index(1), UINT32_MAX});
  EntryPtr last;
  const auto hear_a_burst = [&] {
    for (int entries = 0; entries < 40; ++entries) {
      last = victim.seal(last, 60 * KiB);
      for (Port port; port.value < 6; ++port) {
        if (routes.in[port.value] != routes.out[child.value]) victim.hear_copy(port, *last);
      }
    }
  };
  // The storm's first bursts widen the link's credit until it holds one.
  for (int bursts = 0; bursts < 6; ++bursts) {
    hear_a_burst();
    for (int turns = 0; turns < 5; ++turns) victim.turn();
    ASSERT_EQ(take<Copy>(victim, child), 40u);
    victim.hear(child, Window{kSource, last->index() + 1, UINT32_MAX});
  }
  hear_a_burst();
  victim.node->step(victim.now += 1ms);
  ASSERT_EQ(victim.log->next(kSource), last->index() + 1);
  EXPECT_EQ(take<Copy>(victim, child), 40u);
}

// Returns the number of copies, of 15 KiB each, that it gets in ten seconds.
size_t close_and_open_windows(const Settings& settings) {
  Solo victim(settings);
  for (Port port; port.value < 6; ++port) victim.reconnect(port);
  EntryPtr last;
  for (int entries = 0; entries < 8; ++entries) {
    last = victim.seal(last, 60 * KiB);
    for (Port port; port.value < 6; ++port) victim.hear_copy(port, *last);
    victim.turn();
  }
  size_t copies = 0;
  keep_up(victim, [&](uint64_t) {
    for (Family family; family.value < kMaxFamilies; ++family) {
      victim.hear(Port(0), Window{kSource, Index(1), 0, family});
      victim.hear(Port(0), Window{kSource, Index(1), kMaxLaneBytes, family});
    }
    copies += take<Copy>(victim, Port(0));
  });
  return copies;
}

// The allowance for catching up is far too large to stop this.
TEST(AttackOnARelay, ClosingAndOpeningWindowsWithoutEnd) {
  const size_t copies = close_and_open_windows(Solo::settings_of(NodeId(4)));
  EXPECT_GT(copies, 8 * kMaxFamilies);
  EXPECT_LT(copies * 15 * KiB, kRepeatBurstBytes + 11 * kRepeatBytesPerS);
}

TEST(AttackOnARelay, ReopenedWindowsDrawOnTheReadBudgetToo) {
  Settings settings = Solo::settings_of(NodeId(4));
  settings.replay_bytes = 4 * MiB;
  const size_t copies = close_and_open_windows(settings);
  EXPECT_GT(copies, 8 * kMaxFamilies);
  EXPECT_LT(copies * 60 * KiB, settings.replay_bytes + 11 * kReplayBytesPerS);
}

TEST_F(Attack, AWindowThatNothingFits) {
  deliver(2, 60 * KiB);
  keep_up(victim, [&](uint64_t) { victim.hear(attacker, Window{kSource, Index(1), 1}); });
  EXPECT_LT(victim.bytes_read, kMostRead);
}

TEST_F(Attack, AControllerFetchesWithoutEnd) {
  deliver(4, 60 * KiB);
  keep_up(victim, [&](uint64_t) {
    victim.hear(controller, Fetch{Index(1), Index(4)});
    take<Fetched>(victim, controller);
  });
  EXPECT_LT(victim.bytes_read, kMostRead);
}

// Every healthy node below the liar would otherwise pass on all of it.
TEST(AttackOnARelay, ReplacingCopiesWithoutEnd) {
  Solo victim(Solo::settings_of(NodeId(4)));
  for (Port port; port.value < 6; ++port) victim.reconnect(port);
  const Routes routes = routes_at(victim.settings.shape, NodeId(0), NodeId(4));
  Port parent;
  Port child;
  for (Port in; in.value < 6; ++in) {
    for (Port out; out.value < 6; ++out) {
      if (in != out && routes.in[in.value] == routes.out[out.value]) {
        std::tie(parent, child) = std::pair(in, out);
      }
    }
  }
  victim.hear(child, Window{kSource, Index(1), kMaxLaneBytes});
  const Bytes shard(ErasureCoder(6).shard_bytes(200));
  size_t passed_on = 0;
  keep_up(victim, [&](uint64_t round) {
    for (Index index(1); index <= Index(kWindowEntries); ++index) {
      victim.hear(parent, Copy{kSource, index, Digest{uint8_t(round)}, 200, shard});
    }
    passed_on += take<Copy>(victim, child);
  });
  EXPECT_GE(passed_on, kWindowEntries);
  EXPECT_LT(passed_on, 5000u);

  // Once the liar has been repaired, the truth does not wait behind its lies.
  const EntryPtr truth = victim.seal(nullptr, 8);
  take<Copy>(victim, child);
  victim.hear_copy(parent, *truth);
  victim.turn(20ms);
  ASSERT_FALSE(victim.outbox[child.value].empty());
  EXPECT_EQ(std::get<Copy>(*decode_frame(victim.outbox[child.value][0])).digest, truth->digest());
}

TEST_F(Attack, AControllerAsksForPromisesWithoutEnd) {
  keep_up(victim, [&](uint64_t round) {
    victim.hear(controller, Bid{Incarnation(round)});
    victim.hear(controller, Prepare{Incarnation(round), round});
  });
  EXPECT_LT(victim.log->written().value, 300u);
  EXPECT_LT(take<Promise>(victim, controller), 300u);
  victim.turn(1s);
  EXPECT_EQ(victim.log->acceptor_state(kSource).promised, Incarnation(2000));
}

// No commit runs meanwhile, so each record would wait in memory.
TEST_F(Attack, AControllerLeadsWithoutEnd) {
  for (uint64_t round = 1; round <= 2000; ++round) {
    victim.hear(controller, Prepare{Incarnation(0), round});
    victim.hear(controller, Lead{Incarnation(round), Index()});
  }
  EXPECT_EQ(victim.log->written().value, 1u);
}

TEST_F(Attack, AControllerMakesItAddUpItsStagedEntriesForEachFrame) {
  victim.hear(controller, Lead{Incarnation(1), Index()});
  const EntryPtr first = victim.seal(nullptr, 8);
  victim.looks_at_staged = 0;
  for (int frames = 0; frames < 1000; ++frames) victim.hear(controller, Accept{first->bytes()});
  EXPECT_LE(victim.looks_at_staged, 1u);
}

// What the node sends once the link has room shows how many answers it had kept in memory.
TEST_F(Attack, AControllerProposesWithoutEndAndReadsNoAnswer) {
  victim.hear(controller, Lead{Incarnation(1), Index()});
  victim.full.set(controller.value);
  keep_up(victim, [&](uint64_t) {
    last = victim.seal(last, 8);
    victim.hear(controller, Accept{last->bytes()});
    victim.turn();
    for (Port port; port.value < 6; ++port) victim.hear_copy(port, *last);
  });
  ASSERT_EQ(victim.log->next(kSource), last->index() + 1);
  victim.full.reset();
  victim.turn();
  EXPECT_LE(take<Accepted>(victim, controller), kMaxProposedEntries);
}

// This is no attack: they were held up on the way, while the trees brought the same entries.
TEST_F(Attack, ProposalsThatComeLateAndAllAtOnceAreNoBadFrames) {
  victim.hear(controller, Lead{Incarnation(1), Index()});
  std::vector<EntryPtr> entries;
  while (entries.size() <= kMaxProposedEntries) {
    entries.push_back(last = victim.seal(last, 8));
    for (Port port; port.value < 6; ++port) victim.hear_copy(port, *last);
    victim.turn();
  }
  ASSERT_EQ(victim.log->next(kSource), last->index() + 1);
  const auto bad_frames = [&] {
    return victim.node->status(victim.now).ports[controller.value].bad_frames;
  };
  const uint64_t before = bad_frames();
  entries.push_back(victim.seal(last, 8));
  for (const EntryPtr& entry : entries) victim.hear(controller, Accept{entry->bytes()});
  victim.turn();
  EXPECT_EQ(bad_frames(), before);
  EXPECT_EQ(victim.log->staged(kSource).size(), 1u);
}

TEST_F(Attack, AControllerAsksAboutLocksWithoutEnd) {
  deliver(2, 8);
  victim.hear(controller, Lead{Incarnation(2), Index(2)});
  keep_up(victim, [&](uint64_t) {
    for (size_t i = 0; i < kMaxQueries; ++i) victim.hear(controller, Query{Index(1)});
  });
  const size_t answers = take<Disowned>(victim, controller);
  EXPECT_GT(answers, 0u);
  EXPECT_LT(answers, 2500u);
}

// While the node waited for its disk, every source would wait too.
TEST_F(Attack, AnotherAcceptorAsksAboutOldEntries) {
  deliver(2, 8);
  const Port peer(2);
  const Solo liar(Solo::settings_of(victim.settings.shape.neighbour(NodeId(0), peer)));
  const EntryId first = victim.log->read(kSource, Index(1))->id();
  OwnedProofs proofs;
  proofs[peer.value] = Attestor(liar.settings, liar.settings.controllers[0]).attest({first}, {});

  for (const Frame& question : {Frame(Fetch{first.index, first.index}),
                                Frame(Certificate{first.index, first.digest, views(proofs)})}) {
    Bytes frame;
    encode_frame(question, frame);
    for (bool slow : {true, false}) {
      victim.disk_is_slow = slow;
      victim.bytes_read = 0;
      victim.hear(peer, Detour{kSource, peer, Port(0), frame});
      EXPECT_EQ(victim.bytes_read > 0, !slow);
    }
  }
}

TEST_F(Attack, AControllerAsksAboutEntriesOnAColdDisk) {
  deliver(2, 8);
  victim.hear(controller, Lead{Incarnation(2), Index(2)});
  victim.bytes_read = 0;
  victim.disk_is_slow = true;
  victim.hear(controller, Fetch{Index(1), Index(1)});
  victim.hear(controller, Query{Index(1)});
  victim.turn();
  EXPECT_EQ(victim.bytes_read, 0u);

  victim.disk_is_slow = false;
  victim.turn();
  EXPECT_EQ(std::ranges::count_if(victim.outbox[controller.value], is_frame<Fetched>), 1);
  EXPECT_EQ(take<Disowned>(victim, controller), 1u);
}

// Each message may cost every node some hashes, however small it is.
TEST_F(Attack, AControllerProposesCrowdsOfEmptyMessages) {
  const auto crowd = [&](const EntryPtr& previous, uint32_t messages) {
    Header header = header_after(kSource, previous.get(), Incarnation(1));
    Bytes body;
    for (; header.count < messages; ++header.count) append_message(body, {.topic = "routes"});
    return Entry::seal(header, body, victim.settings.cluster, *victim.key);
  };
  victim.hear(controller, Lead{Incarnation(1), Index()});
  victim.hear(controller, Accept{crowd(nullptr, 69)->bytes()});
  victim.turn();
  EXPECT_TRUE(victim.log->staged(kSource).empty());

  victim.settings.controllers[0].rate.bytes_per_s = 1'000'000;
  victim.start();
  victim.reconnect(controller);
  victim.hear(controller, Lead{Incarnation(1), Index()});
  for (int entries = 0; entries < 100; ++entries) {
    last = crowd(last, 64);
    victim.hear(controller, Accept{last->bytes()});
  }
  victim.turn(1s);
  // The burst of 200 ms, at a KiB for each message, and one entry of debt.
  EXPECT_EQ(victim.log->staged(kSource).size(), 4u);
}

// A false body, or a crowd, takes a pass over the whole entry to find. That a sound proposal is
// then ignored shows that no more of them are parsed.
TEST_F(Attack, AControllerProposesGarbageWithoutEnd) {
  const EntryPtr sound = victim.seal(nullptr, 8);
  Bytes false_body(sound->bytes().begin(), sound->bytes().end());
  false_body.back() ^= 1;
  for (const Bytes& garbage : {false_body, Bytes(100)}) {
    victim.reconnect(controller);
    victim.hear(controller, Lead{Incarnation(1), Index()});
    victim.hear(controller, Accept{garbage});
    victim.hear(controller, Lead{Incarnation(1), Index()});
    victim.hear(controller, Accept{sound->bytes()});
    victim.turn();
    EXPECT_TRUE(victim.log->staged(kSource).empty());
  }
  victim.reconnect(controller);
  victim.hear(controller, Lead{Incarnation(1), Index()});
  victim.hear(controller, Accept{sound->bytes()});
  victim.turn();
  EXPECT_EQ(victim.log->staged(kSource).size(), 1u);
}

TEST_F(Attack, ChatterAboutExtentsGoesNoFurther) {
  for (Port port; port.value < 6; ++port) victim.hear(port, Window{kSource, Index(1), 1});
  keep_up(victim, [&](uint64_t round) {
    for (Port liar : {controller, attacker}) {
      victim.hear(liar, RangeAdvert{kSource, Index(1), Index(round), round % 5 < 4});
    }
  });
  // At most three for each tick of 200 ms.
  for (Port port; port.value < 6; ++port) EXPECT_LE(take<RangeAdvert>(victim, port), 3 * 51u);
}

TEST(AttackOnAController, PromisesWithFalseSignatures) {
  Solo controller(Solo::settings_of(NodeId(0)));
  for (Port port; port.value < 6; ++port) controller.reconnect(port);
  controller.turn();
  for (Port port; port.value < 6; ++port) controller.hear(port, Noted{Incarnation(1)});
  controller.turn();

  Solo stranger({.shape = controller.settings.shape, .self = NodeId(1), .fault_budget = 2});
  const EntryPtr tip = stranger.seal(nullptr, 8);  // for another cluster
  for (int frames = 0; frames < 1000; ++frames) {
    controller.hear(Port(0), Promise{1, Incarnation(1), true, false, tip->bytes()});
  }
  EXPECT_EQ(controller.key->checks, 1u);
}

// A client may have the right to publish one topic and not the other.
TEST(AttackOnAController, UsingThePublishIdOfAComingMessageOnAnotherTopic) {
  Solo controller(Solo::settings_of(NodeId(0)));
  controller.settings.controllers[0].topics = {"routes", "launch"};
  controller.start();
  controller.lead();
  controller.deliver_proposals();
  const auto publish = [&](std::string_view topic) {
    return controller.node->publish({.topic = topic, .publish_id = "table-7"}).value_or(Seq());
  };
  EXPECT_EQ(publish("launch"), Seq(1));
  EXPECT_EQ(publish("routes"), Seq(2));
  EXPECT_EQ(publish("launch"), Seq(1));
}

TEST(AttackOnAController, ClosingAndOpeningAWindow) {
  Solo controller(Solo::settings_of(NodeId(0)));
  controller.lead();
  const Progress level{Index(1), controller.deliver_proposals().digest, Index(1), Index(1)};
  Bytes data(kMaxDataBytes);
  std::ranges::generate(data, [random = Random(1)]() mutable { return random.next(); });
  ASSERT_TRUE(controller.node->publish({.topic = "routes", .data = data}));

  size_t proposals = 0;
  size_t sent = 0;
  controller.outbox = {};
  for (int round = 0; round < 2000; ++round) {
    controller.hear(Port(0), Window{kSource, Index(2), 0});
    controller.hear(Port(0), Window{kSource, Index(2), kMaxLaneBytes});
    controller.hear(Port(0), round % 2 ? level : Progress{});
    controller.turn(5ms);
    sent += controller.outbox[0].size();
    proposals += std::ranges::count_if(std::exchange(controller.outbox[0], {}), is_frame<Accept>);
  }
  EXPECT_EQ(proposals, 1u);
  EXPECT_LT(sent, 400u);
}

}  // namespace
}  // namespace toruscast::lab::attack_test
