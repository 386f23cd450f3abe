// A disk that saves values more slowly than they come. See
// journal/bugs/saving-state-stopped-a-node.md.
#include <gtest/gtest.h>

#include "tests/state/rig.h"

namespace toruscast::state {
namespace {

constexpr size_t kValueBytes = 32 * KiB;

// Three sources take turns, and each goes round its own keys. The disk runs one of the shelf's
// chores for every 40 entries, which is under half of what they would need.
class SlowSaving : public testing::Test {
 protected:
  SlowSaving() {
    node.limits = {.retain_bytes = 16 * MiB};
    node.open();
  }

  // The keeper believes a stamp until it compares it, so one author can stand in for all.
  void publish(Source source, const std::string& key, Change change = {}) {
    const std::string data(change.is_deletion ? 0 : kValueBytes, 'v');
    const EntryPtr original = authors[source].publish("routes", key, data, change);
    Header header = original->header();
    header.source = source;
    Bytes body;
    for (const StoredMessage& message : original->messages()) append_stored(body, message);
    append_stamp(body, authors[source].digester->stamp());
    node.log->append(Entry::seal(header, body, ClusterId{}, Unsigned()));
    ASSERT_TRUE(node.commit());
  }

  void run_one_chore() {
    node.keeper->step(node.now += 200ms, node.log->waits_for_state());
    if (auto chore = node.keeper->shelf().begin_chore()) {
      ASSERT_TRUE(chore->run());
      node.keeper->shelf().finish_chore(std::move(chore));
    }
    ASSERT_TRUE(node.commit());
  }

  static Source source_of(int turn) { return Source(1 + turn % 3); }

  Holder node;
  std::map<Source, Author> authors;
};

TEST_F(SlowSaving, HoldsUpNoDeliveryAndKeepsToTheRoomThatTheKeysHave) {
  constexpr int kKeys = 900;
  for (int turn = 0; turn < 3 * kKeys; ++turn) {
    ASSERT_FALSE(node.log->congested(source_of(turn))) << "turn " << turn;
    publish(source_of(turn), std::to_string(turn % kKeys));
    if (turn % 40 == 0) run_one_chore();
    ASSERT_LE(node.disk.used_bytes(), node.limits.retain_bytes + kKeys * 68 * KiB);
  }
  for (int chores = 0; chores < 200; ++chores) run_one_chore();
  EXPECT_EQ(node.keeper->shelf().saved().size(), kKeys);
  for (int turn = 0; turn < 200; ++turn) publish(Source(1), "busy");
  EXPECT_LE(node.log->disk_bytes(), node.limits.retain_bytes);
}

TEST_F(SlowSaving, TakesTheOldestValuesOfAllSourcesFirst) {
  for (int turn = 0; turn < 300; ++turn) publish(source_of(turn), std::to_string(turn));
  while (node.keeper->shelf().saved().size() < 150) run_one_chore();
  for (int turn = 0; turn < 3; ++turn)
    EXPECT_GT(node.keeper->keep_from(source_of(turn)), Index(25)) << "source " << turn + 1;
}

TEST_F(SlowSaving, NeverReadsFromAColdDiskOnTheLoopsThread) {
  for (int turn = 0; turn < 300; ++turn) publish(source_of(turn), std::to_string(turn));
  node.disk.set_cold(true);
  for (int steps = 0; steps < 5; ++steps) node.keeper->step(node.now += 1s);
  EXPECT_EQ(node.disk.cold_reads(), 0);
  node.disk.set_cold(false);
  for (int chores = 0; chores < 50; ++chores) run_one_chore();
  EXPECT_EQ(node.keeper->shelf().saved().size(), 300);
}

TEST_F(SlowSaving, LetsGoOfADeletionWhileOtherValuesStillWait) {
  publish(Source(3), "doomed");
  publish(Source(3), "doomed", {.is_deletion = true});
  for (int turn = 0; turn < 900; ++turn) publish(Source(1), std::to_string(turn));
  for (int chores = 0; chores < 35; ++chores) run_one_chore();
  ASSERT_LT(node.keeper->shelf().saved().size(), 900);
  EXPECT_EQ(node.keeper->keep_from(Source(3)), Index(UINT64_MAX));
}

}  // namespace
}  // namespace toruscast::state
