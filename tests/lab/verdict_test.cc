#include "lab/run/verdict.h"

#include <gmock/gmock.h>

namespace toruscast::lab {
namespace {

TEST(Verdict, FailsAGapOnANodeWithoutAFaultAlsoIfNoDataIsCompared) {
  const Scenario scenario{.shape = *Shape::parse("3x3x3"), .may_trim_logs = true};
  Report report;
  report.evidence["gaps_without_a_fault"] = 5;
  judge(scenario, Ledger(scenario.messages), Health(), Waits(scenario.messages, {}, 1s), report);
  EXPECT_THAT(report.problems, testing::ElementsAre(testing::HasSubstr("gaps of 5 messages")));
}

}  // namespace
}  // namespace toruscast::lab
