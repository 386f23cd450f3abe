// Links that are wired correctly, through restarts, pauses and abuse.
#include <poll.h>

#include <filesystem>

#include "net/pending_connections.h"
#include "rig.h"
#include "tls_rig.h"

namespace toruscast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

using Meshes = Rig;

Bytes encoded(const Frame& frame) {
  Bytes bytes;
  encode_frame(frame, bytes);
  return bytes;
}

size_t open_descriptors() {
  return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
}

Fd connect_and_say(const std::string& address, std::string_view text) {
  Fd socket = *Destination(address).dial({});
  pollfd connected{socket.get(), POLLOUT};
  poll(&connected, 1, 5000);
  EXPECT_EQ(send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL), std::ssize(text));
  return socket;
}

TEST(Dialling, IsDoneByExactlyOneEndOfEachCable) {
  const Shape shape = *Shape::parse("2x3x4");
  for (NodeId node; node.value < shape.nodes(); ++node) {
    for (Port port; port.value < shape.links(); ++port) {
      EXPECT_NE(dials(shape, node, port),
                dials(shape, shape.neighbour(node, port), shape.opposite(port)));
    }
  }
}

TEST_F(Meshes, AWholeTorusComesUpAndStaysUpWhileIdle) {
  for (uint32_t node = 0; node < 16; ++node) start(node);
  for (TestNode& node : nodes_) ASSERT_TRUE(eventually([&] { return node.events.size() == 4; }));
  pass(10s);
  for (TestNode& node : nodes_) {
    EXPECT_THAT(node.events, testing::UnorderedElementsAre("up 0", "up 1", "up 2", "up 3"));
    EXPECT_THAT(node.frames, IsEmpty());
  }
}

TEST_F(Meshes, CarryFramesOfEverySizeInOrder) {
  TestNode &a = start(5), &b = start(6);
  ASSERT_TRUE(eventually([&] { return a.is_up(kPlusX); }));
  std::vector<Bytes> sent;
  for (size_t size = 0; size <= kMaxEntryBytes; size += 1024) {
    const Bytes entry(size, uint8_t(size / 1024));
    ASSERT_TRUE(eventually([&] { return a.mesh->has_room(kPlusX); }));
    a.mesh->send(kPlusX, Accept{entry});
    sent.push_back(encoded(Accept{entry}));
  }
  ASSERT_TRUE(eventually([&] { return b.frames.size() == sent.size(); }));
  EXPECT_TRUE(b.frames == sent);
  EXPECT_GT(b.mesh->status(kMinusX).bytes_received, 2 * MiB);
}

TEST_F(Meshes, PushBackOnASenderAndLoseNothing) {
  TestNode &a = start(5), &b = start(options(6), &other_loop_);
  const auto reading = [&](auto condition) {
    return eventually([&] { return other_loop_.poll({}), condition(); });
  };
  ASSERT_TRUE(reading([&] { return a.is_up(kPlusX) && b.is_up(kMinusX); }));

  const Bytes entry(60000, 7);
  size_t sent = 0;
  do {
    for (; a.mesh->has_room(kPlusX); ++sent) a.mesh->send(kPlusX, Accept{entry});
    const Time before = now();
    const Time next = a.mesh->step(before);
    ASSERT_EQ(next == before, a.mesh->has_room(kPlusX));
    ASSERT_LT(sent, 2000u);
  } while (a.mesh->has_room(kPlusX));

  ASSERT_TRUE(reading([&] { return b.frames.size() == sent; }));
  EXPECT_TRUE(a.mesh->has_room(kPlusX));
  EXPECT_THAT(a.events, ElementsAre("up 0"));
}

TEST_F(Meshes, ComeBackAfterEitherEndRestarts) {
  TestNode &dialler = start(5), &first = start(6);
  ASSERT_TRUE(eventually([&] { return first.is_up(kMinusX); }));
  first.mesh.reset();
  EXPECT_TRUE(names(dialler, kPlusX, "Connection refused"));
  TestNode& second = start(6);
  ASSERT_TRUE(eventually([&] { return second.is_up(kMinusX); }));
  EXPECT_THAT(dialler.events, ElementsAre("up 0", "down 0", "up 0"));

  dialler.mesh.reset();
  start(5);
  ASSERT_TRUE(eventually([&] { return second.events.size() == 3; }));
  EXPECT_THAT(second.events, ElementsAre("up 1", "down 1", "up 1"));
}

