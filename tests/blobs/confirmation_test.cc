// When a value counts as on a quorum. See journal/confirming-large-values.md.
#include <gtest/gtest.h>

#include "tests/blobs/torus.h"
#include "wire/forced_jump.h"

namespace toruscast::blobs {
namespace {

class Confirmation : public testing::Test {
 protected:
  // Brings the bytes to the nodes again, as a retry does whose controller has lost them.
  std::shared_ptr<const Outgoing> retry(Seq seq, bool must_settle) {
    const auto first_round = torus.upload(0, value);
    EXPECT_TRUE(torus.run(1min, [&] { return first_round->phase == Outgoing::kSafe; }));
    return torus[0].outbox->confirm(id.ref, seq, must_settle, first_round.get(), torus.now);
  }

  Result<bool> verdict(const auto& sent) {
    torus.run(2min, [&] { return sent.is_on_a_quorum(torus.now) != false; });
    return sent.is_on_a_quorum(torus.now);
  }

  // The message is logged, and every other node gives up its value, which only the controller has.
  Seq lose_on_the_others() {
    const auto outgoing = torus.upload(0, value);
    for (Member& member : torus.members | std::views::drop(1)) member.disk.capacity = 0;
    torus.run(1min, [&] { return torus[0].holds(id); });
    const Seq seq = torus.log_message(id);
    torus.run(1s);
    for (Member& member : torus.members | std::views::drop(1)) {
      member.store->give_up(id);
      member.disk.capacity = 1024 * MiB;
    }
    return seq;
  }

  void evict_everywhere(Seq seq) {
    for (Member& member : torus.members) member.host.trimmed = seq;
    torus.run(2 * kLeastRetention);
    for (Member& member : torus.members) ASSERT_EQ(member.disk.used(), 0);
  }

  void restart_the_others() {
    for (uint32_t node = 1; node < torus.members.size(); ++node) {
      torus.kill(node);
      torus.start(node);
    }
  }

  Torus torus{"3x3"};
  const Value value{MiB, 1};
  const BlobId id{Source(0), value.ref};
};

TEST_F(Confirmation, FailsForARetryWhoseValueTheNodesHaveGivenUp) {
  const Seq seq = lose_on_the_others();
  for (const bool must_settle : {true, false}) {
    EXPECT_FALSE(verdict(*retry(seq, must_settle)).has_value());
    EXPECT_FALSE(verdict(*torus[0].outbox->confirm(id.ref, seq, must_settle, nullptr, torus.now))
                     .has_value());
  }
}

// Only the controller has ever had it. The others may give it up at any
// moment, and one has. Its bytes come back just too late for that one.
TEST_F(Confirmation, FailsForARetryThatBringsBackAnEvictedValue) {
  auto first_try = torus.upload(0, value);
  for (Member& member : torus.members | std::views::drop(1)) member.disk.capacity = 0;
  torus.run(1min, [&] { return torus[0].holds(id); });
  const Seq seq = torus.log_message(id);
  torus.run(1s);
  first_try.reset();
  torus[0].host.trimmed = seq;
  ASSERT_TRUE(torus.run(1min, [&] { return torus[0].disk.used() == 0; }));
  torus[8].store->give_up(id);
  for (Member& member : torus.members | std::views::drop(1)) member.disk.capacity = 1024 * MiB;

  EXPECT_FALSE(verdict(*retry(seq, /*must_settle=*/true)).has_value());
  evict_everywhere(seq);
  EXPECT_FALSE(verdict(*retry(seq, /*must_settle=*/true)).has_value());
}

TEST_F(Confirmation, FailsEvenIfALaterMessageHasTheSameBytes) {
  const Seq seq = lose_on_the_others();
  ASSERT_EQ(torus.publish(0, value), "");
  const auto lost = torus[0].outbox->confirm(id.ref, seq, true, nullptr, torus.now);
  const auto later = torus[0].outbox->confirm(id.ref, seq + 1, true, nullptr, torus.now);
  EXPECT_FALSE(verdict(*lost).has_value());
  EXPECT_EQ(verdict(*later), true);
}

TEST_F(Confirmation, HoldsForARetryWhoseValueTheNodesKeptForItsTime) {
  ASSERT_EQ(torus.publish(0, value), "");
  evict_everywhere(Seq(1));
  EXPECT_EQ(verdict(*retry(Seq(1), /*must_settle=*/true)), true);
}

TEST_F(Confirmation, FailsIfAllHaveForgottenThatTheyOnceHadTheValue) {
  ASSERT_EQ(torus.publish(0, value), "");
  evict_everywhere(Seq(1));
  restart_the_others();
  EXPECT_FALSE(verdict(*retry(Seq(1), /*must_settle=*/true)).has_value());
}

TEST_F(Confirmation, HoldsForARetryThatItsControllerHasSeenSettle) {
  auto sent = retry(Seq(1), /*must_settle=*/true);
  torus.log_message(id);
  torus.run(1s);
  EXPECT_FALSE(torus[0].outbox->was_on_a_quorum(Seq(1)));
  torus.settled = Seq(1);
  torus.tick();
  sent.reset();
  evict_everywhere(Seq(1));
  restart_the_others();
  EXPECT_EQ(verdict(*torus[0].outbox->confirm(id.ref, Seq(1), true, nullptr, torus.now)), true);
}

TEST_F(Confirmation, HoldsAcrossJumpsForAValueThatRestartedNodesKeep) {
  ASSERT_EQ(torus.publish(0, value), "");
  torus.jump(id.source, kLeastJumpSeqs);
  ASSERT_EQ(torus.publish(0, Value{MiB, 2}), "");
  torus.jump(id.source, kMostJumpSeqs);
  torus.run(1s);
  restart_the_others();
  EXPECT_EQ(verdict(*torus[0].outbox->confirm(id.ref, Seq(1), true, nullptr, torus.now)), true);
}

TEST_F(Confirmation, HoldsAcrossAJumpForAValueThatTheNodesKeptForItsTime) {
  ASSERT_EQ(torus.publish(0, value), "");
  evict_everywhere(Seq(1));
  torus.jump(id.source, kLeastJumpSeqs);
  EXPECT_EQ(verdict(*retry(Seq(1), /*must_settle=*/true)), true);
}

TEST_F(Confirmation, FailsAcrossAJumpEvenIfALaterMessageHasTheSameBytes) {
  const Seq seq = lose_on_the_others();
  torus.jump(id.source, kLeastJumpSeqs);
  ASSERT_EQ(torus.publish(0, value), "");
  const auto lost = torus[0].outbox->confirm(id.ref, seq, true, nullptr, torus.now);
  const auto later =
      torus[0].outbox->confirm(id.ref, seq + kLeastJumpSeqs + 1, true, nullptr, torus.now);
  EXPECT_FALSE(verdict(*lost).has_value());
  EXPECT_EQ(verdict(*later), true);
}

}  // namespace
}  // namespace toruscast::blobs
