// Two processes run as one controller: a machine that was cut off, and its replacement. Both are
// honest, and each of the six neighbours has a link to one of them at a time.
#include <gmock/gmock.h>

#include "tests/sim/solo.h"

namespace toruscast::lab {
namespace {

class Zombie : public testing::Test {
 protected:
  Zombie() {
    for (NodeId node; node.value < shape.nodes(); ++node) {
      nodes.push_back(node == kController ? nullptr
                                          : std::make_unique<Solo>(Solo::settings_of(node)));
      for (Port port; nodes.back() && port.value < 6; ++port) nodes.back()->reconnect(port);
    }
  }

  static Settings run_as(Incarnation incarnation) {
    Settings settings = Solo::settings_of(NodeId(0));
    settings.first_incarnation = incarnation;
    settings.nonce = 1000 * incarnation.value;
    return settings;
  }

  Solo& at(NodeId node) { return node == kController ? *plugged_in : *nodes[node.value]; }

  void plug_in(Solo& controller) {
    plugged_in = &controller;
    for (Port port; port.value < 6; ++port) {
      controller.reconnect(port);
      at(shape.neighbour(kController, port)).reconnect(shape.opposite(port));
    }
  }

  // What the controller says to the last answers is still in its outbox afterwards.
  void round_trip() {
    for (NodeId node; node.value < shape.nodes(); ++node) {
      for (Port port; port.value < 6; ++port) {
        Solo& to = at(shape.neighbour(node, port));
        for (const Bytes& frame : std::exchange(at(node).outbox[port.value], {})) {
          to.node->receive(shape.opposite(port), frame);
        }
        to.turn();
      }
    }
  }

  // Ends before any neighbour has heard its Lead.
  void gather_promises(Solo& controller) {
    plug_in(controller);
    for (int trips = 0; std::ranges::none_of(controller.outbox[0], is_frame<Lead>); ++trips) {
      ASSERT_LT(trips, 10);
      round_trip();
    }
  }

  void settle() {
    for (int trips = 0; trips < 20; ++trips) round_trip();
  }

  // The seq that its client is told, or 0.
  Seq publish(Solo& controller, std::string_view data) {
    plug_in(controller);
    const auto offer = [&] {
      return controller.node->publish({.topic = "routes", .data = as_bytes(data)});
    };
    auto seq = offer();
    settle();
    if (!seq) seq = offer();  // it may have had to finish its recovery first
    settle();
    return seq && controller.log->delivered(Solo::kSource) >= *seq ? *seq : Seq();
  }

  const Shape shape = *Shape::parse("3x3x3");
  static constexpr NodeId kController{0};
  std::vector<std::unique_ptr<Solo>> nodes;  // all but the controller
  Solo* plugged_in = nullptr;
  Solo old_run{run_as(Incarnation(1))};
  Solo new_run{run_as(Incarnation(2))};
};

TEST_F(Zombie, IsFencedOffByItsReplacementsPromisesAlone) {
  gather_promises(old_run);
  settle();
  ASSERT_EQ(old_run.node->status(old_run.now).state, State::kReady);
  gather_promises(new_run);

  EXPECT_EQ(publish(old_run, "old"), Seq());
  EXPECT_EQ(old_run.node->status(old_run.now).state, State::kForked);
  EXPECT_EQ(old_run.node->status(old_run.now).sources[0].state, State::kForked);
  EXPECT_EQ(publish(new_run, "new"), Seq(1));
  const Solo& neighbour = at(NodeId(1));
  EXPECT_THAT(neighbour.node->status(neighbour.now).sources[0].alarm,
              testing::HasSubstr("running twice"));
}

// The neighbour reads the Lead only after its run has died, and a later one has its promise.
TEST_F(Zombie, ThatHasDiedRaisesNoAlarm) {
  gather_promises(new_run);
  Solo& neighbour = at(NodeId(1));
  const Port port = *neighbour.settings.port_to(kController);
  neighbour.reconnect(port);
  neighbour.answers_pings = false;
  neighbour.hear(port, Lead{Incarnation(1)});
  neighbour.turn();
  EXPECT_TRUE(std::ranges::any_of(neighbour.outbox[port.value], is_frame<Progress>));
  EXPECT_EQ(neighbour.node->status(neighbour.now).sources[0].alarm, "");
}

// `get` goes by the state of the source.
TEST_F(Zombie, DoesNotVouchForItsOwnStreamWhileItIsCutOff) {
  const auto own_state = [&] { return old_run.node->status(old_run.now).sources[0].state; };
  gather_promises(old_run);
  EXPECT_EQ(own_state(), State::kRecovering);
  settle();
  EXPECT_EQ(own_state(), State::kReady);

  old_run.answers_pings = false;
  for (int turns = 0; turns < 25; ++turns) old_run.turn(100ms);
  EXPECT_EQ(own_state(), State::kCatchingUp);
}

TEST_F(Zombie, IsFencedOffEvenIfItNeverLed) {
  gather_promises(old_run);
  gather_promises(new_run);

  EXPECT_EQ(publish(old_run, "old"), Seq());
  EXPECT_EQ(publish(new_run, "new"), Seq(1));
}

}  // namespace
}  // namespace toruscast::lab
