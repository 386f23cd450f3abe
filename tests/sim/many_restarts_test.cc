// A controller has restarted again and again while only three of its neighbours could stage its
// entries. Each start has left a closing entry with those three.
#include <gtest/gtest-spi.h>

#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

class ManyRestarts : public ScriptedWorld {
 protected:
  ManyRestarts() : ScriptedWorld("3x3x3") {}

  // The test speaks for those starts, which is quicker. Then all faults end.
  void restart(size_t times) {
    const Settings& settings = controller().settings();
    EntryPtr last = controller().store().newest(kSource);
    controller().intercept({.on_send = [](Port, const Frame&) { return false; }});
    for (Port port : world.ports()) world.network().reset(kController, port);
    world.run_for(50ms);
    const std::array holders{Port(1), Port(3), Port(5)};
    for (Port port : holders) {
      controller().inject(port, Lead{last->header().incarnation + times + 1, last->index()});
    }
    for (; times > 0; --times, world.run_for(1ms)) {
      last = Entry::seal(header_after(kSource, last.get(), last->header().incarnation + 1), {},
                         settings.cluster, *settings.signer);
      for (Port port : holders) controller().inject(port, Accept{last->bytes()});
    }
    world.run_for(100ms);
    controller().kill();
    world.repair();
  }

  bool publishes() {
    publish(1);
    return world.settle(kCatchUpBound);
  }
};

TEST_F(ManyRestarts, AreClosedByTheNextWhileTheyFitItsWindow) {
  restart(kMaxProposedEntries - 1);
  EXPECT_TRUE(publishes());
}

TEST_F(ManyRestarts, AddNoMoreEntriesWhileThreeNeighboursCannotStageThem) {
  restart(kMaxProposedEntries - 2);
  for (uint8_t port : {0, 2, 4}) world.network().ration_stages(kController, Port(port), 0);
  for (int start = 0; start < 4; ++start) {
    world.run_for(2s);
    ASSERT_THAT(controller().status().reason, testing::HasSubstr("entry that ends its recovery"));
    controller().kill();
    controller().start();
  }
  for (uint8_t port : {0, 2, 4})
    world.network().ration_stages(kController, Port(port), std::nullopt);
  controller().kill();
  world.repair();
  EXPECT_TRUE(publishes());
}

TEST_F(ManyRestarts, ThatDoNotFitAreEndedByARevocationAsTheStatusSays) {
  restart(kMaxProposedEntries);
  world.run_for(kCatchUpBound);
  EXPECT_THAT(controller().status().reason, testing::HasSubstr("Revoke it"));
  world.replace_controller(kSource);
  EXPECT_TRUE(publishes());
}

using KnownIssueOfManyRestarts = ManyRestarts;

// Each start has died in mid-send, when its closing entry had reached three neighbours.
TEST_F(KnownIssueOfManyRestarts, TheStreamDoesNotGoOnByItself) {
  restart(kMaxProposedEntries);
  const bool goes_on = publishes();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(goes_on), "goes_on");
}

}  // namespace
}  // namespace toruscast::lab
