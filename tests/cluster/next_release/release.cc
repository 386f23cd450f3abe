#include "wire/release.h"

namespace toruscast {

std::string_view release() { return "0.3.0"; }

LevelRange supported_levels() { return {Level(1), Level(3)}; }

}  // namespace toruscast
