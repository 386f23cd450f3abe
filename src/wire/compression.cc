#include "wire/compression.h"

#include <lz4.h>

#include <array>
#include <cstring>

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

// Decodes LZ4's block format. The library's decoder is not used, because which malformed blocks it
// takes, and what it makes of them, depends on its version. Nodes must agree on both.
class BlockDecoder {
 public:
  BlockDecoder(ByteSpan block, std::span<uint8_t> data) : block_(block), data_(data) {}

  // Whether the block is well formed, and has filled the data exactly.
  bool run() {
    while (unread() > 0) {
      const uint8_t token = block_[read_++];
      if (!copy_literals(read_length(token >> 4))) return false;
      if (unread() < 2) return unread() == 0 && unwritten() == 0;
      const size_t offset = block_[read_] | block_[read_ + 1] << 8;
      read_ += 2;
      if (!copy_match(offset, kShortestMatch + read_length(token & 15))) return false;
    }
    return false;
  }

 private:
  static constexpr size_t kShortestMatch = 4;
  // Where there is room, a short copy moves this much, which is faster than an exact one. What it
  // writes in excess is overwritten by later copies.
  static constexpr size_t kStride = 16;

  size_t unread() const { return block_.size() - read_; }
  size_t unwritten() const { return data_.size() - written_; }

  // A length that is cut short leaves nothing unread, so the block then fails.
  size_t read_length(size_t nibble) {
    size_t length = nibble;
    for (bool more = nibble == 15; more && unread() > 0; ++read_) {
      length += block_[read_];
      more = block_[read_] == 255;
    }
    return length;
  }

  bool copy_literals(size_t length) {
    const size_t room = std::min(unread(), unwritten());
    if (length > room) return false;
    if (length <= kStride && room >= kStride) {
      std::memcpy(data_.data() + written_, block_.data() + read_, kStride);
    } else {
      std::memcpy(data_.data() + written_, block_.data() + read_, length);
    }
    read_ += length;
    written_ += length;
    return true;
  }

  bool copy_match(size_t offset, size_t length) {
    // planted: a-match-may-have-offset-zero
    if (offset == 0 || offset > written_ || length > unwritten()) return false;
    uint8_t* const to = data_.data() + written_;
    const uint8_t* const from = to - offset;
    if (offset >= kStride && length + kStride <= unwritten()) {
      for (size_t done = 0; done < length; done += kStride) {
        std::memcpy(to + done, from + done, kStride);
      }
    } else {
      // A match that overlaps itself repeats its first `offset` bytes. Each pass doubles them.
      for (size_t done = 0; done < length; done += offset + done) {
        std::memcpy(to + done, from, std::min(offset + done, length - done));
      }
    }
    written_ += length;
    return true;
  }

  ByteSpan block_;
  std::span<uint8_t> data_;
  size_t read_ = 0;
  size_t written_ = 0;
};

// The decoder's fields must live in registers. In memory any byte that it writes might be one of
// them, so each would be loaded again after every copy.
[[gnu::flatten]] bool decode_block(ByteSpan block, std::span<uint8_t> data) {
  return BlockDecoder(block, data).run();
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
  if (!decode_block(block, decoded) || !same_bytes(decoded, data)) return uncompressed;
  return {uncompressed.size, block};
}

ByteSpan decompress(const StoredData& data, Bytes& scratch) {
  if (!data.is_compressed()) return data.stored;
  const std::span<uint8_t> decoded = room_in(scratch, data.size);
  if (!decode_block(data.stored, decoded)) std::ranges::fill(decoded, uint8_t{0});
  return decoded;
}

}  // namespace toruscast
