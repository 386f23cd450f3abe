// A message's data as it is signed, sent and logged. See docs/reference/wire-format.md.
#pragma once

#include "base/bytes.h"

namespace toruscast {

// `stored` is the data itself if it is `size` bytes long, and a compressed block if it is shorter.
struct StoredData {
  uint32_t size = 0;  // of the data that was published
  ByteSpan stored;
  bool is_zstd = false;  // the block is Zstandard's, which takes level 3, and not LZ4's

  static StoredData uncompressed(ByteSpan data) {
    return {static_cast<uint32_t>(data.size()), data};
  }
  bool is_compressed() const { return stored.size() < size; }
};

// Each takes about twice as long as the one before. Orders shrink 3.3, 5.1 and 5.5 times.
enum class Compressor : uint8_t { kLz4, kQuickZstd, kThoroughZstd };

// What a thread keeps once it has compressed with Zstandard.
constexpr size_t kMaxZstdContextBytes = 320 * KiB;
size_t zstd_context_bytes();

// Compresses the data if that saves an eighth of it. The result points into `data` or `scratch`.
StoredData compress(ByteSpan data, Bytes& scratch, Compressor compressor = Compressor::kLz4);

// Gives exactly `data.size` bytes, which point into `data` or `scratch`. Any block at all is safe,
// and gives the same bytes on every node. A malformed one, which compress() never makes, gives
// zeros.
ByteSpan decompress(const StoredData& data, Bytes& scratch);

}  // namespace toruscast
