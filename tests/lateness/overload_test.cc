// A torus that is late for lack of cores does no more for each entry than one that is on time.
#include <gtest/gtest.h>

#include "tests/lateness/hosted_torus.h"

namespace toruscast::lab::overload_test {
namespace {

TEST(OverloadOfAllHosts, OpensFewSparesAndCostsNoMoreForAnEntry) {
  HostedTorus torus({});
  ASSERT_TRUE(torus.world.settle(20s));
  torus.run(3s);
  const HostedTorus::Outcome calm = torus.run(2s);
  for (size_t host = 0; host < torus.hosts(); ++host) torus.set_theft(host, {0.72, 30ms});
  const HostedTorus::Outcome late = torus.run(4s);

  ASSERT_GT(HostedTorus::quantile(late.slow_waits, 0.5),
            3 * HostedTorus::quantile(calm.waits, 0.5));
  EXPECT_LT(late.spare_copies, 0.75);
  EXPECT_LT(late.pieces, 1.05 * calm.pieces);
  EXPECT_LT(late.signature_checks, 0.02);
  EXPECT_LT(late.cpu_us, calm.cpu_us);
  EXPECT_EQ(torus.world.violation(), "");
}

}  // namespace
}  // namespace toruscast::lab::overload_test
