// A controller settles its entries by the sentinels' acks, which nobody else checks.
#include "tests/quorum/rig.h"

namespace toruscast::quorum::ack_test {
namespace {

// No statement leaves any sentinel, so only acks can settle anything.
class Acking : public testing::Test, protected Rig {
 protected:
  Acking() {
    for (Node& node : nodes) node.settings.level = kThirdLevel;
    run_for(100ms);
    for (Node& node : nodes) {
      node.settings.controllers.front().state_topics.clear();
      node.on_send = [](Port, Bytes& frame) { return is_frame<Acks>(frame); };
    }
    std::erase(sentinels, &controller);
  }

  EntryPtr seal(std::string_view data = "") {
    last = entry_after(last, data);
    controller.service->note_sealed(*last, now);
    log_on(std::array{&controller}, last);
    return last;
  }
  // The controller is a sentinel too, and so makes a quorum with ten of these.
  std::span<Node* const> some(size_t first, size_t end) const {
    return std::span(sentinels).subspan(first, end - first);
  }
  Index settled_soon() {
    run_for(20ms);
    return controller.service->settled(kSource);
  }
  // Its acks are kept back, and replay() sends them.
  void record_acks_of(Node& node) {
    node.on_send = [this, &node](Port port, Bytes& frame) {
      if (!is_frame<Acks>(frame)) return false;
      recorded.emplace_back(&node, port, frame);
      return false;
    };
  }
  void replay() {
    for (const auto& [node, port, frame] : recorded) node->inject(port, frame);
  }

