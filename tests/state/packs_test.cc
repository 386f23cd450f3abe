// From level 4 on, values that are saved together share a file.
#include <gtest/gtest.h>

#include <random>

#include "tests/state/rig.h"

namespace toruscast::state::packs_test {
namespace {

// A node, and what it has been sent. Its chores end some steps after they begin, as in a daemon.
struct Site {
  explicit Site(uint64_t seed = 1) : node(seed), random(seed) {
    node.allows_packs = true;
    node.open();
  }

  // An empty value deletes the key. Returns false once the disk has failed.
  bool change(const std::string& key, const std::string& value) {
    sent.emplace_back(key, value);
    return node.deliver(author.publish("routes", key, value, {.is_deletion = value.empty()}))
        .has_value();
  }
  void put_keys(int first, int end, size_t bytes = 100) {
    for (int key = first; key < end; ++key)
      ASSERT_TRUE(change(std::to_string(key), std::to_string(sent.size()).append(bytes, 'v')));
  }
  bool change_at_random(uint64_t keys) {
    const uint64_t key = random() % (1 + random() % keys);
    const size_t bytes = random() % 50 == 0 ? 32 * KiB : random() % 2000;
    return change(std::to_string(key),
                  random() % 12 == 0 ? "" : std::to_string(sent.size()).append(bytes, 'v'));
  }
  bool advance_chore() {
    Shelf& shelf = node.keeper->shelf();
    if (!chore) {
      chore = shelf.begin_chore();
      has_run = false;
    } else if (!std::exchange(has_run, true)) {
      return chore->run().has_value();
    } else {
      shelf.finish_chore(std::move(chore));
    }
    return true;
  }
  bool take_random_step(uint64_t keys) {
    const uint64_t draw = random() % 40;
    node.keeper->step(node.now += draw == 0 ? 1s : 1ms);
    return draw < 14 ? advance_chore() : change_at_random(keys);
  }
  void settle() {
    while (chore) ASSERT_TRUE(advance_chore());
    for (int second = 0; second < 6; ++second) ASSERT_TRUE(node.pass_a_second());
  }
  // After this the log has none of the changes.
  void outlast_retention() {
    settle();
    const Index last = author.last->index();
    for (int i = 0; i < 60; ++i) {
      sent.emplace_back();
      ASSERT_TRUE(node.deliver(author.publish("launch", "", std::string(8 * KiB, 'x'))));
    }
    ASSERT_GT(node.log->floor(kKeeping), last);
  }
  void cut_power() {
    chore.reset();
    node.disk.crash();
    node.open();
  }

  std::map<std::string, std::string> delivered_state() {
    std::map<std::string, std::string> newest;
    for (size_t i = 0; i < node.log->delivered(kKeeping).value; ++i)
      newest[sent[i].first] = sent[i].second;
    std::erase_if(newest, [](const auto& each) { return each.second.empty(); });
    return newest;
  }
  void expect_delivered_state() {
    ASSERT_GE(node.log->delivered(kKeeping).value + 1, sent.size());
    ASSERT_TRUE(node.table().is_proven());
    const auto newest = delivered_state();
    ASSERT_EQ(node.table().rows().size(), newest.size());
    for (const auto& [key, value] : newest) ASSERT_TRUE(node.get(key) == value) << key;
  }
  std::vector<std::string> files(std::string_view prefix = "state-") {
    std::vector<std::string> names = *node.disk.list();
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
    return names;
  }
  uint64_t bytes_of_files() {
    uint64_t bytes = 0;
    for (const std::string& name : files()) bytes += *(*node.disk.open(name))->size();
    return bytes;
  }
  void fetch_from_author(const std::string& key, const Bytes& value) {
    Rows rows = author.rows();
    for (auto& [slot, row] : rows) row.logged = false;
    ASSERT_TRUE(node.keeper->offer_rows(kKeeping, rows));
    ASSERT_TRUE(node.keeper->offer_value(kKeeping, value)) << key;
  }

  Author author;
  Holder node;
  std::mt19937_64 random;
  std::vector<std::pair<std::string, std::string>> sent;
  std::unique_ptr<Commit> chore;
  bool has_run = false;
};

TEST(Packs, HoldManyValuesInOneFileButOnlyFromLevel4On) {
  for (const bool allows_packs : {false, true}) {
    Site site;
    site.node.allows_packs = allows_packs;
    site.node.open();
    site.put_keys(0, 100);
    site.outlast_retention();
    EXPECT_EQ(site.files().size(), allows_packs ? 1 : 100);
    EXPECT_EQ(site.files("level-4").size(), allows_packs ? 1 : 0);
    site.node.allows_packs = !allows_packs;
    site.cut_power();
    site.expect_delivered_state();
  }
}

TEST(Packs, APowerCutAtAnyWriteLosesNoValueAndBringsNoKeyBack) {
  size_t with_packs = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    site.node.disk.fail_after(5 * seed);
    while (site.take_random_step(60)) continue;
    with_packs += site.files("state-pack-").empty() ? 0 : 1;
    // The start may be cut short too.
    site.chore.reset();
    site.node.disk.crash();
    site.node.disk.fail_after(site.random() % 12);
    std::ignore = site.node.try_open();
    site.cut_power();
    ASSERT_NO_FATAL_FAILURE(site.expect_delivered_state());
  }
  EXPECT_GT(with_packs, 150);
}

TEST(Packs, GiveEveryValueWhileTheyAreRenamedAndCompactedAndAfterEachStart) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    for (int step = 1; step <= 3000; ++step) {
      ASSERT_TRUE(site.take_random_step(150));
      if (site.random() % 400 == 0) site.cut_power();
      if (step % 25 == 0) site.expect_delivered_state();
      ASSERT_FALSE(HasFatalFailure()) << step;
    }
    for (const auto& [key, value] : site.delivered_state()) ASSERT_TRUE(site.change(key, ""));
    site.settle();
    EXPECT_EQ(site.files(), std::vector<std::string>());
  }
}

