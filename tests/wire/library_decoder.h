// libzstd as a second opinion on our decoder.
#pragma once

#include <zstd.h>

#include <algorithm>
#include <optional>

#include "wire/compression.h"
#include "wire/zstd_decoder.h"

namespace toruscast {

// Nothing unless the library makes one compressed block of the data.
inline std::optional<Bytes> block_by_libzstd(ByteSpan data, int level) {
  ZSTD_CCtx* const context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context, ZSTD_c_contentSizeFlag, 0);
  Bytes frame(ZSTD_compressBound(data.size()));
  frame.resize(ZSTD_compress2(context, frame.data(), frame.size(), data.data(), data.size()));
  ZSTD_freeCCtx(context);
  if ((frame[6] & 7) != 5) return std::nullopt;
  return Bytes(frame.begin() + 9, frame.end());
}

// Takes the stored bytes for a Zstandard block. Ours may refuse what the library takes, and must
// then give zeros. What ours takes, the library must decode to the same bytes.
inline bool agrees_with_libzstd(const StoredData& data) {
  Bytes ours(data.size, 0xee);
  if (!decode_zstd_block(data.stored, ours)) return ours == Bytes(data.size);
  // Release 1.5.4 refuses a block of two bytes, which the format allows.
  if (data.stored.size() < 3) return true;
  const size_t header = data.stored.size() << 3 | 5;  // compressed, and the last
  Bytes frame = {0x28, 0xb5, 0x2f, 0xfd, 0, 7 << 3};  // with a window of 128 KiB
  for (const int shift : {0, 8, 16}) frame.push_back(static_cast<uint8_t>(header >> shift));
  frame.insert(frame.end(), data.stored.begin(), data.stored.end());
  Bytes theirs(data.size);
  return ZSTD_decompress(theirs.data(), theirs.size(), frame.data(), frame.size()) == data.size &&
         theirs == ours;
}

}  // namespace toruscast
