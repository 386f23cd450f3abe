#include "config/config.h"

#include <gmock/gmock.h>

#include <random>

namespace toruscast {
namespace {

using testing::AllOf;
using testing::HasSubstr;

const std::string kRing = R"(cluster = "halvard"
shape = "5"
node = 1
listen = "10.0.0.1:7400"
node_key_file = "/etc/toruscast/node.key"
data_dir = "data"
socket = "client.sock"

[[neighbour]]
port = "-x"
address = "10.0.0.0:7400"

[[neighbour]]
port = "+x"
address = "10.0.0.2:7400"
)";

std::string replaced(std::string_view from, std::string_view to) {
  std::string text = kRing;
  return text.replace(text.find(from), from.size(), to);
}

std::string complaint(const std::string& toml) {
  const Result<Config> config = parse_config(toml, "/node");
  return config ? "accepted" : config.error();
}

TEST(Config, ReadsAFileAndFillsInTheRest) {
  const Config config = parse_config(kRing, "/node").value();
  EXPECT_EQ(config.node, NodeId(1));
  EXPECT_EQ(config.epoch, 1);
  EXPECT_EQ(config.memory_bytes, 64 * MiB);
  EXPECT_EQ(config.socket_mode, 0660);
  EXPECT_EQ(config.data_dir, "/node/data");
  EXPECT_EQ(config.node_key_file, "/etc/toruscast/node.key");
  EXPECT_EQ(config.signing_key_file, "/node/signing.key");
  EXPECT_EQ(config.manifest_file, "/node/manifest");
}

TEST(Config, PutsNeighboursInTheOrderOfTheirPorts) {
  const Config config = parse_config(kRing, "/node").value();
  EXPECT_EQ(config.neighbours.at(0), "10.0.0.2:7400");
  EXPECT_EQ(config.neighbours.at(1), "10.0.0.0:7400");
}

TEST(Config, ReadsBackWhatItWrites) {
  Config config = parse_config(kRing, "/node").value();
  config.cluster = "a \"name\"\\\n\xc3\xa5";
  config.epoch = 7;
  config.socket_mode = 0600;
  config.pid_file = "/run/pid";
  config.memory_bytes = 100 * MiB;
  config.skip_gaps = false;
  config.prefer_pull = true;
  config.log = {.segment_bytes = MiB, .retain_bytes = 0, .retain_age = 90s, .spare_bytes = 3 * MiB};

  const Config again = parse_config(to_toml(config), "/elsewhere").value();
  EXPECT_EQ(to_toml(again), to_toml(config));
  EXPECT_EQ(again.cluster, config.cluster);
  EXPECT_EQ(again.epoch, 7);
  EXPECT_EQ(again.socket_mode, 0600);
  EXPECT_EQ(again.pid_file, "/run/pid");
  EXPECT_EQ(again.memory_bytes, 100 * MiB);
  EXPECT_FALSE(again.skip_gaps);
  EXPECT_TRUE(again.prefer_pull);
  EXPECT_EQ(again.log.segment_bytes, MiB);
  EXPECT_EQ(again.log.retain_bytes, 0);
  EXPECT_EQ(again.log.retain_age, 90s);
  EXPECT_EQ(again.log.spare_bytes, 3 * MiB);
}

TEST(Config, ReadsBackLongListsOfTopicsWithDots) {
  Config config = parse_config(kRing, "/node").value();
  Grant& grant = config.grants.emplace_back(Grant{.users = {"slurm"}});
  for (int rack = 0; rack < 130; ++rack)
    grant.publish.push_back(fmt::format("rack.{}.job.launch", rack));
  const Result<Config> again = parse_config(to_toml(config), "/node");
  ASSERT_TRUE(again) << again.error();
  EXPECT_EQ(again->grants, config.grants);
}

TEST(Config, ReadsBackItsGrants) {
  Config config = parse_config(kRing, "/node").value();
  EXPECT_TRUE(config.grants.empty());
  config.grants = {{.users = {"slurm", "1001"}, .publish = {"launch"}},
                   {.groups = {"wheel"}, .operate = true}};
  EXPECT_EQ(parse_config(to_toml(config), "/node").value().grants, config.grants);
}

TEST(Config, RefusesAGrantThatCouldHaveNoEffect) {
  const std::string grant = kRing + "[[grant]]\n";
  EXPECT_THAT(complaint(grant + "operate = true"), HasSubstr("whom the grant is for"));
  EXPECT_THAT(complaint(grant + "users = ['a']"), HasSubstr("must list topics"));
}

TEST(Config, NamesAMisspeltKeyAndTheKeysThatItKnows) {
  EXPECT_THAT(complaint(replaced("data_dir", "datadir")),
              AllOf(HasSubstr("line 6: unknown key `datadir`"), HasSubstr("data_dir")));
  EXPECT_THAT(complaint(kRing + "[log]\nretain = 1"),
              AllOf(HasSubstr("`log.retain`"), HasSubstr("retain_bytes")));
  EXPECT_THAT(complaint(replaced("address", "host")), HasSubstr("`neighbour.host`"));
}

TEST(Config, SaysToMoveAKeyThatWasAddedAfterATable) {
  EXPECT_THAT(complaint(kRing + "skip_gaps = true"),
              AllOf(HasSubstr("`skip_gaps`"), HasSubstr("move it before the first table")));
}

TEST(Config, SaysWhatToChangeInABadValue) {
  const std::pair<std::string, std::string_view> cases[] = {
      {replaced("cluster = \"halvard\"", ""), "`cluster` is missing"},
      {replaced("\"5\"", "5"), "line 2: `shape` must be a string"},
      {replaced("\"5\"", "\"5 by 5\""), "line 2: `shape` is wrong"},
      {replaced("node = 1", "node = 5"), "line 3: `node` must be a whole number from 0 to 4"},
      {replaced("node = 1", "node = -1"), "`node` must be a whole number"},
      {replaced("10.0.0.1:7400", "10.0.0.1"), "`listen` must be \"host:port\""},
      {replaced("10.0.0.1:7400", "10.0.0.1:74000"), "`listen` must be \"host:port\""},
      {replaced("\"-x\"", "\"-y\""), "must be one of this shape's ports: +x -x"},
      {replaced("\"-x\"", "\"+x\""), "`neighbour.port` is listed twice"},
      {replaced("\"5\"", "\"5x2\""), "lacks port +y"},
      {kRing + "[[controller]]\nnode = 3", "Run `toruscast init`"},
      {"max_state_keys = 9\n" + kRing, "`max_state_keys` is the same on every node"},
      {"socket_mode = 660\n" + kRing, "such as 0o660"},
      {"memory_bytes = 64\n" + kRing, "`memory_bytes` must be a whole number, 55574528 or more"},
      {"skip_gaps = \"yes\"\n" + kRing, "must be true or false"},
      {"log = 1\n" + kRing, "must be a table, headed [log]"},
      {"\n\n= 1", "line 3: not TOML"},
      {"\xc3\xa5 = 1", "line 1: not TOML"},
  };
  for (const auto& [toml, advice] : cases) EXPECT_THAT(complaint(toml), HasSubstr(advice));
}

TEST(Config, SurvivesKeysAndValuesNestedWithoutEnd) {
  std::string dotted;
  for (int depth = 0; depth < 200'000; ++depth) dotted += "a.";
  EXPECT_THAT(complaint(dotted + "a = 1"), HasSubstr("line 1"));
  EXPECT_THAT(complaint("a = " + std::string(200'000, '[')), HasSubstr("line 1"));
}

TEST(Config, SurvivesMangledFiles) {
  const std::string_view splinters[] = {
      "[",      "[[", "]",  "{",    "}",        "\"",           "'''",          "=",
      ".",      ",",  "\n", "#",    "\\",       "0x",           "1e",           "1979-05-27T",
      "07:32:", "+",  "-",  "\xff", "\xc2\xa1", "\xe2\x80\x8b", "\xe3\x80\x81", {"\0", 1}};
  std::mt19937 random(1);
  int refused = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::string toml = kRing;
    for (int edits = 1 + random() % 3; edits > 0; --edits) {
      const size_t place = random() % toml.size();
      const size_t length = random() % 4;
      toml.replace(place, length, splinters[random() % std::size(splinters)]);
    }
    refused += complaint(toml) != "accepted";
  }
  EXPECT_GT(refused, 10'000);
}

TEST(Config, NamesAFileThatItCannotRead) {
  EXPECT_THAT(load_config("/no/such.toml").error(), HasSubstr("cannot read /no/such.toml"));
  EXPECT_THAT(load_config("/dev/zero").error(), HasSubstr("check that it is the right file"));
}

}  // namespace
}  // namespace toruscast
