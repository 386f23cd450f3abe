#include "config/provision.h"

#include <gmock/gmock.h>

#include "config/files.h"
#include "config/options.h"
#include "torus/shortest_paths.h"

namespace toruscast {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Settings settings_of(const Config& config) {
  HostKeys keys = HostKeys::load(config).value();
  return make_settings(config, *config.installed, keys).value();
}

MeshOptions mesh_options_of(const Config& config) {
  return make_mesh_options(config, *config.installed->newest(), HostKeys::load(config).value());
}

class Provision : public testing::Test {
 protected:
  void SetUp() override {
    std::string name = testing::TempDir() + "toruscast-XXXXXX";
    ASSERT_NE(::mkdtemp(name.data()), nullptr);
    dir_ = name;
    const Result<> done = provision(plan_, keys_, dir_);
    ASSERT_TRUE(done) << done.error();
  }
  void TearDown() override { fs::remove_all(dir_); }

  Config config(int node) {
    return load_config(dir_ / std::to_string(node) / "config.toml").value();
  }
  LogOptions log_options(int node) {
    return make_log_options(config(node), settings_of(config(node)));
  }

  ClusterPlan plan_{.name = "test",
                    .shape = Shape::parse("3x3").value(),
                    .controllers = {NodeId(0), NodeId(4)},
                    .set_policy = [](ControllerPolicy& policy) { policy.topics = {"launch"}; },
                    .address = [](NodeId node) { return fmt::format("host{}:7400", node); },
                    .adjust = [](Config& config) { config.memory_bytes = 100 * MiB; }};
  const ClusterKeys keys_ = generate_keys(plan_.shape, plan_.controllers);
  fs::path dir_;
};

TEST_F(Provision, GivesEveryNodeWhatItNeedsToStart) {
  for (int node = 0; node < 9; ++node) {
    const Settings settings = settings_of(config(node));
    EXPECT_EQ(settings.signer != nullptr, node == 0 || node == 4);
    EXPECT_EQ(settings.fault_budget, 1);
    EXPECT_EQ(settings.tally_bytes, 48 * MiB);
    EXPECT_EQ(mesh_options_of(config(node)).listen, fmt::format("host{}:7400", node));
  }
}

TEST_F(Provision, GivesEachNodeAndEachControllerAKeyThatNoOtherPairHas) {
  std::set<MacKey> keys;
  for (const size_t listed : {0, 1}) {
    const NodeId controller = plan_.controllers[listed];
    const auto own = settings_of(config(controller.value)).mac_keys;
    const std::vector<NodeId> order = shortest_path_preorder(plan_.shape, controller);
    for (size_t place = 1; place < order.size(); ++place) {
      const Settings theirs = settings_of(config(order[place].value));
      EXPECT_EQ(theirs.controllers[listed].keys[0].mac_key, own->at(place));
      keys.insert(own->at(place));
    }
  }
  EXPECT_EQ(keys.size(), 2 * 8);
}

TEST_F(Provision, TakesNoMacsUnderAPublicKeyThatLacksItsExchangeKey) {
  ClusterKeys plain = keys_;
  std::string& key = plain.controllers[NodeId(0)].public_key;
  key.erase(key.find(','));
  ASSERT_TRUE(provision(plan_, plain, dir_ / "plain"));
  const Config config = load_config(dir_ / "plain/1/config.toml").value();
  EXPECT_FALSE(settings_of(config).controllers[0].keys[0].mac_key);
  key += ",ed25519:short";
  EXPECT_FALSE(provision(plan_, plain, dir_ / "short"));
}

TEST_F(Provision, TellsAllOfANodesNeighboursTheSameOfIt) {
  const Neighbour from_left = mesh_options_of(config(3)).neighbours.at(0);
  const Neighbour from_right = mesh_options_of(config(5)).neighbours.at(1);
  EXPECT_EQ(from_left.address, "host4:7400");
  EXPECT_EQ(from_right.address, "host4:7400");
  EXPECT_EQ(from_left.public_keys, from_right.public_keys);
  EXPECT_NE(from_left.public_keys, mesh_options_of(config(3)).neighbours.at(1).public_keys);
}

TEST_F(Provision, LeavesADiskThatIsKnownToBeNewAndNotLost) {
  const auto disk = open_directory(config(1).data_dir, Access::kReadWrite).value();
  const auto log = Log::open(*disk, log_options(1), {}).value();
  EXPECT_FALSE(log->acceptor_state(Source(0)).forgot);
}

TEST_F(Provision, OnlyAControllersNeighboursStageForIt) {
  EXPECT_THAT(log_options(1).staging_for, ElementsAre(Source(0), Source(4)));
  EXPECT_THAT(log_options(8).staging_for, IsEmpty());
}

TEST_F(Provision, KeepsSecretKeysFromOtherUsers) {
  const auto owner_only = fs::perms::owner_read | fs::perms::owner_write;
  EXPECT_EQ(fs::status(dir_ / "0/node.key").permissions(), owner_only);
  EXPECT_EQ(fs::status(dir_ / "0/signing.key").permissions(), owner_only);

  fs::permissions(dir_ / "0/node.key", fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(HostKeys::load(config(0)).error(), HasSubstr("chmod 600"));
}

TEST_F(Provision, AnotherControllersSigningKeyIsRefused) {
  Config mixed_up = config(0);
  mixed_up.signing_key_file = config(4).signing_key_file;
  HostKeys keys = HostKeys::load(mixed_up).value();
  EXPECT_EQ(make_settings(mixed_up, *mixed_up.installed, keys).value().signer, nullptr);
  EXPECT_THAT(keys.problem(), HasSubstr("lacks the signing key that the manifest names"));
}

TEST_F(Provision, AHostUsesTheKeyThatTheManifestNamesAndDerivesOnlyWhatHasChanged) {
  const auto next_settings = [&](uint32_t node, const ManifestPtr& manifest,
                                 const auto& meanwhile) {
    HostKeys keys = HostKeys::load(config(node)).value();
    const Settings before = make_settings(config(node), *config(node).installed, keys).value();
    Settings after = before;
    meanwhile();
    keys.add_secrets(after, manifest);
    EXPECT_EQ(keys.problem(), "");
    return std::pair(before, after);
  };
  const NodeKeyPair pair = generate_node_key();
  auto manifest = std::make_shared<Manifest>(*config(1).installed->newest());
  manifest->node_keys.set(NodeId(1), parse_node_key(pair.public_key).value());
  const auto [old_host, host] = next_settings(1, manifest, [&] {
    const std::string wrapped =
        pair.secret_key.substr(0, 20) + "\r\n " + pair.secret_key.substr(20);
    const fs::path file = dir_ / "1/node.key";
    ASSERT_TRUE(write_small_file(file, read_small_file(file).value() + wrapped, 0600));
  });
  EXPECT_NE(host.node_key_tag, old_host.node_key_tag);
  EXPECT_EQ(settings_of(config(1)).node_key_tag, old_host.node_key_tag);

  const auto [old_controller, controller] = next_settings(0, manifest, [] {});
  const MacKey shared = host.controllers[0].keys[0].mac_key.value();
  EXPECT_EQ(std::ranges::count(*old_controller.mac_keys, shared), 0);
  EXPECT_EQ(std::ranges::count(*controller.mac_keys, shared), 1);
  EXPECT_EQ(controller.signer, old_controller.signer);
}

TEST_F(Provision, LetsEveryNodeTellTheSentinelsSignaturesApart) {
  const Settings reader = settings_of(config(8));
  ASSERT_EQ(reader.sentinels.size(), 9);
  EXPECT_EQ(reader.sentinel_quorum, 6);
  const ByteSpan text = as_bytes("a statement");
  for (int node = 0; node < 9; ++node) {
    const Bytes signature = settings_of(config(node)).node_signer->sign(text);
    for (const Sentinel& sentinel : reader.sentinels) {
      EXPECT_EQ(sentinel.keys.at(0)->verify(text, signature), sentinel.node == NodeId(node));
    }
  }
}

TEST_F(Provision, EachStartHasANewNonce) {
  EXPECT_NE(settings_of(config(0)).nonce, settings_of(config(0)).nonce);
}

TEST_F(Provision, NeverOverwritesACluster) {
  EXPECT_THAT(provision(plan_, keys_, dir_).error(), HasSubstr("already holds a cluster"));
}

TEST_F(Provision, RefusesAControllerOutsideTheShape) {
  plan_.controllers.push_back(NodeId(9));
  EXPECT_THAT(provision(plan_, keys_, dir_ / "other").error(), HasSubstr("use ids from 0 to 8"));
}

}  // namespace
}  // namespace toruscast
