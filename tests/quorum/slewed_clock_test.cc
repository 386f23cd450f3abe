// A time daemon that slews a clock changes its rate by far more than the allowance for drift.
#include "tests/quorum/rig.h"

namespace toruscast::quorum {
namespace {

TEST(SlewedClock, ANodeWhoseClockIsSlowGoesOnSettling) {
  Rig rig;
  rig.run_for(1100ms);
  for (Rig::Node* sentinel : rig.sentinels) sentinel->clock_gain_per_hop = kHop / 50;
  EntryPtr entry;
  for (int i = 0; i < 30; ++i) {
    rig.log_everywhere(entry = entry_after(entry));
    rig.run_for(200ms);
    ASSERT_EQ(rig.others.front()->service->settled(kSource), entry->index());
  }
}

}  // namespace
}  // namespace toruscast::quorum
