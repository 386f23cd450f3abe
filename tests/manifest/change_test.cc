#include <gmock/gmock.h>

#include "manifest/retired_sources.h"
#include "tests/manifest/example.h"
#include "torus/sentinels.h"
#include "wire/good_state.h"

namespace toruscast::example {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const EntryId kLast{Index(7), {7}};

class ChangeTest : public testing::Test {
 protected:
  const Manifest& newest() const { return *history.newest(); }
  const ControllerRecord& controller() const { return *newest().controller(Source(0)); }
  ManifestChange change(std::vector<Revocation> revoked = {}) const {
    return diff(newest(), wanted, std::move(revoked));
  }
  // The reason for a refusal, or "ok".
  std::string push(const ManifestChange& change) {
    const ManifestPtr before = history.newest();
    const Result<> applied = history.append(decode_change(encode_change(change)).value());
    EXPECT_EQ(applied.has_value(), history.newest() != before);
    return applied ? "ok" : applied.error();
  }
  void revoke(Revocation revocation = {Source(0)}, bool has_good_state = false) {
    ASSERT_EQ(push(signed_by(change({revocation}))), "ok");
    ASSERT_EQ(push(fence_step_after(newest(), {{Source(0), kLast, has_good_state}})), "ok");
  }

  Manifest wanted = draft();
  ManifestHistory history{first_manifest(wanted).value()};
};

TEST_F(ChangeTest, TheSameInventoryChangesNothing) { EXPECT_TRUE(change().changes_nothing()); }

TEST_F(ChangeTest, AVersionKeepsWhatItSaidAndSharesWhatIsUnchanged) {
  edit(wanted, 0, [](auto& record) { record.policy.topics.push_back("power"); });
  wanted.node_keys.set(NodeId(70), key("new"));
  ASSERT_EQ(push(signed_by(change())), "ok");
  const Manifest& first = *history.at(kFirstManifest);
  EXPECT_THAT(controller().policy.topics, ElementsAre("launch", "routes", "power"));
  EXPECT_THAT(first.controller(Source(0))->policy.topics, ElementsAre("launch", "routes"));
  EXPECT_EQ(newest().node_keys[NodeId(70)], key("new"));
  EXPECT_EQ(first.node_keys[NodeId(70)], secret("node 70"));
  EXPECT_EQ(&first.node_keys[NodeId(3)], &newest().node_keys[NodeId(3)]);
  EXPECT_EQ(first.controller(Source(5)), newest().controller(Source(5)));
  EXPECT_EQ(history.at(ManifestVersion(3)), nullptr);
  EXPECT_EQ(history.at(ManifestVersion(0)), nullptr);
  EXPECT_TRUE(change().changes_nothing());
}

TEST_F(ChangeTest, OneKeyTwiceAStrangersKeyAndAnAlteredChangeAreTooFewSignatures) {
  wanted.site.max_state_keys = 9;
  ManifestChange twice = signed_by(change(), "a");
  twice.signatures.push_back(twice.signatures[0]);
  ManifestChange altered = signed_by(change());
  altered.site->max_state_keys = 10;
  for (const ManifestChange& bad : {change(), twice, signed_by(change(), "ax"), altered}) {
    EXPECT_THAT(push(bad), HasSubstr("too few signatures"));
  }
  EXPECT_EQ(signed_by(change(), "ab").id(), signed_by(change(), "bc").id());
}

TEST_F(ChangeTest, NewSiteKeysNeedEnoughOfTheOldAndOfTheNew) {
  wanted.site.site_keys = {key("x"), key("y")};
  EXPECT_THAT(push(signed_by(change(), "axy")), HasSubstr("1 of the present site keys"));
  EXPECT_THAT(push(signed_by(change(), "abx")), HasSubstr("1 of the new site keys"));
  ASSERT_EQ(push(signed_by(change(), "abxy")), "ok");
  wanted.node_keys.set(NodeId(1), key("new"));
  EXPECT_THAT(push(signed_by(change(), "abc")), HasSubstr("too few signatures"));
  EXPECT_EQ(push(signed_by(change(), "xy")), "ok");
}

TEST_F(ChangeTest, AChangeFitsOnePlaceInOneClustersChain) {
  wanted.site.max_state_keys = 9;
  const ManifestChange second = signed_by(change());
  const ManifestChange third = signed_by(change_after(**apply_change(newest(), second)));
  ManifestChange foreign = second;
  foreign.cluster = cluster_id("other");
  EXPECT_THAT(push(signed_by(foreign)), HasSubstr("another cluster"));
  EXPECT_THAT(push(third), HasSubstr("push the earlier changes first"));
  wanted.site.max_state_keys = 10;
  ASSERT_EQ(push(signed_by(change())), "ok");
  EXPECT_THAT(push(second), HasSubstr("the change is old"));
  EXPECT_THAT(push(third), HasSubstr("follows another version 2"));
}

TEST_F(ChangeTest, SignaturesDoNotMakeABadManifestGood) {
  const auto refusal = [&](auto how) {
    wanted = draft();
    edit(wanted, 0, [&](auto& record) { how(record.policy); });
    return push(signed_by(change()));
  };
  EXPECT_THAT(refusal([](auto& p) { p.weight = 0; }), HasSubstr("`weight`"));
  EXPECT_THAT(refusal([](auto& p) { p.rate.bytes_per_s = 1; }), HasSubstr("`max_bytes_per_s`"));
  EXPECT_THAT(refusal([](auto& p) { p.state_topics = {"x"}; }), HasSubstr("`state_topics`"));
  EXPECT_THAT(refusal([](auto& p) { p.topics.emplace_back(kManifestTopic); }),
              HasSubstr("reserved"));
  EXPECT_THAT(refusal([](auto& p) { p.signing_key = "x"; }), HasSubstr("not a public signing key"));
  EXPECT_THAT(refusal([](auto& p) { p.signing_key = ""; }), HasSubstr("no signing key"));
  EXPECT_THAT(refusal([](auto& p) { p.node = NodeId(1); }), HasSubstr("only in a renumbering"));
  EXPECT_THAT(refusal([](auto& p) { p.source = Source(9); }), HasSubstr("listed twice"));
}

TEST_F(ChangeTest, ARemovedControllerStaysListedAndItsSourceRetiresWithTheEpoch) {
  wanted.controllers.pop_back();
  ASSERT_EQ(push(signed_by(change())), "ok");
  EXPECT_EQ(newest().controller(Source(5))->state, ControllerState::kRemoved);
  EXPECT_EQ(newest().running_on(NodeId(5)), nullptr);
  EXPECT_TRUE(change().changes_nothing());

  wanted.topology.shape = *Shape::parse("4x5x4");
  EXPECT_THAT(push(signed_by(change())), HasSubstr("takes a new epoch"));
  wanted.topology.epoch = 2;
  edit(wanted, 0, [](auto& record) { record.policy.node = NodeId(9); });
  EXPECT_THAT(check_pushable(change()).error(), HasSubstr("stopped"));
  EXPECT_THAT(push(signed_by(change())), HasSubstr("only from level 2"));
  EXPECT_FALSE(is_retired(history.versions(), Source(5)));
  wanted.site.level = kLevelOfKeptStreams;
  ASSERT_EQ(push(signed_by(change())), "ok");
  EXPECT_EQ(newest().controller(Source(5))->state, ControllerState::kRemoved);
  EXPECT_EQ(newest().controller(Source(5))->policy.node, NodeId(9));
  EXPECT_TRUE(is_retired(history.versions(), Source(5)));
  EXPECT_TRUE(change().changes_nothing());
}

TEST_F(ChangeTest, TheOnlyNewChangeAtLevelOneIsTheRiseToASupportedLevel) {
  EXPECT_TRUE(check_leaves_dropped_level(newest(), change()));
  wanted.site.level = kSecondLevel;
  EXPECT_THAT(check_leaves_dropped_level(newest(), change()).error(), HasSubstr("`level = 4`"));
  wanted.site.level = kThirdLevel;
  EXPECT_TRUE(check_leaves_dropped_level(newest(), change()));
  wanted.site.level = kFirstLevel;
  wanted.controllers.pop_back();
  EXPECT_FALSE(check_leaves_dropped_level(newest(), change()));
  EXPECT_EQ(push(signed_by(change())), "ok") << "an older release may have made it";
}

TEST_F(ChangeTest, ARenumberingThatWasSignedAtLevelOneStillDropsIt) {
  wanted.controllers.pop_back();
  ASSERT_EQ(push(signed_by(change())), "ok");
  wanted.topology.epoch = 2;
  ManifestChange renumbering = change();
  renumbering.root_of_removed.reset();
  ASSERT_EQ(push(signed_by(renumbering)), "ok");
  EXPECT_EQ(newest().controller(Source(5)), nullptr);
  EXPECT_TRUE(is_retired(history.versions(), Source(5)));
  EXPECT_TRUE(change().changes_nothing());
}

TEST_F(ChangeTest, AQuorumOfSentinelsMustKeepAKey) {
  const std::vector<NodeId> sentinels = sentinels_of(wanted.topology.shape);
  for (size_t i = 0; i < 5; ++i) wanted.node_keys.set(sentinels[i], kNoNodeKey);
  ASSERT_EQ(push(signed_by(change())), "ok");
  wanted.node_keys.set(sentinels[5], kNoNodeKey);
  EXPECT_THAT(push(signed_by(change())), HasSubstr("only 10 sentinels would have a key"));
}

TEST_F(ChangeTest, MoreThanAMessageIsNotPushed) {
  ManifestChange large = change();
  large.node_keys.resize(1800);
  EXPECT_TRUE(check_pushable(signed_by(large)));
  large.node_keys.resize(1900);
  EXPECT_THAT(check_pushable(large).error(), HasSubstr("several steps"));
}

TEST_F(ChangeTest, ARevocationTakesBothKeysAtOnceAndOnlyItsFenceCanFollow) {
  EXPECT_THAT(push(fence_step_after(newest())), HasSubstr("no controller is waiting"));
  const ManifestChange revocation = signed_by(change({{Source(0)}}));
  ASSERT_EQ(push(revocation), "ok");
  EXPECT_EQ(controller().state, ControllerState::kStopping);
  EXPECT_EQ(controller().policy.signing_key, "");
  EXPECT_EQ(newest().node_keys[NodeId(0)], kNoNodeKey);

  const ManifestChange step = fence_step_after(newest(), {{Source(0), kLast}});
  ManifestChange smuggling = step;
  smuggling.node_keys = {{NodeId(1), key("thief")}};
  EXPECT_THAT(push(smuggling), HasSubstr("nothing but set fences"));
  EXPECT_THAT(push(signed_by(change())), HasSubstr("yet to fence"));
  EXPECT_THAT(push(fence_step_after(newest(), {{Source(5), kLast}})), HasSubstr("leaves out"));
  EXPECT_THAT(push(fence_step_after(newest(), {{Source(0), kLast}, {Source(5), kLast}})),
              HasSubstr("not stopping"));
  EXPECT_FALSE(check_pushable(step));
  ASSERT_EQ(push(step), "ok");
  EXPECT_EQ(history.version(), revocation.last_version());
  EXPECT_EQ(controller().state, ControllerState::kRevoked);
  EXPECT_THAT(controller().fences, ElementsAre(GenerationFence{.last = kLast}));
}

TEST_F(ChangeTest, RevokedKeysNeverComeBackThoughTheSiteStillListsThem) {
  revoke();
  EXPECT_TRUE(change().changes_nothing());
  ManifestChange node_key = change();
  node_key.node_keys = {{NodeId(1), secret("node 0")}};
  EXPECT_THAT(push(signed_by(node_key)), HasSubstr("has been revoked"));
  ManifestChange signing = change();
  signing.controllers = {wanted.controller(Source(0))->policy};
  signing.controllers[0].signing_key += " ," + signing_key("exchange");
  EXPECT_THAT(push(signed_by(signing)), HasSubstr("has been revoked"));

  edit(wanted, 0, [](auto& record) { record.policy.signing_key = signing_key("clean"); });
  ASSERT_EQ(push(signed_by(change())), "ok");
  EXPECT_TRUE(controller().is_running());
}

TEST_F(ChangeTest, OneChangeRevokesAControllerAndNamesItsSuccessor) {
  edit(wanted, 0, [](auto& record) { record.policy.signing_key = signing_key("clean"); });
  wanted.node_keys.set(NodeId(0), key("clean node"));
  revoke();
  EXPECT_TRUE(controller().is_running());
  EXPECT_EQ(controller().generation(), Generation(1));
  EXPECT_EQ(newest().node_keys[NodeId(0)], key("clean node"));
}

TEST_F(ChangeTest, TheNextChangeIsSignedWithoutKnowingTheFence) {
  ManifestHistory offline = history;
  ASSERT_TRUE(offline.append(signed_by(change({{Source(0)}}))));
  ASSERT_TRUE(offline.append(fence_step_after(*offline.newest())));
  revoke();
  edit(wanted, 0, [](auto& record) { record.policy.signing_key = signing_key("clean"); });
  ASSERT_EQ(push(signed_by(diff(*offline.newest(), wanted))), "ok");
  EXPECT_EQ(controller().fences.at(0).last, kLast);
}

TEST_F(ChangeTest, EarlierStateNeedsTheSentinelsWordOrAReceiptForThatFence) {
  const ManifestHistory before = history;
  revoke({Source(0), Seq(40)}, true);
  EXPECT_EQ(controller().fences.at(0).good_state_until, Seq(40));
  history = before;
  revoke({Source(0), Seq(40)}, false);
  EXPECT_EQ(controller().fences.at(0).good_state_until, Seq());

  ManifestChange later = change();
  for (const std::string& bad : {std::string("30"), make_good_state_receipt({}, Seq(30))}) {
    later.good_state = {{Source(0), bad}};
    EXPECT_THAT(push(signed_by(later)), HasSubstr("good-state"));
  }
  later.good_state = {{Source(0), make_good_state_receipt(kLast, Seq(30))}};
  ASSERT_EQ(push(signed_by(later)), "ok");
  EXPECT_EQ(controller().fences.at(0).good_state_until, Seq(30));
}

TEST_F(ChangeTest, TheSignerIsToldEachDifference) {
  wanted.site.max_state_keys = 9;
  wanted.controllers.pop_back();
  edit(wanted, 0, [](auto& record) {
    record.policy.topics = {"launch", "power"};
    record.policy.state_topics = {};
  });
  EXPECT_THAT(
      describe_change(std::array{history.newest()}, change()),
      ElementsAre("change max_state_keys from 4096 to 9",
                  "source 5 on node 5: REMOVE the controller, and its state with it",
                  "source 0 on node 0: add the topic power",
                  "source 0 on node 0: retire the topic routes",
                  "source 0 on node 0: DELETE the state of the topic routes on every node"));
}

TEST_F(ChangeTest, FilesSurviveEditorsAndMailButNotDamage) {
  edit(wanted, 0, [](auto& record) {
    record.fences = {{.last = EntryId()}, {.last = kLast, .unused_seqs = 0}};
    record.pre_manifest = {{{signing_key("old")}}, {key("old")}, {{"gone", Seq(3)}}};
  });
  history = ManifestHistory(first_manifest(wanted).value());
  revoke();
  const std::string text = history_to_text(history);
  std::string saved = "\xEF\xBB\xBF\r\n";
  for (const char c : text) saved += c == '\n' ? " \r\n\t" : std::string(1, c);
  const ManifestHistory read = history_from_text(saved).value();
  EXPECT_EQ(*read.first()->controller(Source(0)), *wanted.controller(Source(0)));
  EXPECT_EQ(*read.newest()->controller(Source(0)), controller());
  EXPECT_EQ(read.newest()->digest, newest().digest);

  std::string damaged = text;
  damaged[400] = damaged[400] == 'A' ? 'B' : 'A';
  EXPECT_THAT(history_from_text(damaged).error(), HasSubstr("damaged"));
  EXPECT_THAT(history_from_text(text.substr(0, 97)).error(), HasSubstr("cut short"));
  EXPECT_THAT(change_from_text(text).error(), HasSubstr("toruscast-change"));
  EXPECT_EQ(change_from_text(change_to_text(change()) + text), change());
  EXPECT_TRUE(history_from_text(change_to_text(change()) + text));
}

TEST_F(ChangeTest, AFieldOfANewerReleaseIsRefusedAndNotIgnored) {
  Bytes bytes = encode_change(change());
  bytes.insert(bytes.end(), {99, 1});
  EXPECT_THAT(decode_change(bytes).error(), HasSubstr("newer release"));
}

}  // namespace
}  // namespace toruscast::example
