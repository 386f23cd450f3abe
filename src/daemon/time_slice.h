#pragma once

#include <algorithm>

#include "broadcast/settings.h"
#include "daemon/process.h"

namespace toruscast {

// The trees go round a late relay, but not round a controller or most of its neighbours. So where
// daemons share scarce cores, a plain relay lets those go first, and runs its turn in one piece.
// Its slice stays below the kernel's usual 2.1 or 2.8 ms, so it still goes before jobs.
// `long_interval` is the pacer's. See journal/long-turns.md.
inline Duration time_slice_for(const Settings& settings, Duration long_interval) {
  constexpr Duration kLongestSlice = 2ms;
  const auto is_near = [&](const Controller& each) {
    return each.node == settings.self || settings.port_to(each.node);
  };
  if (long_interval == 0s || std::ranges::any_of(settings.controllers, is_near))
    return kShortestSlice;
  return std::clamp(long_interval / 10, kShortestSlice, kLongestSlice);
}

}  // namespace toruscast
