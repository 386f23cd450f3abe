// A compromised controller of the topic tries to bring back the values that it has replaced, or to
// keep the topic from the others, beyond its revocation.
#include <source_location>

#include "consensus/stamper.h"
#include "tests/standby/standby_fixture.h"
#include "wire/reserved_keys.h"

namespace toruscast::lab {
namespace {

using standby::Term;
using standby::TermRecord;

// It stamps each entry as if its controller had never kept any state.
class BlankStamper final : public Stamper {
  bool resume(const EntryPtr&, const std::deque<EntryPtr>&) override { return false; }
  void adopt(const Header&, ManifestVersion) override {}
  std::optional<Refusal> admit(const StoredMessage&, Index, Seq) override { return std::nullopt; }
  std::optional<Refusal> check(std::string_view, const Transaction&) const override { return {}; }
  Bytes stamp() const override { return {}; }
};

enum class Erasure { kDeletion, kGarbage, kLowerTerm, kOthersTerm, kNeverBegun, kBlankStamp };

class Compromised : public StandbyWithShortLogs {
 protected:
  void SetUp() override {
    ASSERT_TRUE(world.set_up());
    ASSERT_TRUE(world.put(a, "key", "old"));
    ASSERT_EQ(world.take_over(b), "");
    ASSERT_TRUE(world.put(b, "key", "new"));
    term = at(b).owners().owner(kShared)->held;
  }

  void forge(Source source, const TermRecord& record) {
    force(source, {.topic = kShared, .key = kTermKey, .data = record.encode()});
    world.run_for(500ms);
  }
  // It is paused, or its honest part would begin the term once more.
  void deny_the_beginning() {
    const Seq before = at(b).keeper().table(b).last_seq();
    force(b, {.topic = kShared, .key = kTermKey, .data = TermRecord{term}.encode()});
    ASSERT_TRUE(world.run_until([&] { return has_row(b, kTermKey, before); }, 5s));
    world.controller(b).set_paused(true);
  }
  void erase_term(Erasure erasure) {
    const Bytes deletion = Transaction{{{true, kTermKey}}}.encode();
    const Term lower{kFirstManifest, 1, b}, others{.source = a};
    switch (erasure) {
      case Erasure::kDeletion:
        return force(b, {.topic = kShared, .transaction = deletion});
      case Erasure::kGarbage:
        return force(b, {.topic = kShared, .key = kTermKey, .data = as_bytes("garbage")});
      case Erasure::kLowerTerm:
        return forge(b, {lower, TermRecord::kWhole, lower});
      case Erasure::kOthersTerm:
        return forge(b, {others, TermRecord::kWhole, others});
      case Erasure::kNeverBegun:
        return deny_the_beginning();
      case Erasure::kBlankStamp:
        at(b).node().set_stamper(blank_stamper);
        return force(b, {.topic = "routes"});
    }
  }
  bool is_stopping(Source source) {
    return at(a).settings().controller(source)->state == ControllerState::kStopping;
  }
  void begin_to_revoke(Source source) {
    const ManifestChange change = world.sign_revocation({source, Seq(), /*unused_seqs=*/0});
    const auto has_begun = [&] {
      std::ignore = at(world.kCarrier).manifests().pusher().push(change, world.clock().now());
      return is_stopping(source);
    };
    ASSERT_TRUE(world.run_until(has_begun, 30s));
  }
  void reimage(NodeId node) {
    world.kill(node);
    world.machine(node).wipe_disk();
    world.machine(node).start();
    ASSERT_TRUE(world.run_until([&] { return world.machine(node).status().state == State::kReady; },
                                world.kPatience));
  }
  void expect_no_return_of_the_first_owner(
      std::source_location caller = std::source_location::current()) {
    const testing::ScopedTrace trace(caller.file_name(), static_cast<int>(caller.line()), "");
    EXPECT_NE(read()["key"], "old");
    EXPECT_FALSE(world.write(a));
  }

