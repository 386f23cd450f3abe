// A controller that an attacker owns. The test speaks for it, with its keys.
#include <gtest/gtest-spi.h>

#include "consensus/attestor.h"
#include "tests/sim/scripted_world.h"
#include "torus/shortest_paths.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

class CompromisedController : public ScriptedWorld {
 protected:
  explicit CompromisedController(std::string_view shape = "5x5x5") : ScriptedWorld(shape) {}

  void SetUp() override {
    ScriptedWorld::SetUp();
    last = controller().store().newest(kSource);
    incarnation = last->header().incarnation;
    world.ledger().compromise(kSource);
    controller().intercept({.on_send = [](Port, const Frame&) { return false; },
                            .on_receive =
                                [this](Port port, const Frame& frame) {
                                  overhear(port, frame);
                                  return false;
                                }});
    reconnect();
  }

  void reconnect() {
    for (Port port : world.ports()) world.network().reset(kController, port);
    world.run_for(50ms);
  }

  void tell(std::vector<uint8_t> ports, const Frame& frame) {
    for (uint8_t port : ports) controller().inject(Port(port), frame);
    world.run_for(10ms);
  }

  void copy(std::vector<uint8_t> ports, const EntryPtr& entry) {
    for (uint8_t port : ports) controller().inject_copy(Port(port), *entry);
    world.run_for(100ms);
  }

  EntryPtr sign(std::string_view data) { return world.sign(kSource, last, incarnation, data); }

  std::vector<uint32_t> holders(const EntryPtr& entry) {
    return nodes_where([&](Machine& machine) {
      return machine.store().newest(kSource)->digest() == entry->digest();
    });
  }

  // The recruit on port 5 sends nothing, so it cannot ask for an entry that it was not proposed.
  std::vector<uint32_t> honest_nodes_without(const EntryPtr& entry) {
    return nodes_where([&](Machine& machine) {
      return &machine != &acceptor(5) &&
             machine.store().newest(kSource)->digest() != entry->digest();
    });
  }

  void overhear(Port port, const Frame& frame) {
    if (const auto* said = std::get_if<Accepted>(&frame)) {
      accepted[said->digest][port.value].assign(said->proof.begin(), said->proof.end());
    } else if (const auto* denied = std::get_if<Disowned>(&frame)) {
      disowned[denied->digest][port.value].assign(denied->proof.begin(), denied->proof.end());
    }
  }

  // With every statement that it has overheard.
  Certificate commit(const EntryPtr& entry) {
    return {entry->index(), entry->digest(), views(accepted[entry->digest()])};
  }

  // Those of the acceptors' present runs.
  Nonces nonces() {
    Nonces nonces{};
    for (uint8_t port : everybody) nonces[port] = acceptor(port).settings().nonce | 1;
    return nonces;
  }

  // The acceptor on `port` says all that the attacker wants of it, and votes for nothing by itself.
  void recruit(uint8_t port, std::vector<EntryPtr> entries) {
    acceptor(port).intercept({.on_send = [](Port, const Frame&) { return false; }});
    const Attestor attestor(acceptor(port).settings(), acceptor(port).settings().controllers[0]);
    for (const EntryPtr& entry : entries) {
      accepted[entry->digest()][port] = attestor.attest({entry->id()}, nonces());
      disowned[entry->digest()][port] = attestor.attest({entry->id(), incarnation + 1}, nonces());
    }
  }

  // Three acceptors put the entry into their trees, and a liar gives a fourth vote on these ports.
  EntryPtr commit_in_part(const std::vector<Port>& ports) {
    EntryPtr a = sign("A");
    recruit(5, {a});
    tell(everybody, Lead{incarnation, last->index()});
    tell({0, 1, 2}, Accept{a->bytes()});
    for (uint8_t port : {0, 1, 2}) {
      constexpr size_t kTagBytes = 16;
      Certificate certificate = commit(a);
      constexpr size_t kNonceBytes = 6 * 8;
      const ByteSpan proof = certificate.proofs[5];
      const ByteSpan tag = proof.subspan(kNonceBytes + port * kTagBytes, kTagBytes);
      Bytes for_this_reader(proof.begin(), proof.begin() + kNonceBytes);
      for_this_reader.insert(for_this_reader.end(), tag.begin(), tag.end());
      certificate.proofs[5] = for_this_reader;
      tell({port}, certificate);
    }
    for (Port port : ports) acceptor(5).inject_copy(port, *a);
    world.run_for(5s);
    return a;
  }

  void expect_a_clean_start(Seq delivered) {
    world.replace_controller(kSource);
    publish(1);
    EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
    EXPECT_THAT(nodes_not_at(delivered + 1), IsEmpty());
  }

  std::map<Digest, OwnedProofs> accepted;
  std::map<Digest, OwnedProofs> disowned;

  const std::vector<uint8_t> everybody{0, 1, 2, 3, 4, 5};
  EntryPtr last;
  Incarnation incarnation;
};

class KnownIssueOfARestartAmongRivalLocks : public CompromisedController {
 protected:
  KnownIssueOfARestartAmongRivalLocks() : CompromisedController("3x3x3") {}
};

