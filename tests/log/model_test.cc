// Random writes, checked against a model that only remembers them, while the power fails.
#include <set>

#include "tests/log/fixture.h"

namespace toruscast {
namespace {

constexpr std::array kSources{Source(1), Source(2), Source(3)};

struct StreamModel {
  Index next{1};
  std::map<Index, EntryPtr> decided;
  EntryPtr last;  // the entry before `next`, even if it was skipped
  std::deque<StagedEntry> staged;
  AcceptorState pledge;
  // Of a stopped log that rots: what retention had taken by then, and what could not be repaired.
  std::set<Index> trimmed;
  std::map<Index, EntryPtr> given_up;

  EntryPtr newest() const { return decided.empty() ? nullptr : decided.rbegin()->second; }
};
using Model = std::map<Source, StreamModel>;

bool agrees(const Log& log, const Model& model) {
  const auto same_staged = [](const StagedEntry& a, const StagedEntry& b) {
    return same(a.entry, b.entry) && a.vouched == b.vouched;
  };
  return std::ranges::all_of(model, [&](const auto& each) {
    const auto& [source, stream] = each;
    EntryPtr newest = stream.newest();
    // Retention spares only the newest entry. If that is given up, the one before it may be gone.
    if (newest && stream.trimmed.contains(newest->index())) newest = nullptr;
    return log.next(source) == stream.next && log.acceptor_state(source) == stream.pledge &&
           (newest ? same(log.newest(source), newest) : !log.newest(source)) &&
           std::ranges::equal(log.staged(source), stream.staged, same_staged);
  });
}

class Story {
 public:
  // With `summaries`, a start scans no more than the last segment or two.
  explicit Story(uint64_t seed, bool summaries = false) : random_(seed), disk_(seed) {
    options_.staging_for.assign(kSources.begin(), kSources.end());
    options_.limits = {(16 << roll(3)) * KiB, roll(3) * 128 * KiB, 20s * roll(2),
                       roll(2) * 64 * KiB};
    if (summaries) options_.limits.scanned_bytes = seed % 2 * 8 * KiB;
    options_.limits.scrub_interval = 5s;
    for (Source source : kSources) model_[source];
    possible_ = {model_};
    EXPECT_TRUE(Log::found(disk_, options_.cluster, options_.self, now_));
  }

  SimDisk& disk() { return disk_; }

  // Opens the log and uses it. False if the disk failed on the way.
  bool live(int steps) {
    if (!open()) return false;
    for (int i = 0; i < steps && !testing::Test::HasFailure(); ++i) {
      if (!step()) return false;
    }
    return true;
  }

  // Loses power or only the process, and sets the next failure.
  void die() {
    // The thread that did not fail may have been part of the way through its own work.
    for (Commit* work : {running_.get(), chore_.get()}) {
      if (!work || work == failed_ || roll(2)) continue;
      disk_.fail_after(roll(work == chore_.get() ? 10 : 3));
      std::ignore = work->run();
    }
    roll(3) ? disk_.crash() : disk_.revive();
    if (roll(8) == 0) disk_.fail_next_sync();
    disk_.fail_after(roll(2) ? roll(12) : roll(100));
  }

  // Rots the stopped log, and repairs it as the protocol would.
  void rot_and_repair() {
    ASSERT_TRUE(live(100) && finish_commit() && finish_chore());
    log_->seal();
    ASSERT_TRUE(commit_all(*log_, now_));
    note_trimmed();
    for (uint64_t flips = 1 + roll(5); flips > 0; --flips) disk_.flip_random_bit();
    if (roll(3) == 0) disk_.lose_random_file();
    log_ = std::move(*Log::open(disk_, options_, now_));
    if (uses_summaries()) scrub();
    for (auto& [source, stream] : model_) repair(source, stream);
    expect_that_the_start_found_all_damage();
    check_repaired();
  }

