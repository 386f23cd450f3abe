#include "results/cursor_service.h"

#include <gtest/gtest.h>

#include <deque>

namespace toruscast::results {
namespace {

using enum reply::CursorRegistered::Evidence;
using quorum::SentinelId;

struct NodeSigner final : Signer {
  explicit NodeSigner(NodeId its_node) : node(its_node) {}
  Bytes sign(ByteSpan text) const override {
    const Digest digest = sha256(FixedBuffer<36>(node, sha256(text)).bytes());
    return {digest.begin(), digest.end()};
  }
  NodeId node;
};

// A torus of CursorServices, whose links take no time.
struct Cursors : testing::Test {
  struct Member final : Links, CursorService::Environment {
    Member(Cursors& in, Settings own) : torus(in), settings(std::move(own)) {}

    void send(Port port, const Frame& frame) override {
      const ByteSpan bytes = std::get<ServiceFrame>(frame).bytes;
      torus.wire.emplace_back(settings.self, port,
                              lie ? lie(bytes) : Bytes(bytes.begin(), bytes.end()));
    }
    bool has_room(Port) const override { return true; }
    std::optional<uint64_t> run_of(SentinelId sentinel, Time) const override {
      const Member& other = torus.at(settings.sentinels[sentinel].node);
      return other.service ? std::optional(other.settings.nonce) : std::nullopt;
    }
    std::optional<Port> port_towards(SentinelId sentinel) const override {
      return towards[sentinel];
    }
    size_t quorum() const override { return settings.sentinel_quorum; }
    bool is_signed_by(NodeId node, ByteSpan text, ByteSpan signature) const override {
      return same_bytes(NodeSigner(node).sign(text), signature);
    }
    uint64_t saved_version() const override { return has_hung_disk ? 0 : store.version(); }

    Cursors& torus;
    Settings settings;
    WitnessStore store;
    std::optional<CursorService> service;
    std::array<std::optional<Port>, kMaxSentinels> towards;
    std::function<Bytes(ByteSpan)> lie;  // an empty frame is not sent
    bool has_hung_disk = false;
  };

  void build(std::string_view sides) {
    shape = *Shape::parse(sides);
    Settings settings{.shape = shape, .fault_budget = shape.max_fault_budget()};
    for (const NodeId node : sentinels_of(shape)) settings.sentinels.push_back({node});
    settings.sentinel_quorum = sentinel_quorum(shape);
    for (; settings.self.value < shape.nodes(); ++settings.self) {
      settings.node_signer = std::make_shared<NodeSigner>(settings.self);
      members.emplace_back(*this, settings);
    }
    restart_all_but([](NodeId) { return false; });
  }

  void restart_all_but(const std::function<bool(NodeId)>& is_dead) {
    for (Member& each : members) {
      each.service.reset();
      if (is_dead(each.settings.self)) continue;
      ++each.settings.nonce;
      each.towards = {};
      each.service.emplace(each.settings, each, each.store, each);
      for (Port port; port.value < shape.links(); ++port) each.service->link_up(port);
    }
    for (size_t id = 0; id < members[0].settings.sentinels.size(); ++id) find_ways_to(id);
  }

  // Liars are the quickest, and so draw the ways to themselves.
  void find_ways_to(size_t sentinel) {
    const NodeId root = members[0].settings.sentinels[sentinel].node;
    for (std::deque<NodeId> queue{root}; !queue.empty();) {
      const NodeId node = queue.front();
      queue.pop_front();
      for (Port port; port.value < shape.links(); ++port) {
        const NodeId next = shape.neighbour(node, port);
        if (next == root || !at(next).service || at(next).towards[sentinel]) continue;
        at(next).towards[sentinel] = shape.opposite(port);
        at(next).lie ? queue.push_front(next) : queue.push_back(next);
      }
    }
  }

  void run(Duration length) {
    for (const Time end = now + length; now < end; now += 250ms) {
      for (Member& each : members) {
        if (each.service) each.service->step(now);
      }
      for (; !wire.empty(); wire.pop_front()) {
        const auto& [from, port, frame] = wire.front();
        Member& to = at(shape.neighbour(from, port));
        if (!to.service || frame.empty()) continue;
        ++frames;
        EXPECT_TRUE(to.service->receive(shape.opposite(port), frame) || at(from).lie);
        to.service->step(now);
      }
    }
  }

