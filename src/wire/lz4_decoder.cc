#include "wire/lz4_decoder.h"

#include <cstring>

namespace toruscast {
namespace {

// Decodes LZ4's block format. The library's decoder is not used, because which malformed blocks it
// takes, and what it makes of them, depends on its version. Nodes must agree on both.
class BlockDecoder {
 public:
  BlockDecoder(ByteSpan block, std::span<uint8_t> data) : block_(block), data_(data) {}

  // Whether the block is well formed, and has filled the data exactly.
  bool run() {
    while (unread() > 0) {
      const uint8_t token = block_[read_++];
      if (copy_short_sequence(token)) continue;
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

  // Most sequences of text have both lengths in their token, and lie far from both ends. They take
  // three copies of a fixed size. For any other this returns false, and has consumed nothing.
  bool copy_short_sequence(uint8_t token) {
    const size_t literals = token >> 4;
    const size_t match = token & 15;
    if (literals == 15 || match == 15 || unread() < kStride || unwritten() < 3 * kStride)
      return false;
    const size_t offset = block_[read_ + literals] | block_[read_ + literals + 1] << 8;
    if (offset < kStride || offset > written_ + literals) return false;
    uint8_t* const to = data_.data() + written_ + literals;
    std::memcpy(to - literals, block_.data() + read_, kStride);
    std::memcpy(to, to - offset, kStride);
    std::memcpy(to + kStride, to + kStride - offset, 2);  // such a match has at most 18 bytes
    read_ += literals + 2;
    written_ += literals + kShortestMatch + match;
    return true;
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

}  // namespace

// The decoder's fields must live in registers. In memory any byte that it writes might be one of
// them, so each would be loaded again after every copy.
[[gnu::flatten]] bool decode_lz4_block(ByteSpan block, std::span<uint8_t> data) {
  if (BlockDecoder(block, data).run()) return true;
  std::ranges::fill(data, uint8_t{0});
  return false;
}

}  // namespace toruscast
