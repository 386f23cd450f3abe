// A whole torus of nodes that keep state, among which the controller and one more node may lie.
#include <gtest/gtest.h>

#include <deque>

#include "state/courier.h"
#include "state/lookup.h"
#include "tests/state/rig.h"

namespace toruscast::state {
namespace {

const Slot kSlot = slot_of("routes", "table");

class Torus {
 public:
  struct Member final : Links {
    Member(Torus& torus, NodeId self)
        : torus(torus),
          settings{.shape = torus.shape,
                   .self = self,
                   .fault_budget = torus.shape.max_fault_budget(),
                   .controllers = {kController}},
          courier(settings, *holder.keeper, *this) {
      for (Port port; port.value < torus.shape.links(); ++port) courier.link_up(port);
    }

    void send(Port port, const Frame& frame) override {
      Frame sent = frame;
      if (auto* page = std::get_if<RowsSent>(&sent); page && hearsay_for) {
        page->heard_on = hearsay_for(port);
      }
      const Shape& shape = torus.shape;
      torus.in_flight.emplace_back(shape.neighbour(settings.self, port), shape.opposite(port),
                                   encoded(sent));
    }
    bool has_room(Port) const override { return true; }

    Torus& torus;
    const Settings settings;
    Holder holder;
    Courier courier;
    std::function<uint8_t(Port)> hearsay_for;  // of a liar
  };

  explicit Torus(std::string_view text) : shape(*Shape::parse(text)) {
    for (NodeId node; node.value < shape.nodes(); ++node) members.emplace_back(*this, node);
  }

  // The node gets a new key and an empty disk, so its links fall and come up again.
  void replace(NodeId node) {
    std::erase_if(in_flight, [&](const auto& frame) {
      const auto& [to, port, bytes] = frame;
      return to == node || shape.neighbour(to, port) == node;
    });
    std::destroy_at(&members[node.value]);
    std::construct_at(&members[node.value], *this, node);
    for (Port port; port.value < shape.links(); ++port) {
      Courier& courier = members[shape.neighbour(node, port).value].courier;
      courier.link_down(shape.opposite(port));
      courier.link_up(shape.opposite(port));
    }
  }

  void run_for(Duration time) {
    for (const Time end = now + time; now < end; now += 50ms) {
      for (Member& member : members) member.courier.step(now);
      for (const auto& [node, port, bytes] : std::exchange(in_flight, {})) {
        members[node.value].courier.receive(port, bytes);
      }
    }
  }

