// Every way to wire a torus wrongly keeps the link down, and says what to change.
#include "rig.h"

namespace toruscast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Refusal : public Rig {
 protected:
  // Node 5, with this config, dials a sound node 6.
  void expect_both_name(const MeshOptions& five, const std::string& pattern) {
    TestNode &dialler = start(five), &answerer = start(6);
    EXPECT_TRUE(names(dialler, kPlusX, pattern));
    EXPECT_TRUE(names(answerer, kMinusX, pattern));
    expect_no_link_came_up();
  }

  // A caller with node 4's key sends node 5 a changed Hello, and goes on as if it were welcome.
  void expect_named(const std::function<void(Hello&)>& change, const std::string& pattern) {
    TestNode& node = start(5);
    Puppet& caller = puppet(options(4), kPlusX);
    change(caller.hello);
    caller.greet();
    caller.channel->queue(Fetch{Index(1)});
    EXPECT_TRUE(names(node, kMinusX, pattern));
    ASSERT_TRUE(eventually([&] { return !caller.channel->is_open(); }));
    EXPECT_THAT(caller.heard, testing::Contains(testing::ContainsRegex(pattern)));
    expect_no_link_came_up();
  }

  void expect_no_link_came_up() {
    pass(1s);
    for (TestNode& node : nodes_) {
      EXPECT_THAT(node.events, IsEmpty());
      EXPECT_THAT(node.frames, IsEmpty());
    }
  }

  MeshOptions five_ = options(5);
};

TEST_F(Refusal, AnotherCluster) {
  five_.cluster = "staging";
  expect_both_name(five_, "another cluster.*staging");
}

TEST_F(Refusal, AStaleEpoch) {
  five_.epoch = 2;
  expect_both_name(five_, "stale epoch: node 6 is still at epoch 1");
}

TEST_F(Refusal, AnotherShape) {
  five_.shape = *Shape::parse("4x5");
  expect_both_name(five_, "another shape.*4x5");
}

TEST_F(Refusal, AnotherProtocolVersion) {
  expect_named([](Hello& hello) { ++hello.protocol_version; }, "another protocol version");
}

// It cannot parse today's entries, and would take a healthy neighbour for a liar.
TEST_F(Refusal, AVersionFromBeforeCompression) {
  expect_named([](Hello& hello) { hello.protocol_version = 1; }, "another protocol version");
}

TEST_F(Refusal, AReleaseThatLacksTheLevel) {
  five_.level = supported_levels().newest + 1;
  expect_both_name(five_, fmt::format("too old: node 5 is at level .* node 6 runs {}", release()));
}

TEST_F(Refusal, AReleaseThatHasDroppedTheLevel) {
  expect_named(
      [](Hello& hello) {
        hello.levels = {Level(4), Level(5)};
      },
      "too new: .*whose lowest level is 4");
}

TEST_F(Refusal, AReleaseThatHasOnlyALevelWhichThisOneHasDropped) {
  expect_named(
      [](Hello& hello) {
        hello.levels = {kFirstLevel, kSecondLevel};
      },
      "too old: .*roll 0.4.0 over both, or upgrade every node in one stop");
}

TEST_F(Refusal, ARiseEndsTheLinkBeforeAnotherFrameIsWritten) {
  TestNode &risen = start(5), &old = start(6);
  ASSERT_TRUE(eventually([&] { return risen.is_up(kPlusX) && old.is_up(kMinusX); }));
  EXPECT_EQ(risen.mesh->status(kPlusX).release, release());
  five_.level = supported_levels().newest + 1;
  risen.mesh->send(kPlusX, Recheck{});
  ASSERT_TRUE(risen.mesh->adopt(five_, {}));
  risen.mesh->send(kPlusX, Recheck{});
  EXPECT_TRUE(names(old, kMinusX, "a release that is too old"));
  EXPECT_FALSE(risen.is_up(kPlusX));
  EXPECT_THAT(old.frames, IsEmpty());
}

TEST_F(Refusal, AnotherRuleVersion) {
  expect_named([](Hello& hello) { ++hello.tree_rule_version; }, "another tree rule");
}

