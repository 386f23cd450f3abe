// The number that tells apart programs which report under one name.
#pragma once

#include <cstdint>

namespace toruscast {

// `apply` takes these bits from its cursor's folder, and the others from its host name. A container
// that restarts usually keeps one of the two.
constexpr uint32_t kFolderBitsOfInstance = (1U << 20) - 1;

}  // namespace toruscast
