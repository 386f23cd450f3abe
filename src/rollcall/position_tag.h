// Lets a controller believe a node's position from a single tree. See "Positions" in
// docs/design/roll-call.md.
#pragma once

#include "rollcall/report.h"
#include "wire/seal_mac.h"

namespace toruscast::rollcall {

// Replaces the upper half of the report's round with a MAC of the whole report, under the key that
// the node shares with the caller.
PositionReport with_tag(PositionReport report, Source caller, const MacKey& key);

// The round of a report that may have a tag, given the last round that has begun.
constexpr Round round_of_tagged(const PositionReport& report, Round begun) {
  return begun - static_cast<uint16_t>(begun - report.round);
}

bool has_good_tag(const PositionReport& report, Round begun, Source caller, const MacKey& key);

}  // namespace toruscast::rollcall
