// What a hostile controller or neighbour can make the state cost. Each test counts work, and times
// nothing.
#include <gtest/gtest.h>

#include <cstdlib>

#include "state/courier.h"
#include "tests/state/rig.h"

// A table allocates for each row that it builds or hashes, so allocations measure its work.
static size_t allocations = 0;

[[gnu::noinline]] void* operator new(size_t bytes) {
  ++allocations;
  return std::malloc(bytes);
}
void* operator new(size_t bytes, const std::nothrow_t&) noexcept { return operator new(bytes); }
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t) noexcept { std::free(memory); }

namespace toruscast::state {
namespace {

// The entry after `previous`, with this many new keys and a stamp whose fingerprint is false.
EntryPtr stamped(const EntryPtr& previous, uint32_t keys, Topics topics = {{"routes", Index(1)}}) {
  Header header = header_after(kKeeping, previous.get(), Incarnation(1));
  Bytes body;
  for (; header.count < keys; ++header.count) {
    append_message(body, {.topic = "routes", .key = std::to_string(header.next_seq().value)});
  }
  append_stamp(body, encode_stamp({std::move(topics), sha256(as_bytes("of no table"))}));
  return Entry::seal(header, body, ClusterId{}, Unsigned());
}

TEST(Cost, OfAnEntryThatChangesTheTopicsDoesNotGrowWithTheTable) {
  Table table;
  EntryPtr last = stamped(nullptr, 1500);
  table.apply(*last);
  table.fingerprint();
  for (uint64_t since = 1; since <= 10; ++since) {
    last = stamped(last, 0, {{"routes", Index(1)}, {"other", Index(since)}});
    allocations = 0;
    table.apply(*last);
    table.fingerprint();
    EXPECT_LT(allocations, 10u);
  }
  EXPECT_EQ(table.rows().size(), 1500u);
}

TEST(Table, DropsOnlyTheRowsBeforeATopicsNewStart) {
  const EntryPtr first = stamped(nullptr, 20);
  const EntryPtr second = stamped(first, 30);
  const EntryPtr third = stamped(second, 0, {{"routes", Index(2)}});
  Table in_order, backwards;
  for (const EntryPtr& entry : {first, second, third}) {
    in_order.apply(*entry);
    in_order.fingerprint();
  }
  for (const EntryPtr& entry : {third, second, first}) backwards.apply(*entry);
  EXPECT_EQ(in_order.rows().size(), 30u);
  EXPECT_EQ(in_order.changed_after("routes", Seq(), 100).size(), 30u);
  EXPECT_EQ(in_order.fingerprint(), backwards.fingerprint());
}

// Every node then asks its neighbours without end, and is offered the rows that it already has.
TEST(Cost, OfAFalseStampIsNoCopyOfTheTable) {
  Holder node;
  ASSERT_TRUE(node.deliver(stamped(nullptr, 1500)));
  ASSERT_FALSE(node.table().is_proven());
  const Rows same = node.table().rows();
  allocations = 0;
  EXPECT_FALSE(node.keeper->offer_rows(kKeeping, same));
  EXPECT_LT(allocations, 10u);
}

// Otherwise whoever asks next would hash the whole table in one step.
TEST(Cost, OfHashingIsPaidWithEachEntry) {
  Holder node;
  EntryPtr last;
  for (int entry = 0; entry < 30; ++entry) ASSERT_TRUE(node.deliver(last = stamped(last, 60)));
  allocations = 0;
  EXPECT_FALSE(node.table().is_proven());
  EXPECT_EQ(allocations, 0u);
}

TEST(Cost, OfAFalseRowIsNoCopyOfTheTable) {
  Holder node;
  ASSERT_TRUE(node.deliver(stamped(nullptr, 1500)));
  const Digest before = node.table().fingerprint();
  const auto& [known_slot, known] = *std::ranges::find(
      node.table().rows(), Seq(1), [](const auto& each) { return each.second.seq; });
  const Rows lies{{slot_of("routes", "invented"), {"routes", Index(1), Seq(1)}},
                  {known_slot, {"routes", known.index, Seq(2)}}};
  allocations = 0;
  EXPECT_FALSE(node.keeper->offer_rows(kKeeping, lies));
  EXPECT_LT(allocations, 200u);
  EXPECT_EQ(node.table().fingerprint(), before);
  EXPECT_EQ(node.table().changed_after("routes", Seq(), 2000).size(), 1500u);
  EXPECT_TRUE(node.keeper->lacking(kKeeping).empty());
}

TEST(Cost, OfSavingTheValuesOfOneEntryIsOneRead) {
  Holder node;
  const EntryPtr full = stamped(nullptr, 400);
  ASSERT_TRUE(node.deliver(full));
  ASSERT_TRUE(node.deliver(stamped(full, 0)));
  node.open();
  ASSERT_TRUE(node.log->is_at_hand(kKeeping, full->index()));  // which loads its page of the index
  const uint64_t before = node.disk.bytes_read();
  ASSERT_TRUE(node.pass_a_second());
  EXPECT_EQ(node.keeper->shelf().saved().size(), 400u);
  const uint64_t saving = node.disk.bytes_read() - before;
  ASSERT_TRUE(node.log->read(kKeeping, full->index()));
  EXPECT_GT(saving, 0u);
  // The table is unproven, so the search for deletions reads the entry once too.
  EXPECT_EQ(saving, 2 * (node.disk.bytes_read() - before - saving));
}

TEST(Cost, OfSavingATableIsSpreadOverManyChores) {
  Holder node;
  ASSERT_TRUE(node.deliver(stamped(nullptr, 1000)));
  node.open();
  Shelf& shelf = node.keeper->shelf();
  size_t fillings = 0;
  for (size_t turn = 0; turn < 1000; ++turn) {
    const size_t before = allocations;
    node.keeper->step(node.now);
    fillings += allocations > before;
    const size_t saved = shelf.saved().size();
    if (auto chore = shelf.begin_chore()) {
      ASSERT_TRUE(chore->run());
      shelf.finish_chore(std::move(chore));
    }
    ASSERT_LE(shelf.saved().size() - saved, 16u);
  }
  EXPECT_EQ(shelf.saved().size(), 1000u);
  EXPECT_LE(fillings, 3u);
}

TEST(Cost, OfASecondDoesNotGrowWithTheKeysThatStay) {
  Holder node;
  const EntryPtr many = stamped(nullptr, 1500);
  ASSERT_TRUE(node.deliver(many));
  for (int second = 0; second < 10; ++second) ASSERT_TRUE(node.pass_a_second());
  ASSERT_EQ(node.keeper->shelf().saved().size(), 1500u);

  ASSERT_TRUE(node.deliver(stamped(many, 1)));
  for (int second = 0; second < 3; ++second) {
    allocations = 0;
    node.keeper->step(node.now += 1s);
    EXPECT_LT(allocations, 100u);
    ASSERT_TRUE(node.pass_a_second());
  }
  EXPECT_EQ(node.keeper->shelf().saved().size(), 1501u);
}

TEST(Cost, OfAValueThatNobodyAskedForIsNoHash) {
  Author author;
  Holder holder;
  ASSERT_TRUE(holder.deliver(author.publish("routes", "a", "1")));
  const Bytes value = *holder.keeper->read(kKeeping, slot_of("routes", "a"));
  Holder node;
  ASSERT_TRUE(node.deliver(author.publish("launch", "", "")));
  Rows rows = author.rows();
  rows.begin()->second.logged = false;
  ASSERT_TRUE(node.keeper->offer_rows(kKeeping, rows));

  Void outside;
  Courier courier(kOnARing, *node.keeper, outside);
  courier.link_up(Port(0));
  courier.receive(Port(0), encoded(ValueSent{kKeeping, value}));
  EXPECT_TRUE(node.keeper->shelf().is_all_saved());  // even a true value was not looked at
  courier.step(node.now);
  courier.receive(Port(0), encoded(ValueSent{kKeeping, value}));
  EXPECT_EQ(node.get("a"), "1");
}

TEST(Courier, NeverWaitsForTheDiskOnANeighboursBehalf) {
  for (const bool from_its_file : {false, true}) {
    Author author;
    Holder node;
    ASSERT_TRUE(node.deliver(author.publish("routes", "a", "1")));
    ASSERT_TRUE(node.deliver(author.publish("launch", "", "")));
    node.open();
    if (from_its_file) {
      ASSERT_TRUE(node.pass_a_second());
    }
    ASSERT_EQ(node.keeper->shelf().saved().size(), size_t(from_its_file));

    Void outside;
    Courier courier(kOnARing, *node.keeper, outside);
    courier.link_up(Port(0));
    node.disk.set_cold(true);
    courier.receive(Port(0), encoded(ValueWanted{kKeeping, slot_of("routes", "a")}));
    EXPECT_LE(courier.step(node.now), node.now + 1ms);
    EXPECT_EQ(node.disk.cold_reads(), 0u);
    EXPECT_EQ(outside.sent_bytes, 0u);

    node.disk.set_cold(false);
    courier.step(node.now + 1ms);
    EXPECT_GT(outside.sent_bytes, 0u);
  }
}

// Two neighbours that answer truly from one table, each after a delay of its own.
struct SlowNeighbours final : Links {
  void send(Port port, const Frame& frame) override {
    if (const auto* wanted = std::get_if<RowsWanted>(&frame)) {
      questions[port.value] = {wanted->after, now + delays[port.value]};
    }
  }
  bool has_room(Port) const override { return true; }

