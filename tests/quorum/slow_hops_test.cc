// Hops that are slower than the challenges' timeouts allow for, as on machines that lack cores.
#include "tests/quorum/rig.h"

namespace toruscast::quorum {
namespace {

TEST(SlowHops, TheChallengesOfAStartDieDown) {
  Rig rig("12x4x4");
  rig.link_delay = 120ms;
  rig.run_for(20s);
  const uint64_t before = rig.signature_checks();
  rig.run_for(10s);
  // That is what the statements of a busy torus cost.
  EXPECT_LT((rig.signature_checks() - before) / rig.nodes.size(), 10 * rig.sentinels.size());
  EXPECT_LT(rig.worst_age_during(1s), 3s);
}

}  // namespace
}  // namespace toruscast::quorum
