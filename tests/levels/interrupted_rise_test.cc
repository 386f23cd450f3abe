// A rise of the level whose push is cut short. This program's release has one more level.
#include "manifest/encoding.h"
#include "reconfig/checked_file.h"
#include "tests/cluster/next_release/release.cc"  // NOLINT(bugprone-suspicious-include)
#include "tests/reconfig/fixture.h"

namespace toruscast::lab {
namespace {

class InterruptedRise : public ManifestWorld {
 protected:
  ManifestChange make_rise() {
    ManifestChange change = change_after(driver.newest());
    change.site = driver.newest().site;
    change.site->level = supported_levels().newest;
    audit().note_signed(change);
    return SimSite::sign(change);
  }

  // Every node logs the rise, but only so many sentinels are there to choose it, and none hears of
  // another's choice. Then the sentinels' power is cut.
  void push_in_vain(size_t choosers) {
    world.run_for(2s);
    for (Machine* away : some(0, 16 - choosers)) away->lose_power();
    for (Machine* machine : some(16 - choosers, 16))
      withhold(*machine, [](const auto& statement) { return statement.ballot.choice.has_value(); });
    ASSERT_TRUE(driver.push(rise, kSource));
    world.run_for(300ms);
    for (Machine* machine : some(16 - choosers, 16)) {
      ASSERT_TRUE(machine->disk().open(reconfig::Voter::kFileName));
      machine->lose_power();
      machine->intercept({});
    }
    world.run_for(10s);
    for (Machine* machine : sentinels) machine->start();
    world.run_for(8s);
  }

  void wipe(std::span<Machine*> machines) {
    for (Machine* machine : machines) {
      machine->lose_power();
      machine->wipe_disk();
      machine->start();
    }
    world.run_for(8s);
  }

  const ManifestChange rise = make_rise();
};

TEST_F(InterruptedRise, OneThatAllHaveChosenWaitsForAnotherPush) {
  push_in_vain(16);
  wipe(some(0, 3));
  EXPECT_TRUE(audit().votes_for(rise.id()).empty());
  ASSERT_TRUE(driver.bring_into_force(rise, kSource, 3s));
  EXPECT_EQ(controller().settings().level, supported_levels().newest);
}

TEST_F(InterruptedRise, SoDoesOneThatHasWaitedInAControllerThatWasCutOff) {
  world.run_for(2s);
  for (const bool is_cut : {true, false}) {
    for (Port port; port.value < world.shape().links(); ++port)
      world.network().set_cut(kController, port, is_cut);
    if (is_cut) std::ignore = driver.push(rise, kSource).value();
    world.run_for(15s);
  }
  EXPECT_TRUE(sentinels.front()->disk().open(reconfig::Voter::kFileName));
  EXPECT_TRUE(audit().votes_for(rise.id()).empty());
  EXPECT_TRUE(driver.bring_into_force(rise, kSource, 1s));
}

TEST_F(InterruptedRise, OneThatHalfHaveChosenMakesWayForAnotherChange) {
  push_in_vain(8);
  EXPECT_EQ(audit().newest_adopted(), kFirstManifest);
  EXPECT_TRUE(driver.bring_into_force(driver.draft(), kSource, 3s));
  EXPECT_EQ(controller().settings().level, kFourthLevel);
}

TEST_F(InterruptedRise, SoDoesOneThatMoreThanHalfHaveChosen) {
  push_in_vain(9);
  EXPECT_TRUE(driver.bring_into_force(driver.draft(), kSource, 3s));
  EXPECT_EQ(controller().settings().level, kFourthLevel);
}

TEST_F(InterruptedRise, SoDoesOneThatAllHaveChosenBesideThreeWipedSentinelsAndTwoDeadOnes) {
  push_in_vain(16);
  wipe(some(0, 3));
  for (Machine* machine : some(3, 5)) machine->lose_power();
  EXPECT_TRUE(driver.bring_into_force(driver.draft(), kSource, 15s));
  EXPECT_EQ(controller().settings().level, kFourthLevel);
}

TEST_F(InterruptedRise, SoDoesOneWhoseRivalsChoosersHaveRestarted) {
  push_in_vain(10);
  const ManifestChange other = driver.draft();
  for (Machine* machine : some(6, 15)) machine->lose_power();  // all but the controller
  ASSERT_TRUE(driver.push(other, kSource));
  world.run_for(500ms);
  for (Machine* machine : some(0, 6)) {
    ASSERT_TRUE(machine->disk().open(reconfig::Voter::kFileName));
    machine->lose_power();
  }
  for (Machine* machine : some(0, 15)) machine->start();
  world.run_for(8s);
  EXPECT_EQ(audit().newest_adopted(), other.version);
  EXPECT_EQ(controller().settings().level, kFourthLevel);
}

// A liar may hold the votes that they have forgotten.
TEST_F(InterruptedRise, WipedSentinelsNeverSwearThatTheyHaveNotVoted) {
  push_in_vain(16);
  wipe(some(0, 3));
  wipe(some(3, 6));
  for (Machine* machine : some(0, 6)) {
    machine->lose_power();
    machine->start();
  }
  world.run_for(8s);
  EXPECT_FALSE(driver.bring_into_force(driver.draft(), kSource, 8s));
  world.run_for(2s);
  EXPECT_TRUE(driver.bring_into_force(rise, kSource, 3s));
}

TEST_F(InterruptedRise, OneWithTooManyVotesToBeGivenUpFinishesByItself) {
  push_in_vain(16);
  const Manifest& parent = driver.newest();
  for (quorum::SentinelId id = 0; id < 16; ++id) {
    Machine& machine = *sentinels[15 - id];
    const Bytes vote =
        id < 7 ? machine.settings().node_signer->sign(reconfig::vote_text(parent, id, rise.id()))
               : Bytes();
    machine.lose_power();
    Bytes ballot;
    Writer{ballot}(machine.id(), ByteSpan(encode_change(rise)), ByteSpan(vote));
    ASSERT_TRUE(reconfig::write_checked_file(machine.disk(), reconfig::Voter::kFileName, ballot));
    machine.start();
  }
  world.run_for(8s);
  EXPECT_EQ(controller().settings().level, supported_levels().newest);
}

TEST_F(InterruptedRise, OneThatHasBeenGivenUpCanBePushedAgain) {
  push_in_vain(3);
  EXPECT_EQ(audit().newest_adopted(), kFirstManifest);
  EXPECT_TRUE(driver.bring_into_force(rise, kSource, 3s));
}

}  // namespace
}  // namespace toruscast::lab
