// A node that lacks entries does not ask for more of the sentinels' news, which could not help it.
#include "tests/quorum/rig.h"

namespace toruscast::quorum {
namespace {

class Lagging : public testing::Test, public Rig {
 protected:
  void SetUp() override { run_for(3100ms); }

  std::vector<Node*> all_but(const Node& left_out) {
    std::vector<Node*> rest;
    for (Node& node : nodes) {
      if (&node != &left_out) rest.push_back(&node);
    }
    return rest;
  }
  void extend_chain(std::span<Node* const> holders, bool is_awaited) {
    chain.push_back(entry_after(chain.empty() ? nullptr : chain.back(), "", is_awaited));
    log_on(holders, chain.back());
  }

  Node& reader = *others[20];
  std::vector<EntryPtr> chain;
};

TEST_F(Lagging, ANodeThatIsBehindWithStateTakesEachStatementOnce) {
  uint64_t received = 0;
  for (Port port; port.value < shape.links(); ++port) {
    neighbour(reader, port).on_send = [&, back = shape.opposite(port)](Port to, Bytes& frame) {
      received += to == back && is_frame<SignedStatement>(frame);
      return true;
    };
  }
  const uint64_t before = reader.service->status(now).statements_checked;
  constexpr size_t kLagEntries = 20;
  for (size_t count = 0; count < 200; ++count, run_for(25ms)) {
    extend_chain(all_but(reader), /*is_awaited=*/true);
    if (count >= kLagEntries) log_on(std::array{&reader}, chain[count - kLagEntries]);
  }
  const uint64_t checked = reader.service->status(now).statements_checked - before;
  RecordProperty("received_and_checked", fmt::format("{} {}", received, checked));
  EXPECT_LE(received, checked + checked / 10);
  EXPECT_GE(reader.service->settled(kSource), chain[chain.size() - 3 * kLagEntries]->index());
}

TEST_F(Lagging, AQuestionChallengesOnlyTheSentinelsWhoseWordIsTooOld) {
  extend_chain(all_but(reader), /*is_awaited=*/true);
  stop(*sentinels[0]);
  run_for(2s);
  ASSERT_GE(reader.age(), 2s);
  const uint64_t before = reader.service->status(now).challenges;
  reader.service->challenge_older_than(now - kOverdueAfter);
  EXPECT_EQ(reader.service->status(now).challenges - before, 1U);
}

TEST_F(Lagging, ASentinelThatSkipsWhatAQuorumHoldMakesNoMoreStatements) {
  Node& slow = *sentinels[0];
  for (int count = 0; count < 300; ++count) extend_chain(all_but(slow), /*is_awaited=*/false);
  run_for(2s);
  const uint64_t before = reader.service->status(now).statements_checked;
  slow.log->skip_to(kSource, Index(100));
  for (size_t place = 99; place < chain.size(); ++place, run_for(10ms))
    log_on(std::array{&slow}, chain[place]);
  EXPECT_LE(reader.service->status(now).statements_checked - before, 3U);
}

TEST_F(Lagging, ASentinelThatSkipsSpeaksAtOnceIfTheQuorumNeedsIt) {
  Node& slow = *sentinels[10];
  const std::vector<Node*> holders(sentinels.begin(), sentinels.begin() + 10);
  for (int count = 0; count < 3; ++count) extend_chain(holders, /*is_awaited=*/false);
  for (const EntryPtr& entry : chain) log_on(std::array{&reader}, entry);
  run_for(2s);
  slow.log->skip_to(kSource, Index(3));
  log_on(std::array{&slow}, chain.back());
  run_for(50ms);
  EXPECT_EQ(reader.service->settled(kSource), Index(3));
}

TEST_F(Lagging, ItTakesFewStatementsUntilItHasCaughtUpAndDelaysNoNeighbour) {
  Node& slow = *others.back();
  const auto publish_state = [&](Duration length) {
    for (const Time end = now + length; now < end; run_for(20ms))
      extend_chain(all_but(slow), /*is_awaited=*/true);
  };
  publish_state(1s);
  const uint64_t before = slow.service->status(now).statements_checked;
  publish_state(2s);
  EXPECT_LE(slow.service->status(now).statements_checked - before, 16U * 5);
  run_for(100ms);
  for (const Node* node : all_but(slow))
    EXPECT_EQ(node->service->settled(kSource), chain.back()->index());

  for (const EntryPtr& entry : chain) {
    if (entry->index() >= slow.log->next(kSource)) log_on(std::array{&slow}, entry);
  }
  run_for(2s);
  for (int count = 0; count < 5; ++count) {
    chain.push_back(entry_after(chain.back()));
    log_everywhere(chain.back());
    run_for(30ms);
    EXPECT_EQ(slow.service->settled(kSource), chain.back()->index());
  }
}

}  // namespace
}  // namespace toruscast::quorum
