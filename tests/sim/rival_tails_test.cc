// A controller restarts, and each of its neighbours offers another long tail.
#include <gtest/gtest.h>
#include <malloc.h>

#include "tests/sim/solo.h"

namespace toruscast::lab {
namespace {

// The tails get longer, and so better, in the order of `ports`.
class RivalTails : public testing::TestWithParam<std::array<uint8_t, 6>> {
 protected:
  static Settings restarted() {
    Settings settings = Solo::settings_of(NodeId(0));
    settings.first_incarnation = Incarnation(5);
    return settings;
  }

  RivalTails() {
    for (size_t rank = 0; rank < 6; ++rank) {
      std::vector<EntryPtr>& tail = tail_of(rank);
      while (tail.size() < 70 + rank) {
        tail.push_back(controller.seal(tail.empty() ? nullptr : tail.back(), kMaxDataBytes - rank));
      }
    }
  }
  std::vector<EntryPtr>& tail_of(size_t rank) { return tails[GetParam()[rank]]; }

  // Plays the neighbours, and returns the first entry that the controller proposes.
  EntryPtr recover() {
    const size_t before = mallinfo2().uordblks;
    for (Port port; port.value < 6; ++port) controller.reconnect(port);
    for (const Time end = controller.now + 60s; controller.now < end;) {
      controller.turn(50ms);
      for (Port port; port.value < 6; ++port) {
        for (const Bytes& bytes : std::exchange(controller.outbox[port.value], {})) {
          const Frame frame = *decode_frame(bytes);
          if (auto* accept = std::get_if<Accept>(&frame)) return Entry::decode_copy(accept->entry);
          answer(port, frame);
          most_bytes = std::max(most_bytes, std::max(before, mallinfo2().uordblks) - before);
        }
      }
    }
    return nullptr;
  }

  void answer(Port port, const Frame& frame) {
    const std::vector<EntryPtr>& tail = tails[port.value];
    if (const auto* bid = std::get_if<Bid>(&frame)) controller.hear(port, Noted{bid->incarnation});
    if (const auto* prepare = std::get_if<Prepare>(&frame)) {
      controller.hear(
          port, Promise{prepare->nonce, prepare->incarnation, true, false, tail.back()->bytes()});
    }
    if (const auto* fetch = std::get_if<Fetch>(&frame)) {
      for (Index index = fetch->last; index >= fetch->first; index = index - 1) {
        if (withholds[port.value] && index == Index(1)) break;
        controller.hear(port, Fetched{tail[index.value - 1]->bytes()});
      }
    }
    if (std::holds_alternative<Lead>(frame)) controller.hear(port, Progress{});
  }

  Solo controller{restarted()};
  std::array<std::vector<EntryPtr>, 6> tails;  // by port
  std::bitset<6> withholds;                    // the first entry of its tail
  size_t most_bytes = 0;
};

TEST_P(RivalTails, TheBestIsAdoptedWithinOneBudget) {
  const EntryPtr first = recover();
  ASSERT_TRUE(first);
  // Five answers are a quorum, so the very best need not be waited for.
  EXPECT_TRUE(first->id() == tail_of(5).front()->id() || first->id() == tail_of(4).front()->id());
  EXPECT_LE(most_bytes, kMaxTailBytes + MiB);
}

TEST_P(RivalTails, ALiarThatWithholdsTheBestOnlyDelaysTheNextBest) {
  withholds.set(GetParam()[5]);
  const EntryPtr first = recover();
  ASSERT_TRUE(first);
  EXPECT_EQ(first->id(), tail_of(4).front()->id());
  EXPECT_LE(most_bytes, kMaxTailBytes + MiB);
}

INSTANTIATE_TEST_SUITE_P(ByPort, RivalTails,
                         testing::Values(std::array<uint8_t, 6>{0, 1, 2, 3, 4, 5},
                                         std::array<uint8_t, 6>{5, 4, 3, 2, 1, 0},
                                         std::array<uint8_t, 6>{2, 5, 3, 4, 0, 1}));

}  // namespace
}  // namespace toruscast::lab
