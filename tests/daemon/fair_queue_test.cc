#include "daemon/fair_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <list>

namespace toruscast {
namespace {

constexpr size_t kTable = 65536;

class FairQueueTest : public testing::Test {
 protected:
  struct Flow {
    size_t request_bytes;
    size_t requests_left;
    FairQueue::FinishTime finish_time = 0;
    size_t served_bytes = 0;
  };

  Flow& add(size_t request_bytes, size_t requests = SIZE_MAX) {
    return flows_.emplace_back(Flow{request_bytes, requests, queue_.enqueue(0, request_bytes)});
  }

  const Flow& serve_one() {
    Flow& flow = *std::ranges::min_element(flows_, {}, [](const Flow& each) {
      return std::pair(each.requests_left == 0, each.finish_time);
    });
    queue_.note_served(flow.finish_time, flow.request_bytes);
    flow.served_bytes += flow.request_bytes;
    if (--flow.requests_left > 0) {
      flow.finish_time = queue_.enqueue(flow.finish_time, flow.request_bytes);
    }
    return flow;
  }

  // How many tables are served before a new flow's one request.
  size_t tables_before(size_t request_bytes) {
    size_t tables = 0;
    for (const Flow& flow = add(request_bytes, 1); flow.requests_left > 0;) {
      tables += serve_one().request_bytes == kTable;
    }
    flows_.pop_back();
    return tables;
  }

  void serve_a_table() {
    while (serve_one().request_bytes != kTable) continue;
  }

  void note_idle() { queue_.note_idle(); }

 private:
  FairQueue queue_;
  std::list<Flow> flows_;
};

TEST_F(FairQueueTest, FlowsGetEqualBytesWhateverTheSizeOfTheirRequests) {
  const Flow* flows[] = {&add(kTable), &add(kTable), &add(2000), &add(200)};
  for (int i = 0; i < 50'000; ++i) serve_one();
  for (const Flow* flow : flows) {
    EXPECT_NEAR(double(flow->served_bytes), double(flows[3]->served_bytes), kTable);
  }
}

// At the very end of a round, the last table would have finished first even if served bytewise.
TEST_F(FairQueueTest, ASmallRequestPassesAHundredTablesAtAnyPointOfTheirRound) {
  for (int i = 0; i < 100; ++i) add(kTable);
  for (int i = 0; i < 300; ++i, serve_a_table()) EXPECT_LE(tables_before(200), 1) << i;
}

TEST_F(FairQueueTest, ItAlsoPassesThemBesideAFloodOfSmallRequests) {
  add(200);
  for (int i = 0; i < 100; ++i) add(kTable);
  for (int i = 0; i < 300; ++i, serve_a_table()) EXPECT_LE(tables_before(200), 1) << i;
}

TEST_F(FairQueueTest, ItAlsoPassesThemIfEachFlowLeavesAfterOneTable) {
  for (int i = 0; i < 100; ++i) add(kTable, 1);
  for (int i = 0; i < 95; ++i, serve_a_table()) EXPECT_EQ(tables_before(200), 0) << i;
}

TEST_F(FairQueueTest, TablesThatWereLateInComingPassSmallRequestsOnlyOnce) {
  for (int i = 0; i < 100; ++i) add(kTable);
  note_idle();  // none of them has arrived whole
  for (int i = 0; i < 100; ++i) serve_a_table();
  for (int i = 0; i < 300; ++i, serve_a_table()) EXPECT_LE(tables_before(200), 1) << i;
}

// Each new flow is owed an equal share too, so the table's share shrinks as they accumulate. Served
// bytewise, the table would have had b bytes when b / 100 small flows are half done, and so it
// would finish after kTable * kTable / 200 bytes. The queue must be no slower than that.
TEST_F(FairQueueTest, AnEndlessSuccessionOfNewFlowsDoesNotStarveATable) {
  const Flow& table = add(kTable, 1);
  for (size_t bytes = 0; table.requests_left > 0 && bytes < kTable * kTable / 200; bytes += 200) {
    tables_before(200);
  }
  EXPECT_EQ(table.requests_left, 0);
}

TEST(FairQueue, NoFlowIsInDebtOnceNobodyHasHadToWait) {
  FairQueue queue;
  queue.enqueue(0, kTable);  // its client goes away before it is served
  FairQueue::FinishTime busy = 0;
  for (int i = 0; i < 100; ++i) {
    busy = queue.enqueue(busy, 200);
    queue.note_served(busy, 200);
  }
  queue.note_idle();
  EXPECT_EQ(queue.enqueue(busy, 200), queue.enqueue(0, 200));
}

}  // namespace
}  // namespace toruscast
