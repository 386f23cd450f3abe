#pragma once

#include <cstddef>

namespace toruscast {

// Asks for all of this memory at once. State that was last used some turns ago has left the caches,
// and code that just reads it waits for one line after another.
inline void prefetch(const void* begin, const void* end) {
  constexpr size_t kCacheLineBytes = 64;
  for (const auto* line = static_cast<const char*>(begin); line < end; line += kCacheLineBytes) {
    __builtin_prefetch(line);
  }
}

template <class T>
void prefetch(const T& object) {
  prefetch(&object, &object + 1);
}

}  // namespace toruscast
