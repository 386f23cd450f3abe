#pragma once

#include <stdexcept>

#include "wire/compression.h"

namespace toruscast {

// What docs/reference/wire-format.md says that a block gives, worked out one byte at a time.
inline Bytes decode_plainly(const StoredData& data) {
  const Bytes block(data.stored.begin(), data.stored.end());
  size_t at = 0;
  const auto length = [&](size_t sum) {
    if (sum < 15) return sum;
    while (block.at(at) == 255) sum += block[at++];
    return sum + block[at++];
  };
  try {
    for (Bytes out; out.size() <= data.size;) {
      const uint8_t token = block.at(at++);
      for (size_t left = length(token >> 4); left > 0; --left) out.push_back(block.at(at++));
      if (at == block.size() && out.size() == data.size) return out;
      const size_t offset = block.at(at) + 256 * block.at(at + 1);
      at += 2;
      for (size_t left = 4 + length(token & 15); left > 0; --left) {
        out.push_back(out.at(out.size() - offset));
      }
    }
  } catch (const std::out_of_range&) {
  }
  return Bytes(data.size);
}

}  // namespace toruscast
