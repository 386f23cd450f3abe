#include "rollcall/report.h"

#include <gtest/gtest.h>

#include "torus/shape.h"

namespace toruscast::rollcall {
namespace {

TEST(Report, ARemovedSourceWithTheCallersRootHidesNoForgery) {
  const NodeId caller(4);
  Status status;
  status.sources.resize(2);
  for (SourceStatus& each : status.sources) each.node = caller;
  status.sources.front().outvoted_lately.set(2);
  EXPECT_EQ(report_health(status, NodeId(0), caller).forged, 1U << 2U);
}

TEST(Report, NamesADamagedLinkOnAnyPortBesideAnotherSourcesForgeries) {
  const NodeId self(3), other(kMaxNodes - 1);
  for (size_t port = 0; port < kMaxLinks; ++port) {
    Status status;
    status.sources.push_back({.node = other, .outvoted_lately = 0b101});
    status.ports.resize(kMaxLinks);
    status.ports[port].damaged_lately = true;
    Bytes bytes;
    append_report(bytes, report_health(status, self, NodeId(4)));
    const Report truth = read_report(bytes, 0);
    const Report lie{.answered = 1, .one_damaged = UINT8_MAX};
    const Report believed = believe(std::array{lie, lie, truth, truth, truth}, 3);
    EXPECT_EQ(believed.damaged_links(self), 1U << port);
    EXPECT_EQ(std::pair(believed.other_root, believed.other_forged),
              std::pair(other.value, Ports{0b101}));
    EXPECT_EQ(truth.highest_level, supported_levels().newest);
  }
}

TEST(Report, ANeighbourThatIsBehindRetentionDoesNotCallTheStreamStalled) {
  Status status;
  status.sources.push_back({.port = Port(1), .abstains = true, .stall = "it must catch up"});
  EXPECT_EQ(report_health(status, NodeId(0), NodeId(4)).stalled, 1U << 1U);
  status.sources.front().state = State::kBehindRetention;
  EXPECT_EQ(report_health(status, NodeId(0), NodeId(4)).stalled, 0U);
}

}  // namespace
}  // namespace toruscast::rollcall
