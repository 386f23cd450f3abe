#include "wire/release.h"

namespace toruscast {

std::string_view release() { return TORUSCAST_VERSION; }

LevelRange supported_levels() { return {kSecondLevel, kFourthLevel}; }

}  // namespace toruscast
