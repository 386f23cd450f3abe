// A simulated cluster whose two controllers keep publishing while the manifest changes.
#pragma once

#include "tests/sim/scripted_world.h"

namespace toruscast::lab {

class BusyWorld : public ScriptedWorld {
 protected:
  static constexpr NodeId kCarrier{42};
  static constexpr Source kOther{42};

  explicit BusyWorld(uint64_t seed = 1, std::vector<std::string> state_topics = {})
      : ScriptedWorld({.shape = *Shape::parse("4x4x4"),
                       .controllers = {kController, kCarrier},
                       .seed = seed,
                       .state_topics = std::move(state_topics)}) {}

  void SetUp() override {
    world.publish(kOther);
    ScriptedWorld::SetUp();
  }

  Machine& carrier() { return world.machine(kCarrier); }
  Time now() { return world.clock().now(); }
  const Manifest& newest() {
    const auto& adopted = world.ledger().manifest_audit().history();
    return *(adopted ? *adopted : world.site().installed()).newest();
  }

  ManifestChange signed_change(const std::function<void(ManifestChange&)>& edit) {
    ManifestChange change = change_after(newest());
    edit(change);
    world.ledger().manifest_audit().note_signed(change);
    return SimSite::sign(change);
  }

  // Returns whether the change is in force.
  bool push(const ManifestChange& change) {
    const auto progress = carrier().manifests().pusher().push(change, now());
    EXPECT_TRUE(progress) << progress.error();
    return !progress || progress->stage == reconfig::ChangeProgress::Stage::kInForce;
  }

  // Publishes on these sources every 10 ms. It notes the longest time in which a running node,
  // other than the `excused` one, has delivered nothing of one of them.
  [[nodiscard]] bool publish_until(const std::vector<Source>& sources,
                                   const std::function<bool()>& done) {
    std::map<std::pair<NodeId, Source>, std::pair<Seq, Time>> moved;
    for (const Time end = now() + 30s; !done(); world.run_for(10ms)) {
      if (now() > end || !world.violation().empty()) return false;
      for (const Source source : sources) {
        world.publish(source);
        for (const NodeId node : world.nodes()) {
          if (!world.machine(node).running() || node == excused || NodeId(source.value) == excused)
            continue;
          const Seq seq = world.machine(node).delivered(source);
          auto& last = moved.try_emplace({node, source}, seq, now()).first->second;
          if (last.first != seq) last = {seq, now()};
          longest_pause = std::max(longest_pause, now() - last.second);
        }
      }
    }
    return true;
  }

  void publish_for(const std::vector<Source>& sources, Duration time) {
    EXPECT_TRUE(publish_until(sources, [this, end = now() + time] { return now() >= end; }));
  }

  void expect_all_well() {
    EXPECT_TRUE(world.settle(2 * kCatchUpBound))
        << world.unfinished(world.nodes(), world.sources());
  }

  std::optional<NodeId> excused;
  Duration longest_pause{};
};

}  // namespace toruscast::lab
