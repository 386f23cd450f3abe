// The fixtures of the scripted tests of standby controllers.
#pragma once

#include "tests/standby/standby_world.h"

namespace toruscast::lab {

using testing::HasSubstr;
constexpr NodeId kReader{1};

class Standby : public testing::Test {
 protected:
  explicit Standby(WorldOptions options = StandbyWorld::on("4x4x4")) : world(std::move(options)) {}
  void SetUp() override { ASSERT_TRUE(world.set_up()); }
  void TearDown() override { EXPECT_EQ(world.violation(), ""); }

  Keys read() {
    const Result<Keys> keys = world.read(kReader);
    return keys ? *keys : Keys{{"refused", keys.error()}};
  }
  Replica& at(Source source) { return world.controller(source).replica(); }
  void add_ballast(Source owner) {
    for (int key = 0; key < 8; ++key)
      ASSERT_TRUE(world.put(owner, fmt::format("ballast-{}", key), std::string(60'000, 'x')));
  }
  // Then it takes about a second to copy the ballast.
  void slow_down(Source source) {
    ASSERT_TRUE(world.change(source, [](auto& policy) { policy.rate.bytes_per_s = 400'000; }));
  }
  bool has_row(Source source, std::string_view key, Seq after = {}) {
    const state::Rows& rows = at(source).keeper().table(source).rows();
    const auto row = rows.find(state::slot_of(kShared, key));
    return row != rows.end() && row->second.seq > after;
  }
  // As a controller that does not know, or does not care, that it is deposed. It can write any key.
  void force(Source source, const MessageView& message) {
    ASSERT_TRUE(at(source).node().publish_for_takeover(message));
  }
  void take_topic_from(Source source) {
    ASSERT_TRUE(world.change(source, [](ControllerPolicy& policy) {
      policy.topics = {"routes"};
      policy.state_topics = policy.standby_topics = {};
    }));
  }
  void revoke(Source source, Seq good_state_until = {}) {
    push(world.sign_revocation({source, good_state_until, /*unused_seqs=*/0}));
  }
  void push(const ManifestChange& change) {
    const auto is_in_force = [&] {
      const auto progress =
          at(world.kCarrier).manifests().pusher().push(change, world.clock().now());
      return progress && progress->stage == reconfig::ChangeProgress::Stage::kInForce;
    };
    ASSERT_TRUE(world.run_until(is_in_force, 30s));
  }
  // The nodes can then no longer tell that its stamp is false, so no fence records that.
  void forget_false_stamp_of(Source source) {
    for (const NodeId node : world.nodes()) {
      if (node == world.host(source)) continue;
      world.kill(node);
      std::ignore = world.machine(node).disk().remove("false-stamps");
      world.machine(node).start();
    }
    world.run_for(5s);
  }
  void start_successor(Source source) {
    world.kill(world.host(source));
    world.reimage_controller(source);
    world.controller(source).start();
    ASSERT_TRUE(world.becomes_ready());
  }

  StandbyWorld world;
  const Source a = world.first, b = world.second, c = world.third;
};

class StandbyWithShortLogs : public Standby {
 protected:
  StandbyWithShortLogs() : Standby(options()) {}
  static WorldOptions options() {
    WorldOptions options = StandbyWorld::on("4x4");
    options.machine.log = {.segment_bytes = 256 * KiB, .retain_bytes = 2 * MiB};
    options.skip_gaps = true;
    return options;
  }
  void trim_the_claim() { trim(at(b).owners().owner(kShared)->index); }
  void trim(Index entry) {
    for (int order = 0; order < 100; ++order) {
      world.publish(b, 50'000);
      world.run_for(50ms);
    }
    ASSERT_FALSE(at(c).log().read(b, entry));
  }
};

}  // namespace toruscast::lab