  Node& controller = nodes.front();
  EntryPtr last;
  std::vector<std::tuple<Node*, Port, Bytes>> recorded;
};

TEST_F(Acking, ElevenSettleAnEntryAndTenDoNot) {
  const uint64_t checks = signature_checks();
  log_on(some(0, 9), seal());
  EXPECT_EQ(settled_soon(), Index());
  log_on(some(9, 10), last);
  EXPECT_EQ(settled_soon(), Index(1));
  EXPECT_EQ(controller.service->acked_whole_from(kSource, Seq(1)), Seq(1));
  EXPECT_EQ(controller.service->settled_by_statements(kSource), Seq());
  EXPECT_EQ(signature_checks(), checks);
  for (const Node& node : nodes) EXPECT_EQ(node.bad_frames, 0U);
}

TEST_F(Acking, NoneIsSentBeforeTheEntryIsOnDisk) {
  seal();
  for (Node* node : sentinels) {
    node->append(last);
    node->wake_at = now;
  }
  EXPECT_EQ(settled_soon(), Index());
}

TEST_F(Acking, NoneIsSentForAnEntryThatNobodyAwaits) {
  for (Node* node : sentinels) record_acks_of(*node);
  log_on(sentinels, entry_after(nullptr, "", /*is_awaited=*/false));
  run_for(20ms);
  EXPECT_TRUE(recorded.empty());
}

TEST_F(Acking, ARelayCannotRaiseTheirIndex) {
  const EntryPtr first = seal();
  seal();
  for (Port port; port.value < shape.links(); ++port) {
    neighbour(controller, port).on_send = [](Port, Bytes& frame) {
      const std::optional<Acks> acks = decode_as<Acks>(frame);
      if (!acks) return false;
      Bytes lies;
      for (Reader in(acks->acks); !in.rest().empty();) {
        Ack ack = read_ack(in);
        ++ack.index;
        append_ack(lies, ack);
      }
      frame = encode_as_frame(Acks{lies});
      return true;
    };
  }
  log_on(sentinels, first);
  EXPECT_EQ(settled_soon(), Index());
}

// A controller that comes back from a backup seals that index again.
TEST_F(Acking, OneForARivalEntryDoesNotCount) {
  seal("this run's");
  log_on(sentinels, entry_after(nullptr, "an earlier run's"));
  EXPECT_EQ(settled_soon(), Index());
}

TEST_F(Acking, OneUnderAnotherManifestDoesNotCount) {
  for (Node* node : some(9, 15)) ++node->settings.manifest;
  log_on(sentinels, seal());
  EXPECT_EQ(settled_soon(), Index());
}

// By then its sentinel may have lost the entry with its disk, and have ended its doubt.
TEST_F(Acking, OneThatIsReplayedLateDoesNotCount) {
  for (Node* node : some(0, 10)) record_acks_of(*node);
  log_on(some(0, 10), seal());
  run_for(kFreshFor);
  replay();
  EXPECT_EQ(settled_soon(), Index());
}

TEST_F(Acking, OneThatIsReplayedInTimeCounts) {
  for (Node* node : some(0, 10)) record_acks_of(*node);
  log_on(some(0, 10), seal());
  run_for(kFreshFor - 100ms);
  replay();
  EXPECT_EQ(settled_soon(), Index(1));
}

TEST_F(Acking, TheyAgeWhileTheControllerIsSuspended) {
  seal();
  controller.service->note_suspension(kFreshFor);
  log_on(sentinels, last);
  EXPECT_EQ(settled_soon(), Index());
}

TEST_F(Acking, OldOnesDoNotAddUpWithNewOnes) {
  log_on(some(0, 9), seal());
  const EntryPtr first = last;
  run_for(kFreshFor);
  log_on(some(9, 15), first);
  log_on(some(9, 15), seal());
  EXPECT_EQ(settled_soon(), Index());
}

// Each liar sends a false ack of every sentinel on every link, in each step.
TEST_F(Acking, TwoLiarsSpoilOnlyThePathsThatTheyAreOn) {
  Bytes lies;
  for (SentinelId sentinel = 0; sentinel < 16; ++sentinel)
    append_ack(lies, {.source = kSource, .sentinel = sentinel, .index = Index(UINT64_MAX)});
  for (const auto& [one, other] : {std::pair(1, 4), std::pair(21, 42), std::pair(5, 20)}) {
    log_on(sentinels, seal());
    for (int step = 0; step < 20; ++step) {
      for (const int liar : {one, other}) {
        for (Reader in(lies); !in.rest().empty();) {
          Bytes lie;
          append_ack(lie, read_ack(in));
          nodes[liar].inject_everywhere(encode_as_frame(Acks{lie}));
        }
      }
      run_for(kHop);
    }
    EXPECT_EQ(controller.service->settled(kSource), last->index());
  }
}

TEST_F(Acking, ARelayTakesOneOnlyFromItsChildOnThatPath) {
  Node& relay = neighbour(controller, Port(0));
  Bytes ack;
  append_ack(ack, {.source = kSource, .sentinel = 9, .index = Index(1)});
  size_t taken = 0;
  for (Port port; port.value < shape.links(); ++port)
    taken += relay.service->ack_service().receive(port, encode_as_frame(Acks{ack}));
  EXPECT_EQ(taken, 1U);
}

TEST_F(Acking, ARelayPassesOnNoMoreThanOneForEachEntry) {
  Node& relay = neighbour(controller, Port(0));
  record_acks_of(relay);
  Bytes ack;
  append_ack(ack, {.source = kSource, .sentinel = 9, .index = Index(1)});
  const auto flood = [&] {
    for (size_t count = 0; count < 2 * kWindowEntries; ++count) {
      for (Port port; port.value < shape.links(); ++port)
        relay.service->ack_service().receive(port, encode_as_frame(Acks{ack}));
      relay.service->ack_service().step(now);
    }
    return std::exchange(recorded, {}).size();
  };
  EXPECT_EQ(flood(), kWindowEntries);
  EXPECT_EQ(flood(), 0U);
  relay.append(seal());
  EXPECT_EQ(flood(), 1U);
}

TEST_F(Acking, TheyVouchForNothingThatWasSkipped) {
  log_on(some(0, 9), seal());
  log_on(some(0, 9), seal());
  for (Node* node : some(9, 15)) node->log->skip_to(kSource, Index(2));
  log_on(some(9, 15), last);
  EXPECT_EQ(settled_soon(), Index(2));
  EXPECT_LT(controller.service->acked_whole_from(kSource, Seq(1)), Seq(1));
  EXPECT_EQ(controller.service->acked_whole_from(kSource, Seq(2)), Seq(2));
}

TEST_F(Acking, ALeapSettlesNothing) {
  log_on(some(0, 9), seal());
  log_on(some(0, 9), seal());
  for (Node* node : some(9, 15)) node->log->leap_to(kSource, Index(2));
  log_on(some(9, 15), last);
  EXPECT_EQ(settled_soon(), Index());
}

TEST_F(Acking, TheyVouchForStateOnlyOnceItIsWhole) {
  bool lacks_state = true;
  for (Node* node : some(9, 15))
    start(*node, {.era = 1, .inspect_state = [&](Source) { return StateCondition{lacks_state}; }});
  log_on(sentinels, seal());
  EXPECT_EQ(settled_soon(), Index(1));
  EXPECT_EQ(controller.service->holds(kSource).state, Seq());
  lacks_state = false;
  log_on(sentinels, seal());
  EXPECT_EQ(settled_soon(), Index(2));
  EXPECT_EQ(controller.service->holds(kSource).state, Seq(2));
}

TEST_F(Acking, NoNodeIsFreshWithoutWhatTheyHaveSettled) {
  for (Node& node : nodes) node.on_send = nullptr;
  run_for(10s);  // By then no sentinel has anything else to state.
  log_on(sentinels, seal());
  ASSERT_EQ(settled_soon(), Index(1));
  const Time settled_at = now;
  Node& reader = *others.front();
  reader.service->challenge();
  reader.wake_at = now;
  run_for(3s);
  EXPECT_LT(reader.service->fresh_as_of(kSource), settled_at);
  EXPECT_LT(others.back()->service->fresh_as_of(kSource), settled_at);
}

}  // namespace
}  // namespace toruscast::quorum::ack_test
