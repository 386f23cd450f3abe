#include "wire/release.h"

namespace toruscast {

std::string_view release() { return "0.6.0"; }

LevelRange supported_levels() { return {kThirdLevel, Level(5)}; }

}  // namespace toruscast
