// What this build is, and which formats it knows. See docs/development/releases.md.
#pragma once

#include <string_view>

#include "base/ids.h"
#include "base/result.h"

namespace toruscast {

// Names one set of formats, for the links and the disk together. The manifest says which level the
// cluster is at. A node sends and writes the formats of that level, and reads all that it knows.
using Level = Number<struct LevelTag, uint32_t>;
constexpr Level kFirstLevel{1};
constexpr Level kSecondLevel{2};
constexpr Level kThirdLevel{3};
constexpr Level kFourthLevel{4};

struct LevelRange {
  Level oldest;
  Level newest;

  bool contains(Level level) const { return oldest <= level && level <= newest; }
  bool operator==(const LevelRange&) const = default;
};

// This build's version number, as in "0.2.0".
std::string_view release();
// The levels at which it can work.
LevelRange supported_levels();

// Fails, in words for an operator, if the level is beyond this release.
inline Result<> check_level_is_known(Level level) {
  if (level <= supported_levels().newest) return {};
  return fail("level {} needs a newer release than {}, whose highest level is {}", level, release(),
              supported_levels().newest);
}

}  // namespace toruscast
