#pragma once

#include <array>

#include "base/bytes.h"

namespace toruscast {

using Digest = std::array<uint8_t, 32>;

Digest sha256(ByteSpan bytes);
// For the bodies of entries. It is the faster of the two from a few kilobytes up.
Digest blake3(ByteSpan bytes);

}  // namespace toruscast
