// Two processes run as one controller: a machine that was cut off, and its replacement. Both are
// honest, and each of the six neighbours has a link to one of them at a time.
#include <gmock/gmock.h>

#include "tests/sim/solo.h"

namespace toruscast::lab {
namespace {

class Zombie : public testing::Test {
 protected:
  Zombie() {
    for (Port port; port.value < 6; ++port) {
      neighbours.push_back(
          std::make_unique<Solo>(Solo::settings_of(shape.neighbour(NodeId(0), port))));
    }
  }

  static Settings run_as(Incarnation incarnation) {
    Settings settings = Solo::settings_of(NodeId(0));
    settings.first_incarnation = incarnation;
    settings.nonce = 1000 * incarnation.value;
    return settings;
  }

  void plug_in(Solo& controller) {
    for (Port port; port.value < 6; ++port) {
      controller.reconnect(port);
      neighbours[port.value]->reconnect(shape.opposite(port));
    }
  }

  static void carry(Solo& from, Port out, Solo& to, Port in) {
    for (const Bytes& frame : std::exchange(from.outbox[out.value], {}))
      to.node->receive(in, frame);
    to.turn();
  }

  // What the controller says to the last answers is still in its outbox afterwards.
  void round_trip(Solo& controller) {
    for (Port port; port.value < 6; ++port) {
      carry(controller, port, *neighbours[port.value], shape.opposite(port));
    }
    for (Port port; port.value < 6; ++port) {
      carry(*neighbours[port.value], shape.opposite(port), controller, port);
    }
  }

  // Ends before any neighbour has heard its Lead.
  void recover(Solo& controller) {
    plug_in(controller);
    for (int trips = 0; controller.node->status(controller.now).state != State::kReady; ++trips) {
      ASSERT_LT(trips, 10);
      round_trip(controller);
    }
  }

  // The seq that its client is told, or 0.
  Seq publish(Solo& controller, std::string_view data) {
    plug_in(controller);
    const auto seq = controller.node->publish({.topic = "routes", .data = as_bytes(data)});
    for (int trips = 0; trips < 10; ++trips) round_trip(controller);
    return seq && controller.log->delivered(Solo::kSource) >= *seq ? *seq : Seq();
  }

  const Shape shape = *Shape::parse("3x3x3");
  std::vector<std::unique_ptr<Solo>> neighbours;  // by the controller's port
  Solo old_run{run_as(Incarnation(1))};
  Solo new_run{run_as(Incarnation(2))};
};

TEST_F(Zombie, IsFencedOffByItsReplacementsPromisesAlone) {
  recover(old_run);
  round_trip(old_run);
  recover(new_run);

  EXPECT_EQ(publish(old_run, "old"), Seq());
  EXPECT_EQ(publish(new_run, "new"), Seq(1));
  const Solo& neighbour = *neighbours[0];
  EXPECT_THAT(neighbour.node->status(neighbour.now).sources[0].alarm,
              testing::HasSubstr("running twice"));
}

TEST_F(Zombie, IsFencedOffEvenIfItNeverLed) {
  recover(old_run);
  recover(new_run);

  EXPECT_EQ(publish(old_run, "old"), Seq());
  EXPECT_EQ(publish(new_run, "new"), Seq(1));
}

}  // namespace
}  // namespace toruscast::lab