TEST_F(Refusal, OtherTreesUnderTheSameVersion) {
  expect_named([](Hello& hello) { hello.trees[0] ^= 1; }, "another tree rule");
}

TEST_F(Refusal, APortThatDoesNotExist) {
  expect_named([](Hello& hello) { hello.port = Port(200); }, "names no port");
}

TEST_F(Refusal, APeersTextCannotForgeALogLine) {
  expect_named([](Hello& hello) { hello.cluster = "a\nb\x1b"; }, "\"a\\?b\\?\"");
}

TEST_F(Refusal, AnUnknownKeyThatDials) {
  five_.secret_key = generate_node_key().secret_key;
  expect_both_name(five_, "unknown key: port -x of node 6");
}

TEST_F(Refusal, AnUnknownKeyThatAnswers) {
  five_.neighbours[kPlusX.value].public_keys = {generate_node_key().public_key};
  expect_both_name(five_, "unknown key: port \\+x of node 5");
}

TEST_F(Refusal, ASwappedCable) {
  std::swap(five_.neighbours[kPlusX.value].address, five_.neighbours[kPlusY.value].address);
  TestNode &five = start(five_), &six = start(6), &nine = start(9);
  EXPECT_TRUE(names(five, kPlusX, "swapped cable.*leads to node 9, which belongs on \\+y"));
  EXPECT_TRUE(names(five, kPlusY, "swapped cable.*leads to node 6, which belongs on \\+x"));
  EXPECT_TRUE(names(six, kMinusX, "swapped cable.*belongs on its port \\+x"));
  EXPECT_TRUE(names(nine, kMinusY, "swapped cable.*belongs on its port \\+y"));
  expect_no_link_came_up();
}

TEST_F(Refusal, ACableToANodeThatIsNoNeighbour) {
  five_.neighbours[kPlusX.value].address = addresses_[15];
  TestNode &five = start(five_), &far = start(15);
  EXPECT_TRUE(names(five, kPlusX, "swapped cable.*leads to node 15"));
  EXPECT_TRUE(names(far, kMinusX, "swapped cable.*leads to node 5"));
  expect_no_link_came_up();
}

// Addresses and keys move together, so TLS and the pins are content. Only the Hello can tell.
TEST_F(Refusal, SwappedAxes) {
  std::swap(five_.neighbours[kPlusX.value], five_.neighbours[kPlusY.value]);
  std::swap(five_.neighbours[kMinusX.value], five_.neighbours[kMinusY.value]);
  TestNode &five = start(five_), &six = start(6), &four = start(4);
  start(9);
  start(1);
  for (Port port; port.value < 4; ++port) EXPECT_TRUE(names(five, port, "axes are swapped"));
  EXPECT_TRUE(names(six, kMinusX, "swapped cable or axis"));
  EXPECT_TRUE(names(four, kPlusX, "swapped cable or axis"));
  expect_no_link_came_up();
}

TEST_F(Refusal, AFlippedAxis) {
  std::swap(five_.neighbours[kPlusX.value], five_.neighbours[kMinusX.value]);
  TestNode &five = start(five_), &four = start(4);
  start(6);
  EXPECT_TRUE(names(five, kPlusX, "axis is flipped"));
  EXPECT_TRUE(names(four, kPlusX, "flipped axis"));
  expect_no_link_came_up();
}

TEST_F(Refusal, TwoPortsWithOneNeighboursKey) {
  five_.neighbours[kPlusY.value] = five_.neighbours[kPlusX.value];
  TestNode& five = start(five_);
  start(6);
  EXPECT_TRUE(names(five, kPlusX, "two ports to one neighbour"));
  EXPECT_TRUE(names(five, kPlusY, "two ports to one neighbour"));
  expect_no_link_came_up();
}

TEST_F(Refusal, ASecondCableToOneNeighbourLeavesTheFirstAlone) {
  five_.neighbours[kPlusY.value].address = addresses_[6];
  TestNode &five = start(five_), &six = start(6);
  EXPECT_TRUE(names(five, kPlusY, "leads to node 6, which belongs on \\+x"));
  ASSERT_TRUE(eventually([&] { return six.is_up(kMinusX); }));
  pass(2s);
  EXPECT_THAT(five.events, ElementsAre("up 0"));
  EXPECT_THAT(six.events, ElementsAre("up 1"));
}