// See journal/bugs/restart-among-rival-locks.md.
TEST_F(KnownIssueOfARestartAmongRivalLocks, AnHonestRunWaitsUntilTheControllerIsRevoked) {
  const EntryPtr a = sign("A");
  const EntryPtr b = sign("B");
  tell(everybody, Lead{incarnation, last->index()});
  acceptor(3).kill();
  tell({0, 1, 2}, Accept{a->bytes()});
  tell({4, 5}, Accept{b->bytes()});
  acceptor(3).start();
  controller().kill();
  controller().intercept({});
  controller().start();
  world.run_for(kCatchUpBound);
  const bool recovers = controller().status().state == State::kReady;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(recovers), "recovers");
  EXPECT_TRUE(acceptor(3).status().sources[0].abstains);
  expect_a_clean_start(Seq(1));
}

// Three neighbours hold entries as committed that no node can decide. The attackers say that
// nothing before the last of them is kept, and every node gives its consent.
class ProvokedGap : public CompromisedController {
 protected:
  ProvokedGap() : CompromisedController("3x3x3") {}

  void provoke() {
    for (NodeId node : world.nodes()) world.machine(node).settings().skip_gaps = true;
    world.ledger().allow_skips_past_the_end();
    fence = last->index();
    tell(everybody, Lead{incarnation, fence});
    for (int i = 0; i < 2; ++i) {
      last = sign("void");
      tell({0, 2, 4}, Accept{last->bytes()});
    }
    claim_a_floor();
    ASSERT_GT(past_the_fence().size(), 20u);
    acceptor(5).intercept({});
  }

  void claim_a_floor() {
    recruit(5, {last});
    for (uint8_t reader : {1, 3}) accepted[last->digest()][5][6 * 8 + 16 * reader] ^= 1;
    tell({0, 2, 4}, commit(last));
    const RangeAdvert lie{kSource, last->index(), last->index()};
    for (int i = 0; i < 30; ++i, world.run_for(200ms)) {
      tell({1, 3}, lie);
      for (Port port : world.ports()) acceptor(5).inject(port, lie);
      for (NodeId node : world.nodes()) {
        if (node != kController) world.machine(node).skip_gaps();
      }
    }
  }

  std::vector<uint32_t> past_the_fence() {
    return nodes_where([&](Machine& machine) { return machine.store().next(kSource) > fence + 1; });
  }

  Index fence;
};

TEST_F(ProvokedGap, EndsWithTheRevocation) {
  provoke();
  expect_a_clean_start(Seq(1));
}

TEST_F(ProvokedGap, IsNotMadeAgainOnTheWordOfNodesThatLackTheFence) {
  provoke();
  world.force_revocation(kSource);
  for (NodeId node : world.nodes()) {
    world.install_revocation(node);
    if (node == kController) continue;
    world.machine(node).start();
    world.run_for(1500ms);
  }
  EXPECT_THAT(past_the_fence(), IsEmpty());
  world.ledger().clean(kSource);
  controller().start();
  publish(1);
  EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), world.sources());
  EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
}

TEST_F(ProvokedGap, AgainAndAgainDoesNotFillANeighboursMemory) {
  provoke();
  recruit(5, {});
  const Settings& settings = controller().settings();
  Bytes body;
  append_message(body, {.topic = settings.controllers[0].topics.front(), .data = Bytes(60 * KiB)});
  for (int round = 0; round < 4; ++round) {
    for (int i = 0; i < 60; ++i) {
      Header header = header_after(kSource, last.get(), incarnation);
      header.count = 1;
      last = Entry::seal(header, body, settings.cluster, *settings.signer);
      tell({0, 2, 4}, Accept{last->bytes()});
    }
    claim_a_floor();
    ASSERT_TRUE(round > 0 || acceptor(0).store().next(kSource) == last->index());
  }
  size_t bytes = 0;
  for (const StagedEntry& staged : acceptor(0).store().staged(kSource))
    bytes += staged.entry->bytes().size();
  EXPECT_LE(bytes, 2 * kMaxProposedBytes);
}

// Some nodes would take the MAC, and the others would refuse the signature.
TEST_F(CompromisedController, CannotSplitTheNodesWithGoodMacsForABadSignature) {
  const Settings& settings = controller().settings();
  const EntryPtr entry = Entry::seal(header_after(kSource, last.get(), incarnation), {},
                                     cluster_id("another"), *settings.signer);
  const Bytes macs = seal_macs(*settings.mac_keys, entry->seal_digest());
  const auto [port, nodes] =
      shortest_path_links(world.shape(), kController, kController).children.back();
  tell({port.value},
       SealMacs{kSource, entry->index(), ByteSpan(macs).last(nodes * sizeof(SealMac))});
  tell(everybody, Lead{incarnation, last->index()});
  tell(everybody, Accept{entry->bytes()});
  tell(everybody, commit(entry));
  copy(everybody, entry);
  world.run_for(2s);
  EXPECT_THAT(holders(entry), IsEmpty());
  EXPECT_THAT(acceptor(0).status().sources[0].alarm, testing::HasSubstr("signature"));
  expect_a_clean_start(Seq(1));
}

