#pragma once

#include <array>

#include "base/bytes.h"
#include "lab/scenario/traffic.h"

namespace toruscast::lab {

// The data of every message of a run, which can be made again instead of kept.
class Payloads {
 public:
  using Seed = std::array<uint8_t, 16>;

  Payloads();  // with a new seed
  explicit Payloads(const Seed& seed) : seed_(seed) {}

  // With random bytes.
  void fill(uint64_t message, std::span<uint8_t> into) const;
  // With what the scenario asks for.
  void fill(uint64_t message, const Planned& planned, std::span<uint8_t> into) const;

 private:
  Seed seed_;
};

}  // namespace toruscast::lab
