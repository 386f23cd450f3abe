// Transactions and deletions in a simulated cluster, held against a plain replay of the stream.
#include <gtest/gtest.h>

#include "lab/sim/world.h"
#include "wire/transaction.h"

namespace toruscast::lab::transaction_test {
namespace {

constexpr Source kSource(0);
constexpr size_t kKeys = 24;

class Transactions : public testing::TestWithParam<uint64_t> {
 protected:
  using Seqs = std::map<state::Slot, Seq>;

  void change_some_keys() {
    std::set<std::string> keys;
    for (size_t left = random_.between(1, 6); left > 0; --left)
      keys.insert(fmt::format("key-{}", random_.below(kKeys)));
    Bytes data(2 * KiB);
    for (uint8_t& byte : data) byte = static_cast<uint8_t>(random_.next());
    Transaction transaction;
    for (const std::string& key : keys) {
      const bool is_deletion = random_.one_in(2);
      transaction.operations.push_back({is_deletion, key, is_deletion ? ByteSpan() : data});
    }
    world_.controller(kSource).publish(world_.ledger().offer(kSource, transaction));
  }

  Seqs replay_until(Index last) {
    Seqs seqs;
    for (Index index(1); index <= last; ++index) {
      const EntryPtr entry = world_.ledger().entry(kSource, index);
      Seq seq = entry->header().first_seq;
      for (const StoredMessage& message : entry->messages()) {
        const state::Slot slot = state::slot_of(message.topic, message.key);
        seqs[slot] = std::exchange(seq, seq + 1);
        if (message.change.is_deletion) seqs.erase(slot);
      }
    }
    return seqs;
  }

  // A node answers from any table that is proven, so that must be the state after a whole entry.
  void check_proven_tables() {
    for (const NodeId node : world_.nodes()) {
      if (!world_.machine(node).running()) continue;
      const state::Table& table = world_.machine(node).keeper().table(kSource);
      if (!table.is_proven()) continue;
      Seqs seqs;
      for (const auto& [slot, row] : table.rows()) seqs[slot] = row.seq;
      ASSERT_TRUE(seqs == replay_until(table.at())) << "node " << node.value;
    }
  }

  bool is_whole(NodeId node) {
    const state::Keeper& keeper = world_.machine(node).keeper();
    return keeper.table(kSource).last_seq() == world_.ledger().last_seq(kSource) &&
           keeper.table(kSource).is_proven() && keeper.lacking(kSource).empty();
  }

  void await_whole_tables() {
    const auto are_whole = [&] {
      return std::ranges::all_of(world_.nodes(), [&](NodeId node) {
        return is_whole(node) && world_.machine(node).status().state == State::kReady;
      });
    };
    ASSERT_TRUE(world_.run_until(are_whole, 60s)) << world_.violation();
    check_proven_tables();
  }

  void run_load(size_t transactions) {
    for (; transactions > 0; --transactions) {
      change_some_keys();
      world_.run_for(random_.spread(10ms, 200ms));
      if (random_.one_in(4)) check_proven_tables();
    }
  }

  Random random_{GetParam()};
  World world_{
      {.shape = *Shape::parse("3x3x3"),
       .controllers = {NodeId(0)},
       .seed = GetParam(),
       .machine = {.log = {.segment_bytes = 8 * kBlockBytes, .retain_bytes = 32 * kBlockBytes}},
       .state_topics = {"routes"},
       .skip_gaps = true}};
};

TEST_P(Transactions, LeaveTheSameKeysOnEveryNodeWhateverItHasMissed) {
  ASSERT_TRUE(world_.settle(5s));
  run_load(30);
  Machine& away = world_.machine(NodeId(random_.between(1, 26)));
  const Index left_at = away.keeper().table(kSource).at();
  away.lose_power();
  while (world_.machine(NodeId(0)).store().floor(kSource) <= left_at + 10) run_load(20);
  away.start();
  run_load(30);
  ASSERT_NO_FATAL_FAILURE(await_whole_tables());

  Machine& reimaged = world_.machine(NodeId(GetParam() % 2 == 0 ? 0 : random_.between(1, 26)));
  reimaged.lose_power();
  reimaged.damage_disk().wipe();
  reimaged.start();
  run_load(30);
  ASSERT_NO_FATAL_FAILURE(await_whole_tables());

  // No neighbour can mend a table now, so each disk must give the right one by itself.
  run_load(random_.between(1, 30));
  for (const NodeId node : world_.nodes()) world_.machine(node).lose_power();
  for (const NodeId node : world_.nodes()) world_.machine(node).start();
  ASSERT_NO_FATAL_FAILURE(await_whole_tables());
  EXPECT_EQ(world_.violation(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, Transactions, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace toruscast::lab::transaction_test
