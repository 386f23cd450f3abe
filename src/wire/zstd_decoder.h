// It needs no library, so the client library has it too.
#pragma once

#include "base/bytes.h"

namespace toruscast {

// Decodes the content of one Compressed_Block of RFC 8878 that is the first of its frame, and has
// no dictionary. Any bytes at all are safe. A block that is malformed, or does not fill `data`
// exactly, gives zeros and false.
bool decode_zstd_block(ByteSpan block, std::span<uint8_t> data);

}  // namespace toruscast
