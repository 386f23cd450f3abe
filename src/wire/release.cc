#include "wire/release.h"

namespace toruscast {

std::string_view release() { return TORUSCAST_VERSION; }

}  // namespace toruscast