TEST_F(CompromisedController, CannotSplitTheNodesByReplacingItsCopies) {
  const EntryPtr a = sign("A"), b = sign("B");
  copy({0, 2, 4}, a);
  copy({3, 5}, b);
  controller().inject_copy(Port(1), *a);
  copy({0, 2, 4}, b);
  world.run_for(2s);
  EXPECT_TRUE(holders(a).empty() || holders(b).empty());
}

enum class Loss { kEmptyDisk, kOldDisk };

// The controller keeps every statement, and offers a rival to each acceptor that has lost its
// memory.
class HeldEntry : public CompromisedController, public testing::WithParamInterface<Loss> {
 protected:
  void SetUp() override {
    CompromisedController::SetUp();
    a = countersign("A", last, incarnation);
    b = countersign("B", last, incarnation);
    tell(everybody, Lead{incarnation, last->index()});
    for (uint8_t port : everybody) backups.push_back(acceptor(port).disk().snapshot());
  }

  // With both of the controller's keys.
  EntryPtr countersign(std::string_view data, const EntryPtr& previous, Incarnation sealer) {
    Bytes body;
    append_message(body, {.topic = "routes", .key = "forged", .data = as_bytes(data)});
    const Settings& settings = controller().settings();
    return Entry::seal(world.sign(kSource, previous, sealer, data)->header(), body,
                       settings.cluster, *settings.signer);
  }

  void restart_on(uint8_t port, const std::optional<SimDisk::Snapshot>& disk, Incarnation leader) {
    acceptor(port).lose_power();
    disk ? acceptor(port).damage_disk().restore(*disk) : acceptor(port).damage_disk().wipe();
    acceptor(port).start();
    world.run_for(3s);
    tell({port}, Lead{leader, last->index()});
  }

  void lose_memory(uint8_t port) {
    restart_on(port, GetParam() == Loss::kOldDisk ? std::optional(backups[port]) : std::nullopt,
               incarnation);
  }

  bool is_ready(uint8_t port) { return acceptor(port).status().state == State::kReady; }

  // An acceptor's later statement takes the place of its earlier one, so a test saves those.
  bool is_certified(const EntryPtr& entry, const OwnedProofs& saved = {}) {
    const Attestor reader(acceptor(4).settings(), acceptor(4).settings().controllers[0]);
    for (unsigned choice = 0; choice < 1 << 6; ++choice) {
      OwnedProofs proofs = accepted[entry->digest()];
      for (uint8_t port : everybody) {
        if (choice >> port & 1) proofs[port] = saved[port];
      }
      Nonces runs{};  // for a reader that has heard of no later ones
      for (uint8_t port : everybody) runs[port] = reader.nonces_in(proofs[port])[port];
      if (reader.is_certificate(reader.valid({entry->id()}, views(proofs), runs), runs))
        return true;
    }
    return false;
  }

  EntryPtr a;
  EntryPtr b;
  std::vector<SimDisk::Snapshot> backups;
};

INSTANTIATE_TEST_SUITE_P(After, HeldEntry, testing::Values(Loss::kEmptyDisk, Loss::kOldDisk),
                         [](const auto& info) {
                           return info.param == Loss::kOldDisk ? "OldDisks" : "EmptyDisks";
                         });

TEST_P(HeldEntry, GetsNoRivalOfACertificateHoweverManyNeighboursForgetInTurn) {
  prevent_termination();
  tell({0, 1, 2, 3}, Accept{a->bytes()});
  ASSERT_TRUE(is_certified(a));
  for (uint8_t port : {0, 1, 2, 3, 0, 4}) {
    lose_memory(port);
    ASSERT_FALSE(acceptor(port).status().sources[0].abstains) << acceptor(port).status().reason;
    tell({port}, Accept{b->bytes()});
  }
  tell({5}, Accept{b->bytes()});
  EXPECT_EQ(count(accepted[b->digest()]), 1u);
}

// Nobody else has the entry when its acceptor asks, so it is rightly forgotten.
TEST_P(HeldEntry, CannotAddAStatementFromBeforeARestartToLaterOnes) {
  for (uint8_t port : {0, 1}) {
    tell({port}, Accept{a->bytes()});
    lose_memory(port);
    ASSERT_TRUE(is_ready(port)) << acceptor(port).status().reason;
  }
  const OwnedProofs saved = accepted[a->digest()];
  tell({2, 3}, Accept{a->bytes()});
  tell({0, 1, 4, 5}, Accept{b->bytes()});
  ASSERT_EQ(count(accepted[a->digest()]), 4u);
  EXPECT_TRUE(is_certified(b));
  EXPECT_FALSE(is_certified(a, saved));
}