  const Shape shape;
  std::deque<Member> members;
  std::vector<std::tuple<NodeId, Port, Bytes>> in_flight;
  Time now{1h};
};

// An entry without messages, whose stamp vouches for these rows.
EntryPtr stamp_over(const EntryPtr& last, const Rows& rows) {
  Table table;
  table.keep_only({{"launch", Index(1)}, {"routes", Index(1)}});
  for (const auto& [slot, row] : rows) table.put(slot, row);
  Bytes body;
  append_stamp(body, encode_stamp({table.topics(), table.fingerprint()}));
  return Entry::seal(header_after(kKeeping, last.get(), Incarnation(1)), body, {}, Unsigned());
}

struct Invention {
  Author author;
  EntryPtr genuine = author.publish("launch", "job", "");
  Bytes value = encode_value(
      {Index(1), Seq(1), uncompressed({.topic = "routes", .key = "table", .data = as_bytes("x")})});
  Rows rows{{kSlot, {"routes", Index(1), Seq(1), sha256(value)}}};
  EntryPtr stamp = stamp_over(genuine, rows);
};

// The liar is each other node in turn. It speaks at first hand, or names any one witness.
TEST(Witnesses, NoNodeTakesARowThatTheControllerAndOneLiarHaveInvented) {
  const Invention lie;
  for (const bool are_reimaged : {false, true}) {
    for (uint32_t liar = 1; liar < 27; ++liar) {
      Torus torus("3x3x3");
      for (auto& member : torus.members) {
        ASSERT_TRUE(are_reimaged || member.holder.deliver(lie.genuine));
        ASSERT_TRUE(member.holder.deliver(lie.stamp));
      }
      for (const uint32_t node : {kController.node.value, liar}) {
        Keeper& keeper = *torus.members[node].holder.keeper;
        ASSERT_TRUE(keeper.offer_rows(kKeeping, lie.rows));
        ASSERT_TRUE(keeper.offer_value(kKeeping, lie.value));
      }
      for (uint32_t round = 0; round <= 6; ++round) {
        torus.members[liar].hearsay_for = [=](Port port) { return 1 << (round + port.value) % 7; };
        if (round == 0) torus.members[liar].hearsay_for = nullptr;
        torus.run_for(700ms);
      }
      for (uint32_t node = 1; node < 27; ++node) {
        ASSERT_EQ(torus.members[node].holder.table().rows().empty(), node != liar)
            << "node " << node << ", liar " << liar;
      }
    }
  }
}

// Each liar is replaced before the next begins, so there are never more than two faults. The second
// is each other node in turn, and then the first is compromised again.
TEST(Witnesses, LiarsInTurnDoNotAddUp) {
  const Invention lie;
  for (const Duration pause : {0s, 2s}) {
    for (uint32_t second = 1; second < 26; ++second) {
      Torus torus("3x3x3");
      for (auto& member : torus.members) ASSERT_TRUE(member.holder.deliver(lie.stamp));
      for (const uint32_t liar : {26u, second, 26u}) {
        ASSERT_TRUE(torus.members[liar].holder.keeper->offer_rows(kKeeping, lie.rows));
        torus.run_for(3s);
        torus.replace(NodeId(liar));
        ASSERT_TRUE(torus.members[liar].holder.deliver(lie.stamp));
        torus.run_for(pause);
        for (auto& member : torus.members) {
          ASSERT_TRUE(member.holder.table().rows().empty())
              << "node " << member.settings.self.value << ", second liar " << second;
        }
      }
    }
  }
}

// Only two adjacent nodes have kept their disks, so no other has two neighbours that know the rows.
TEST(Witnesses, TwoNodesAreEnoughToGiveTheWholeTorusItsState) {
  Author author;
  Torus torus("4x4x4");
  constexpr size_t kKeys = kRowsInPage + 5;
  for (size_t key = 0; key < kKeys; ++key) {
    const EntryPtr entry = author.publish("routes", std::to_string(key), "value");
    for (const uint32_t node : {21, 22}) ASSERT_TRUE(torus.members[node].holder.deliver(entry));
  }
  author.publish("routes", "0", "newer");
  for (auto& member : torus.members) ASSERT_TRUE(member.holder.deliver(author.last));
  torus.run_for(15s);
  for (auto& member : torus.members) {
    EXPECT_TRUE(member.holder.table().is_proven()) << member.settings.self.value;
    EXPECT_EQ(member.holder.table().rows().size(), kKeys);
  }
}

// The rest are about rows that got in all the same, with more liars than the budget.

TEST(FalseRow, BringsNoValueOfAnotherTopic) {
  Invention lie;
  lie.rows.at(kSlot).topic = "launch";
  Holder node;
  ASSERT_TRUE(node.deliver(stamp_over(lie.genuine, lie.rows)));
  ASSERT_TRUE(node.keeper->offer_rows(kKeeping, lie.rows));
  EXPECT_FALSE(node.keeper->offer_value(kKeeping, lie.value));
}

TEST(FalseRow, CannotBorrowTheValueOfAnother) {
  Invention lie;
  const Slot borrower = slot_of("launch", "any");
  lie.rows[borrower] = {"launch", Index(1), Seq(1), sha256(lie.value)};
  Holder node;
  ASSERT_TRUE(node.deliver(stamp_over(lie.genuine, lie.rows)));
  ASSERT_TRUE(node.keeper->offer_rows(kKeeping, lie.rows));
  ASSERT_TRUE(node.keeper->offer_value(kKeeping, lie.value));
  const Settings settings{.controllers = {{kKeeping, NodeId(0), {"launch"}}}};
  const Status status{.sources = {{.source = kKeeping}}};
  EXPECT_FALSE(look_up({"launch", borrower}, status, settings, *node.keeper));
}

// It would send a reader past the end of that entry's messages.
TEST(FalseRow, WithTheHashOfAMessageElsewhereDoesNotCountAsLogged) {
  Author author;
  const EntryPtr genuine = author.publish("routes", "table", "");
  const EntryPtr later = author.publish("launch", "", "");
  const Rows rows{{kSlot, {"routes", Index(3), Seq(2), author.rows().at(kSlot).hash}}};
  Holder node;
  ASSERT_TRUE(node.deliver(stamp_over(later, rows)));
  ASSERT_TRUE(node.keeper->offer_rows(kKeeping, rows));
  node.keeper->apply(*genuine);
  ASSERT_FALSE(node.table().rows().at(kSlot).logged);
  EXPECT_EQ(node.get("table"), std::nullopt);
}

// Notes which sources' values are asked for.
struct Questions final : Links {
  void send(Port, const Frame& frame) override {
    if (const auto* wanted = std::get_if<ValueWanted>(&frame)) sources.insert(wanted->source);
  }
  bool has_room(Port) const override { return true; }
  std::set<Source> sources;
};

TEST(FalseRow, WhoseValueNeverComesHoldsUpNoOtherSource) {
  const Invention lie;
  Rows rows;
  for (uint8_t row = 1; row <= 100; ++row) rows[{row}] = {"routes", Index(1), Seq(1)};
  const EntryPtr stamp = stamp_over(lie.genuine, rows);
  Holder node;
  for (const Source source : {Source(1), Source(2)}) {
    Header header = stamp->header();
    header.source = source;
    Bytes body;
    append_stamp(body, stamp->stamp());
    const EntryPtr entry = Entry::seal(header, body, {}, Unsigned());
    node.log->skip_to(source, entry->index());
    node.log->append(entry);
    ASSERT_TRUE(node.keeper->offer_rows(source, rows));
  }
  Questions questions;
  Courier courier(kOnARing, *node.keeper, questions);
  for (const Port port : {Port(0), Port(1)}) courier.link_up(port);
  courier.step(node.now);
  EXPECT_EQ(questions.sources.size(), 2u);
}

}  // namespace
}  // namespace toruscast::state
