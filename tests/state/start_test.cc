// A start must rebuild the table that the node had, whatever the order of the log's records.
#include <gtest/gtest.h>

#include "state/witnesses.h"
#include "tests/state/rig.h"

namespace toruscast::state {
namespace {

class StateAtStart : public testing::Test {
 protected:
  EntryPtr put(std::string_view key) { return author_.publish("routes", key, key); }
  EntryPtr remove(std::string_view key) {
    return author_.publish("routes", key, "", {.is_deletion = true});
  }
  EntryPtr order() { return author_.publish("launch", "", std::string(60'000, 'x')); }

  void pass_seconds(int seconds) {
    for (; seconds > 0; --seconds) ASSERT_TRUE(node_.pass_a_second());
  }

  void deliver_orders(int count) {
    for (; count > 0; --count) {
      ASSERT_TRUE(node_.deliver(order()));
      pass_seconds(1);
    }
  }

  // Writes the file of the entry's value behind the node's back.
  void plant_file(const Entry& entry) {
    const Bytes value =
        encode_value({entry.index(), entry.header().first_seq, *entry.messages().begin()});
    ASSERT_TRUE(Shelf(node_.disk).save_now({kKeeping, sha256(value)}, value));
  }

  void start_with_the_file_of_a_deleted_key() {
    node_.open();
    const EntryPtr deleted = put("deleted");
    for (const EntryPtr& entry : {deleted, put("kept"), remove("deleted")})
      ASSERT_TRUE(node_.deliver(entry));
    deliver_orders(60);
    plant_file(*deleted);
    node_.open();
    ASSERT_FALSE(node_.table().is_proven());
  }

  size_t value_files() {
    return std::ranges::count_if(*node_.disk.list(), [](const std::string& name) {
      return name.starts_with("state-") && name.size() > 2 * sizeof(Digest);
    });
  }

  Author author_;
  Holder node_;
};

TEST_F(StateAtStart, CopiesOfOldEntriesBringBackNoKeyAndMoveNoCheckpoint) {
  bool is_starting = false;  // A node that starts knows of nothing that is settled.
  node_.settled = [&](Source) { return is_starting ? Index() : Index(UINT32_MAX); };
  node_.rates = {{kKeeping, {}}};
  node_.limits = {.segment_bytes = 1 * MiB, .retain_bytes = 16 * MiB, .scanned_bytes = 2 * MiB};
  node_.open();
  Index other;
  const auto fill = [&](int entries) {
    for (; entries > 0; --entries) {
      Bytes body;
      append_stored(body, uncompressed({.topic = "launch", .data = Bytes(60'000)}));
      ++other;
      node_.log->append(Entry::seal({Source(2), other, Incarnation(1), Seq(other.value), 1}, body,
                                    ClusterId{}, Unsigned()));
      ASSERT_TRUE(node_.commit());
      pass_seconds(1);
    }
  };
  ASSERT_TRUE(node_.deliver(put("kept")));
  for (int key = 0; key < 30; ++key) {
    ASSERT_TRUE(node_.deliver(put(std::to_string(key))));
    fill(4);
  }
  for (int key = 0; key < 30; ++key) ASSERT_TRUE(node_.deliver(remove(std::to_string(key))));
  fill(130);
  ASSERT_GT(node_.log->floor(kKeeping), Index(1));

  for (int start = 0; start < 12; ++start) {
    is_starting = true;
    node_.open();
    ASSERT_TRUE(node_.table().is_proven()) << start;
    ASSERT_EQ(node_.keeper->checkpoint(kKeeping), Seq(1)) << start;
    ASSERT_TRUE(node_.commit());
    is_starting = false;
    fill(4);
  }
  EXPECT_EQ(node_.get("kept"), "kept");
}

TEST_F(StateAtStart, AKeyThatWasDeletedInAGapStaysDeleted) {
  node_.limits = {};
  node_.open();
  ASSERT_TRUE(node_.deliver(put("deleted")));
  ASSERT_TRUE(node_.deliver(put("kept")));
  remove("deleted");
  ASSERT_TRUE(node_.deliver(order()));
  Rows removals{*node_.table().rows().find(slot_of("routes", "deleted"))};
  removals.begin()->second.is_removal = true;
  ASSERT_TRUE(node_.keeper->offer_rows(kKeeping, removals));
  deliver_orders(4);

  node_.open();
  EXPECT_TRUE(node_.table().is_proven());
  EXPECT_EQ(node_.keeper->checkpoint(kKeeping), Seq(4));
}

TEST_F(StateAtStart, TheFileOfADeletedKeyGoesIfTheLogStillHasTheDeletion) {
  node_.limits = {.segment_bytes = 256 * KiB, .scanned_bytes = 256 * KiB};
  ASSERT_NO_FATAL_FAILURE(start_with_the_file_of_a_deleted_key());
  pass_seconds(3);
  EXPECT_TRUE(node_.table().is_proven());
  EXPECT_EQ(node_.keeper->checkpoint(kKeeping), Seq(1));
  EXPECT_EQ(value_files(), 1u);
}

TEST_F(StateAtStart, OtherwiseOneNeighbourWithTheTrueTableIsEnough) {
  ASSERT_NO_FATAL_FAILURE(start_with_the_file_of_a_deleted_key());
  const Settings settings{.shape = *Shape::parse("3x3x3"), .self = NodeId(13), .fault_budget = 2};
  Rows removals{*node_.table().rows().find(slot_of("routes", "deleted"))};
  removals.begin()->second.is_removal = true;
  Witnesses(settings, *node_.keeper).offer(kKeeping, Port(0), 0, removals, node_.now, node_.now);
  EXPECT_TRUE(node_.table().is_proven());
}

TEST_F(StateAtStart, ItRemovesTheFilesThatNewerOnesHaveReplaced) {
  const EntryPtr replaced = put("key");
  ASSERT_TRUE(node_.deliver(replaced));
  ASSERT_TRUE(node_.deliver(put("key")));
  deliver_orders(10);
  plant_file(*replaced);
  ASSERT_EQ(value_files(), 2u);
  node_.open();
  EXPECT_EQ(value_files(), 1u);
  EXPECT_TRUE(node_.table().is_proven());
}

using StateAfterAGap = StateAtStart;

TEST_F(StateAfterAGap, ReplacedFilesGoBeforeTheirSuccessorsAreWritten) {
  constexpr size_t kKeys = 40;
  for (size_t key = 0; key < kKeys; ++key) ASSERT_TRUE(node_.deliver(put(std::to_string(key))));
  pass_seconds(3);
  for (size_t key = 0; key < kKeys; ++key) put(std::to_string(key));
  ASSERT_TRUE(node_.deliver(order()));
  ASSERT_EQ(value_files(), kKeys);

  Rows rows = author_.rows();
  for (auto& [slot, row] : rows) row.logged = false;
  ASSERT_TRUE(node_.keeper->offer_rows(kKeeping, rows));
  pass_seconds(1);
  EXPECT_EQ(value_files(), 0u);
}

TEST_F(StateAfterAGap, RowsOfDeletedKeysLeaveRoomForLiveMessages) {
  const auto key = [](std::string_view kind, size_t n) { return fmt::format("{}-{}", kind, n); };
  Table table(/*max_keys=*/4);
  for (size_t n = 0; n < 4; ++n) table.apply(*put(key("old", n)));
  table.note_proven();
  Rows removals = table.rows();
  for (auto& [slot, row] : removals) row.is_removal = true;
  for (size_t n = 0; n < 4; ++n) remove(key("old", n));
  for (size_t n = 0; n < 4; ++n) table.apply(*put(key("new", n)));
  EXPECT_TRUE(table.would_be_proven_by(removals));

  table.apply(*put("past the limit"));
  EXPECT_EQ(table.rows().size(), 8u);
}

}  // namespace
}  // namespace toruscast::state
