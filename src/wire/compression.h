// A message's data as it is signed, sent and logged. See docs/reference/wire-format.md.
#pragma once

#include "base/bytes.h"

namespace toruscast {

// `stored` is the data itself if it is `size` bytes long, and an LZ4 block if it is shorter.
struct StoredData {
  uint32_t size = 0;  // of the data that was published
  ByteSpan stored;

  static StoredData uncompressed(ByteSpan data) {
    return {static_cast<uint32_t>(data.size()), data};
  }
  bool is_compressed() const { return stored.size() < size; }
};

// Compresses the data if that saves an eighth of it. The result points into `data` or `scratch`.
StoredData compress(ByteSpan data, Bytes& scratch);

// Gives exactly `data.size` bytes, which point into `data` or `scratch`. Any block at all is safe,
// and gives the same bytes on every node. A malformed one, which compress() never makes, gives
// zeros.
ByteSpan decompress(const StoredData& data, Bytes& scratch);

}  // namespace toruscast
