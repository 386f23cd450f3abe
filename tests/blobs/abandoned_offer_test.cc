// Publishers that give up at any moment and try again at once, beside disks whose writes are
// overtaken by deletions. See journal/bugs/transfer-outlived-its-files.md.
#include <gtest/gtest.h>

#include <random>

#include "tests/blobs/torus.h"

namespace toruscast::blobs {
namespace {

class AbandonedOffer : public testing::TestWithParam<uint32_t> {
 protected:
  AbandonedOffer() {
    for (Member& member : torus.members)
      member.disk.is_put_off = [this] { return random() % 4 < GetParam() % 4; };
  }

  // Nodes that pause get an offer's end together with the next offer.
  void run_with_pauses(uint32_t ticks) {
    for (; ticks > 0; --ticks) {
      for (Member& member : torus.members | std::views::drop(1))
        member.is_paused ^= random() % 4 == 0;
      torus.tick();
    }
  }

  std::mt19937 random{GetParam()};
  Torus torus{"3x3"};
};

TEST_P(AbandonedOffer, LeavesNoNodeWithoutTheRetriedValue) {
  for (uint32_t order = 0; order < 8; ++order) {
    const Value value(2 * kChunkBytes + 100, order);
    for (uint32_t tries = 1 + random() % 4; tries > 0; --tries) {
      const auto abandoned = torus.upload(0, value);
      run_with_pauses(random() % 30);
      ASSERT_EQ(abandoned->error, "");
    }
    run_with_pauses(random() % 3);
    const auto retry = torus.upload(0, value);
    run_with_pauses(10);
    for (Member& member : torus.members) member.is_paused = false;
    torus.run(1min, [&] { return retry->phase >= Outgoing::kSafe; });
    ASSERT_EQ(retry->error, "");
    torus.log_message(retry->id);
    ASSERT_TRUE(torus.run(1s, [&] { return torus.all_hold(retry->id); })) << "order " << order;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, AbandonedOffer, testing::Range(0U, 24U));

// The check has found the old file missing, and says so only once the value has been fetched anew.
TEST(LateCheck, SaysNothingOfALaterFile) {
  Torus torus{"3x3"};
  const Value value(MiB, 1);
  const BlobId id{Source(0), value.ref};
  ASSERT_EQ(torus.publish(0, value), "");
  ASSERT_TRUE(torus.run(1s, [&] { return torus.all_hold(id); }));

  Member& member = torus[4];
  member.disk.files.at(id).data[0] ^= 1;
  member.store->set_suspect(id, true);
  ASSERT_TRUE(torus.run(1s, [&] { return !member.disk.jobs.empty(); }));
  member.disk.is_put_off = [calls = 0]() mutable { return ++calls == 2; };
  member.disk.run();
  const auto outcome = std::exchange(member.disk.jobs, {});
  ASSERT_EQ(outcome.size(), 1);
  member.store->discard(id);
  ASSERT_TRUE(torus.run(5s, [&] { return member.holds(id); }));

  member.store->set_suspect(id, true);
  outcome.front()();
  EXPECT_TRUE(member.holds(id));
}

}  // namespace
}  // namespace toruscast::blobs
