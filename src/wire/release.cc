#include "wire/release.h"

namespace toruscast {

std::string_view release() { return TORUSCAST_VERSION; }

LevelRange supported_levels() { return {kThirdLevel, kFourthLevel}; }

}  // namespace toruscast