  Member& at(NodeId node) { return members[node.value]; }
  Member& neighbour(uint8_t port) { return at(shape.neighbour(host, Port(port))); }
  Member& sentinel(size_t id) { return at(members[0].settings.sentinels[id].node); }

  reply::CursorRegistered report(uint64_t version, bool is_last = false) {
    return at(host).service->report({.name = kPath,
                                     .secret = kSecret,
                                     .version = version,
                                     .generation = 1,
                                     .is_trusted = true,
                                     .is_last = is_last},
                                    now);
  }
  reply::CursorRegistered ask(const Digest& secret = kSecret) {
    const request::RegisterCursor request{
        .name = kPath, .secret = secret, .version = 1, .is_witnessed = secret != Digest()};
    at(host).service->report(request, now);
    run(6s);
    return at(host).service->report(request, now);
  }
  void store_and_restart(uint64_t version) {
    report(version);
    run(2s);
    restart_all_but([](NodeId) { return false; });
  }
  void expect_complete(uint64_t version) {
    const reply::CursorRegistered reply = ask();
    EXPECT_EQ(reply.evidence, kComplete);
    EXPECT_EQ(reply.version, version);
  }

  // It puts this version into all that it sends, and signs what it can.
  static void make_liar(Member& liar, uint64_t version) {
    liar.lie = [&liar, version](ByteSpan bytes) {
      if (auto reminder = decode_as<CursorReminder>(bytes)) {
        for (CursorRecord& record : reminder->records) record.version = version;
        return encode_as_frame(*reminder);
      }
      RoutedExchange frame = decode_as<RoutedExchange>(bytes).value();
      for (CursorRecord& record : frame.exchange.records) record.version = version;
      const Bytes signature =
          liar.settings.node_signer->sign(signed_text(liar.settings, frame.exchange));
      frame.signature = signature;
      return encode_as_frame(frame);
    };
  }

