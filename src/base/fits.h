#pragma once

#include <algorithm>
#include <cstdint>

namespace toruscast {

// Whether a change that takes an amount from `before` to `after` obeys a limit. The limit may have
// been lowered below what is already there, so a change that adds nothing always does.
constexpr bool fits(uint64_t before, uint64_t after, uint64_t limit) {
  return after <= std::max(before, limit);
}

}  // namespace toruscast
