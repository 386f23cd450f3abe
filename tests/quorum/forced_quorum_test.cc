// A node that is forced while it hears few sentinels must not go on trusting only those.
#include "tests/quorum/rig.h"

namespace toruscast::quorum {
namespace {

class ForcedQuorum : public testing::Test, public Rig {
 protected:
  void SetUp() override {
    for (Node* node : std::span(sentinels).subspan(8)) stop(*node);
    run_for(4s);
    ASSERT_TRUE(writer.service->force(now));
  }

  void settle_without_the_reader() {
    log_on(std::span(sentinels).subspan(2, 6), entry);
    log_on(std::span(others).first(1), entry);
    run_for(100ms);
    ASSERT_EQ(writer.service->settled(kSource), Index(1));
  }
  void expect_the_reader_to_be_fresh_only_with_the_entry() {
    const Time settled_at = now;
    for (; now < settled_at + 4s; run_for(kHop))
      ASSERT_LT(reader.service->fresh_as_of(kSource), settled_at);
    log_on(std::span(sentinels).first(1), entry);
    run_for(100ms);
    EXPECT_GT(reader.service->fresh_as_of(kSource), settled_at);
  }

  Node& writer = *others.front();
  Node& reader = *sentinels.front();
  const EntryPtr entry = entry_after(nullptr);
};

TEST_F(ForcedQuorum, WaitsUntilANodeThatHasJustStartedHasHeardTheSentinels) {
  settle_without_the_reader();
  start(reader);
  run_for(kHop);
  ASSERT_TRUE(reader.service->force(now));
  expect_the_reader_to_be_fresh_only_with_the_entry();
}

TEST_F(ForcedQuorum, GrowsAsSentinelsComeBack) {
  for (Node* node : std::span(sentinels).subspan(2, 6)) stop(*node);
  run_for(4s);
  ASSERT_TRUE(reader.service->force(now));
  run_for(kHop);
  for (Node* node : std::span(sentinels).subspan(2, 6)) start(*node, {.era = 1});
  run_for(2s);
  settle_without_the_reader();
  expect_the_reader_to_be_fresh_only_with_the_entry();
}

}  // namespace
}  // namespace toruscast::quorum