  static constexpr Digest kPath{1};
  static constexpr Digest kSecret{2};
  Shape shape;
  NodeId host{100};
  std::deque<Member> members;
  std::deque<std::tuple<NodeId, Port, Bytes>> wire;
  Time now = Time() + 1h;
  size_t frames = 0;
};

TEST_F(Cursors, TheSentinelsRememberForARestoredPlaneAndItsNeighbours) {
  build("16x16x16");
  store_and_restart(5);
  RecordProperty("frames_of_one_round", static_cast<int>(frames));
  std::vector<WitnessStore> backups;
  for (const Member& each : members) backups.push_back(each.store);
  store_and_restart(9);
  for (NodeId node; node.value < shape.nodes(); ++node) {
    if ((shape.coordinates(node)[2] + 1) % 16 < 3) at(node).store = backups[node.value];
  }
  expect_complete(9);
}

TEST_F(Cursors, TwoLiarsNeitherRaiseNorHideAVersion) {
  for (const uint64_t claimed : {uint64_t{0}, uint64_t{3}, UINT64_MAX}) {
    for (const bool are_sentinels : {false, true}) {
      members.clear();
      build("6x6x6");
      for (const uint8_t i : {0, 2}) make_liar(are_sentinels ? sentinel(i) : neighbour(i), claimed);
      store_and_restart(5);
      if (!are_sentinels) at(host).towards.fill(Port(0));
      expect_complete(5);
    }
  }
}

TEST_F(Cursors, TwoLiarsCannotFeignThatAPathWasUsed) {
  build("6x6x6");
  CursorTracker forger(at(host).settings);
  forger.report(kPath, Digest(), 1, now);
  for (const size_t id : {0, 1}) sentinel(id).store.merge(host, forger.records());
  EXPECT_EQ(ask(Digest()).generation, 0U);
  store_and_restart(5);
  EXPECT_EQ(ask(Digest()).generation, 1U);
}

TEST_F(Cursors, ForgettingIsNoEvidenceAndAskingTeachesNobody) {
  build("6x6x6");
  store_and_restart(5);
  for (size_t id = 0; id < 10; ++id) sentinel(id).store = {};
  expect_complete(5);
  sentinel(10).store = {};
  for (int starts = 0; starts < 2; ++starts) {
    restart_all_but([](NodeId) { return false; });
    EXPECT_EQ(ask().evidence, kLost);
  }
}

TEST_F(Cursors, HalfATorusIsEnoughButARackIsNot) {
  build("8x8x8");
  store_and_restart(5);
  restart_all_but([this](NodeId node) { return shape.coordinates(node)[2] >= 4; });
  expect_complete(5);
  restart_all_but([this](NodeId node) {
    const Coordinates at = shape.coordinates(node);
    return at[0] < 3 || at[1] < 3 || at[2] >= 3;
  });
  EXPECT_EQ(ask().evidence, kAwaited);
}

TEST_F(Cursors, ASentinelRepliesOnlyOnceTheVersionIsOnItsDisk) {
  build("6x6x6");
  for (size_t id = 0; id < 6; ++id) sentinel(id).has_hung_disk = true;
  report(5);
  run(3s);
  EXPECT_FALSE(report(5).is_witnessed);
  sentinel(0).has_hung_disk = false;
  run(1s);
  EXPECT_TRUE(report(5).is_witnessed);
}

TEST_F(Cursors, BusyCursorsCostTheSentinelsLittleAndIdleOnesNothing) {
  build("6x6x6");
  for (uint64_t version = 1; version <= 200; ++version) {
    report(version);
    run(250ms);
  }
  EXPECT_LE(sentinel(0).store.version(), 16U);
  report(201, /*is_last=*/true);
  run(250ms);
  EXPECT_EQ(sentinel(0).store.records_of(host).back().version, 201U);
  frames = 0;
  report(201);
  run(60s);
  EXPECT_EQ(frames, 0U);
}

TEST_F(Cursors, AFloodEndsAtTheFirstHonestNode) {
  build("6x6x6");
  const Bytes junk = encode_as_frame(RoutedExchange{.route = 6});
  for (int i = 0; i < 50'000; ++i) wire.emplace_back(host, Port(0), junk);
  run(250ms);
  EXPECT_LE(frames, 50'000 + 1024 * shape.diameter());
  report(5);
  expect_complete(5);
}

TEST_F(Cursors, NoFrameOfALiarGetsAnHonestNodeBlamed) {
  build("5x5x5");
  at(host).lie = [](ByteSpan) { return Bytes(); };
  for (uint32_t i = 0; i < 20'000; ++i) {
    Digest dice = sha256(FixedBuffer<4>(i).bytes());
    for (size_t place = 8; place < dice.size(); ++place) dice[place] %= 6;
    const CursorExchange exchange{NodeId(dice[0] % 130), SentinelId(dice[1] % 18),
                                  dice[2] % 2 == 0};
    const RoutedExchange frame{uint8_t(dice[3] % 8), ByteSpan(dice).last(dice[4] % 26), exchange};
    wire.emplace_back(host, Port(dice[5] % 6), encode_as_frame(frame));
  }
  run(250ms);
  EXPECT_GT(frames, 20'000U);
}

TEST_F(Cursors, OtherUsersCursorsDisplaceNoneOfRootsAndLeaveRoomForANewUser) {
  build("5x5x5");
  store_and_restart(5);
  request::RegisterCursor request{
      .secret = kSecret, .version = 1, .generation = 1, .is_trusted = true};
  CursorOwner owner;
  for (uint8_t i = 0; i < 250; ++i) {
    request.name = {9, i};
    owner = {i % 2 == 0 ? CursorOwner::kGranted : CursorOwner::kReader, i < 100 ? 1U : i};
    at(host).service->report(request, now, owner);
    if (i % 50 == 49) run(2s);
  }
  EXPECT_TRUE(at(host).service->report(request, now, owner).is_witnessed);
  expect_complete(5);
}

TEST(WitnessStore, ANodeDisplacesOnlyItsOwnOldestRecord) {
  WitnessStore store;
  store.merge(NodeId(1), {{{1}, 5}});
  for (size_t i = 0; i <= kMaxCursorRecords; ++i) store.merge(NodeId(2), {{{uint8_t(i)}, 7}});
  WitnessStore copy;
  copy.replay(store.take_records().value());
  EXPECT_EQ(copy.snapshot(), store.snapshot());
  EXPECT_EQ(copy.records_of(NodeId(1)).at(0).version, 5U);
  EXPECT_EQ(copy.records_of(NodeId(2)).size(), kMaxCursorRecords);
  EXPECT_EQ(copy.records_of(NodeId(2)).front().name[0], 1);
}

}  // namespace
}  // namespace toruscast::results
