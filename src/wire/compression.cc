#include "wire/compression.h"

#include <lz4.h>

#include <array>

#include "wire/lz4_decoder.h"

namespace toruscast {
namespace {

// looks_random() reads this many runs of bytes. Data shorter than the sample is left as it is.
constexpr size_t kSampleRuns = 16;
constexpr size_t kSampleRunBytes = 16;
// Such a sample of random bytes has 162 different values, give or take 5. Text has at most 97.
constexpr size_t kFewestValuesIfRandom = 128;

bool looks_random(ByteSpan data) {
  std::array<bool, 256> seen{};
  for (size_t run = 0; run < kSampleRuns; ++run) {
    for (const uint8_t byte : data.subspan(run * (data.size() / kSampleRuns), kSampleRunBytes)) {
      seen[byte] = true;
    }
  }
  return static_cast<size_t>(std::ranges::count(seen, true)) >= kFewestValuesIfRandom;
}

// Returns the block's size, or 0 if it does not fit.
size_t encode_block(ByteSpan data, std::span<uint8_t> block) {
  return LZ4_compress_default(as_text(data).data(), reinterpret_cast<char*>(block.data()),
                              static_cast<int>(data.size()), static_cast<int>(block.size()));
}

// It never shrinks the buffer, so that one that is used again is not cleared again.
std::span<uint8_t> room_in(Bytes& scratch, size_t size) {
  if (scratch.size() < size) scratch.resize(size);
  return std::span(scratch).first(size);
}

}  // namespace

StoredData compress(ByteSpan data, Bytes& scratch) {
  const StoredData uncompressed = StoredData::uncompressed(data);
  if (data.size() < kSampleRuns * kSampleRunBytes || looks_random(data)) return uncompressed;

  const std::span<uint8_t> room = room_in(scratch, 2 * data.size());
  const ByteSpan block = room.first(encode_block(data, room.first(data.size() / 8 * 7)));
  // Only a block that gives the data back is signed, so no version of the library can alter it.
  const std::span<uint8_t> decoded = room.last(data.size());
  if (!decode_lz4_block(block, decoded) || !same_bytes(decoded, data)) return uncompressed;
  return {uncompressed.size, block};
}

ByteSpan decompress(const StoredData& data, Bytes& scratch) {
  if (!data.is_compressed()) return data.stored;
  const std::span<uint8_t> decoded = room_in(scratch, data.size);
  decode_lz4_block(data.stored, decoded);
  return decoded;
}

}  // namespace toruscast
