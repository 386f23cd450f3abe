// Another program fills the disk and frees it, and the power fails, at any step of the log's work.
#include <random>

#include "tests/log/fixture.h"

namespace toruscast::filled_disk_test {
namespace {

constexpr Source kQuiet{3};

class FilledDisk : public LogTest, public testing::WithParamInterface<uint64_t> {
 protected:
  bool one_in(uint64_t count) { return random_() % count == 0; }

  void append() {
    const Source source = one_in(60) ? kQuiet : one_in(4) ? kNear : kFar;
    data_bytes = random_() % (20 * KiB);
    const EntryPtr next = entry(source, log->next(source).value);
    if (source == kNear) log->stage({next, true});
    if (log->written() - log->durable() < 20) log->append(next);
  }

  void step_commit() {
    if (!commit_) commit_ = log->begin_commit(now);
    if (!commit_ || one_in(3)) return;
    const Result<> ran = commit_->run();
    ASSERT_TRUE(ran || is_lack_of_room(ran)) << ran.error();
    if (!ran) return log->note_full_disk();
    log->finish_commit(std::move(commit_));
    for (const Source source : log->last_delivery().sources)
      delivered_[source] = log->delivered(source);
  }

  void step_chore() {
    if (!chore_) chore_ = log->begin_chore(now);
    if (!chore_ || one_in(3)) return;
    const Result<> ran = chore_->run();
    ASSERT_TRUE(ran) << ran.error();
    if (chore_->has_lacked_room()) log->note_full_disk();
    log->finish_chore(std::move(chore_));
  }

  void restart() {
    for (std::unique_ptr<Commit>* work : {&chore_, &commit_}) {
      disk.fail_after(random_() % 8);
      if (*work) std::ignore = std::exchange(*work, {})->run();
      disk.revive();
    }
    if (one_in(2)) disk.crash();
    reopen();
    for (const std::string& finding : log->findings())
      ASSERT_THAT(finding, testing::HasSubstr("torn"));
    ASSERT_FALSE(log->acceptor_state(kNear).forgot);
  }

  void expect_unbroken_history() {
    ASSERT_FALSE(log->has_holes());
    for (const auto& [source, seq] : delivered_) {
      ASSERT_GE(log->delivered(source), seq);
      ASSERT_LT(log->floor(source), log->next(source));
      for (Index index = log->floor(source); index < log->next(source); ++index)
        ASSERT_TRUE(holds(source, index.value)) << source.value << ":" << index.value;
    }
  }

  std::mt19937_64 random_{GetParam()};
  std::unique_ptr<Commit> commit_;
  std::unique_ptr<Commit> chore_;
  std::map<Source, Seq> delivered_;
};

TEST_P(FilledDisk, CostsOnlyTheOldestHistory) {
  for (int step = 0; step < 1500 && !HasFatalFailure(); ++step) {
    SCOPED_TRACE(step);
    now += 300ms;
    if (one_in(40)) disk.set_capacity(disk.used_bytes() + random_() % 4 * kBlockBytes);
    if (one_in(30)) disk.set_capacity({});
    if (one_in(10)) log->note_other_files(disk.free_bytes().value_or(UINT32_MAX), now);
    append();
    step_commit();
    step_chore();
    const bool restarts = one_in(30);
    if (restarts) restart();
    if (restarts || one_in(10)) expect_unbroken_history();
  }
  disk.set_capacity({});
  for (int step = 0; step < 50; ++step) step_commit();
  EXPECT_EQ(log->durable(), log->written());
}

INSTANTIATE_TEST_SUITE_P(Seeds, FilledDisk, testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace toruscast::filled_disk_test