  // Rots the running log. It goes on being written and read, and forgets no promise, staged entry
  // or newest entry, now or at the next start.
  void rot_while_running() {
    for (int round = 0; round < 3 && !testing::Test::HasFailure(); ++round) {
      is_rotten_ = true;
      for (uint64_t flips = 1 + roll(8); flips > 0; --flips) disk_.flip_random_bit();
      for (uint64_t steps = roll(40); steps > 0; --steps) ASSERT_TRUE(step());
      ASSERT_TRUE(finish_commit() && finish_chore());
      scrub();
      EXPECT_TRUE(agrees(*log_, model_));
      for (auto& [source, stream] : model_) fill_holes(source, stream);
      ASSERT_TRUE(commit_all(*log_, now_));
    }
    check_repaired();
  }

 private:
  uint64_t roll(uint64_t sides) { return random_() % sides; }

  bool uses_summaries() const { return options_.limits.scanned_bytes < LogLimits().scanned_bytes; }
  void scrub() { ASSERT_TRUE(toruscast::scrub(*log_, now_)); }

  // After a power cut too, the only holes are those that could not be filled.
  void check_repaired() {
    ASSERT_TRUE(commit_all(*log_, now_));
    EXPECT_FALSE(log_->has_holes());
    expect_no_more_damage();
    check_reads();
    disk_.crash();
    log_ = std::move(*Log::open(disk_, options_, now_));
    if (uses_summaries()) take_back_intact_entries();
    EXPECT_TRUE(agrees(*log_, model_));
    if (uses_summaries()) scrub();
    for (auto& [source, stream] : model_) {
      for (const Hole& hole : log_->holes(source)) {
        EXPECT_EQ(stream.decided.lower_bound(hole.from), stream.decided.lower_bound(hole.to));
      }
      log_->give_up_holes(source);
    }
    expect_that_the_start_found_all_damage();
    expect_no_more_damage();
    check_reads();
  }

  void note_trimmed() {
    for (auto& [source, stream] : model_) {
      for (const auto& [index, entry] : stream.decided) {
        if (entry != stream.newest() && !log_->read(source, index)) stream.trimmed.insert(index);
      }
    }
  }

  // A scan loses an entry whose reference is damaged, although its staged record is intact. A later
  // start finds that record through the summary. The log may then hold the entry again, unaltered.
  void take_back_intact_entries() {
    for (auto& [source, stream] : model_) {
      for (const auto& [index, entry] : stream.given_up) {
        if (same(log_->newest(source), entry)) stream.decided[index] = entry;
      }
    }
  }

  // A start that scans the whole log leaves nothing for a read to find.
  void expect_that_the_start_found_all_damage() {
    if (!uses_summaries()) {
      EXPECT_EQ(log_->damage_events(), 0u);
    }
  }

  void expect_no_more_damage() {
    is_rotten_ = false;
    damage_events_ = log_->damage_events();
  }

  // Whatever a rotten log still gives is right.
  void check_some_reads() {
    for (const auto& [source, stream] : model_) {
      for (const auto& [index, entry] : stream.decided) {
        const EntryPtr read = roll(8) == 0 ? log_->read(source, index) : nullptr;
        ASSERT_TRUE(!read || same(read, entry));
      }
    }
  }

  // The log must be as it was after some write, and no earlier than the last durable one.
  bool open() {
    running_.reset();
    chore_.reset();
    failed_ = nullptr;
    options_.salt = random_();
    auto opened = Log::open(disk_, options_, now_);
    if (!opened) return false;
    log_ = std::move(*opened);
    EXPECT_THAT(log_->findings(), testing::Each(testing::HasSubstr("torn")));
    EXPECT_FALSE(log_->has_holes());
    const auto found = std::find_if(possible_.rbegin(), possible_.rend(),
                                    [&](const Model& model) { return agrees(*log_, model); });
    if (found == possible_.rend()) {
      ADD_FAILURE() << "the log is in a state that it was never in, or has lost a durable write";
      return true;
    }
    model_ = *found;
    possible_ = {model_};
    check_reads();
    return true;
  }

