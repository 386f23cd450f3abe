#include "wire/compression.h"

#include <lz4.h>
#include <zstd.h>

#include <array>
#include <memory>

#include "wire/lz4_decoder.h"
#include "wire/zstd_decoder.h"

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

// These two return the block, which is empty if it does not fit.
ByteSpan encode_lz4(ByteSpan data, std::span<uint8_t> room) {
  return room.first(LZ4_compress_default(as_text(data).data(), reinterpret_cast<char*>(room.data()),
                                         static_cast<int>(data.size()),
                                         static_cast<int>(room.size())));
}

ZSTD_CCtx* zstd_context() {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  &ZSTD_freeCCtx);
  return context.get();
}

// The library writes a frame with one block. The headers of both tell nothing that the message does
// not, so they are left out.
ByteSpan encode_zstd(ByteSpan data, std::span<uint8_t> room, bool is_thorough) {
  constexpr size_t kHeadersBytes = 9;
  // Small tables stay in the cache. Text gains from leaving out the matches of under six bytes.
  for (const auto& [parameter, value] : {std::pair{ZSTD_c_compressionLevel, is_thorough ? 5 : 1},
                                         {ZSTD_c_strategy, is_thorough ? ZSTD_greedy : ZSTD_fast},
                                         {ZSTD_c_minMatch, 6},
                                         {ZSTD_c_hashLog, 13},
                                         {ZSTD_c_chainLog, 12},
                                         {ZSTD_c_contentSizeFlag, 0}}) {
    ZSTD_CCtx_setParameter(zstd_context(), parameter, value);
  }
  const size_t bytes =
      ZSTD_compress2(zstd_context(), room.data(), room.size(), data.data(), data.size());
  // After an error the context would refuse new parameters.
  ZSTD_CCtx_reset(zstd_context(), ZSTD_reset_session_only);
  if (ZSTD_isError(bytes) || bytes < kHeadersBytes) return {};
  return room.first(bytes).subspan(kHeadersBytes);
}

bool decode_block(const StoredData& data, std::span<uint8_t> decoded) {
  return (data.is_zstd ? decode_zstd_block : decode_lz4_block)(data.stored, decoded);
}

// It never shrinks the buffer, so that one that is used again is not cleared again.
std::span<uint8_t> room_in(Bytes& scratch, size_t size) {
  if (scratch.size() < size) scratch.resize(size);
  return std::span(scratch).first(size);
}

}  // namespace

size_t zstd_context_bytes() { return ZSTD_sizeof_CCtx(zstd_context()); }

StoredData compress(ByteSpan data, Bytes& scratch, Compressor compressor) {
  const StoredData uncompressed = StoredData::uncompressed(data);
  if (data.size() < kSampleRuns * kSampleRunBytes || looks_random(data)) return uncompressed;

  const std::span<uint8_t> room = room_in(scratch, 2 * data.size());
  const std::span<uint8_t> most = room.first(data.size() / 8 * 7);
  const bool is_zstd = compressor != Compressor::kLz4;
  const StoredData compressed{uncompressed.size,
                              is_zstd
                                  ? encode_zstd(data, most, compressor == Compressor::kThoroughZstd)
                                  : encode_lz4(data, most),
                              is_zstd};
  // Only a block that gives the data back is signed, so no version of the library can alter it.
  const std::span<uint8_t> decoded = room.last(data.size());
  return decode_block(compressed, decoded) && same_bytes(decoded, data) ? compressed : uncompressed;
}

ByteSpan decompress(const StoredData& data, Bytes& scratch) {
  if (!data.is_compressed()) return data.stored;
  const std::span<uint8_t> decoded = room_in(scratch, data.size);
  decode_block(data, decoded);
  return decoded;
}

}  // namespace toruscast