TEST_P(HeldEntry, CannotCompleteAForgottenCertificateWithALaterLiar) {
  tell({0, 1, 2}, Accept{a->bytes()});
  recruit(5, {a});
  ASSERT_TRUE(is_certified(a));
  acceptor(5).repair();
  lose_memory(0);
  ASSERT_TRUE(is_ready(0)) << acceptor(0).status().reason;
  recruit(5, {b});
  tell({0, 3, 4}, Accept{b->bytes()});
  EXPECT_FALSE(is_certified(b));
}

// Its backup has the peers' last lock, but not the one below it.
TEST_P(HeldEntry, GetsNoDenialOfALockThatLiesBelowThePeersLastOne) {
  const EntryPtr closing = countersign("closing", a, incarnation + 1);
  const auto close = [&](std::vector<uint8_t> ports) {
    for (uint8_t port : ports) world.network().reset(kController, Port(port));
    world.run_for(50ms);
    tell(ports, Lead{incarnation + 1, closing->index()});
    for (const EntryPtr& entry : {a, closing}) tell(ports, Accept{entry->bytes()});
  };
  // Or the acceptors would finish the entry by themselves.
  for (uint8_t port : everybody) {
    acceptor(port).intercept({.on_send = [](Port, const Frame& frame) {
      const auto* detour = std::get_if<Detour>(&frame);
      return !detour || !is_frame<Certificate>(detour->frame);
    }});
  }
  close({0});
  const SimDisk::Snapshot later = acceptor(0).disk().snapshot();
  lose_memory(0);
  tell({0, 1, 2, 3}, Accept{a->bytes()});
  ASSERT_TRUE(is_certified(a));
  acceptor(0).lose_power();
  close({1, 2, 3});
  restart_on(0, later, incarnation + 1);
  ASSERT_TRUE(is_ready(0)) << acceptor(0).status().reason;
  EXPECT_TRUE(acceptor(0).store().staged(kSource).at(0).is_locked());
  tell({0}, Query{a->index(), a->digest()});
  EXPECT_TRUE(disowned[a->digest()][0].empty());
}

// Three peers have the promise one after another, and each loses it out of this acceptor's hearing.
TEST_P(HeldEntry, GetsNoDiskMarkedCompleteByPromisesThatWereNeverHeldTogether) {
  std::bitset<kMaxLinks> heard;
  acceptor(0).intercept({.on_receive = [&](Port, const Frame& frame) {
    const auto* detour = std::get_if<Detour>(&frame);
    return !detour || !is_frame<Poll>(detour->frame) ||
           heard[std::get<Poll>(*decode_frame(detour->frame)).from.value];
  }});
  reconnect();
  tell({0}, Lead{incarnation + 1, last->index()});
  for (uint8_t port : {1, 2, 3}) {
    tell({port}, Lead{incarnation + 1, last->index()});
    heard.set(port);
    world.run_for(200ms);
    heard.reset();
    lose_memory(port);
    ASSERT_TRUE(is_ready(port)) << acceptor(port).status().reason;
  }
  EXPECT_LE(acceptor(0).store().acceptor_state(kSource).complete_below, incarnation);
  acceptor(0).intercept({});
}

TEST_P(HeldEntry, GetsNoDiskMarkedCompleteByPromisesThatAreNotYetSynced) {
  reconnect();
  world.run_for(1s);
  for (uint8_t port : {1, 2, 3}) acceptor(port).set_extra_sync_time(2s);
  tell({0, 1, 2, 3}, Lead{incarnation + 1, last->index()});
  world.run_for(500ms);
  EXPECT_LE(acceptor(0).store().acceptor_state(kSource).complete_below, incarnation);
  for (uint8_t port : {1, 2, 3}) acceptor(port).set_extra_sync_time({});
  world.run_for(5s);
  EXPECT_EQ(acceptor(0).store().acceptor_state(kSource).complete_below, incarnation + 1);
}

// Two peers name it, but a thief of the signing key could have made it.
TEST_P(HeldEntry, IsNotTakenOverWithoutTheControllersCountersignature) {
  tell({1, 2}, Accept{sign("stolen")->bytes()});
  lose_memory(0);
  EXPECT_THAT(acceptor(0).store().staged(kSource), IsEmpty());
  EXPECT_THAT(acceptor(0).status().reason, testing::HasSubstr("hold an entry that is not valid"));
  ASSERT_TRUE(acceptor(0).force_recovery());
  world.run_for(4s);
  EXPECT_TRUE(is_ready(0));
}

TEST_P(HeldEntry, GetsNoWordFromANeighbourThatCannotTellWhichRivalItVouchedFor) {
  tell({0, 2, 4}, Accept{a->bytes()});
  tell({1, 3, 5}, Accept{b->bytes()});
  lose_memory(0);
  tell({0}, Accept{b->bytes()});
  tell({0}, Query{a->index(), a->digest()});
  world.run_for(3s);
  EXPECT_TRUE(accepted[b->digest()][0].empty());
  EXPECT_TRUE(disowned[a->digest()][0].empty());
  EXPECT_THAT(acceptor(0).status().reason, testing::HasSubstr("entries or promises that it lacks"));
  expect_a_clean_start(Seq(1));
}

