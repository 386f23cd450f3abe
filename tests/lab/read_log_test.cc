// The lab's reader of real logs, which must see all that a subscriber was shown.
#include "lab/check/read_log.h"

#include "tests/log/fixture.h"

namespace toruscast::lab {
namespace {

// The node has come back with an empty disk. It has skipped to entry 3, decided that one, leapt
// over 4 and 5, and given those up. Each entry has one acknowledged message.
class LogWithAGivenUpHole : public LogTest {
 protected:
  static constexpr uint64_t kEntries = 40;

  LogWithAGivenUpHole() {
    EntryPtr previous;
    for (size_t i = 0; i < kEntries; ++i) {
      const std::string id = ledger.send(i);
      ledger.note_acknowledged(i, kFar, Seq(i + 1));
      Bytes data(planned[i].bytes), body;
      payloads.fill(i, data);
      append_message(body, {.topic = "routes", .key = "k", .publish_id = id, .data = data});
      Header header = header_after(kFar, previous.get(), Incarnation(1));
      header.count = 1;
      previous = Entry::seal(header, body, options.cluster, NoSigner());
      streams[kFar].push_back(previous);
    }
    log->skip_to(kFar, Index(3));
    fill(kFar, 3);
    log->leap_to(kFar, Index(6));
    for (uint64_t index = 6; index <= kEntries; ++index) log->append(entry(kFar, index));
    log->give_up(kFar, Index(4));
    commit();
  }

  // Returns how many messages are missing.
  uint64_t check(std::vector<Gap> told, std::vector<Gap> allowed) {
    LogCheck check(NodeId(1), {.trimmed = true, .skipped = allowed}, ledger, payloads);
    EXPECT_TRUE(read_log(disk, check));
    check.compare_with_shown({{kFar, Seq(kEntries)}}, told);
    return check.missing()[kFar];
  }

  const std::vector<Planned> planned{kEntries, {0s, kFar, "routes", "k", 100}};
  const std::vector<Gap> gaps{{kFar, Seq(1), Seq(2)}, {kFar, Seq(4), Seq(5)}};
  Ledger ledger{planned};
  Payloads payloads;
};

TEST_F(LogWithAGivenUpHole, HasAllThatWasShownAlsoAfterAPowerCutAndARestart) {
  const std::vector<uint64_t> shown = subscribe(kFar);
  ASSERT_EQ(shown.size(), kEntries - 4);
  disk.crash();
  EXPECT_EQ(check(gaps, gaps), 0u);
  EXPECT_THAT(ledger.charges().examples, testing::IsEmpty());

  // A start asks the neighbours for the hole again. A subscriber that has passed it goes on.
  reopen();
  EXPECT_THAT(log->holes(kFar), testing::ElementsAre(Hole{Index(4), Index(6)}));
  EXPECT_EQ(subscribe(kFar, Seq(6)), std::vector(shown.begin() + 1, shown.end()));
  log->give_up(kFar, Index(4));
  EXPECT_EQ(subscribe(kFar), shown);
}

TEST_F(LogWithAGivenUpHole, LacksThoseMessagesUnlessTheNodeMaySkip) {
  EXPECT_EQ(check(gaps, {}), 2u);
  EXPECT_THAT(ledger.charges().examples, testing::IsEmpty());
}

TEST_F(LogWithAGivenUpHole, IsWrongIfTheSubscriberWasShownAMessageOfTheHole) {
  check({gaps[0], {kFar, Seq(4), Seq(4)}}, gaps);
  EXPECT_EQ(ledger.charges().counts[size_t(Wrong::kNotInLog)], 1u);
}

}  // namespace
}  // namespace toruscast::lab
