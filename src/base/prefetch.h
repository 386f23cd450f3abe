#pragma once

#include <cstddef>
#include <cstdint>
#include <ranges>

namespace toruscast {

constexpr size_t kCacheLineBytes = 64;

// It never faults, whatever the address.
inline void prefetch_line(uintptr_t address) {
  __builtin_prefetch(reinterpret_cast<const void*>(address));  // NOLINT(performance-no-int-to-ptr)
  asm volatile("");  // GCC would otherwise drop a loop or a function that only prefetches.
}

void for_each_line(const void* begin, size_t bytes, const auto& visit) {
  const auto first = reinterpret_cast<uintptr_t>(begin);
  if (bytes == 0) return;
  for (uintptr_t line = first - first % kCacheLineBytes; line < first + bytes;
       line += kCacheLineBytes) {
    visit(line);
  }
}

// Asks for all of this memory at once. State that was last used some turns ago has left the caches,
// and code that just reads it waits for one line after another.
inline void prefetch(const void* begin, size_t bytes) {
  for_each_line(begin, bytes, prefetch_line);
}

template <class T>
void prefetch(const T& object) {
  prefetch(&object, sizeof(T));
}

template <std::ranges::contiguous_range Range>
void prefetch_elements(const Range& range) {
  prefetch(range.data(), range.size() * sizeof(std::ranges::range_value_t<Range>));
}

}  // namespace toruscast