TEST(Packs, APowerCutAtAnyPointOfACompactionBringsNoKeyBackThatWasDeletedDuringIt) {
  for (uint64_t changes = 0, is_done = 0; is_done == 0; ++changes) {
    SCOPED_TRACE(changes);
    Site site(changes);
    site.put_keys(0, 50, 2000);
    site.outlast_retention();
    const std::string pack = site.files().front();
    site.put_keys(4, 50, 1);
    site.node.keeper->step(site.node.now);
    ASSERT_TRUE(site.advance_chore() && site.chore);
    ASSERT_TRUE(site.change("1", ""));
    site.node.keeper->step(site.node.now);

    site.node.disk.fail_after(changes);
    bool is_alive = site.advance_chore() && site.advance_chore();
    for (int second = 0; is_alive && second < 5; ++second)
      is_alive = site.node.pass_a_second().has_value();
    for (int i = 0; is_alive && i < 20; ++i) {
      site.sent.emplace_back();
      is_alive = site.node.deliver(site.author.publish("launch", "", std::string(16 * KiB, 'x')))
                     .has_value();
    }
    is_done = is_alive ? 1 : 0;
    site.cut_power();
    ASSERT_NO_FATAL_FAILURE(site.expect_delivered_state());
    ASSERT_FALSE(is_alive && site.node.disk.open(pack));
  }
}

// The pack has only an earlier value of the key, and its name does not yet say so.
TEST(Packs, DoNotBringBackAKeyThatWasReplacedAndThenDeleted) {
  Site site;
  site.put_keys(0, 50);
  site.settle();
  const std::vector<std::string> before = site.files();
  ASSERT_TRUE(site.change("7", "never saved"));
  ASSERT_TRUE(site.node.pass_a_second());
  ASSERT_EQ(site.files(), before);
  ASSERT_TRUE(site.change("7", ""));
  site.outlast_retention();
  site.cut_power();
  site.expect_delivered_state();
}

// Each round adds a few keys that stay, and replaces many others.
void expect_room_within(Site& site, size_t value_bytes, double times_live) {
  for (int first = 0; first < 60; first += 2) {
    site.put_keys(first, first + 2, value_bytes);
    site.put_keys(1000, 1040, value_bytes);
    site.settle();
    const size_t keys = site.node.table().rows().size();
    const auto live_bytes = static_cast<double>(keys * (value_bytes + 100));
    ASSERT_LE(site.bytes_of_files(),
              times_live * live_bytes + (site.files().size() + 1) * kBlockBytes);
    ASSERT_LE(site.bytes_of_files(), keys * 68 * KiB);
  }
  site.outlast_retention();
  site.cut_power();
  site.expect_delivered_state();
}

TEST(Packs, TakeAtMostFourTimesTheRoomOfTheirValuesAndNoMoreThanEachKeyIsAllowed) {
  for (const size_t value_bytes : {size_t{1000}, 30 * KiB}) {
    Site site;
    expect_room_within(site, value_bytes, 4);
  }
}

TEST(Packs, TakeAtMostTwiceTheRoomOfTheirValuesOnASmallDisk) {
  Site site;
  site.node.disk.set_capacity(2 * MiB);
  site.node.open();
  expect_room_within(site, 8000, 2);
}

TEST(Packs, TakeAtMostTwiceTheRoomOfTheirValuesOnceOnlyAFifthOfTheDiskIsFree) {
  Site site;
  site.node.disk.set_capacity(1000 * MiB);
  site.node.disk.set_size_bytes(5000 * MiB);
  site.node.open();
  expect_room_within(site, 8000, 2);
}

