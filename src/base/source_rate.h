#pragma once

#include <algorithm>
#include <cstdint>

#include "base/limits.h"
#include "base/time.h"

namespace toruscast {

// What one source may send. The bytes are those of whole entries. The defaults carry 3,000 of the
// largest messages a second.
struct SourceRate {
  // With less, one entry could keep a source in debt for longer than a second.
  static constexpr uint64_t kMinBytesPerS = 100'000;
  static constexpr uint64_t kMinEntriesPerS = 2;
  // In either unit, this is more than any link carries.
  static constexpr uint64_t kUnlimited = 1'000'000'000'000;
  // A source may run ahead of its rate by this much.
  static constexpr Duration kBurst = 200ms;

  uint64_t bytes_per_s = 220'000'000;
  uint64_t entries_per_s = 4000;
  // Back-pressure never holds the source below this. One of the largest messages a second is
  // enough for urgent orders, and 40 controllers then need only a tenth of a node's usual traffic.
  uint64_t guaranteed_bytes_per_s = kMaxDataBytes;

  // The limit for entries that could not have been packed into the one before, and so for all. Any
  // two of those in a row hold more than the largest message, so this many carry `bytes_per_s`.
  uint64_t full_entries_per_s() const {
    return std::max<uint64_t>(entries_per_s, (2 * bytes_per_s + kMaxDataBytes - 1) / kMaxDataBytes);
  }
  bool operator==(const SourceRate&) const = default;
};

}  // namespace toruscast