TEST_F(Meshes, ANewConnectionReplacesOneThatDiedUnseen) {
  TestNode& node = start(5);
  puppet(options(4), kPlusX).greet();
  ASSERT_TRUE(eventually([&] { return node.is_up(kMinusX); }));
  TestNode& restarted = start(4);
  ASSERT_TRUE(eventually([&] { return restarted.is_up(kPlusX) && node.events.size() == 3; }));
  EXPECT_THAT(node.events, ElementsAre("up 1", "down 1", "up 1"));
}

TEST_F(Meshes, GoDownAfterFourSecondsOfSilence) {
  TestNode& node = start(5);
  puppet(options(4), kPlusX).greet();
  ASSERT_TRUE(eventually([&] { return node.is_up(kMinusX); }));
  const Time last_heard = now();
  while (node.is_up(kMinusX) && now() < last_heard + 20s) pass(250ms);
  EXPECT_GE(now() - last_heard, 4s);
  EXPECT_THAT(node.problem(kMinusX), HasSubstr("silent"));
}

TEST_F(Meshes, SurviveAPauseOfOurOwn) {
  TestNode &a = start(5), &b = start(6);
  ASSERT_TRUE(eventually([&] { return b.is_up(kMinusX); }));
  skipped_ += 1h;
  pass(2s);
  EXPECT_THAT(a.events, ElementsAre("up 0"));
  EXPECT_THAT(b.events, ElementsAre("up 1"));
}

TEST_F(Meshes, AHandshakeThatIsNeverAnsweredTimesOut) {
  const Fd deaf = *listen_on(addresses_[6]);
  TestNode& node = start(5);
  pass(7s);
  EXPECT_THAT(node.problem(kPlusX), HasSubstr("no answer in time"));
}

TEST_F(Meshes, AreDialledByHostName) {
  MeshOptions by_name = options(5);
  by_name.neighbours[kPlusX.value].address.replace(0, 9, "localhost");
  by_name.neighbours[kPlusY.value].address = "no port";
  TestNode& node = start(by_name);
  start(6);
  EXPECT_TRUE(eventually([&] { return node.is_up(kPlusX); }));
  EXPECT_TRUE(names(node, kPlusY, "not host:port"));
}

TEST_F(Meshes, TakeEitherKeyDuringARotation) {
  MeshOptions rotating = options(5);
  for (Neighbour& neighbour : rotating.neighbours) {
    neighbour.public_keys.insert(neighbour.public_keys.begin(), generate_node_key().public_key);
  }
  TestNode& node = start(rotating);
  start(4);
  start(6);
  EXPECT_TRUE(eventually([&] { return node.is_up(kPlusX) && node.is_up(kMinusX); }));
}

TEST_F(Meshes, AnOversizedFrameDropsOnlyItsOwnLink) {
  TestNode& node = start(5);
  start(6);
  Puppet& rogue = puppet(options(4), kPlusX);
  rogue.greet();
  ASSERT_TRUE(eventually([&] { return node.events.size() == 2; }));
  rogue.channel->queue_bytes(Bytes(kMaxFrameBytes));
  rogue.channel->queue_bytes(Bytes(kMaxFrameBytes + 1));
  EXPECT_TRUE(names(node, kMinusX, "frame was over"));
  EXPECT_EQ(node.frames.size(), 1u);
  EXPECT_EQ(node.events.back(), "down 1");
  EXPECT_TRUE(node.is_up(kPlusX));
}

// It drops what it is given, so a sender that waited for it to fill would never stop.
TEST_F(Meshes, AClosedLinkHasNoRoomEvenBeforeItIsReportedDown) {
  TestNode& node = start(5);
  start(6);
  ASSERT_TRUE(eventually([&] { return node.mesh->has_room(kPlusX); }));
  node.mesh->reset(kPlusX);
  EXPECT_FALSE(node.mesh->has_room(kPlusX));
}

TEST_F(Meshes, ANeighbourThatNeverReadsIsDroppedBeforeItFillsMemory) {
  TestNode& node = start(5);
  puppet(options(4), kPlusX).greet();
  ASSERT_TRUE(eventually([&] { return node.is_up(kMinusX); }));
  const Bytes entry(kMaxEntryBytes);
  for (int i = 0; i < 200; ++i) node.mesh->send(kMinusX, Fetched{entry});
  EXPECT_TRUE(names(node, kMinusX, "does not read"));
}

