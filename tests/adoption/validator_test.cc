#include <gtest/gtest.h>

#include "broadcast/entry_validator.h"
#include "lab/sim/site.h"

namespace toruscast::lab {
namespace {

using enum Validity;

constexpr Source kSource{0};
constexpr NodeId kNode{0};

class Validator : public testing::Test {
 protected:
  Validator() {
    settings.controllers.clear();
    settings.manifest_digests.clear();
    adopt();
  }

  void adopt() {
    apply_manifest(settings, history, history.version(), site.verifiers());
    site.add_secrets(settings, *history.newest());
    signers.push_back(settings.signer);
  }
  void change(const std::function<void(Manifest&, ControllerPolicy&)>& edit) {
    Manifest wanted = *history.newest();
    ControllerPolicy policy = wanted.controller(kSource)->policy;
    edit(wanted, policy);
    if (wanted.controller(kSource)) wanted.put({policy});
    ASSERT_TRUE(history.append(SimSite::sign(diff(*history.newest(), wanted))));
    adopt();
  }

  // It has the keys of version `keys`, or else of the one that it names.
  EntryPtr seal(uint32_t version, std::string_view topic, uint32_t keys = 0,
                const EntryPtr& previous = nullptr) const {
    Header header = header_after(kSource, previous.get(), Incarnation(1));
    header.manifest = ManifestVersion(version);
    header.count = 1;
    Bytes body;
    append_message(body, {.topic = topic});
    return Entry::seal(header, body, settings.cluster, *signers.at((keys ? keys : version) - 1));
  }
  EntryValidator validator() const { return {settings, *settings.controller(kSource)}; }
  Validity check(const EntryPtr& entry) const { return validator().check_tip(*entry); }

  static Controller controller_on(NodeId node) {
    return {Source(node.value), node, {"routes"}, {{make_key({}, node, Generation()).verifier}}};
  }
  Settings settings{.shape = *Shape::parse("3x3"),
                    .controllers = {controller_on(kNode), controller_on(NodeId(4))}};
  SimSite site{"test", settings};
  ManifestHistory history = site.installed();
  std::vector<std::shared_ptr<const Signer>> signers;  // by version
};

TEST_F(Validator, JudgesTopicsByTheVersionThatTheEntryNames) {
  for (const char* topic : {"launch", "routes", "launch"})
    change([&](Manifest&, ControllerPolicy& policy) { policy.topics = {topic}; });
  for (uint32_t version = 1; version <= 4; ++version) {
    EXPECT_EQ(check(seal(version, "routes")), version % 2 ? kValid : kForbiddenTopic);
    EXPECT_EQ(check(seal(version, "launch")), version % 2 ? kForbiddenTopic : kValid);
    EXPECT_EQ(check(seal(version, kManifestTopic)), kValid);
  }
  EXPECT_EQ(check(seal(5, "launch", /*keys=*/4)), kUnknownVersion);
}

TEST_F(Validator, JudgesKeysByTheVersionThatTheEntryNames) {
  change([&](Manifest&, ControllerPolicy& policy) {
    policy.signing_key = site.make_signing_key(kNode);
  });
  change([&](Manifest& manifest, ControllerPolicy&) {
    manifest.node_keys.set(kNode, site.make_node_key(kNode));
  });
  for (uint32_t version = 1; version <= 3; ++version)
    EXPECT_EQ(check(seal(version, "routes")), kValid);
  EXPECT_EQ(check(seal(2, "routes", /*keys=*/1)), kUnsigned);
  EXPECT_EQ(check(seal(1, "routes", /*keys=*/2)), kUnsigned);
  EXPECT_EQ(check(seal(3, "routes", /*keys=*/2)), kNotCountersigned);
  EXPECT_EQ(check(seal(2, "routes", /*keys=*/3)), kNotCountersigned);
}

TEST_F(Validator, NoEntryMayNameAVersionThatHasRemovedItsController) {
  change([](Manifest& manifest, ControllerPolicy&) {
    manifest.controllers.erase(manifest.controllers.begin());
  });
  change([](Manifest&, ControllerPolicy&) {});
  EXPECT_EQ(check(seal(1, "routes")), kValid);
  EXPECT_EQ(check(seal(2, kManifestTopic, /*keys=*/1)), kUnsigned);
  EXPECT_EQ(check(seal(3, "routes")), kValid);
}

TEST_F(Validator, VersionsNeverFallAlongAStream) {
  change([](Manifest&, ControllerPolicy& policy) { policy.topics = {"launch"}; });
  const EntryPtr first = seal(2, "launch");
  const auto check_next = [&](const EntryPtr& next) {
    return validator().check_next({*next}, first.get(), {*next});
  };
  EXPECT_EQ(check_next(seal(2, "launch", 0, first)), kValid);
  EXPECT_EQ(check_next(seal(1, "routes", 0, first)), kDoesNotFollow);
}

using LaterSettings = Validator;

TEST_F(LaterSettings, AControllerThatWasAddedPastANodesMemoryStopsNoStart) {
  settings.tally_bytes = 2 * settings.shape.links() * settings.narrowest_lane_bytes();
  change([&](Manifest& manifest, ControllerPolicy&) {
    manifest.put({{.source = Source(8),
                   .node = NodeId(8),
                   .topics = {"routes"},
                   .signing_key = site.make_signing_key(NodeId(8))}});
  });
  EXPECT_TRUE(check_settings(settings));
  --settings.tally_bytes;
  EXPECT_FALSE(check_settings(settings));
}

TEST_F(Validator, TakesANoteAtAnyLevelAndARiseFromTheFirstBeginsNewTerms) {
  const auto with_note = [this](uint32_t version) {
    Header header = header_after(kSource, nullptr, Incarnation(1));
    header.manifest = ManifestVersion(version);
    header.note = {Seq(3), Seq(1), Seq(2)};
    return Entry::seal(header, {}, settings.cluster, *signers.at(version - 1));
  };
  Manifest first = *history.first();
  first.site.level = kFirstLevel;
  history = ManifestHistory(first_manifest(first).value());
  settings = {};
  signers.clear();
  adopt();
  EXPECT_EQ(settings.level, kThirdLevel);
  EXPECT_EQ(check(with_note(1)), kValid);
  change([](Manifest& wanted, ControllerPolicy&) { wanted.site.level = kThirdLevel; });
  EXPECT_EQ(check(with_note(1)), kValid);
  EXPECT_EQ(check(with_note(2)), kValid);
  EXPECT_EQ(with_note(2)->header().note, (SettleNote{Seq(3), Seq(1), Seq(2)}));
  EXPECT_EQ(settings.controller(kSource)->terms_since, ManifestVersion(2));
}

TEST_F(Validator, TheVersionIsSignedAndHasOneSpelling) {
  Bytes before_version;
  Writer out(before_version);
  header_fields(out, seal(1, "routes")->header());
  for (int i = 0; i < 2; ++i) change([](Manifest&, ControllerPolicy& policy) { ++policy.weight; });
  const EntryPtr entry = seal(2, "routes");
  EXPECT_EQ(entry->bytes().size(), seal(1, "routes")->bytes().size() + sizeof(ManifestVersion));
  Bytes bytes(entry->bytes().begin(), entry->bytes().end());
  bytes[before_version.size()] = 3;
  EXPECT_EQ(check(Entry::decode(bytes)), kUnsigned);
  for (const uint8_t version : {0, 1}) {
    bytes[before_version.size()] = version;
    EXPECT_EQ(Entry::decode(bytes), nullptr);
  }
}

}  // namespace
}  // namespace toruscast::lab
