// The library's decoder is not used, because which malformed blocks it takes, and what it makes of
// them, depends on its version. Nodes must agree on both. See journal/compression.md.
#include "wire/zstd_decoder.h"

#include "wire/zstd_entropy.h"

namespace toruscast {
namespace zstd {
namespace {

// Each code begins where the one before it ends.
template <size_t N>
constexpr std::array<Code, N> codes_from(uint32_t baseline, const std::array<uint8_t, N>& bits) {
  std::array<Code, N> codes{};
  for (size_t i = 0; i < N; baseline += 1U << bits[i++]) codes[i] = {baseline, bits[i]};
  return codes;
}

// The tables of RFC 8878, section 3.1.1.3.2.
constexpr auto kLiteralLengthCodes =
    codes_from<36>(0, {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,  0,  0,  0,  0,  1,  1,
                       1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16});
constexpr auto kMatchLengthCodes = codes_from<53>(
    3, {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,  0,  0,  0,  0,  0,  0, 0,
        0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16});
constexpr auto kOffsetCodes =
    codes_from<32>(1, {0,  1,  2,  3,  4,  5,  6,  7,  8,  9,  10, 11, 12, 13, 14, 15,
                       16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31});

struct Alphabet {
  std::span<const Code> codes;
  unsigned most_log;
  Distribution predefined;
};

constexpr Alphabet kLiteralLengths{
    kLiteralLengthCodes, 9, {6, 36, {4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1,  1,  2,  2,
                                     2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1}}};
constexpr Alphabet kOffsets{
    kOffsetCodes, 8, {5, 29, {1, 1, 1, 1, 1, 1, 2, 2, 2, 1,  1,  1,  1,  1, 1,
                              1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1}}};
constexpr Alphabet kMatchLengths{
    kMatchLengthCodes, 9, {6, 53, {1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1,  1,  1,  1,  1,  1,  1, 1,
                                   1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,  1,  1,  1,  1,  1,  1, 1,
                                   1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1}}};

// Puts the literals at the end of `data`, and returns their number.
std::optional<size_t> read_literals(ByteSpan& in, std::span<uint8_t> data) {
  enum Type : uint8_t { kRaw, kRle, kCompressed, kTreeless };
  const uint64_t header = first_word(in);
  const auto type = static_cast<Type>(header & 3);
  const unsigned format = header >> 2 & 3;
  if (type == kTreeless) return std::nullopt;

  size_t header_bytes, literals, stored;
  if (type == kCompressed) {
    const unsigned bits = format < 2 ? 10 : 6 + 4 * format;
    header_bytes = (4 + 2 * bits) / 8;
    literals = header >> 4 & ((1U << bits) - 1);
    stored = header >> (4 + bits) & ((1U << bits) - 1);
  } else {
    header_bytes = format % 2 == 0 ? 1 : (format + 3) / 2;
    literals = (header & ((1U << 8 * header_bytes) - 1)) >> (header_bytes == 1 ? 3 : 4);
    stored = type == kRaw ? literals : 1;
  }
  if (header_bytes + stored > in.size() || literals > data.size()) return std::nullopt;
  ByteSpan section = in.subspan(header_bytes, stored);
  in = in.subspan(header_bytes + stored);

  const std::span<uint8_t> out = data.last(literals);
  if (type == kRaw) std::ranges::copy(section, out.begin());
  if (type == kRle) std::ranges::fill(out, section[0]);
  if (type != kCompressed) return literals;
  HuffmanTable table;
  const bool is_good = literals > 0 && table.read(section) &&
                       (format == 0 ? table.decode_one_stream(section, out)
                                    : table.decode_four_streams(section, out));
  return is_good ? std::optional(literals) : std::nullopt;
}

bool read_table(ByteSpan& in, unsigned mode, const Alphabet& alphabet, FseTable& table) {
  enum Mode : uint8_t { kPredefined, kRle, kCompressed, kRepeat };
  if (mode == kRle) {
    if (in.empty() || in[0] >= alphabet.codes.size()) return false;
    table.build(alphabet.codes[in[0]]);
    in = in.subspan(1);
    return true;
  }
  if (mode == kRepeat) return false;
  const auto distribution = mode == kPredefined
                                ? alphabet.predefined
                                : read_distribution(in, alphabet.most_log, alphabet.codes.size());
  if (distribution) table.build(*distribution, alphabet.codes);
  return distribution.has_value();
}

// The data is written from the front while the literals are read from the back. What lies between
// the two is the room that the remaining matches must fill.
class Output {
 public:
  Output(std::span<uint8_t> data, size_t literals)
      : begin_(data.data()), next_(begin_), end_(begin_ + data.size()), literal_(end_ - literals) {}

