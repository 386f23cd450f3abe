// What the sentinels' statements make settled and fresh.
#include "tests/quorum/rig.h"

namespace toruscast::quorum {
namespace {

class Settling : public testing::Test, public Rig {
 protected:
  void SetUp() override {
    log_everywhere(first);
    run_for(1100ms);
    ASSERT_EQ(reader.service->settled(kSource), Index(1));
    ASSERT_LT(reader.age(), kFreshFor);
  }
  void TearDown() override {
    for (const Node& node : nodes) EXPECT_EQ(node.bad_frames, 0U);
  }

  std::span<Node* const> some_sentinels(size_t from, size_t to) {
    return std::span(sentinels).subspan(from, to - from);
  }
  void log_on_reader(const EntryPtr& entry) { log_on(std::span(others).first(1), entry); }
  void reimage(std::span<Node* const> lost) {
    for (Node* node : lost) stop(*node);
    for (Node* node : lost) {
      node->open_empty_log();
      start(*node, {.has_lost_disk = true});
    }
  }
  size_t count_in_doubt() {
    return std::ranges::count_if(sentinels,
                                 [](Node* node) { return node->service->is_in_doubt(); });
  }

  Node& reader = *others.front();
  const EntryPtr first = entry_after(nullptr);
  const EntryPtr second = entry_after(first);
};

TEST_F(Settling, TakesElevenSentinelsAndNotTen) {
  log_on_reader(second);
  log_on(some_sentinels(0, 10), second);
  run_for(3s);
  EXPECT_EQ(reader.service->settled(kSource), Index(1));
  log_on(some_sentinels(10, 11), second);
  run_for(shape.diameter() * kHop + kHop);
  EXPECT_EQ(reader.service->settled(kSource), Index(2));
  EXPECT_EQ(reader.service->settled_seq(kSource), Seq(2));
}

TEST_F(Settling, ThatAnUnsettledEntryIsTrimmedTakesThreeSentinelsBesidesItsController) {
  const auto drop_second = [&](Node& node) {
    node.log->skip_to(kSource, Index(3));
    node.append(entry_after(second));
    node.commit();
    run_for(2s);
  };
  Node& controller = nodes.front();
  ASSERT_EQ(std::ranges::count(sentinels, &controller), 1);
  drop_second(controller);
  size_t dropped = 0;
  for (Node* node : sentinels) {
    if (node == &controller) continue;
    EXPECT_EQ(reader.service->trimmed_elsewhere(kSource), Index());
    drop_second(*node);
    if (++dropped == 3) break;
  }
  EXPECT_EQ(reader.service->trimmed_elsewhere(kSource), Index(2));
}

TEST_F(Settling, AnEntryThatNobodyWaitsForSettlesWithTheNextHeartbeat) {
  log_everywhere(entry_after(first, "", /*is_awaited=*/false));
  run_for(100ms);
  EXPECT_EQ(reader.service->settled(kSource), Index(1));
  run_for(kHeartbeatInterval);
  EXPECT_EQ(reader.service->settled(kSource), Index(2));
}

TEST_F(Settling, ASentinelStatesOnlyWhatIsOnItsDisk) {
  for (Node& node : nodes) node.append(second);
  run_for(3s);
  EXPECT_EQ(reader.service->settled(kSource), Index(1));
  for (Node& node : nodes) node.commit();
  run_for(kHeartbeatInterval + 50ms);
  EXPECT_EQ(reader.service->settled(kSource), Index(2));
}

TEST_F(Settling, ARivalAtTheSameIndexIsNeitherSettledNorFresh) {
  log_on(sentinels, second);
  log_on_reader(entry_after(first, "rival"));
  run_for(4s);
  EXPECT_EQ(reader.service->settled(kSource), Index(1));
  EXPECT_GT(reader.age(), kFreshFor);
  EXPECT_EQ(reader.service->dissenters(kSource), 16U);
  const auto true_chain = [&](const EntryId& id) { return id == second->id(); };
  EXPECT_GT(reader.service->fresh_as_of(kSource, true_chain), now - kFreshFor);
}

TEST_F(Settling, ANodeThatLacksASettledEntryIsFreshOnlyAsOfBefore) {
  const Time logged_at = now;
  log_on(some_sentinels(0, 11), second);
  run_for(4s);
  EXPECT_LE(reader.service->fresh_as_of(kSource), logged_at);
  EXPECT_EQ(reader.service->held_by_quorum(kSource), Index(2));
  EXPECT_EQ(reader.service->logged_elsewhere(kSource), Index(2));
  log_on_reader(second);
  run_for(kHop);
  EXPECT_LT(reader.age(), kFreshFor);
}

TEST_F(Settling, ANodeThatAlwaysLagsALittleStaysFresh) {
  EntryPtr last = first;
  std::deque<EntryPtr> late;
  for (int round = 0; round < 100; ++round) {
    log_on(sentinels, late.emplace_back(last = entry_after(last)));
    if (late.size() > 3) {
      log_on_reader(late.front());
      late.pop_front();
    }
    run_for(50ms);
  }
  EXPECT_LT(reader.age(), 500ms);
  EXPECT_GT(reader.service->settled(kSource), Index(90));
}

TEST_F(Settling, ASteadyLoadOfAwaitedEntriesTakesFewerStatements) {
  EntryPtr last = first;
  const auto offer = [&](int entries) {
    for (; entries > 0; --entries, run_for(5ms)) log_everywhere(last = entry_after(last));
  };
  offer(200);
  const uint64_t before = reader.service->status(now).signature_checks;
  offer(200);
  EXPECT_LE(reader.service->status(now).signature_checks - before,
            16U * (kStatementsPerS / kPipelinedCost + 2));
  run_for(70ms);
  EXPECT_EQ(reader.service->settled(kSource), last->index());
}

TEST_F(Settling, ALeapSettlesNothingUntilItsHoleIsFilled) {
  const EntryPtr third = entry_after(second);
  log_on(some_sentinels(0, 10), second);
  log_on_reader(second);
  for (Node* node : some_sentinels(10, 16)) node->log->leap_to(kSource, Index(3));
  log_on(sentinels, third);
  log_on_reader(third);
  run_for(3s);
  EXPECT_EQ(reader.service->settled(kSource), Index(1));

  sentinels[10]->log->restore({second});
  sentinels[10]->commit();
  run_for(kHeartbeatInterval + 50ms);
  EXPECT_EQ(reader.service->settled(kSource), Index(3));
}

TEST_F(Settling, SentinelsBehindWhatThisLogStillHasCountForFreshness) {
  const EntryPtr third = entry_after(second);
  log_on(some_sentinels(0, 11), second);
  log_on(some_sentinels(0, 11), third);
  stop(reader);
  reader.open_empty_log();
  reader.log->skip_to(kSource, Index(3));
  log_on_reader(third);
  start(reader);
  run_for(1500ms);
  for (Node* node : some_sentinels(0, 5)) stop(*node);
  run_for(11s);
  EXPECT_LT(reader.age(), kFreshFor);
  EXPECT_EQ(std::ranges::count_if(reader.service->status(now).sentinels, &SentinelStatus::works),
            6);
}

TEST_F(Settling, ReimagedSentinelsMakeNobodyFreshUntilTheyHaveCaughtUp) {
  log_on(sentinels, second);
  run_for(100ms);
  const Time settled_at = now;
  reimage(some_sentinels(0, 11));
  run_for(4s);
  EXPECT_LE(reader.service->fresh_as_of(kSource), settled_at);
  EXPECT_EQ(count_in_doubt(), 11U);
}

TEST_F(Settling, EightSentinelsThatAreReimagedTogetherDoNotWaitForEachOther) {
  reimage(some_sentinels(0, 8));
  run_for(4s);
  EXPECT_EQ(count_in_doubt(), 8U);
  EXPECT_GT(reader.age(), kFreshFor);
  log_on(some_sentinels(0, 8), first);
  run_for(100ms);
  EXPECT_EQ(count_in_doubt(), 0U);
  EXPECT_LT(reader.age(), kFreshFor);
}

TEST_F(Settling, NineNeedTheOperatorOnOneOfThem) {
  reimage(some_sentinels(0, 9));
  log_on(some_sentinels(0, 9), first);
  run_for(4s);
  EXPECT_EQ(count_in_doubt(), 9U);
  ASSERT_TRUE(sentinels[0]->service->force(now));
  run_for(1500ms);
  EXPECT_EQ(count_in_doubt(), 0U);
  EXPECT_FALSE(sentinels[0]->service->status(now).forced_quorum);
}

constexpr Source kAdded{5};

// Version 2 adds a controller.
void adopt(Rig::Node& node, Time now) {
  node.settings.controllers.push_back({kAdded, NodeId(5), {"routes"}});
  node.settings.controllers.back().first_version = ++node.settings.manifest;
  node.service->adopt(now);
  node.wake_at = now;
}

// Otherwise old images could take a version from all the sentinels, one after another.
TEST_F(Settling, AReimagedSentinelStaysInDoubtWhileItLacksAVersionOrItsStreams) {
  const EntryPtr entry = entry_after(nullptr, "", true, kAdded);
  Node& lost = *sentinels.front();
  const Settings image = lost.settings;
  for (Node* node : sentinels) adopt(*node, now);
  log_on(sentinels, entry);
  run_for(2s);

  stop(lost);
  lost.settings = image;
  reimage(some_sentinels(0, 1));
  log_on(some_sentinels(0, 1), first);
  run_for(4s);
  EXPECT_TRUE(lost.service->is_in_doubt());

  adopt(lost, now);
  run_for(4s);
  EXPECT_TRUE(lost.service->is_in_doubt());
  log_on(some_sentinels(0, 1), entry);
  run_for(4s);
  EXPECT_FALSE(lost.service->is_in_doubt());
}

TEST_F(Settling, SentinelsThatAreHeardButStopAStreamFromSettlingAreNamed) {
  const auto count_behind = [this] {
    return std::ranges::count_if(reader.service->status(now).sentinels, &SentinelStatus::is_behind);
  };
  log_on_reader(second);
  log_on(some_sentinels(0, 5), second);
  run_for(9s);
  EXPECT_FALSE(reader.service->has_stopped_settling(kSource));
  run_for(7s);
  EXPECT_TRUE(reader.service->has_stopped_settling(kSource));
  EXPECT_EQ(count_behind(), 0);

  log_on(some_sentinels(5, 9), second);
  run_for(11s);
  EXPECT_EQ(count_behind(), 7);

  log_on(some_sentinels(9, 16), second);
  run_for(100ms);
  EXPECT_FALSE(reader.service->has_stopped_settling(kSource));
  EXPECT_EQ(count_behind(), 0);
}

TEST_F(Settling, OnlySentinelsThatHaveCaughtUpInThisRunVouchForALog) {
  const auto is_vouched_for = [this] {
    return reader.service->is_vouched_for_since(kSource, now - kFreshFor);
  };
  run_for(4s);
  log_on(some_sentinels(0, 3), second);
  for (const size_t from : {3, 8, 11}) {
    for (Node* node : some_sentinels(from, from + 5)) start(*node);
    run_for(5s);
    EXPECT_TRUE(is_vouched_for());
  }
  for (Node* node : some_sentinels(3, 9)) start(*node);
  run_for(10s);
  EXPECT_LT(reader.age(), kFreshFor);
  EXPECT_FALSE(is_vouched_for());
}

TEST_F(Settling, ForceLetsHalfATorusGoOnUntilTheRestIsBack) {
  EXPECT_FALSE(reader.service->force(now));
  for (Node* node : some_sentinels(8, 16)) stop(*node);
  log_on(some_sentinels(0, 8), second);
  log_on(others, second);
  run_for(4s);
  EXPECT_EQ(reader.service->settled(kSource), Index(1));
  EXPECT_GT(reader.age(), kFreshFor);

  ASSERT_TRUE(reader.service->force(now));
  run_for(kHeartbeatInterval);
  EXPECT_EQ(reader.service->status(now).forced_quorum, 6U);
  EXPECT_EQ(reader.service->settled(kSource), Index(2));
  EXPECT_LT(reader.age(), kFreshFor);
  EXPECT_EQ(others.back()->service->settled(kSource), Index(1));

  for (Node* node : some_sentinels(8, 11)) start(*node);
  run_for(1500ms);
  EXPECT_FALSE(reader.service->status(now).forced_quorum);
}

TEST_F(Settling, ANodeIsNotFreshWhileItLacksTheManifestOfAQuorum) {
  const Time changed_at = now;
  for (Node* node : sentinels) adopt(*node, now);
  run_for(4s);
  EXPECT_LE(reader.service->has_manifest_as_of(), changed_at);
  EXPECT_LE(reader.service->fresh_as_of(kSource), changed_at);
  EXPECT_EQ(reader.service->lacked_manifest(), ManifestVersion(2));
  EXPECT_GT(sentinels[0]->service->has_manifest_as_of(), now - kFreshFor);

  adopt(reader, now);
  EXPECT_LT(reader.age(), kFreshFor);
  EXPECT_GT(reader.service->fresh_as_of(kAdded), now - kFreshFor);
}

TEST_F(Settling, AnotherManifestOfTheSameVersionMakesNobodyFresh) {
  reader.settings.manifest_digests = {{1}};
  start(reader);
  run_for(4s);
  EXPECT_FALSE(reader.service->fresh_as_of(kSource));
  EXPECT_EQ(reader.service->lacked_manifest(), kFirstManifest);
}

TEST_F(Settling, TwoSentinelsThatInventAVersionConvinceNobodyAndThreeDo) {
  for (Node* node : some_sentinels(0, 2)) adopt(*node, now);
  run_for(4s);
  for (const Node& node : nodes) EXPECT_FALSE(node.service->lacked_manifest());
  EXPECT_GT(reader.service->has_manifest_as_of(), now - kFreshFor);

  adopt(*sentinels[2], now);
  run_for(4s);
  for (const Node* node : others) EXPECT_EQ(node->service->lacked_manifest(), ManifestVersion(2));
}

// Six are wiped, and five others have never had the entry. That makes eleven which do not name it.
TEST_F(Settling, WipedSentinelsDoNotVouchForTheStreamOfAVersionThatTheyHaveLost) {
  for (Node* node : some_sentinels(6, 16)) adopt(*node, now);
  adopt(reader, now);
  log_on(some_sentinels(6, 11), entry_after(nullptr, "", true, kAdded));
  const Time wiped_at = now;
  for (Node* node : some_sentinels(0, 6)) start(*node, {.era = 1, .has_lost_disk = true});
  run_for(1s);
  EXPECT_LE(reader.service->fresh_as_of(kAdded), wiped_at);

  for (Node* node : some_sentinels(0, 6)) adopt(*node, now);
  run_for(4s);
  EXPECT_LE(reader.service->fresh_as_of(kAdded), wiped_at);
}

TEST(Shapes, TinyAndOddOnesSettleAndStayFresh) {
  for (const char* shape : {"1", "2", "3", "2x2x2", "3x3x3", "2x3x4", "40", "3x3x3x3"}) {
    Rig rig(shape);
    rig.log_everywhere(entry_after(nullptr));
    rig.run_for(2s);
    for (const Rig::Node& node : rig.nodes)
      EXPECT_EQ(node.service->settled(kSource), Index(1)) << shape;
    EXPECT_LT(rig.worst_age_during(3s), kOverdueAfter) << shape;
  }
}

}  // namespace
}  // namespace toruscast::quorum
