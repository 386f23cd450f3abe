// A sentinel states where its unbroken run begins, and whether it lacks state.
#include "tests/quorum/rig.h"

namespace toruscast::quorum::run_start_test {
namespace {

class Runs : public testing::Test {
 protected:
  void begin() {
    for (int i = 0; i < 3; ++i) entries.push_back(entry_after(i == 0 ? nullptr : entries.back()));
  }
  // The first `skippers` of the sentinels get only the last of the three entries.
  void log_with_skips(size_t skippers) {
    const auto sentinels = std::span(rig.sentinels);
    for (Rig::Node* node : sentinels.first(skippers)) node->log->skip_to(kSource, Index(3));
    rig.log_on(sentinels.first(skippers), entries.back());
    for (const EntryPtr& entry : entries) {
      rig.log_on(sentinels.subspan(skippers), entry);
      rig.log_on(rig.others, entry);
    }
    rig.run_for(3s);
  }
  QuorumHolds holds() const { return rig.others.front()->service->holds(kSource); }

  Rig rig;
  std::vector<EntryPtr> entries;
};

TEST_F(Runs, OfElevenSentinelsContainWhatFiveHaveSkipped) {
  begin();
  log_with_skips(5);
  EXPECT_EQ(holds().first, Seq(1));
  EXPECT_EQ(holds().last, Seq(3));
  EXPECT_EQ(holds().missed_before, Seq(1));
}

TEST_F(Runs, LeaveOutWhatSixHaveSkippedThoughTheStreamSettlesPastIt) {
  begin();
  log_with_skips(6);
  EXPECT_EQ(holds().first, Seq(3));
  EXPECT_EQ(holds().last, Seq(3));
  EXPECT_EQ(holds().missed_before, Seq(3));
}

TEST_F(Runs, BeginAnewAfterASkip) {
  begin();
  rig.log_everywhere(entries.front());
  for (Rig::Node& node : rig.nodes) node.log->skip_to(kSource, Index(3));
  rig.log_everywhere(entries.back());
  rig.run_for(3s);
  EXPECT_EQ(holds().first, Seq(3));
  EXPECT_EQ(holds().last, Seq(3));
}

TEST_F(Runs, CountForStateOnlyOnceItIsWhole) {
  begin();
  bool lacks_state = true;
  for (Rig::Node* node : std::span(rig.sentinels).first(6))
    rig.start(*node,
              {.era = 1, .inspect_state = [&](Source) { return StateCondition{lacks_state}; }});
  log_with_skips(6);
  EXPECT_EQ(holds().last, Seq(3));
  EXPECT_EQ(holds().state, Seq());
  lacks_state = false;
  rig.run_for(2s);
  EXPECT_EQ(holds().state, Seq(3));
}

}  // namespace
}  // namespace toruscast::quorum::run_start_test