  inline static BlankStamper blank_stamper;
  Term term;  // in which `b` has replaced the value
};

// The flag says whether the revocation names a last good seq.
class ErasedTerm : public Compromised,
                   public testing::WithParamInterface<std::tuple<Erasure, bool>> {};

TEST_P(ErasedTerm, DoesNotBringTheOwnerBeforeBack) {
  const auto [erasure, names_good_seq] = GetParam();
  const Seq good = names_good_seq ? at(b).keeper().table(b).last_seq() : Seq();
  erase_term(erasure);
  world.run_for(1s);
  expect_no_return_of_the_first_owner();
  revoke(b, good);
  expect_no_return_of_the_first_owner();
  start_successor(b);
  reimage(kReader);
  expect_no_return_of_the_first_owner();
  if (const std::string refusal = world.take_over(a); refusal.empty()) {
    EXPECT_EQ(read(), (Keys{{"key", "new"}}));
  } else {
    EXPECT_THAT(refusal, HasSubstr("--accept-risk"));
    EXPECT_EQ(world.take_over(a, /*accepts_risk=*/true), "");
  }
}

INSTANTIATE_TEST_SUITE_P(Ways, ErasedTerm,
                         testing::Combine(testing::Values(Erasure::kDeletion, Erasure::kGarbage,
                                                          Erasure::kLowerTerm, Erasure::kOthersTerm,
                                                          Erasure::kNeverBegun,
                                                          Erasure::kBlankStamp),
                                          testing::Bool()));

TEST_F(Compromised, AnErasedTermBindsNodesThatNeverSawItsEntries) {
  world.kill(world.host(a));
  const Index claim = at(b).owners().owner(kShared)->index;
  erase_term(Erasure::kDeletion);
  trim(claim + 10);
  revoke(b);
  world.kill(world.host(b));
  reimage(world.host(a));
  reimage(kReader);
  expect_no_return_of_the_first_owner();
  EXPECT_THAT(world.take_over(a), HasSubstr("--accept-risk"));
}

TEST_F(Compromised, ATakeoverDuringTheRevocationDoesNotBelieveThatTheTermNeverBegan) {
  erase_term(Erasure::kNeverBegun);
  begin_to_revoke(b);
  world.ask(a);
  ASSERT_TRUE(world.run_until([&] { return !is_stopping(b); }, 30s));
  expect_no_return_of_the_first_owner();
  EXPECT_THAT(world.take_over(a), HasSubstr("--accept-risk"));
}

TEST_F(Compromised, ATakeoverThatMustWaitForAFenceDoesNotStopTheOwner) {
  begin_to_revoke(c);
  const StandbyWorld::Request& request = world.ask(a);
  world.run_for(200ms);
  ASSERT_TRUE(world.put(b, "key", "newest"));
  ASSERT_TRUE(is_stopping(c));
  ASSERT_TRUE(world.run_until([&] { return request.outcome.has_value(); }, 30s));
  EXPECT_TRUE(*request.outcome);
  EXPECT_EQ(read(), (Keys{{"key", "newest"}}));
}

TEST_F(Compromised, ASuccessorCannotHideTheTermBehindALowOneOfItsOwn) {
  revoke(b);
  start_successor(b);
  erase_term(Erasure::kLowerTerm);
  expect_no_return_of_the_first_owner();
  revoke(b);
  expect_no_return_of_the_first_owner();
}

TEST_F(Compromised, ARevocationOutranksTheHighestTerm) {
  const Term highest{ManifestVersion(UINT32_MAX), UINT32_MAX, c};
  forge(c, {highest, TermRecord::kWhole, highest});
  EXPECT_FALSE(world.write(b));
  EXPECT_FALSE(at(b).standby()->takeover(kShared)->claim(/*accepts_risk=*/true));
  revoke(c);
  EXPECT_THAT(world.take_over(b), HasSubstr("--accept-risk"));
  ASSERT_EQ(world.take_over(b, /*accepts_risk=*/true), "");
  start_successor(c);
  EXPECT_EQ(read(), (Keys{{"key", "new"}}));
  ASSERT_EQ(world.take_over(c), "");
  ASSERT_EQ(world.take_over(a), "");
  EXPECT_EQ(read(), (Keys{{"key", "new"}}));
}

TEST_F(Compromised, TheFirstOwnerCannotEraseALaterTermOfItsOwn) {
  ASSERT_EQ(world.take_over(a), "");
  ASSERT_TRUE(world.put(a, "key", "newest"));
  const Seq good = at(a).keeper().table(a).last_seq();
  force(a, {.topic = kShared, .transaction = Transaction{{{true, kTermKey}}}.encode()});
  world.run_for(500ms);
  revoke(a, good);
  EXPECT_THAT(read()["refused"], HasSubstr("may have owned this topic"));
  EXPECT_FALSE(world.write(b));
}

TEST_F(Compromised, OldKeysThatPoseAsThoseOfTheOwnersTermAreNotServed) {
  forge(a, {term, TermRecord::kWhole, term});
  EXPECT_NE(read()["key"], "old");
  revoke(a);
  EXPECT_EQ(read(), (Keys{{"key", "new"}}));
}

TEST_F(Compromised, TheTopicStaysReadableIfAnotherIsRevokedWhileTheOwnerIsDown) {
  world.kill(world.host(b));
  for (const Source source : {a, c}) {
    revoke(source);
    EXPECT_EQ(read(), (Keys{{"key", "new"}}));
  }
}

}  // namespace
}  // namespace toruscast::lab
