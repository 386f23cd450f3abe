// Tells a full disk from one that has failed.
#pragma once

#include <cerrno>
#include <system_error>

#include "base/result.h"

namespace toruscast {

// Whether a change has failed only because the disk or a quota is full, so that it may be tried
// again. A failed sync never counts, since the kernel may have dropped what it could not write.
inline bool says_lack_of_room(std::string_view error) {
  const auto says = [&](std::string_view words) { return error.find(words) != error.npos; };
  const auto names = [&](int code) { return says(": " + std::generic_category().message(code)); };
  return (names(ENOSPC) || names(EDQUOT)) && !says("cannot sync ");
}

inline bool is_lack_of_room(const Result<>& outcome) {
  return !outcome && says_lack_of_room(outcome.error());
}

}  // namespace toruscast
