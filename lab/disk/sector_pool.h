// Random bytes that simulated disks can hold without a copy of their own.
#pragma once

#include <cstring>
#include <random>
#include <vector>

#include "base/bytes.h"

namespace toruscast {

// When messages are cut from this pool, nearly every sector that a log writes is some part of it.
// A disk then stores a pointer, so that many nodes can each log hundreds of megabytes.
class SectorPool {
 public:
  explicit SectorPool(size_t size) : bytes_(size), offsets_(2 * size) {
    std::mt19937_64 random(size);
    for (uint8_t& byte : bytes_) byte = static_cast<uint8_t>(random());
    // Each place gets a slot of its own, by drawing its last byte again if need be.
    std::vector<bool> taken(offsets_.size());
    for (size_t at = 0; at + kKeyBytes <= size; ++at) {
      while (taken[slot(&bytes_[at])]) ++bytes_[at + kKeyBytes - 1];
      taken[slot(&bytes_[at])] = true;
      offsets_[slot(&bytes_[at])] = at;
    }
  }

  ByteSpan bytes() const { return bytes_; }

  // Where the pool holds the same bytes, or null. There are at least eight of them.
  const uint8_t* find(ByteSpan wanted) const {
    const size_t offset = offsets_[slot(wanted.data())];
    if (offset + wanted.size() > bytes_.size()) return nullptr;
    const uint8_t* start = &bytes_[offset];
    return std::memcmp(start, wanted.data(), wanted.size()) == 0 ? start : nullptr;
  }

 private:
  static constexpr size_t kKeyBytes = sizeof(uint64_t);

  size_t slot(const uint8_t* bytes) const {
    uint64_t first_bytes;
    std::memcpy(&first_bytes, bytes, sizeof first_bytes);
    return (first_bytes * 0x9e3779b97f4a7c15 >> 32) * offsets_.size() >> 32;
  }

  Bytes bytes_;
  std::vector<uint32_t> offsets_;  // by slot
};

}  // namespace toruscast
