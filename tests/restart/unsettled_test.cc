// What has not settled is not trimmed while there is a quorum, and ordered topics go on without
// one.
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

constexpr uint64_t kSegmentBytes = 512 * KiB;
constexpr size_t kMessageBytes = 60 * KiB;
constexpr int kMessagesInLog = 28 * MiB / kMessageBytes;

// The controller is guaranteed any rate, so the roll call holds nothing back. Its log is just large
// enough for a window.
class ShortLogs : public ScriptedWorld {
 protected:
  explicit ShortLogs(uint64_t others_retain_bytes)
      : ScriptedWorld({.shape = *Shape::parse("4x4x4"),
                       .controllers = {kController},
                       .machine = {.log = {.segment_bytes = kSegmentBytes,
                                           .retain_bytes = others_retain_bytes}},
                       .skip_gaps = true,
                       .guaranteed_bytes_per_s = SourceRate::kUnlimited}) {
    controller().kill();
    controller().set_log_limits({.segment_bytes = kSegmentBytes, .retain_bytes = 28 * MiB});
    controller().start();
  }

  // The half that lacks the controller.
  std::vector<NodeId> far_nodes() {
    std::vector<NodeId> nodes = world.nodes();
    std::erase_if(nodes, [](NodeId node) { return node.value % 4 < 2; });
    return nodes;
  }
  bool has_answered(Duration limit) {
    return world.run_until([&] { return controller().publisher()->idle(); }, limit);
  }
};

struct SlowSentinels : ShortLogs {
  SlowSentinels() : ShortLogs(28 * MiB) {}
};

TEST_F(SlowSentinels, HoldAControllerBackBeforeItsLogWouldTrimWhatTheyLack) {
  for (NodeId node : far_nodes()) world.network().set_receive_rate(node, 8'000'000);
  for (int i = 0; i < 5 * kMessagesInLog / 4; ++i) world.publish(kSource, kMessageBytes);
  for (int looks = 0; !controller().publisher()->idle(); ++looks) {
    ASSERT_LT(looks, 6000);
    world.run_for(10ms);
    ASSERT_LE(controller().store().floor(kSource), controller().quorum().settled(kSource) + 1);
  }
  EXPECT_GT(controller().store().floor(kSource), Index(1));
  world.repair();
  EXPECT_TRUE(world.settle(kCatchUpBound)) << world.unfinished(world.nodes(), {kSource});
}

TEST_F(SlowSentinels, AreNotHurriedWhileTheLogLastsManyOfTheirStatements) {
  world.ask_for_early_answers();
  for (NodeId node : far_nodes()) world.network().set_receive_rate(node, 500'000);
  for (int i = 0; i < kMessagesInLog / 2; ++i) {
    world.publish(kSource, kMessageBytes);
    world.run_for(Duration(1s) * kMessageBytes / 2'000'000);
    const EntryPtr newest = controller().store().newest(kSource);
    ASSERT_FALSE(newest->header().count > 0 && newest->is_awaited()) << i;
  }
}

struct HalfATorus : ShortLogs {
  static constexpr uint64_t kRetainBytes = 12 * MiB;
  HalfATorus() : ShortLogs(kRetainBytes) {}
};

TEST_F(HalfATorus, GoesOnWithinItsDisksAndTheRestRejoins) {
  world.ask_for_early_answers();
  for (NodeId node : far_nodes()) world.machine(node).lose_power();
  publish(kMessagesInLog, kMessageBytes);
  ASSERT_TRUE(has_answered(kCatchUpBound));
  EXPECT_LE(controller().quorum().settled_seq(kSource), Seq(1));

  // It has waited once, and does not wait again.
  for (int i = 0; i < 200; ++i) {
    world.publish(kSource, kMessageBytes);
    ASSERT_TRUE(has_answered(kDeliveryBound)) << i;
  }
  world.run_for(kDeliveryBound);
  const Seq last(kMessagesInLog + 201);
  EXPECT_THAT(nodes_not_at(last), IsEmpty());
  const auto is_over = [](Machine& machine) {
    return machine.disk().used_bytes() > kRetainBytes + kSegmentBytes;  // a segment may overrun
  };
  EXPECT_THAT(nodes_where(is_over), IsEmpty());

  world.repair();
  EXPECT_TRUE(world.settle(2 * kCatchUpBound)) << world.unfinished(world.nodes(), {kSource});
  world.run_for(2 * kHeartbeatInterval);
  EXPECT_EQ(controller().quorum().settled_seq(kSource), last);
}

}  // namespace
}  // namespace toruscast::lab
