#include "rollcall/report.h"

#include <gtest/gtest.h>

namespace toruscast::rollcall {
namespace {

TEST(Report, ARemovedSourceWithTheCallersRootHidesNoForgery) {
  const NodeId caller(4);
  Status status;
  status.sources.resize(2);
  for (SourceStatus& each : status.sources) each.node = caller;
  status.sources.front().outvoted_lately.set(2);
  EXPECT_EQ(report_health(status, NodeId(0), caller).forged, 1U << 2U);
}

}  // namespace
}  // namespace toruscast::rollcall