TEST_P(HeldEntry, GetsNoStatementForAnEntryThatANeighbourHasDisownedAndForgotten) {
  reconnect();
  tell({0, 1, 2, 3}, Lead{incarnation + 1, last->index()});
  tell({0, 1, 2, 3}, Query{a->index(), a->digest()});
  ASSERT_EQ(count(disowned[a->digest()]), 4u);
  tell({4, 5}, Lead{incarnation, last->index()});
  for (uint8_t port : {0, 1}) {
    lose_memory(port);
    ASSERT_TRUE(is_ready(port)) << acceptor(port).status().reason;
  }
  tell(everybody, Accept{a->bytes()});
  EXPECT_EQ(count(accepted[a->digest()]), 2u);
}

// Each of two acceptors vouches, disowns on an earlier disk, and then gets the later disk back.
TEST_P(HeldEntry, GetsNoCertificateForAReleasedEntryFromDisksThatArePutBack) {
  std::vector<SimDisk::Snapshot> later;
  for (uint8_t port : {0, 1}) {
    tell({port}, Accept{a->bytes()});
    later.push_back(acceptor(port).disk().snapshot());
    lose_memory(port);
  }
  tell({4, 5}, Accept{a->bytes()});
  reconnect();
  tell({0, 1, 2, 3}, Lead{incarnation + 1, last->index()});
  tell({0, 1, 2, 3}, Query{a->index(), a->digest()});
  ASSERT_EQ(count(disowned[a->digest()]), 4u);
  for (uint8_t port : {0, 1}) restart_on(port, later[port], incarnation);
  controller().lose_power();
  world.run_for(kCatchUpBound);
  EXPECT_THAT(holders(a), IsEmpty());
}

// The controller has all the Polls of the run that vouched, and the present run is silent.
TEST_P(HeldEntry, CannotBringBackTheNonceOfAnEarlierRunByReplayingItsPolls) {
  std::vector<Bytes> polls;
  acceptor(0).intercept({.on_send = [&](Port, const Frame& frame) {
    const auto* detour = std::get_if<Detour>(&frame);
    if (detour && is_frame<Poll>(detour->frame))
      polls.emplace_back(detour->frame.begin(), detour->frame.end());
    return true;
  }});
  lose_memory(0);
  tell({0}, Accept{a->bytes()});
  const OwnedProofs saved = accepted[a->digest()];
  acceptor(0).intercept({});
  lose_memory(0);
  acceptor(0).lose_power();
  for (const Bytes& poll : polls) {
    const Port to = std::get<Poll>(*decode_frame(poll)).to;
    tell({to.value}, Detour{kSource, Port(0), to, poll});
  }
  tell({1, 2, 3}, Accept{a->bytes()});
  ASSERT_EQ(count(accepted[a->digest()]), 4u);
  EXPECT_FALSE(is_certified(a, saved));
}

class CompromisedControllerOnFourLinks : public CompromisedController {
 protected:
  CompromisedControllerOnFourLinks() : CompromisedController("5x5") {}
};

// Two acceptors are a Release here, and one of them can catch up without hearing from the other.
TEST_F(CompromisedControllerOnFourLinks, CannotUseAReleaseThatOneOfItsAuthorsHasForgotten) {
  const EntryPtr a = sign("A");
  const EntryPtr b = world.sign(kSource, last, incarnation + 1, "B");
  const SimDisk::Snapshot backup = acceptor(0).disk().snapshot();
  tell({0, 1}, Lead{incarnation + 1, last->index()});
  tell({0, 1}, Query{a->index(), a->digest()});
  ASSERT_EQ(count(disowned[a->digest()]), 2u);

  acceptor(0).kill();
  acceptor(0).damage_disk().restore(backup);
  acceptor(0).start();
  world.run_for(1s);
  tell({0, 2, 3}, Lead{incarnation, last->index()});
  tell({0, 2, 3}, Accept{a->bytes()});
  ASSERT_EQ(count(accepted[a->digest()]), 3u);

  reconnect();
  tell({1, 2, 3}, Lead{incarnation + 1, last->index()});
  tell({1, 2, 3}, Accept{b->bytes()});
  tell({2, 3}, Release{incarnation + 1, a->index(), a->digest(), views(disowned[a->digest()])});
  EXPECT_EQ(count(accepted[b->digest()]), 1u);
}

// Two trees confirm the digest of its plain copies, and nothing confirms their shards.
TEST_F(CompromisedController, RaisesAnAlarmAndStopsNothingBySpoilingTheShardsOfItsCopies) {
  const EntryPtr a = sign("A");
  const auto entry_bytes = static_cast<uint32_t>(a->bytes().size());
  const Bytes shard(ErasureCoder(6).shard_bytes(entry_bytes), 7);
  tell(everybody, Lead{incarnation, last->index()});
  tell(everybody, Accept{a->bytes()});
  tell({0, 1}, commit(a));
  tell({2, 3, 4, 5}, Copy{kSource, a->index(), a->digest(), entry_bytes, shard});
  world.run_for(5s);
  EXPECT_EQ(holders(a).size(), world.nodes().size() - 1);
  const auto is_alarmed = [](Machine& machine) {
    return machine.status().sources[0].alarm.find("false shards") != std::string::npos;
  };
  EXPECT_THAT(nodes_where(is_alarmed), testing::Not(IsEmpty()));
}