  bool step() {
    now_ += 1ms * roll(800);
    if (roll(3) == 0 && !(chore_ ? finish_chore() : (chore_ = log_->begin_chore(now_), true))) {
      return false;
    }
    const uint64_t choice = roll(10);
    if (choice < 3) return running_ ? finish_commit() : (running_ = log_->begin_commit(now_), true);
    const Source source = kSources[std::min(roll(3), roll(3))];
    write(source, model_[source]);
    possible_.push_back(model_);
    EXPECT_TRUE(agrees(*log_, model_));
    return true;
  }

  bool run(Commit& work) {
    if (work.run()) return true;
    failed_ = &work;
    return false;
  }

  bool finish_chore() {
    if (!chore_) return true;
    if (!run(*chore_)) return false;
    log_->finish_chore(std::move(chore_));
    check_reads();
    return true;
  }

  bool finish_commit() {
    if (!running_) return true;
    if (!run(*running_)) return false;
    log_->finish_commit(std::move(running_));
    while (possible_.size() > log_->written() - log_->durable() + 1) possible_.pop_front();
    check_reads();
    return true;
  }

  EntryPtr invent(Source source, const EntryPtr& previous) {
    const uint32_t messages = roll(4);
    const size_t bytes = roll(4) ? roll(200) : roll(3000);
    return entry_after(source, previous, messages, bytes, 'a' + roll(26));
  }

  void write(Source source, StreamModel& stream) {
    const uint64_t choice = roll(40);
    if (choice < 4) {
      stream.pledge = {stream.pledge.promised + 1, random_(), false, stream.pledge.promised + 2};
      log_->set_acceptor_state(source, stream.pledge);
    } else if (choice < 5 && stream.staged.empty()) {
      for (int i = 0; i < 3; ++i, ++stream.next) stream.last = invent(source, stream.last);
      log_->skip_to(source, stream.next);
    } else if (choice < 18 && stream.last == stream.newest()) {
      if (roll(4) == 0) stream.staged.resize(roll(stream.staged.size() + 1));
      const EntryPtr previous = stream.staged.empty() ? stream.last : stream.staged.back().entry;
      stream.staged.push_back({invent(source, previous), roll(2) == 0});
      log_->stage(stream.staged.back());
    } else {
      const EntryPtr staged = stream.staged.empty() ? nullptr : stream.staged.front().entry;
      stream.last = staged && roll(4) ? staged : invent(source, stream.last);
      same(stream.last, staged) ? stream.staged.pop_front() : stream.staged.clear();
      stream.decided[stream.next] = stream.last;
      ++stream.next;
      log_->append(stream.last);
    }
  }

  // A hole is filled from its end, as far as the hash chain leads. That ends at a skip.
  void fill_holes(Source source, StreamModel& stream) {
    for (const Hole& hole : std::vector(log_->holes(source))) {
      std::vector<EntryPtr> entries;
      Index first = hole.to;
      for (; hole.is_open() && first > hole.from && stream.decided.contains(first - 1);
           first = first - 1) {
        entries.insert(entries.begin(), stream.decided[first - 1]);
      }
      if (!entries.empty()) log_->restore(std::move(entries));
      if (first == hole.from) continue;
      EXPECT_TRUE(!stream.decided.contains(first) || !stream.decided.contains(first - 1));
      log_->give_up(source, hole.from);
      const auto from = stream.decided.lower_bound(hole.from);
      const auto to = stream.decided.lower_bound(first);
      stream.given_up.insert(from, to);
      stream.decided.erase(from, to);
    }
  }

  void repair(Source source, StreamModel& stream) {
    const EntryPtr newest = stream.newest();
    const bool remembers = log_->acceptor_state(source) == stream.pledge &&
                           log_->staged(source).size() == stream.staged.size() &&
                           (!newest || same(log_->newest(source), newest));
    EXPECT_TRUE(remembers || log_->acceptor_state(source).forgot);
    fill_holes(source, stream);
    while (log_->next(source) < stream.next) {
      const auto held = stream.decided.lower_bound(log_->next(source));
      if (held != stream.decided.end() && held->first == log_->next(source)) {
        log_->append(held->second);
      } else {
        log_->skip_to(source, held == stream.decided.end() ? stream.next : held->first);
      }
    }
    stream.pledge = log_->acceptor_state(source);
    stream.staged = log_->staged(source);
  }

