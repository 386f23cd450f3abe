#include "wire/release.h"

namespace toruscast {

std::string_view release() { return "0.5.0"; }

LevelRange supported_levels() { return {kSecondLevel, Level(4)}; }

}  // namespace toruscast