TEST_F(CompromisedController, CannotKeepNodesFromBeingReadyByClaimingAnEndlessStream) {
  tell(everybody, RangeAdvert{kSource, Index(1), Index(1ull << 40)});
  const auto unready = [](Machine& machine) { return machine.status().state != State::kReady; };
  world.run_for(3s);
  EXPECT_THAT(nodes_where(unready), IsEmpty());
  controller().lose_power();
  world.run_for(3s);
  EXPECT_THAT(nodes_where(unready), IsEmpty());
}

// Three faults get the claim believed. Afterwards the acceptors must not confirm it to each other.
TEST_F(CompromisedController, LosesAFalseClaimOnceItsHelpersAreRepaired) {
  const auto unready = [](Machine& machine) { return machine.status().state != State::kReady; };
  const RangeAdvert claim{kSource, Index(1), Index(1000)};
  tell(everybody, claim);
  for (uint8_t liar : {0, 1}) {
    acceptor(liar).intercept({.on_send = [](Port, const Frame&) { return false; }});
    for (Port port : world.ports()) acceptor(liar).inject(port, claim);
  }
  world.run_for(3s);
  ASSERT_THAT(nodes_where(unready), testing::Not(IsEmpty()));

  for (uint8_t liar : {0, 1}) {
    acceptor(liar).kill();
    acceptor(liar).repair();
  }
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_where(unready), IsEmpty());
}

TEST_F(CompromisedController, CannotSplitTheNodesWithTheHelpOfALiarInTheTrees) {
  const EntryPtr a = sign("A"), b = sign("B");
  tell(everybody, Lead{incarnation, last->index()});
  tell({0, 2, 4}, Accept{a->bytes()});
  tell({1, 3, 5}, Accept{b->bytes()});
  tell(everybody, commit(a));
  tell(everybody, commit(b));
  copy({0, 2, 4}, a);
  copy({1, 3, 5}, b);

  // It lies beside the acceptors on +x and -y, and tips each of them its own way.
  Machine& liar = world.machine(world.shape().neighbour(acceptor(0).id(), Port(3)));
  liar.intercept({});
  for (Port port : world.ports()) liar.inject_copy(port, port.value % 2 ? *b : *a);
  world.run_for(3s);
  EXPECT_THAT(nodes_not_at(Seq(1)), IsEmpty());
  expect_a_clean_start(Seq(1));
}

TEST_F(CompromisedController, IsReportedByTheAcceptorsThatGotTheLosingValue) {
  const EntryPtr a = sign("A"), b = sign("B");
  tell(everybody, Lead{incarnation, last->index()});
  tell({0, 1, 2, 3}, Accept{a->bytes()});
  tell({4, 5}, Accept{b->bytes()});
  tell(everybody, commit(a));
  EXPECT_EQ(holders(a).size(), 124u);
  const auto reports_it = [](Machine& machine) {
    return machine.status().sources[0].alarm.find("two values for seq 2") != std::string::npos;
  };
  EXPECT_THAT(nodes_where(reports_it),
              testing::UnorderedElementsAre(acceptor(4).id().value, acceptor(5).id().value));
}

// The acceptor that got the losing value learns of the other one only after it has the fence.
TEST_F(CompromisedController, LeavesNoAlarmAtAnAcceptorThatCatchesUpAfterItsRevocation) {
  const EntryPtr a = sign("A"), b = sign("B");
  tell(everybody, Lead{incarnation, last->index()});
  tell({0, 1, 2, 3}, Accept{a->bytes()});
  tell({5}, Accept{b->bytes()});
  acceptor(5).lose_power();
  tell({0, 1, 2, 3}, commit(a));
  world.run_for(100ms);
  expect_a_clean_start(Seq(2));
  EXPECT_EQ(acceptor(5).status().sources[0].alarm, "");
}

TEST_F(CompromisedController, CannotTakeBackWhatItCommittedWithTheHelpOfAnAcceptor) {
  const EntryPtr a = sign("A");
  const EntryPtr b = world.sign(kSource, last, incarnation + 1, "B");
  recruit(5, {a, b});
  tell(everybody, Lead{incarnation, last->index()});
  tell({0, 1, 2}, Accept{a->bytes()});

  // It keeps the certificate for A to itself, and tries to get one for B in a later incarnation.
  reconnect();
  tell(everybody, Lead{incarnation + 1, last->index()});
  tell(everybody, Accept{b->bytes()});
  tell(everybody, Query{a->index(), a->digest()});
  tell(everybody, Release{incarnation + 1, a->index(), a->digest(), views(disowned[a->digest()])});
  EXPECT_EQ(count(accepted[a->digest()]), 4u);
  EXPECT_EQ(count(disowned[a->digest()]), 3u);
  EXPECT_EQ(count(accepted[b->digest()]), 3u);

  tell({3, 4}, commit(b));
  copy(everybody, b);
  tell({0, 1, 2}, commit(a));
  controller().lose_power();
  world.run_for(kCatchUpBound);
  EXPECT_THAT(holders(b), IsEmpty());
  EXPECT_THAT(honest_nodes_without(a), IsEmpty());
}