  // All from the floor on is held. A subscriber gets what is durable, in order, less a prefix.
  void check_reads() {
    if (is_rotten_) return check_some_reads();
    const bool trims = options_.limits.retain_bytes > 0 || options_.limits.retain_age > 0s;
    for (const auto& [source, stream] : model_) {
      for (Index i = log_->floor(source); i < stream.next; ++i) {
        ASSERT_TRUE(stream.decided.contains(i));
        ASSERT_TRUE(same(log_->read(source, i), stream.decided.at(i)));
      }
      if (log_->written() != log_->durable()) continue;
      Cursor cursor{source};
      for (const auto& [index, entry] : stream.decided) {
        if (entry->header().count == 0) continue;
        if (trims && cursor.next == Seq(1) && !log_->read(source, index)) continue;
        ASSERT_TRUE(same(log_->read_next({&cursor, 1}), entry));
        cursor.next = entry->header().next_seq();
      }
      ASSERT_FALSE(log_->read_next({&cursor, 1}));
      const EntryPtr newest = stream.newest();
      ASSERT_EQ(log_->delivered(source), newest ? newest->header().last_seq() : Seq());
    }
    EXPECT_EQ(log_->damage_events(), damage_events_);
  }

  std::mt19937_64 random_;
  SimDisk disk_;
  LogOptions options_ = test_options();
  WallTime now_{1000h};
  std::unique_ptr<Log> log_;
  std::unique_ptr<Commit> running_;
  std::unique_ptr<Commit> chore_;
  Commit* failed_ = nullptr;
  bool is_rotten_ = false;
  uint64_t damage_events_ = 0;
  Model model_;
  std::deque<Model> possible_;  // after each write from the last durable one on
};

TEST(LogModel, PowerLossAtEveryDiskOperationKeepsAPrefixAndNeverLooksLikeDamage) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    for (uint64_t operations = 0; !HasFailure(); ++operations) {
      SCOPED_TRACE(fmt::format("seed {}, after {} operations", seed, operations));
      Story story(seed, /*summaries=*/seed > 12);
      story.disk().fail_after(operations);
      if (story.live(250)) break;
      story.disk().crash();
      ASSERT_TRUE(story.live(20));
    }
  }
}

TEST(LogModel, RepeatedKillsPowerLossesAndFailedSyncsKeepAPrefix) {
  for (uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Story story(seed, /*summaries=*/seed > 200);
    for (int life = 0; life < 20 && !HasFailure(); ++life) {
      story.live(60);
      story.die();
    }
  }
}

TEST(LogModel, RandomRotIsOwnedUpToAndRepaired) {
  for (uint64_t seed = 1; seed <= 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Story story(seed, /*summaries=*/seed > 400);
    ASSERT_TRUE(story.live(100));
    story.rot_and_repair();
  }
}

// In each of these, rot takes a source's last entry before a skip, which no hash chain can restore.
TEST(LogModel, ANewestEntryThatCannotBeRepairedTakesNothingElseWithIt) {
  for (const uint64_t seed : {2595, 3792, 6787, 7195}) {
    for (const bool summaries : {false, true}) {
      SCOPED_TRACE(fmt::format("seed {}, summaries: {}", seed, summaries));
      Story story(seed, summaries);
      ASSERT_TRUE(story.live(100));
      story.rot_and_repair();
    }
  }
}

TEST(LogModel, RotUnderARunningLogIsRepairedInPlace) {
  for (uint64_t seed = 1; seed <= 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Story story(seed, /*summaries=*/seed % 3 != 0);
    ASSERT_TRUE(story.live(100) && story.live(seed % 50));
    story.rot_while_running();
  }
}

}  // namespace
}  // namespace toruscast
