// A node deletes no file that may be the last copy of a current value.
#include <gtest/gtest.h>

#include "tests/state/rig.h"

namespace toruscast::state {
namespace {

constexpr int kKeys = 20;

class Files : public testing::Test {
 protected:
  void publish_keys() {
    for (int key = 0; key < kKeys; ++key) {
      ASSERT_TRUE(node.deliver(author.publish("routes", std::to_string(key), "value")));
    }
  }
  void pass_seconds() {
    for (int second = 0; second < 5; ++second) ASSERT_TRUE(node.pass_a_second());
  }
  void outlast_retention() {
    const Index last = author.last->index();
    pass_seconds();
    for (int i = 0; i < 60; ++i) {
      ASSERT_TRUE(node.deliver(author.publish("launch", "", std::string(8 * KiB, 'x'))));
    }
    ASSERT_GT(node.log->floor(kKeeping), last);
  }
  std::vector<std::string> files() {
    std::vector<std::string> names = *node.disk.list();
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("state-"); });
    return names;
  }
  void expect_all_keys_after_a_start() {
    node.open();
    EXPECT_TRUE(node.table().is_proven());
    for (int key = 0; key < kKeys; ++key) EXPECT_EQ(node.get(std::to_string(key)), "value") << key;
  }

  Author author;
  Holder node;
};

TEST_F(Files, ALimitThatIsLoweredBelowTheKeysTakesNoneAway) {
  publish_keys();
  outlast_retention();
  node.max_keys = kKeys - 1;
  expect_all_keys_after_a_start();
}

TEST_F(Files, AStartUnderALowerLimitTrimsNoValueThatIsOnlyInTheLog) {
  ASSERT_TRUE(node.deliver(author.publish("routes", "saved", "")));
  pass_seconds();
  outlast_retention();
  publish_keys();
  node.open();
  node.wall += 48h;
  node.max_keys = 1;
  node.open();
  expect_all_keys_after_a_start();
}

// Or a compromised controller could keep every node from starting.
TEST_F(Files, AControllerThatPassesAnUnchangedLimitStopsNoStart) {
  node.max_keys = kKeys / 2;
  node.open();
  publish_keys();
  pass_seconds();
  ASSERT_TRUE(node.try_open());
  EXPECT_EQ(node.table().rows().size(), node.max_keys);
}

TEST_F(Files, ThoseOverTheLimitStayEvenIfTheEarlierLimitIsNotKnown) {
  publish_keys();
  outlast_retention();
  node.disk.lose_file(fmt::format("max-state-keys-{}", kDefaultStateKeys));
  node.max_keys = kKeys / 2;
  node.open();
  pass_seconds();
  node.max_keys = kKeys;
  expect_all_keys_after_a_start();
}

TEST_F(Files, OneThatCannotBeReadAtAStartStays) {
  publish_keys();
  outlast_retention();
  node.disk.spoil_block(files().front(), 0);
  node.open();
  pass_seconds();
  EXPECT_FALSE(node.table().is_proven());
  EXPECT_EQ(files().size(), size_t{kKeys});
}

TEST_F(Files, OneThatCannotBeOpenedForAMomentStays) {
  publish_keys();
  outlast_retention();
  node.disk.set_out_of_descriptors(true);
  EXPECT_EQ(node.get("7"), std::nullopt);
  node.disk.set_out_of_descriptors(false);
  pass_seconds();
  expect_all_keys_after_a_start();
}

TEST_F(Files, TheyStayWhileTheLogIsMissing) {
  publish_keys();
  outlast_retention();
  const std::vector<std::string> names = *node.disk.list();
  for (const std::string& name : names) {
    if (name.starts_with("segment")) node.disk.lose_file(name);
  }
  node.open();
  pass_seconds();
  ASSERT_TRUE(node.deliver(author.last));
  pass_seconds();
  expect_all_keys_after_a_start();
}

TEST_F(Files, ThoseOfOtherProgramsStay) {
  ASSERT_TRUE(node.disk.create("state-of-the-art.txt"));
  node.open();
  publish_keys();
  pass_seconds();
  EXPECT_TRUE(node.disk.open("state-of-the-art.txt"));
}

TEST_F(Files, ThoseThatAreDamagedOrReplacedGoOnceTheTableIsWhole) {
  publish_keys();
  outlast_retention();
  node.disk.flip_bit(files().front(), 64);
  publish_keys();
  node.open();
  pass_seconds();
  EXPECT_EQ(files().size(), size_t{kKeys});

  author.restart({"policy"});
  ASSERT_TRUE(node.deliver(author.publish("launch", "", "")));
  pass_seconds();
  EXPECT_TRUE(files().empty());
}

TEST_F(Files, AStartSyncsNoneOfThem) {
  publish_keys();
  outlast_retention();
  const uint64_t before = node.disk.changes();
  node.open();
  EXPECT_LT(node.disk.changes() - before, uint64_t{kKeys});
}

}  // namespace
}  // namespace toruscast::state
