#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"
#include "wire/compression.h"

namespace toruscast {

// Chooses how hard a controller compresses. A byte that it saves is saved on every link and disk of
// the torus, but its own loop pays for that. So each of the dearer compressors gets so many bytes a
// second, and what a storm brings beyond those takes LZ4. See journal/compression.md.
class CompressionBudget {
 public:
  Compressor choose(size_t bytes, Time now) {
    for (Tier& tier : tiers_) {
      if (tier.paid_until > now) continue;
      tier.paid_until = std::max(tier.paid_until, now - kMostSavings) +
                        Duration(1s) * static_cast<int64_t>(bytes) / tier.bytes_per_s;
      return tier.compressor;
    }
    return Compressor::kLz4;
  }

 private:
  // This covers what gathers during the longest turns.
  static constexpr Duration kMostSavings = 100ms;

  struct Tier {
    Compressor compressor;
    int64_t bytes_per_s;
    Time paid_until = Time::min();
  };
  // Together they cover the busiest controller at twice the peak, for about 0.06 core.
  std::array<Tier, 2> tiers_{
      {{Compressor::kThoroughZstd, 2'000'000}, {Compressor::kQuickZstd, 14'000'000}}};
};

}  // namespace toruscast
