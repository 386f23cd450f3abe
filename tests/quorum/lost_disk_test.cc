// Sentinels lose their disks while an entry that they have stated has yet to settle.
#include "tests/quorum/rig.h"

namespace toruscast::quorum {
namespace {

class LostDisk : public testing::Test, public Rig {
 protected:
  void SetUp() override {
    log_everywhere(first);
    log_on(std::span(others).first(1), second);
    run_for(1100ms);
    ASSERT_EQ(writer.service->settled(kSource), Index(1));
  }

  std::span<Node* const> some_sentinels(size_t from, size_t to) {
    return std::span(sentinels).subspan(from, to - from);
  }
  // They come back with all that is settled, which is the first entry.
  void reimage(std::span<Node* const> lost) {
    for (Node* node : lost) stop(*node);
    for (Node* node : lost) {
      node->open_empty_log();
      start(*node, {.era = ++era, .has_lost_disk = true});
    }
    log_on(lost, first);
    const auto is_in_doubt = [](Node* node) { return node->service->is_in_doubt(); };
    for (const Time end = now + 5s; now < end && std::ranges::any_of(lost, is_in_doubt);)
      run_for(kHop);
    ASSERT_TRUE(std::ranges::none_of(lost, is_in_doubt));
  }
  // The writer keeps one link. The liar there passes on nothing more of the first `count`
  // sentinels.
  void hide_from_writer(size_t count) {
    keep_links([this](NodeId a, NodeId b) {
      const auto is_end = [&](const Node& node) {
        return a == node.settings.self || b == node.settings.self;
      };
      return !is_end(writer) || is_end(liar);
    });
    liar.on_send = [this, count](Port port, const Bytes& frame) {
      return port != to_writer || frame[0] == Subscription::kType || frame[1] >= count;
    };
  }
  // The writer would acknowledge the entry, and the reader would then deny it.
  void expect_no_acknowledgement() {
    run_for(3s);
    ASSERT_LT(reader.age(), kFreshFor);
    EXPECT_EQ(writer.service->settled(kSource), Index(1));
    EXPECT_LE(writer.service->settled_anywhere(kSource), Index(1));
  }

  Node& writer = *others.front();
  Node& reader = *others.back();
  Node& liar = neighbour(writer, Port(0));
  const Port to_writer = shape.opposite(Port(0));
  const EntryPtr first = entry_after(nullptr);
  const EntryPtr second = entry_after(first);
  uint64_t era = 0;
};

TEST_F(LostDisk, SentinelsThatEachHadAnEntryInTurnDoNotSettleIt) {
  for (size_t place = 0; place < 10; ++place) {
    log_on(some_sentinels(place, place + 1), second);
    run_for(20ms);
    reimage(some_sentinels(place, place + 1));
  }
  log_on(some_sentinels(10, 11), second);
  expect_no_acknowledgement();

  log_on(some_sentinels(0, 10), second);
  run_for(100ms);
  EXPECT_EQ(writer.service->settled(kSource), Index(2));
}

TEST_F(LostDisk, ALiarThatHidesTheLossSettlesNothing) {
  log_on(some_sentinels(0, 8), second);
  run_for(20ms);
  hide_from_writer(8);
  reimage(some_sentinels(0, 8));
  log_on(some_sentinels(8, 11), second);
  expect_no_acknowledgement();
}

TEST_F(LostDisk, ALiarThatReplaysOldStatementsSettlesNothing) {
  hide_from_writer(0);
  run_for(2s);
  std::vector<Bytes> recorded;
  liar.on_send = [&](Port port, const Bytes& frame) {
    if (port == to_writer && frame[0] == SignedStatement::kType) recorded.push_back(frame);
    return true;
  };
  log_on(some_sentinels(0, 8), second);
  run_for(100ms);
  ASSERT_EQ(recorded.size(), 8U);
  stop(writer);
  hide_from_writer(8);
  reimage(some_sentinels(0, 8));
  log_on(some_sentinels(8, 11), second);

  start(writer);
  for (const Bytes& frame : recorded) liar.inject(to_writer, frame);
  run_for(3s);
  ASSERT_LT(reader.age(), kFreshFor);
  EXPECT_LE(writer.service->settled_anywhere(kSource), Index(1));
}

// Their word still counts for a moment, and so they must answer for it.
TEST_F(LostDisk, AnEntryThatSettlesJustAfterTheLossKeepsThemInDoubt) {
  hide_from_writer(0);
  run_for(2s);
  log_on(some_sentinels(0, 8), second);
  run_for(100ms);
  hide_from_writer(8);
  for (Node* node : some_sentinels(0, 8)) {
    stop(*node);
    node->open_empty_log();
    start(*node, {.era = ++era, .has_lost_disk = true});
  }
  log_on(some_sentinels(0, 8), first);
  run_for(kFreshFor - 300ms);
  log_on(some_sentinels(8, 11), second);
  run_for(100ms);
  ASSERT_EQ(writer.service->settled(kSource), Index(2));
  const Time settled_at = now;

  run_for(10s);
  EXPECT_LE(reader.service->fresh_as_of(kSource), settled_at);
  for (Node* node : some_sentinels(0, 8)) EXPECT_TRUE(node->service->is_in_doubt());
}

}  // namespace
}  // namespace toruscast::quorum
