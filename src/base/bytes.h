#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace toruscast {

using Bytes = std::vector<uint8_t>;
using ByteSpan = std::span<const uint8_t>;

constexpr size_t KiB = 1024;
constexpr size_t MiB = 1024 * KiB;

inline ByteSpan as_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view as_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline bool same_bytes(ByteSpan a, ByteSpan b) { return as_text(a) == as_text(b); }

// Returns the end of the copy. In GCC 12, std::ranges::copy moves const bytes one at a time.
inline uint8_t* copy_bytes(ByteSpan from, uint8_t* to) {
  return std::copy_n(from.data(), from.size(), to);
}

// Moves bytes from the front of `input` to `held`, and says whether that now has `size` of them.
inline bool fill_to(Bytes& held, size_t size, ByteSpan& input) {
  if (held.size() >= size) return true;
  const size_t count = std::min(input.size(), size - held.size());
  held.reserve(size);  // or it could double past the largest size that is ever asked for
  held.insert(held.end(), input.begin(), input.begin() + count);
  input = input.subspan(count);
  return held.size() == size;
}

inline std::string to_hex(ByteSpan bytes) {
  std::string hex;
  for (uint8_t byte : bytes) {
    hex += "0123456789abcdef"[byte >> 4];
    hex += "0123456789abcdef"[byte & 15];
  }
  return hex;
}

}  // namespace toruscast
