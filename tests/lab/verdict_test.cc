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

TEST(Verdict, LetsOnlyAnEmptiedNodeSkipAndOnlyWhatIsOld) {
  const Scenario scenario{.shape = *Shape::parse("3x3x3"), .may_trim_logs = true};
  const auto problems = [&](RunTime youngest_skipped) {
    Report report{.least_retention = 24s, .youngest_skipped = youngest_skipped};
    judge(scenario, Ledger(scenario.messages), Health(), Waits(scenario.messages, {}, 1s), report);
    return report.problems;
  };
  EXPECT_THAT(problems(20s), testing::IsEmpty());
  EXPECT_THAT(problems(10s), testing::ElementsAre(testing::HasSubstr("10.0 s old")));
  EXPECT_TRUE(may_skip(scenario, {.emptied = {NodeId(1)}}, NodeId(1)));
  EXPECT_FALSE(may_skip(scenario, {.emptied = {NodeId(1)}}, NodeId(2)));
}

}  // namespace
}  // namespace toruscast::lab
