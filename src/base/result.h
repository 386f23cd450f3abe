// Errors from outside are values. Broken invariants abort.
#pragma once

#include <fmt/format.h>
#include <tl/expected.hpp>

#include <cstdio>
#include <cstdlib>
#include <string>

namespace toruscast {

// The error is a sentence for an operator, and says what to change where it can.
template <class T = void>
using Result = tl::expected<T, std::string>;

template <class... Args>
[[gnu::cold, gnu::noinline]] tl::unexpected<std::string> fail(fmt::format_string<Args...> format,
                                                              Args&&... args) {
  return tl::unexpected(fmt::format(format, std::forward<Args>(args)...));
}

[[noreturn]] inline void broken_invariant(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: broken invariant: %s\n", file, line, condition);
  std::abort();
}

}  // namespace toruscast

// Always on. Never for a neighbour's or a client's bytes: that would be a remote kill switch.
#define INVARIANT(condition) \
  ((condition) ? void() : ::toruscast::broken_invariant(#condition, __FILE__, __LINE__))

// Returns the error of a failed Result from the calling function.
#define TRY(result)                         \
  do {                                      \
    if (auto&& tried = (result); !tried) {  \
      return tl::unexpected(tried.error()); \
    }                                       \
  } while (false)
