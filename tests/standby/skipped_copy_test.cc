// The sentinels may skip a standby's copy of the keys, and fetch it only afterwards.
#include <gtest/gtest.h>

#include "tests/standby/standby_world.h"

namespace toruscast::lab::skipped_copy_test {
namespace {

constexpr size_t kKeys = 100;

size_t sentinels_with_the_keys(StandbyWorld& world, Source source) {
  const auto has_them = [&](const Sentinel& sentinel) {
    const state::Keeper& keeper = world.machine(sentinel.node).keeper();
    const state::Table& table = keeper.table(source);
    return table.rows().size() > kKeys && table.is_proven() && keeper.lacking(source).empty();
  };
  return std::ranges::count_if(world.controller(source).settings().sentinels, has_them);
}

TEST(SkippedCopy, BeginsNoTermUntilAQuorumHaveFetchedIt) {
  WorldOptions options = StandbyWorld::on("3x3x3");
  options.machine.log = {.segment_bytes = 32 * KiB, .retain_bytes = 256 * KiB};
  options.skip_gaps = true;
  StandbyWorld world(options);
  ASSERT_TRUE(world.set_up());
  for (size_t key = 0; key < kKeys; ++key)
    ASSERT_TRUE(world.put(world.first, std::to_string(key), "value"));

  // The quorum goes once the claim is confirmed, and the standby's plane carries the copy.
  const Source standby = world.second;
  Machine& machine = world.controller(standby);
  const Seq claim = machine.store().delivered(standby) + 1;
  const StandbyWorld::Request& request = world.ask(standby);
  for (Duration waited{}; machine.store().delivered(standby) <= claim; waited += 100us) {
    ASSERT_LT(waited, 10s);
    world.run_for(100us);
  }
  for (const NodeId node : world.nodes()) {
    if (world.shape().coordinates(node)[2] != world.shape().coordinates(machine.id())[2])
      world.machine(node).lose_power();
  }
  for (int i = 0; i < 200; ++i) {
    world.publish(standby, 4 * KiB);
    world.run_for(20ms);
  }
  world.repair();

  const auto is_owner = [&] {
    const auto ownership = machine.replica().owners().ownership(kShared);
    return ownership && ownership->owner() && ownership->owner()->source() == standby;
  };
  for (Duration waited{}; !is_owner(); waited += 5ms) {
    ASSERT_LT(waited, 30s);
    world.run_for(5ms);
  }
  EXPECT_GE(sentinels_with_the_keys(world, standby), machine.settings().sentinel_quorum);
  ASSERT_TRUE(world.run_until([&] { return request.outcome.has_value(); }, 10s));
  EXPECT_TRUE(*request.outcome);
  EXPECT_EQ(world.violation(), "");
}

}  // namespace
}  // namespace toruscast::lab::skipped_copy_test
