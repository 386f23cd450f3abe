#pragma once

#include <chrono>

#include "base/result.h"
#include "base/time.h"

namespace toruscast::publish {

// Refuses an expiry that is plainly not in milliseconds. Seconds would be read as a day in 1970, so
// that the order ran nowhere, and the finer units as never. Since any large number is a fair way to
// say never, those are recognised only within a year of the present.
inline Result<> check_expiry_unit(uint64_t unix_ms, WallTime wall_time) {
  const auto refuse = [&](const char* unit) {
    return fail("\"expires_unix_ms\" is {}, which is a time in {}; give it in milliseconds",
                unix_ms, unit);
  };
  if (unix_ms < 1'000'000'000) return {};
  if (unix_ms < 100'000'000'000) return refuse("seconds");
  const auto is_near = [&](uint64_t unix_s) {
    const auto now = wall_time.time_since_epoch();
    return std::chrono::abs(std::chrono::seconds(unix_s) -
                            std::chrono::floor<std::chrono::seconds>(now)) < std::chrono::years(1);
  };
  if (is_near(unix_ms / 1'000'000)) return refuse("microseconds");
  if (is_near(unix_ms / 1'000'000'000)) return refuse("nanoseconds");
  return {};
}

}  // namespace toruscast::publish