  void answer(const Rows& rows, Courier& courier) {
    for (Port port; port.value < 2; ++port) {
      auto& [after, due] = questions[port.value];
      if (now < due) continue;
      due = Time::max();
      Bytes page;
      auto row = rows.upper_bound(after);
      for (size_t count = 0; count < kRowsInPage && row != rows.end(); ++count, ++row) {
        append_row(page, row->first, row->second);
        ++rows_sent;
      }
      courier.receive(port, encoded(RowsSent{kKeeping, page}));
    }
  }

  std::array<Duration, 2> delays{};
  std::array<std::pair<Slot, Time>, 2> questions{{{{}, Time::max()}, {{}, Time::max()}}};
  Time now{1h};
  size_t rows_sent = 0;
};

// Neighbours that read nothing until their links are given room.
struct FullLinks final : Links {
  void send(Port port, const Frame&) override { ++sent[port.value]; }
  bool has_room(Port) const override { return is_drained; }

  bool is_drained = false;
  std::array<size_t, 2> sent{};
};

TEST(Courier, QueuesOnlyOneQuestionOnAFullLink) {
  Holder node;
  ASSERT_TRUE(node.deliver(stamped(nullptr, 0)));
  FullLinks links;
  Courier courier(kOnARing, *node.keeper, links);
  courier.link_up(Port(0));
  Time now{1h};
  const auto sent_after_a_minute = [&] {
    for (const Time end = now + 1min; now < end; now += 100ms) courier.step(now);
    return links.sent[0];
  };
  EXPECT_EQ(sent_after_a_minute(), 1u);
  courier.receive(Port(0), encoded(RowsSent{kKeeping, {}}));
  EXPECT_EQ(sent_after_a_minute(), 2u);
  links.is_drained = true;
  EXPECT_GT(sent_after_a_minute(), 3u);
}

// A controller takes no message on a state topic until it has its table again.
TEST(Courier, AsksAtOnceAfterAGap) {
  for (const bool had_a_table : {false, true}) {
    Author author;
    Holder node;
    const EntryPtr first = author.publish("routes", "a", "");
    if (had_a_table) {
      ASSERT_TRUE(node.deliver(first));
    }
    SlowNeighbours neighbours;
    Courier courier(kOnARing, *node.keeper, neighbours);
    courier.link_up(Port(0));
    courier.receive(Port(0), encoded(ValueSent{kKeeping, {}}));  // so that it takes a first look
    courier.step(neighbours.now);

    author.publish("routes", "b", "");
    ASSERT_TRUE(node.deliver(author.publish("routes", "c", "")));
    ASSERT_FALSE(node.table().is_proven());
    for (int step = 0; step < 2; ++step) {
      courier.step(neighbours.now += 1ms);
      neighbours.answer(author.rows(), courier);
    }
    EXPECT_TRUE(node.table().is_proven()) << had_a_table;
  }
}

TEST(Courier, ANeighbourThatTricklesItsPagesDelaysNothing) {
  Author author;
  for (size_t key = 0; key < 4 * kRowsInPage; ++key) {
    author.publish("routes", std::to_string(key), "");
  }
  for (const size_t liar : {0, 1}) {
    Holder reimaged;
    ASSERT_TRUE(reimaged.deliver(author.last));
    SlowNeighbours neighbours;
    neighbours.delays[liar] = 2900ms;
    Courier courier(kOnARing, *reimaged.keeper, neighbours);
    for (const Port port : {Port(0), Port(1)}) courier.link_up(port);
    for (int step = 0; step < 10; ++step) {
      courier.step(neighbours.now += 1ms);
      neighbours.answer(author.rows(), courier);
    }
    EXPECT_TRUE(reimaged.table().is_proven()) << liar;
  }
}

TEST(Cost, OfAFalseStampIsAboutAThousandRowsASecondOnEachLink) {
  Holder node;
  ASSERT_TRUE(node.deliver(stamped(nullptr, 1500)));
  SlowNeighbours neighbours;
  Courier courier(kOnARing, *node.keeper, neighbours);
  courier.link_up(Port(0));
  for (int step = 0; step < 2000; ++step) {
    courier.step(neighbours.now += 10ms);
    neighbours.answer(node.table().rows(), courier);
  }
  EXPECT_GT(neighbours.rows_sent, 1500u);
  EXPECT_LE(neighbours.rows_sent, 20 * 1000u);
}

}  // namespace
}  // namespace toruscast::state
