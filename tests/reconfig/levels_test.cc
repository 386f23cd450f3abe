// What sentinels do with a rise to a level that their release lacks.
#include "manifest/encoding.h"
#include "reconfig/checked_file.h"
#include "tests/reconfig/fixture.h"

namespace toruscast::lab {
namespace {

class LackedLevel : public ManifestWorld {
 protected:
  ManifestChange make_rise() {
    ManifestChange change = change_after(driver.newest());
    change.site = driver.newest().site;
    change.site->level = supported_levels().newest + 1;
    return SimSite::sign(change);
  }

  const ManifestChange rise = make_rise();
};

TEST_F(LackedLevel, NobodyChoosesIt) {
  ASSERT_TRUE(apply_change(driver.newest(), rise));
  const auto pushed = driver.push(rise, kSource);
  ASSERT_FALSE(pushed);
  EXPECT_THAT(pushed.error(), testing::HasSubstr("needs a newer release"));
  show(sentinels, rise);
  world.run_for(200ms);
  EXPECT_TRUE(driver.bring_into_force(driver.draft(), kSource, 1s));
}

TEST_F(LackedLevel, NobodyVotesForWhatItChoseBeforeItWasRolledBack) {
  for (Machine* machine : sentinels) {
    machine->lose_power();
    Bytes ballot;
    Writer{ballot}(machine->id(), ByteSpan(encode_change(rise)), ByteSpan());
    ASSERT_TRUE(reconfig::write_checked_file(machine->disk(), reconfig::Voter::kFileName, ballot));
    ASSERT_TRUE(
        reconfig::write_checked_file(machine->disk(), reconfig::Voter::kSureFileName, rise.id()));
    machine->start();
  }
  world.run_for(3s);
  EXPECT_TRUE(driver.bring_into_force(driver.draft(), kSource, 3s));
  EXPECT_TRUE(audit().votes_for(rise.id()).empty());
}

// Otherwise a thief of the site keys could stop any node beside its own.
TEST_F(LackedLevel, AFalseCertificateStopsNobody) {
  using enum ChangeDriver::Forgery;
  reconfig::ManifestService& service = bystander().replica().manifests();
  for (const auto how : {kTooFewVotes, kRepeatedVote, kFalseVotes})
    EXPECT_FALSE(service.take_over(driver.forge(rise, how)));
  EXPECT_FALSE(service.store().lacked_level());
}

}  // namespace
}  // namespace toruscast::lab
