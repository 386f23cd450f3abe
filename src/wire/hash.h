#pragma once

#include <array>

#include "base/bytes.h"

namespace toruscast {

using Digest = std::array<uint8_t, 32>;

Digest sha256(ByteSpan bytes);

}  // namespace toruscast
