// What a controller puts into one entry at each level, and what other nodes take.
#include <gtest/gtest.h>

#include <random>

#include "broadcast/entry_validator.h"
#include "consensus/compression_budget.h"
#include "tests/sim/solo.h"

namespace toruscast::lab::dense_entries_test {
namespace {

Settings settings_at(Level level) {
  Settings settings = Solo::settings_of(NodeId(0));
  settings.level = level;
  if (level == kThirdLevel) settings.third_level_since = kFirstManifest;
  return settings;
}

// Its first `noise` bytes are letters at random, and the rest are all alike.
Bytes order(size_t bytes, size_t noise) {
  std::mt19937 random(1);
  Bytes data(bytes, ' ');
  for (size_t i = 0; i < noise; ++i) data[i] = 'a' + random() % 26;
  return data;
}

struct Leader {
  explicit Leader(Level level) : solo(settings_at(level)) {
    solo.lead();
    solo.deliver_proposals();
  }

  std::vector<EntryPtr> seal(size_t copies, const Bytes& data) {
    for (size_t i = 0; i < copies; ++i)
      EXPECT_TRUE(solo.node->publish({.topic = "routes", .data = data}));
    const std::unique_ptr<SealJob> job = solo.node->begin_seal(solo.now);
    job->run();
    solo.node->finish_seal(*job);
    for (const EntryPtr& entry : job->entries()) {
      EXPECT_EQ(judge(*entry), Validity::kValid);
      Bytes scratch;
      for (const StoredMessage& message : entry->messages())
        EXPECT_TRUE(same_bytes(decompress(message.data, scratch), data));
    }
    return job->entries();
  }

  Validity judge(const Entry& entry) const {
    return EntryValidator(solo.settings, solo.settings.controllers[0]).check(entry);
  }

  EntryPtr forge(uint32_t count, const StoredMessage& message) const {
    Header header = header_after(Solo::kSource, nullptr, Incarnation(1));
    header.count = count;
    Bytes body;
    for (uint32_t i = 0; i < count; ++i) append_stored(body, message);
    return Entry::seal(header, body, solo.settings.cluster, *solo.key);
  }

  Solo solo;
};

TEST(DenseEntries, AreFilledByTheirStoredSize) {
  const auto entries = Leader(kThirdLevel).seal(40, order(10'000, 5000));
  ASSERT_EQ(entries.size(), 2u);
  EXPECT_GT(entries[0]->bytes().size(), 60 * KiB);
  EXPECT_TRUE((*entries[0]->messages().begin()).data.is_zstd);
}

TEST(DenseEntries, StayWithinTheBoundsOnExpansionAndOnMessages) {
  EXPECT_EQ(Leader(kThirdLevel).seal(9, order(kMaxDataBytes, 0))[0]->header().count, 7u);
  EXPECT_EQ(Leader(kThirdLevel).seal(99, order(2000, 0))[0]->header().count, kMaxEntryMessages);
}

TEST(DenseEntries, AreNotWrittenAtLevelTwo) {
  Leader controller(kSecondLevel);
  const auto entries = controller.seal(40, order(10'000, 5000));
  EXPECT_EQ(entries.size(), 7u);
  for (const EntryPtr& entry : entries) EXPECT_FALSE(entry->needs_third_level());
}

TEST(DenseEntries, AreValidOnlyAtLevelThree) {
  const Leader second(kSecondLevel), third(kThirdLevel);
  const StoredMessage large{.topic = "routes", .data = {kMaxDataBytes, as_bytes("block")}};
  const StoredMessage zstd{.topic = "routes", .data = {9, as_bytes("block"), /*is_zstd=*/true}};
  for (const EntryPtr& entry : {third.forge(2, large), third.forge(1, zstd)}) {
    EXPECT_EQ(second.judge(*entry), Validity::kAboveItsLevel);
    EXPECT_EQ(third.judge(*entry), Validity::kValid);
  }
  EXPECT_EQ(third.judge(*third.forge(kMaxEntryMessages + 1, zstd)), Validity::kTooLarge);
}

TEST(DenseEntries, OnlyTheSealThatTakesALonePublishIsHurried) {
  Leader leader(kThirdLevel);
  Node& node = *leader.solo.node;
  node.hurry_seal();  // as for a retry, which adds no message
  EXPECT_FALSE(node.is_seal_hurried());
  ASSERT_TRUE(node.publish({.topic = "routes"}));
  EXPECT_FALSE(node.is_seal_hurried());
  node.hurry_seal();
  EXPECT_TRUE(node.is_seal_hurried());
  leader.seal(0, {});
  EXPECT_FALSE(node.is_seal_hurried());
}

TEST(DenseEntries, AStormTakesTheCheapCompressorAndLaterOrdersTheGoodOne) {
  CompressionBudget budget;
  std::array<size_t, 3> bytes{};
  Time now(1h);
  for (; now < Time(1h + 10s); now += 100us)
    bytes[static_cast<size_t>(budget.choose(10'000, now))] += 10'000;
  EXPECT_NEAR(bytes[static_cast<size_t>(Compressor::kThoroughZstd)], 20e6, 1e6);
  EXPECT_NEAR(bytes[static_cast<size_t>(Compressor::kQuickZstd)], 140e6, 3e6);
  EXPECT_EQ(budget.choose(kMaxDataBytes, now + 10ms), Compressor::kThoroughZstd);
}

}  // namespace
}  // namespace toruscast::lab::dense_entries_test