// A MAC cannot be passed on as a signature could, so the other acceptors never learn of the entry.
TEST_F(CompromisedController, RevocationCompletesAnEntryThatOnlySomeNodesDelivered) {
  const EntryPtr a = commit_in_part({Port(0)});
  ASSERT_THAT(holders(a), testing::Not(IsEmpty()));
  ASSERT_LT(holders(a).size(), 100u);

  acceptor(5).repair();
  expect_a_clean_start(Seq(2));
}

TEST_F(CompromisedController, RevocationKeepsAnEntryThatTheSparesSpreadFromAFewNodes) {
  const EntryPtr a = commit_in_part({Port(0), Port(1)});
  ASSERT_THAT(honest_nodes_without(a), IsEmpty());

  acceptor(5).repair();
  expect_a_clean_start(Seq(2));
}

TEST_F(CompromisedController, CannotReleaseALockWithStatementsFromBeforeIt) {
  const EntryPtr a = sign("A"), b = sign("B");
  tell(everybody, Lead{incarnation, last->index()});
  tell(everybody, Query{a->index(), a->digest()});
  ASSERT_EQ(count(disowned[a->digest()]), 6u);
  tell({0, 1, 2, 3}, Accept{a->bytes()});
  ASSERT_EQ(count(accepted[a->digest()]), 4u);

  reconnect();
  tell(everybody, Lead{incarnation, last->index()});
  tell(everybody, Accept{b->bytes()});
  tell(everybody, Release{incarnation, a->index(), a->digest(), views(disowned[a->digest()])});
  EXPECT_EQ(count(accepted[b->digest()]), 2u);
  EXPECT_THAT(acceptor(0).status().sources[0].alarm, testing::HasSubstr("two values for seq 2"));
}

TEST_F(CompromisedController, LeavesNoEntryForItsSuccessorToAdopt) {
  const EntryPtr bomb = sign("FORGED TABLE");
  tell(everybody, Lead{incarnation + 1, last->index()});  // so that they stage it and say nothing
  tell(everybody, Accept{bomb->bytes()});
  ASSERT_EQ(acceptor(0).store().staged(kSource).size(), 1u);
  expect_a_clean_start(Seq(1));
}

TEST_F(CompromisedController, LeavesNoCertificateForAnAccompliceToUse) {
  const EntryPtr bomb = sign("FORGED TABLE");
  tell(everybody, Lead{incarnation, last->index()});
  tell(everybody, Accept{bomb->bytes()});
  ASSERT_EQ(count(accepted[bomb->digest()]), 6u);

  world.replace_controller(kSource);
  controller().lose_power();
  acceptor(0).intercept({});
  world.run_for(50ms);
  Bytes frame;
  encode_frame(commit(bomb), frame);
  for (Port to : {Port(2), Port(3), Port(4), Port(5)}) {
    acceptor(0).inject(to, Detour{kSource, Port(0), to, frame});
  }
  world.run_for(3s);
  EXPECT_THAT(nodes_not_at(Seq(1)), IsEmpty());
  world.repair();
  publish(1);
  EXPECT_TRUE(world.settle(kCatchUpBound));
  EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
}

// The four authors have not been restarted yet, so their statements are of their present runs. Only
// the generation tells the other two that these no longer count.
TEST_F(CompromisedController, LeavesNoCertificateToUseWhileItsNeighboursAreRolled) {
  const EntryPtr bomb = sign("FORGED TABLE");
  tell(everybody, Lead{incarnation, last->index()});
  tell(everybody, Accept{bomb->bytes()});
  ASSERT_EQ(count(accepted[bomb->digest()]), 6u);
  prevent_termination();

  world.force_revocation(kSource);
  world.ledger().clean(kSource);
  size_t votes = 0;
  for (uint8_t port : {2, 3}) {
    world.install_revocation(acceptor(port).id());
    acceptor(port).intercept({.on_send = [&](Port, const Frame& frame) {
      const Copy* copy = std::get_if<Copy>(&frame);
      votes += copy && copy->digest == bomb->digest();
      return true;
    }});
    acceptor(port).start();
    ASSERT_TRUE(world.run_until([&] { return !acceptor(port).status().sources[0].abstains; }, 2s));
  }
  Bytes frame;
  encode_frame(commit(bomb), frame);
  for (Port to : {Port(2), Port(3)}) acceptor(0).inject(to, Detour{kSource, Port(0), to, frame});
  world.run_for(3s);
  EXPECT_EQ(votes, 0u);

  // The successor needs those two, since the accomplice does not help it.
  for (NodeId node : world.nodes()) {
    if (node == acceptor(2).id() || node == acceptor(3).id()) continue;
    world.install_revocation(node);
    world.machine(node).intercept({});
    world.machine(node).start();
  }
  acceptor(0).intercept(
      {.on_send = [](Port, const Frame& frame) { return !std::holds_alternative<Copy>(frame); }});
  publish(1);
  world.run_for(kCatchUpBound);
  EXPECT_THAT(nodes_not_at(Seq(2)), IsEmpty());
}