  bool append(size_t literals, size_t offset, size_t match) {
    const size_t room = literal_ - next_;
    const size_t literals_left = end_ - literal_;
    // An offset of zero wraps around, and so fails too.
    if (offset - 1 >= next_ - begin_ + literals) return false;
    if (literals + kStride <= literals_left && match + 2 * kStride <= room && offset >= kStride)
        [[likely]] {
      copy_in_strides<kStride>(next_, literal_, literals);
      copy_in_strides<2 * kStride>(next_ + literals, next_ + literals - offset, match);
    } else {
      if (literals > literals_left || match > room) return false;
      std::memmove(next_, literal_, literals);
      // A match that overlaps itself repeats its first `offset` bytes. Each pass doubles them.
      uint8_t* const to = next_ + literals;
      for (size_t done = 0; done < match; done += offset + done)
        std::memcpy(to + done, to - offset, std::min(offset + done, match - done));
    }
    literal_ += literals;
    next_ += literals + match;
    return true;
  }
  // The last literals then lie just where they belong.
  bool is_full() const { return next_ == literal_; }

 private:
  static constexpr size_t kStride = 16;

  // Copying whole strides is faster than an exact copy. Later ones overwrite the excess.
  template <size_t kStep>
  static void copy_in_strides(uint8_t* to, const uint8_t* from, size_t bytes) {
    size_t done = 0;
    do {
      std::memcpy(to + done, from + done, kStride);
      if (kStep > kStride) std::memcpy(to + done + kStride, from + done + kStride, kStride);
      done += kStep;
    } while (done < bytes);
  }

  uint8_t* const begin_;
  uint8_t* next_;
  const uint8_t* const end_;
  const uint8_t* literal_;
};

// The values 1 to 3 name one of the last three offsets.
class RecentOffsets {
 public:
  size_t resolve(size_t value, bool has_literals) {
    const size_t place = value > 3 ? 4 : value - has_literals;
    if (place == 0) return first_;
    const size_t offset =
        place == 4 ? value - 3 : (place == 1 ? second_ : (place == 2 ? third_ : first_ - 1));
    if (place != 1) third_ = second_;
    second_ = first_;
    return first_ = offset;
  }

 private:
  size_t first_ = 1;
  size_t second_ = 4;
  size_t third_ = 8;
};

bool run_sequences(ByteSpan in, Output out) {
  if (in.empty()) return false;
  if (in[0] == 0) return in.size() == 1 && out.is_full();
  const size_t count_bytes = in[0] < 128 ? 1 : (in[0] < 255 ? 2 : 3);
  if (in.size() <= count_bytes) return false;
  size_t count = in[0];
  if (count_bytes == 2) count = (count - 128) * 256 + in[1];
  if (count_bytes == 3) count = 0x7f00 + in[1] + 256 * in[2];
  const unsigned modes = in[count_bytes];
  in = in.subspan(count_bytes + 1);
  FseTable literal_lengths, offsets, match_lengths;
  if (count == 0 || (modes & 3) != 0 ||
      !read_table(in, modes >> 6, kLiteralLengths, literal_lengths) ||
      !read_table(in, modes >> 4 & 3, kOffsets, offsets) ||
      !read_table(in, modes >> 2 & 3, kMatchLengths, match_lengths)) {
    return false;
  }

  BackwardBits bits(in);
  bits.refill();
  const FseTable::State* literal_length = literal_lengths.first(bits);
  const FseTable::State* offset = offsets.first(bits);
  const FseTable::State* match_length = match_lengths.first(bits);
  RecentOffsets recent;
  // The last length and the three states take at most 16 + 9 + 9 + 8 bits.
  constexpr int kStateBits = 26;
  while (true) {
    bits.refill();
    const size_t offset_value = offset->baseline + bits.take(offset->extra_bits);
    const size_t match = match_length->baseline + bits.take(match_length->extra_bits);
    if (offset->extra_bits + match_length->extra_bits + literal_length->extra_bits >
        BackwardBits::kWindowBits - kStateBits) [[unlikely]] {
      bits.refill();
    }
    const size_t literals = literal_length->baseline + bits.take(literal_length->extra_bits);
    if (--count > 0) {
      literal_length = literal_lengths.next(literal_length, bits);
      match_length = match_lengths.next(match_length, bits);
      offset = offsets.next(offset, bits);
    }
    if (!out.append(literals, recent.resolve(offset_value, literals > 0), match)) return false;
    if (count == 0) return bits.is_used_up() && out.is_full();
  }
}

}  // namespace
}  // namespace zstd

// The decoder's fields must live in registers, as in decode_lz4_block().
[[gnu::flatten]] bool decode_zstd_block(ByteSpan block, std::span<uint8_t> data) {
  const std::optional<size_t> literals = zstd::read_literals(block, data);
  if (literals && zstd::run_sequences(block, zstd::Output(data, *literals))) return true;
  std::ranges::fill(data, uint8_t{0});
  return false;
}

}  // namespace toruscast