TEST(Packs, GiveAStartAndACompactionLittleToReadBesideTheirValues) {
  constexpr size_t kBytes = 4000;
  Site site;
  site.put_keys(2000, 2150, kBytes);
  uint64_t before = site.node.disk.bytes_read();
  const auto is_mostly_waste = [&] {
    return site.bytes_of_files() > 3 * site.node.table().rows().size() * kBytes;
  };
  for (int round = 0; round < 30 || !is_mostly_waste(); ++round) {
    ASSERT_LT(round, 60);
    site.put_keys(round, round + 1, kBytes);
    site.put_keys(1000, 1100, kBytes);
    site.settle();
  }
  EXPECT_LT(site.node.disk.bytes_read() - before, site.sent.size() * kBytes / 20);
  site.outlast_retention();
  const size_t live_bytes = site.node.table().rows().size() * kBytes;
  ASSERT_TRUE(is_mostly_waste());
  Shelf shelf(site.node.disk);
  before = site.node.disk.bytes_read();
  ASSERT_TRUE(shelf.open([](const Shelf::Label&, const Value*) {}));
  EXPECT_LT(site.node.disk.bytes_read() - before, 2 * live_bytes);
}

TEST(Packs, AreFilledWithoutReadingTheLog) {
  Site site;
  site.node.limits = {.retain_bytes = 64 * MiB, .scrub_bytes_per_s = 0};
  site.node.open();
  const uint64_t before = site.node.disk.bytes_read();
  // Each second brings far more than the log's cache holds.
  for (int key = 0; key < 600; ++key) {
    site.put_keys(key, key + 1, 8 * KiB);
    site.sent.emplace_back();
    ASSERT_TRUE(site.node.deliver(site.author.publish("launch", "", std::string(30 * KiB, 'x'))));
    site.node.keeper->step(site.node.now += 2500us);
    ASSERT_TRUE(site.advance_chore());
  }
  site.settle();
  EXPECT_EQ(site.node.keeper->shelf().saved().size(), 600);
  EXPECT_EQ(site.node.disk.bytes_read(), before);
  EXPECT_LE(site.files().size(), 8);
}

TEST(Packs, LoseOnlyTheValueThatIsDamaged) {
  for (const bool is_found_at_start : {false, true}) {
    Site site;
    site.put_keys(0, 20, 1000);
    site.outlast_retention();
    std::map<std::string, Bytes> values;
    for (const auto& [key, value] : site.delivered_state())
      values[key] = *site.node.keeper->read(kKeeping, slot_of("routes", key));
    site.node.disk.flip_bit(site.files().front(), 8 * 10'000);
    if (is_found_at_start) site.cut_power();
    std::erase_if(values, [&](const auto& each) { return site.node.get(each.first).has_value(); });
    ASSERT_EQ(values.size(), 1);
    site.fetch_from_author(values.begin()->first, values.begin()->second);
    site.settle();
    site.cut_power();
    site.expect_delivered_state();
    EXPECT_TRUE(site.node.keeper->shelf().was_read_whole());
  }
}

TEST(Packs, OneWithADamagedIndexGivesNothingAndStaysUntilTheTablesAreWhole) {
  for (uint64_t bit = 0; bit < 8 * (4 + 20 * kPackItemBytes); bit += 211) {
    Site site;
    site.put_keys(0, 20);
    site.outlast_retention();
    const std::string pack = site.files().front();
    site.node.disk.flip_bit(pack, bit);
    site.cut_power();
    site.settle();
    ASSERT_TRUE(site.node.table().rows().empty()) << bit;
    ASSERT_TRUE(site.node.disk.open(pack));
    site.put_keys(0, 20);
    site.settle();
    ASSERT_FALSE(site.node.disk.open(pack));
    site.expect_delivered_state();
  }
}

TEST(Packs, OneThatCannotBeReadStopsNoCompactionAndNoNode) {
  Site site;
  for (int first = 0; first < 120; first += 40) {
    site.put_keys(first, first + 40, 8000);
    site.settle();
  }
  const std::string spoilt = site.files().front();
  site.node.disk.spoil_block(spoilt, 0);
  for (int key = 0; key < 120; ++key) {
    if (key % 40 != 0) site.put_keys(key, key + 1, 1);
  }
  site.settle();
  EXPECT_EQ(site.files(spoilt).size(), 1);
  EXPECT_EQ(site.files().size(), 3);
}

TEST(Packs, RecordADeletionOnAFullDisk) {
  Site site;
  site.put_keys(0, 50);
  site.outlast_retention();
  ASSERT_TRUE(site.change("7", ""));
  site.node.disk.set_capacity(site.node.disk.used_bytes());
  site.settle();
  site.node.disk.set_capacity({});
  site.outlast_retention();
  site.cut_power();
  site.expect_delivered_state();
}

TEST(PackName, IsReadOnlyAsItIsWritten) {
  PackName name{.serial = 26, .checksum = 0xabc};
  EXPECT_EQ(name.to_string(), "state-pack-1a-0000000000000abc");
  name.removed.set(0).set(9);
  EXPECT_EQ(name.to_string(), "state-pack-1a-0000000000000abc-102");
  name.removed.set();
  EXPECT_EQ(PackName::parse(name.to_string())->removed, name.removed);
  for (const std::string& other :
       {name.to_string() + "f", std::string("state-pack-"), std::string("state-pack-1a-abc"),
        std::string("state-pack-1a-0000000000000abc-10"), std::string("state-pack-of-cards")})
    EXPECT_FALSE(PackName::parse(other)) << other;
}

}  // namespace
}  // namespace toruscast::state::packs_test