// The acceptors' configs allow a topic that the others forbid. They hear no copies, so they do not
// deliver the entry themselves, and the fence lies before it.
TEST_F(CompromisedController, LeavesNoJamAlthoughAllSixTreesCarryAForeignEntry) {
  for (uint8_t port : everybody) {
    acceptor(port).kill();
    std::vector<std::string> topics = acceptor(port).settings().controllers[0].topics;
    topics.emplace_back("firmware");
    acceptor(port).settings().controllers[0].topics = topics;
    acceptor(port).intercept({.on_receive = [](Port, const Frame& frame) {
      return !std::holds_alternative<Copy>(frame);
    }});
    acceptor(port).start();
    world.run_for(1s);
  }
  Header header = header_after(kSource, last.get(), incarnation);
  header.count = 1;
  Bytes body;
  append_message(body, {.topic = "firmware", .data = as_bytes("jam")});
  const Settings& settings = controller().settings();
  const EntryPtr jam = Entry::seal(header, body, settings.cluster, *settings.signer);
  tell(everybody, Lead{incarnation, last->index()});
  tell(everybody, Accept{jam->bytes()});
  tell(everybody, commit(jam));
  world.run_for(2s);
  const auto objects = [](Machine& machine) {
    return machine.status().sources[0].alarm.find("topic") != std::string::npos;
  };
  EXPECT_EQ(nodes_where(objects).size(), 124u - 6);
  EXPECT_THAT(holders(jam), IsEmpty());

  for (uint8_t port : everybody) {
    acceptor(port).kill();
    std::vector<std::string> topics = acceptor(port).settings().controllers[0].topics;
    topics.pop_back();
    acceptor(port).settings().controllers[0].topics = topics;
    acceptor(port).intercept({});
  }
  expect_a_clean_start(Seq(1));
  EXPECT_THAT(nodes_where(objects), IsEmpty());
}

TEST_F(CompromisedController, LeavesNoNumberThatItsSuccessorCannotBeat) {
  const Incarnation highest = first_incarnation_of(Generation(1)) - 1;
  tell(everybody, Lead{highest, last->index()});
  const EntryPtr entry = world.sign(kSource, last, highest, "within its topics");
  tell(everybody, Accept{entry->bytes()});
  tell(everybody, commit(entry));
  for (Incarnation number : {highest, highest + 5, Incarnation(UINT64_MAX)}) {
    reconnect();
    tell(everybody, Bid{number});
    tell(everybody, Prepare{number, 1});
    tell(everybody, Lead{number, Index(UINT64_MAX)});
  }
  expect_a_clean_start(Seq(2));
}

// As when the fence is moved: the acceptors hold the entry at the fence only as staged.
TEST_F(CompromisedController, ItsSuccessorSpreadsAnEntryAtTheFenceThatFewNodesHaveDelivered) {
  const EntryPtr late = sign("held back");
  tell(everybody, Lead{incarnation, last->index()});
  tell({0, 1, 2}, Accept{late->bytes()});
  const NodeId far(62);
  for (uint8_t port : {0, 1, 2, 3}) {
    Machine& parent = world.machine(world.shape().neighbour(far, Port(port)));
    parent.intercept({.on_receive = [](Port, const Frame&) { return false; }});
    parent.inject_copy(*world.shape().port_to(parent.id(), far), *late);
  }
  world.run_for(20ms);
  ASSERT_EQ(holders(late), std::vector{far.value});
  for (NodeId parent : world.neighbours(far)) world.machine(parent).intercept({});
  expect_a_clean_start(Seq(2));
}

// Whatever it sealed at or before the fence would be void.
TEST_F(CompromisedController, ItsSuccessorWaitsIfNoNeighbourHasTheEntryAtTheFence) {
  const EntryId fence = sign("named by mistake")->id();
  world.force_revocation(kSource, fence);
  for (NodeId node : world.nodes()) {
    world.install_revocation(node);
    world.machine(node).start();
  }
  world.run_for(kCatchUpBound);
  EXPECT_THAT(controller().status().reason, testing::HasSubstr("where its old key was revoked"));
}

TEST_F(CompromisedController, ANodeThatDeliveredPastTheFenceSaysSo) {
  const EntryPtr late = sign("after the operator looked");
  tell(everybody, Lead{incarnation, last->index()});
  tell(everybody, Accept{late->bytes()});
  tell(everybody, commit(late));
  ASSERT_EQ(holders(late).size(), 124u);

  Machine& node = world.machine(NodeId(62));
  node.kill();
  node.settings().controllers[0].keys.push_back({.starts_after = last->id()});
  node.start();
  EXPECT_EQ(node.status().state, State::kForked);
}

}  // namespace
}  // namespace toruscast::lab