TEST_F(Meshes, AFloodOfTinyFramesIsReadAtABoundedRate) {
  TestNode& node = start(5);
  Puppet& rogue = puppet(options(4), kPlusX);
  rogue.greet();
  ASSERT_TRUE(eventually([&] { return node.is_up(kMinusX); }));
  for (int i = 0; i < 200'000; ++i) rogue.channel->queue_bytes(as_bytes("x"));
  const Time start = now();
  ASSERT_TRUE(eventually([&] { return node.frames.size() == 200'000; }));
  EXPECT_GT(now() - start, 350ms);
}

// A node whose clock moves only when the test says so, beside a neighbour that never stops sending.
class Flooded : public Rig {
 protected:
  void SetUp() override {
    rogue_.greet();
    ASSERT_TRUE(eventually([&] { return node_.is_up(kMinusX); }));
    clock_ = now();
  }

  // Returns how many frames the node has taken in this turn.
  size_t flood(const Frame& frame, Duration time) {
    while (rogue_.channel->has_room()) rogue_.channel->queue(frame);
    rogue_.channel->flush(clock_ += time);
    node_.mesh->step(clock_);
    loop_.poll({});
    return std::exchange(node_.frames, {}).size();
  }

  TestNode& node_ = start(5);
  Puppet& rogue_ = puppet(options(4), kPlusX);
  Time clock_;
};

// Each certificate costs a MAC for every acceptor. Its price is 5 us.
TEST_F(Flooded, CertificatesGetAShareOfEachTurnAndOfEachSecond) {
  size_t taken = 0;
  for (int turns = 0; turns < 1000; ++turns) {
    const size_t in_turn = flood(Certificate{}, 1ms);
    ASSERT_LE(in_turn, 120u);
    taken += in_turn;
  }
  EXPECT_GT(taken, 1000u);
  EXPECT_LE(taken, (50ms + 100ms + 2ms) / 5us);  // the burst, a tenth of the second, and the debt
  EXPECT_TRUE(node_.is_up(kMinusX));
}

TEST_F(Flooded, ANewConnectionBringsNoNewAccount) {
  for (int turns = 0; turns < 1000; ++turns) flood(Certificate{}, 0s);
  ASSERT_EQ(flood(Certificate{}, 0s), 0u);
  Puppet& again = puppet(options(4), kPlusX);
  again.greet();
  for (int turns = 0; turns < 200; ++turns) {
    again.channel->queue(Certificate{});
    again.channel->flush(clock_);
    ASSERT_EQ(flood(Certificate{}, 0s), 0u);
  }
}

// No time passes, so the account has only what the entries earn.
TEST_F(Flooded, EntriesThatAreDecidedPayForTheirOwnFrames) {
  const Bytes entry(kMaxDataBytes);
  size_t taken = 0;
  for (int turns = 0; taken < 1500 && turns < 100'000; ++turns) {
    for (size_t entries = flood(Accept{entry}, 0s); entries > 0; --entries, ++taken) {
      node_.mesh->earn_for_entry(entry.size());
    }
  }
  EXPECT_GE(taken, 1500u);
  EXPECT_EQ(node_.mesh->status(kMinusX).overdrafts, 0u);
}

TEST_F(Meshes, FramesThatWaitForALaterTurnStayInOrder) {
  TestNode &a = start(5), &b = start(6);
  ASSERT_TRUE(eventually([&] { return a.is_up(kPlusX); }));
  std::vector<Bytes> sent;
  for (Index index; index < Index(3000); ++index) {
    a.mesh->send(kPlusX, Certificate{index});
    sent.push_back(encoded(Certificate{index}));
  }
  ASSERT_TRUE(eventually([&] { return b.frames.size() >= sent.size(); }));
  EXPECT_TRUE(b.frames == sent);
}

TEST_F(Meshes, ACrowdOfStrangersHoldsFewDescriptorsAndKeepsNoNeighbourOut) {
  TestNode& node = start(5);
  TlsSession stranger(*TlsContext::create(*parse_node_key(generate_node_key().secret_key)));
  ASSERT_TRUE(stranger.call("stranger"));
  const Bytes client_hello = take_output(stranger);
  const std::string_view openings[] = {as_text(client_hello), "\x16", "GET / HTTP/1.1\r\n\r\n",
                                       std::string_view("\x16\3\1\0\3bad", 8)};
  const size_t before = open_descriptors();
  std::vector<Fd> crowd;
  for (int i = 0; i < 300; ++i) {
    crowd.push_back(connect_and_say(addresses_[5], openings[i % 4]));
    turn();
  }
  // The clock stands still for the node, so the strangers' budget stays spent.
  const Time frozen = now();
  Puppet& neighbour = puppet(options(4), kPlusX);
  neighbour.greet();
  for (int i = 0; i < 5000 && !node.is_up(kMinusX); ++i) {
    if (i < 100) crowd.push_back(connect_and_say(addresses_[5], openings[i % 4]));
    neighbour.channel->flush(frozen);
    node.mesh->step(frozen);
    loop_.poll(std::chrono::steady_clock::now() + 1ms);
  }
  EXPECT_TRUE(node.is_up(kMinusX));
  EXPECT_LE(open_descriptors() - before - crowd.size(), PendingConnections::kMaxWaiting + 12);
  pass(7s);
  EXPECT_LE(open_descriptors() - before - crowd.size(), 4u);
}

// Node 5 answers node 4, which calls from 127.0.0.1, and node 1, which is listed at 127.0.0.2.
class BareConnections : public Rig {
 protected:
  // Returns how many of `count` calls the kernel has completed. The node reads them, and its clock
  // stands still.
  int flood(const char* from, int count) {
    sockaddr_in source{.sin_family = AF_INET};
    inet_pton(AF_INET, from, &source.sin_addr);
    const SocketAddress target = look_up(addresses_[5]).get()->front();
    for (int calls = 0; calls < count; ++calls) {
      const Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
      INVARIANT(bind(socket.get(), reinterpret_cast<sockaddr*>(&source), sizeof source) == 0);
      std::ignore =
          connect(socket.get(), reinterpret_cast<const sockaddr*>(&target.bytes), target.size);
      pollfd writable{socket.get(), POLLOUT};
      if (poll(&writable, 1, 300) != 1) return calls;
      send(socket.get(), "\x16", 1, MSG_NOSIGNAL);
      loop_.poll(std::chrono::steady_clock::now());
    }
    return count;
  }

  void expect_only_its_own_quota_spent(const char* flooder) {
    addresses_[1] = "127.0.0.2:1";
    TestNode& node = start(5);
    const Time frozen = now();
    node.mesh->step(frozen);
    EXPECT_LE(flood(flooder, 3000), 1100);
    EXPECT_EQ(flood(flooder, 1), 0);

    Puppet& neighbour = puppet(options(4), kPlusX);
    neighbour.greet();
    for (int i = 0; i < 5000 && !node.is_up(kMinusX); ++i) {
      neighbour.channel->flush(frozen);
      node.mesh->step(frozen);
      loop_.poll(std::chrono::steady_clock::now() + 1ms);
    }
    EXPECT_TRUE(node.is_up(kMinusX));
    pass(2s);
    EXPECT_TRUE(eventually([&] { return flood(flooder, 1) == 1; }));
  }
};

TEST_F(BareConnections, OfAStrangerAreDroppedByTheKernelWhileANeighbourLinks) {
  expect_only_its_own_quota_spent("127.0.0.9");
}

TEST_F(BareConnections, FromOneNeighboursHostKeepNoOtherNeighbourOut) {
  expect_only_its_own_quota_spent("127.0.0.2");
}

TEST_F(Meshes, ANodeSaysThatItListensOnLoopbackIfItsNeighbourIsElsewhere) {
  addresses_[1] = "192.0.2.1:7400";  // Node 5 only answers that one, and sends it nothing.
  TestNode& node = start(5);
  EXPECT_THAT(node.problem(kMinusY), testing::HasSubstr("a loopback address"));
  EXPECT_THAT(node.problem(kMinusX), testing::HasSubstr("waiting for node 4"));
}

TEST_F(Meshes, ANeighbourThatKeepsReconnectingSpendsOnlyItsOwnBudget) {
  TestNode& node = start(5);
  const Time began = now();
  for (int i = 0; i < 60; ++i) {
    Puppet& rogue = puppet(options(4), kPlusX);
    rogue.greet();
    ASSERT_TRUE(eventually([&] { return rogue.heard.size() >= 2 || !rogue.channel->is_open(); }));
  }
  EXPECT_LE(node.mesh->status(kMinusX).connects, 9u + (now() - began) / 100ms);
  puppet(options(1), kPlusY).greet();  // one try, with no redial
  EXPECT_TRUE(eventually([&] { return node.is_up(kMinusY); }));
}

}  // namespace
}  // namespace toruscast
