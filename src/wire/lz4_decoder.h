// It needs no library, so the client library has it too.
#pragma once

#include "base/bytes.h"

namespace toruscast {

// Any block at all is safe. One that is malformed, or does not fill `data` exactly, gives zeros and
// false.
bool decode_lz4_block(ByteSpan block, std::span<uint8_t> data);

}  // namespace toruscast