TEST_F(Refusal, ANeighbourWithOurOwnId) {
  five_.self = NodeId(6);
  expect_both_name(five_, "duplicated id");
}

TEST_F(Refusal, TwoDaemonsWithOneConfig) {
  TestNode& six = start(6);
  TestNode& first = start(five_);
  ASSERT_TRUE(eventually([&] { return six.is_up(kMinusX); }));
  five_.listen = reserve_address();
  start(five_);
  EXPECT_TRUE(names(six, kMinusX, "two daemons are running as node 5"));
  EXPECT_TRUE(names(first, kPlusX, "two daemons are running as node 5"));
  pass(3s);
  EXPECT_THAT(six.events, ElementsAre("up 1", "down 1", "up 1"));
}

TEST_F(Refusal, OfTwoDaemonsTheOneThatItsNeighboursReachGetsItsLinkBack) {
  TestNode &six = start(6), &first = start(five_);
  start(4);
  ASSERT_TRUE(eventually([&] { return six.is_up(kMinusX) && first.is_up(kMinusX); }));
  five_.listen = reserve_address();
  TestNode& second = start(five_);
  EXPECT_TRUE(names(second, kPlusX, "two daemons are running as node 5"));
  EXPECT_TRUE(first.is_up(kPlusX));
}

TEST_F(Refusal, ANeighbourPosingAsAnotherLeavesItsVictimAlone) {
  TestNode& five = start(5);
  start(1);
  ASSERT_TRUE(eventually([&] { return five.is_up(kMinusY); }));
  MeshOptions disguise = options(1);
  disguise.secret_key = keys_[4].secret_key;
  Puppet& rogue = puppet(disguise, kPlusY);
  rogue.greet();
  rogue.channel->queue(Fetch{Index(1)});
  EXPECT_TRUE(names(five, kMinusX, "calls itself node 1.*posing"));
  pass(1s);
  EXPECT_THAT(five.events, ElementsAre("up 3"));
  EXPECT_THAT(five.frames, IsEmpty());
  EXPECT_EQ(five.problem(kMinusY), "");
}

TEST_F(Refusal, AStrangerPosingAsANeighbourLeavesItAlone) {
  TestNode& six = start(6);
  start(5);
  ASSERT_TRUE(eventually([&] { return six.is_up(kMinusX); }));
  five_.secret_key = generate_node_key().secret_key;
  Puppet& stranger = puppet(five_, kPlusX);
  stranger.greet();
  ASSERT_TRUE(eventually([&] { return !stranger.channel->is_open(); }));
  EXPECT_THAT(six.events, ElementsAre("up 1"));
  EXPECT_EQ(six.problem(kMinusX), "");
}

TEST_F(Refusal, AFrameBeforeTheHello) {
  TestNode& five = start(5);
  puppet(options(4), kPlusX).channel->queue_bytes(as_bytes("hi"));
  EXPECT_TRUE(names(five, kMinusX, "not a Hello"));
  expect_no_link_came_up();
}

TEST_F(Refusal, OptionsThatCannotWork) {
  const auto error = [&](auto change) {
    MeshOptions changed = five_;
    change(changed);
    const auto mesh = Mesh::open(changed, loop_);
    return mesh ? "" : mesh.error();
  };
  using testing::HasSubstr;
  EXPECT_THAT(error([](auto& o) { o.neighbours.pop_back(); }), HasSubstr("3 are listed"));
  EXPECT_THAT(error([](auto& o) { o.self = NodeId(16); }), HasSubstr("no node 16"));
  EXPECT_THAT(error([](auto& o) { o.secret_key = "x"; }), HasSubstr("secret key"));
  EXPECT_THAT(error([](auto& o) { o.neighbours[1].public_keys = {"x"}; }), HasSubstr("port -x"));
  start(5);
  EXPECT_THAT(error([](auto&) {}), HasSubstr("cannot listen"));
}

}  // namespace
}  // namespace toruscast
