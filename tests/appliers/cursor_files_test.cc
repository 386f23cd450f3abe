// What a cursor and the files beside it make of the past. These need a real folder.
#include <gtest/gtest.h>

#include "apply/apply_plan.h"
#include "apply/ran_orders_file.h"
#include "config/files.h"
#include "lab/appliers/cursor_folder.h"

namespace toruscast::cli {
namespace {

class CursorFiles : public testing::Test {
 protected:
  static constexpr Source kSource{3};
  static constexpr size_t kSmallWindow = 4;

  CursorFile open_cursor() const {
    return CursorFile::open(folder.cursor(), {"cluster", 2, 5}, {"launch"}).value();
  }
  static cli::Run job(uint64_t seq) {
    cli::Run run{
        .delivery = {.source = kSource.value, .seq = seq, .message = {"launch", "key", "data"}}};
    run.delivery.message.id = std::to_string(seq);
    run.print = print_of(run.delivery, std::nullopt);
    return run;
  }
  // Runs the jobs up to that seq, each of which exits with its seq, and opens the files again.
  RanOrdersFile after_jobs(uint64_t last) const {
    {
      CursorFile cursor = open_cursor();
      RanOrdersFile ran = RanOrdersFile::open(cursor, kSmallWindow).value();
      for (uint64_t seq = 1; seq <= last; ++seq) {
        ran.records().put(*job(seq).print, {job(seq).name(), Exit{static_cast<int>(seq)}});
        EXPECT_TRUE(ran.save());
      }
      EXPECT_TRUE(cursor.save());
    }
    return RanOrdersFile::open(open_cursor(), kSmallWindow).value();
  }
  // A new host has yet to get any of this stream, and no receipt tells it so.
  static reply::Streams removed_before_a_renumbering() {
    return {{{.source = kSource,
              .is_configured = true,
              .is_ready = true,
              .earlier_epoch_end = Seq(INT64_MAX),
              .roles = {{.kind = TopicRole::kRetired, .last_seq = Seq(UINT64_MAX)}}}}};
  }

  lab::CursorFolder folder;
  const ApplyOptions options{.topics = {"launch"}};
};

TEST_F(CursorFiles, KnowAnOrderAndItsResultAfterManyWindows) {
  const RanOrdersFile ran = after_jobs(40);
  for (uint64_t seq = 1; seq <= 40; ++seq) {
    const std::optional<RanOrders::Record> record = ran.find(job(seq), 1).value();
    ASSERT_TRUE(record) << seq;
    EXPECT_EQ(record->first, job(seq).name());
    EXPECT_EQ(record->exit.value().code, seq);
  }
  EXPECT_FALSE(ran.find(job(41), 1).value());
}

TEST_F(CursorFiles, ForgetAnOldOrderOnlyOnceTheLogHas) {
  RanOrdersFile ran = after_jobs(40);
  ASSERT_TRUE(ran.archive().add({{*job(50).print, {job(50).name()}}}));
  ran.archive().trim([](Source /*source*/) { return Seq(12); });
  EXPECT_FALSE(ran.find(job(8), 1).value());
  for (uint64_t seq = 12; seq <= 40; ++seq) EXPECT_TRUE(ran.find(job(seq), 1).value()) << seq;
}

TEST_F(CursorFiles, LoseOnlyTheOrdersOfADamagedFile) {
  after_jobs(40);
  ASSERT_TRUE(write_small_file(folder.cursor() + ".ids.archive/1", std::string(160, 'x'), 0600));
  const RanOrdersFile ran = RanOrdersFile::open(open_cursor(), kSmallWindow).value();
  EXPECT_FALSE(ran.find(job(4), 1).value());
  EXPECT_TRUE(ran.find(job(5), 1).value());
}

TEST_F(CursorFiles, ThePresentComesAfterEveryOrderOfAControllerOfAnEarlierEpoch) {
  for (const Place::Begin begin : {Place::Begin::kFromStart, Place::Begin::kFromNow}) {
    CursorFile cursor = open_cursor();
    cursor.places[kSource].begin = begin;
    ApplyPlan plan(options, cursor);
    plan.renew(removed_before_a_renumbering(), /*is_same_daemon=*/false);
    plan.begin(plan.stream(kSource));
    plan.catch_up(plan.stream(kSource));
    EXPECT_EQ(plan.is_due(kSource, Seq(1), "launch"), begin == Place::Begin::kFromStart);
    EXPECT_TRUE(plan.knows_all_ids());
  }
}

TEST_F(CursorFiles, AndSoDoesTheEndOfADoubt) {
  CursorFile cursor = open_cursor();
  cursor.places[kSource].passed = Seq(2);
  cursor.doubt_all();
  ApplyPlan plan(options, cursor);
  plan.renew(removed_before_a_renumbering(), /*is_same_daemon=*/false);
  plan.begin(plan.stream(kSource));
  EXPECT_GT(cursor.places.at(kSource).in_doubt_until, Seq(3));
}

TEST_F(CursorFiles, AStalledStreamMayHoldAnyIdUnlessTheNodeHasAllThatIsSettledOfIt) {
  CursorFile cursor = open_cursor();
  cursor.places[kSource].begin = Place::Begin::kFromNow;
  ApplyPlan plan(options, cursor);
  reply::Streams description{
      {{.source = kSource, .is_configured = true, .roles = {{.kind = TopicRole::kOrdered}}},
       {.source = Source(9), .is_configured = true, .is_ready = true, .roles = {{}}}}};
  Time now = Time() + 1h;
  for (const bool is_complete : {false, true}) {
    if (is_complete) description.complete.value = {kSource};
    plan.renew(description, /*is_same_daemon=*/true);
    for (int step = 0; step < 3; ++step) plan.note_unready(plan.stream(kSource), now += 1min);
    EXPECT_EQ(plan.knows_all_ids(), is_complete);
  }
}

// A node that was seeded or renumbered may put the end of a revocation's range far too late.
TEST_F(CursorFiles, AnUpperBoundVoidsNoValueThatHasOutlastedItsRevocation) {
  CursorFile cursor = open_cursor();
  ApplyPlan plan(options, cursor);
  reply::Streams description{{{.source = kSource, .roles = {{.kind = TopicRole::kState}}}}};
  description.owners.value = {{.topic = "launch", .source = Source(4)}};
  description.fences.value = {{kSource, Index(7)}};
  description.withheld.value = {{kSource, Seq(), Seq(200'000)}};
  plan.renew(description, /*is_same_daemon=*/false);
  EXPECT_FALSE(plan.is_void("launch", kSource, {Seq(100'020)}, /*given_under=*/Index(7)));
  EXPECT_TRUE(plan.is_void("launch", kSource, {Seq(20)}, /*given_under=*/Index()));
}

}  // namespace
}  // namespace toruscast::cli
