// The incarnation that a controller asks for at a start.
#include <gtest/gtest.h>

#include "tests/sim/solo.h"

namespace toruscast::lab {
namespace {

// On an empty disk, at this many milliseconds since 1970.
Settings started_at(uint64_t unix_ms) {
  Settings settings = Solo::settings_of(NodeId(0));
  settings.first_incarnation = Incarnation(unix_ms);
  return settings;
}

// Two neighbours' word may be two liars', so it raises the bid only a little in each round.
TEST(TheBid, OfAStartWithItsClockTenYearsAheadDoesNotHoldUpTheNext) {
  constexpr uint64_t kNow = 1'800'000'000'000;
  const Solo early(started_at(kNow + uint64_t{3650} * 86'400'000));
  const Incarnation noted_by_two = early.log->acceptor_state(Solo::kSource).promised;

  Solo controller(started_at(kNow));
  for (Port port; port.value < 6; ++port) controller.reconnect(port);
  bool leads = false;
  for (const Time end = controller.now + 30s; !leads && controller.now < end;) {
    controller.turn(50ms);
    for (Port port; port.value < 6; ++port) {
      const Incarnation noted = port < Port(2) ? noted_by_two : Incarnation();
      for (const Bytes& bytes : std::exchange(controller.outbox[port.value], {})) {
        const Frame frame = *decode_frame(bytes);
        if (const auto* bid = std::get_if<Bid>(&frame)) {
          controller.hear(port, Noted{std::max(noted, bid->incarnation)});
        } else if (const auto* prepare = std::get_if<Prepare>(&frame)) {
          controller.hear(port, Promise{prepare->nonce, std::max(noted, prepare->incarnation),
                                        prepare->incarnation >= noted});
        }
        leads |= std::holds_alternative<Lead>(frame);
      }
    }
  }
  EXPECT_TRUE(leads);
}

}  // namespace
}  // namespace toruscast::lab
