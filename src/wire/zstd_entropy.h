// Zstandard's two entropy codes, for zstd_decoder.cc alone. The names are those of RFC 8878,
// section 4.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <optional>

#include "base/bytes.h"

namespace toruscast::zstd {

// Up to eight bytes as a little-endian number. Those that are missing count as zeros.
inline uint64_t first_word(ByteSpan bytes) {
  uint64_t word = 0;
  if (bytes.size() >= sizeof word) {
    std::memcpy(&word, bytes.data(), sizeof word);
  } else {
    for (size_t i = 0; i < bytes.size(); ++i) word |= uint64_t{bytes[i]} << 8 * i;
  }
  return word;
}

// A bitstream is read from its end, where a set bit marks the first of its bits. Reading past its
// beginning gives zeros, so a caller reads all that it needs and then asks is_used_up() once.
class BackwardBits {
 public:
  // After refill(), so many bits may be taken.
  static constexpr int kWindowBits = 57;

  explicit BackwardBits(ByteSpan bytes) : bytes_(bytes.data()), first_word_(first_word(bytes)) {
    if (!bytes.empty() && bytes.back() != 0)
      left_ = static_cast<int64_t>(8 * (bytes.size() - 1) + std::bit_width(bytes.back()) - 1);
  }

  void refill() {
    if (left_ >= kWindowBits) [[likely]] {
      const auto lowest = static_cast<size_t>(left_ - kWindowBits);
      std::memcpy(&window_, bytes_ + lowest / 8, sizeof window_);
      window_ <<= 7 - lowest % 8;
    } else {
      window_ = left_ > 0 ? first_word_ << (64 - left_) : 0;
    }
  }
  // The next bits, with the first as the highest.
  uint64_t window() const { return window_; }
  void skip(unsigned bits) {
    window_ <<= bits;
    left_ -= bits;
  }
  size_t take(unsigned bits) {
    const size_t value = window_ >> 1 >> (63 - bits);
    skip(bits);
    return value;
  }
  bool is_overrun() const { return left_ < 0; }
  bool is_used_up() const { return left_ == 0; }

 private:
  const uint8_t* bytes_;
  uint64_t first_word_;
  int64_t left_ = -1;
  uint64_t window_ = 0;
};

// How many of the 2^accuracy_log states each symbol has. A count of -1 stands for "less than one",
// and takes one state. The counts always add up to all the states.
struct Distribution {
  static constexpr size_t kMaxSymbols = 53;

  unsigned accuracy_log = 0;
  size_t symbols = 0;
  std::array<int16_t, kMaxSymbols> counts{};
};

// Reads an FSE table description from the front of `in`.
inline std::optional<Distribution> read_distribution(ByteSpan& in, unsigned most_log,
                                                     size_t most_symbols) {
  size_t used_bits = 0;
  const auto peek = [&](unsigned bits) {
    const uint64_t word = first_word(in.subspan(std::min(used_bits / 8, in.size())));
    return static_cast<int>(word >> used_bits % 8 & ((1U << bits) - 1));
  };
  Distribution result{.accuracy_log = 5U + peek(4)};
  used_bits = 4;
  if (result.accuracy_log > most_log) return std::nullopt;
  for (int left = 1 << result.accuracy_log; left > 0;) {
    if (result.symbols >= most_symbols) return std::nullopt;
    // The value lies between 0 and left + 1, and the smallest ones take one bit less.
    const unsigned bits = std::bit_width(static_cast<unsigned>(left + 1));
    const int half = 1 << (bits - 1);
    const int short_values = 2 * half - 2 - left;
    int value = peek(bits);
    const bool is_short = (value & (half - 1)) < short_values;
    value = is_short ? value & (half - 1) : value - (value >= half ? short_values : 0);
    used_bits += bits - is_short;
    result.counts[result.symbols++] = static_cast<int16_t>(value - 1);
    left -= std::abs(value - 1);
    for (int zeros = value == 1 ? 3 : 0; zeros == 3; used_bits += 2) {
      zeros = peek(2);
      result.symbols += zeros;
    }
  }
  if (used_bits > 8 * in.size()) return std::nullopt;
  in = in.subspan((used_bits + 7) / 8);
  return result;
}

// What a symbol stands for: `baseline` plus a number of so many further bits.
struct Code {
  uint32_t baseline;
  uint8_t extra_bits;
};

// Whatever bits are read, they lead from any state of the table to another of its states.
class FseTable {
 public:
  static constexpr unsigned kMaxLog = 9;

  struct State {
    uint32_t baseline;
    uint8_t extra_bits;
    uint8_t next_bits;
    uint16_t next_base;
  };

  void build(const Distribution& distribution, std::span<const Code> codes) {
    log_ = distribution.accuracy_log;
    const size_t size = size_t{1} << log_;
    std::array<uint8_t, 1 << kMaxLog> symbol_of;
    std::array<uint16_t, Distribution::kMaxSymbols> next_number;
    size_t end = size;
    for (size_t symbol = 0; symbol < distribution.symbols; ++symbol) {
      next_number[symbol] = static_cast<uint16_t>(std::abs(distribution.counts[symbol]));
      if (distribution.counts[symbol] < 0) symbol_of[--end] = static_cast<uint8_t>(symbol);
    }
    // The step is odd, so it meets every state once.
    const size_t step = size / 2 + size / 8 + 3;
    for (size_t symbol = 0, place = 0; symbol < distribution.symbols; ++symbol) {
      for (int left = distribution.counts[symbol]; left > 0; --left) {
        symbol_of[place] = static_cast<uint8_t>(symbol);
        do place = (place + step) & (size - 1);
        while (place >= end);
      }
    }
    for (size_t place = 0; place < size; ++place) {
      const Code code = codes[symbol_of[place]];
      const unsigned number = next_number[symbol_of[place]]++;
      const unsigned bits = log_ + 1 - std::bit_width(number | 1);
      states_[place] = {code.baseline, code.extra_bits, static_cast<uint8_t>(bits),
                        static_cast<uint16_t>((number << bits) - size)};
    }
  }
  // For a stream that has only one symbol.
  void build(Code code) {
    log_ = 0;
    states_[0] = {code.baseline, code.extra_bits, 0, 0};
  }

  const State* first(BackwardBits& in) const { return &states_[in.take(log_)]; }
  const State* next(const State* state, BackwardBits& in) const {
    return &states_[state->next_base + in.take(state->next_bits)];
  }

 private:
  unsigned log_ = 0;
  std::array<State, 1 << kMaxLog> states_;
};

class HuffmanTable {
 public:
  // Reads a Huffman tree description from the front of `in`.
  bool read(ByteSpan& in) {
    if (in.empty()) return false;
    const size_t header = in[0];
    const size_t bytes = header < 128 ? header : (header - 126) / 2;
    if (bytes >= in.size()) return false;
    const ByteSpan description = in.subspan(1, bytes);
    in = in.subspan(1 + bytes);
    if (header < 128) return read_coded_weights(description) && build();
    for (symbols_ = 0; symbols_ < header - 127; ++symbols_)
      weights_[symbols_] = description[symbols_ / 2] >> (symbols_ % 2 ? 0 : 4) & 15;
    return build();
  }

  bool decode_one_stream(ByteSpan in, std::span<uint8_t> out) const {
    return finish(BackwardBits(in), out);
  }

  // The streams take turns, so that the processor works on four symbols at once.
  bool decode_four_streams(ByteSpan in, std::span<uint8_t> out) const {
    constexpr size_t kJumpTableBytes = 6;
    const size_t part = (out.size() + 3) / 4;
    const uint64_t jumps = first_word(in);
    const size_t second = kJumpTableBytes + (jumps & 0xffff);
    const size_t third = second + (jumps >> 16 & 0xffff);
    const size_t fourth = third + (jumps >> 32 & 0xffff);
    if (fourth > in.size() || out.size() < 6) return false;
    BackwardBits a(in.subspan(kJumpTableBytes, second - kJumpTableBytes));
    BackwardBits b(in.subspan(second, third - second));
    BackwardBits c(in.subspan(third, fourth - third));
    BackwardBits d(in.subspan(fourth));
    const unsigned shift = 64 - log_;
    size_t done = 0;
    const auto decode_some = [&](BackwardBits& bits, size_t first) {
      bits.refill();
#pragma GCC unroll 5
      for (size_t i = 0; i < kSymbolsPerRefill; ++i) out[first + done + i] = decode(bits, shift);
    };
    for (; 3 * part + done + kSymbolsPerRefill <= out.size(); done += kSymbolsPerRefill) {
      decode_some(a, 0);
      decode_some(b, part);
      decode_some(c, 2 * part);
      decode_some(d, 3 * part);
    }
    return finish(a, out.subspan(done, part - done)) &&
           finish(b, out.subspan(part + done, part - done)) &&
           finish(c, out.subspan(2 * part + done, part - done)) &&
           finish(d, out.subspan(3 * part + done));
  }

 private:
  static constexpr unsigned kMaxLog = 11;
  static constexpr size_t kSymbolsPerRefill = BackwardBits::kWindowBits / kMaxLog;
  // The weight of the last symbol is never written.
  static constexpr size_t kMaxWrittenWeights = 255;

  struct Cell {
    uint8_t bits;
    uint8_t symbol;
  };

  // Two states take turns until the bits run out.
  bool read_coded_weights(ByteSpan in) {
    constexpr unsigned kMostLog = 6;
    static constexpr std::array<Code, kMaxLog + 1> kWeights = {{{0, 0},
                                                                {1, 0},
                                                                {2, 0},
                                                                {3, 0},
                                                                {4, 0},
                                                                {5, 0},
                                                                {6, 0},
                                                                {7, 0},
                                                                {8, 0},
                                                                {9, 0},
                                                                {10, 0},
                                                                {11, 0}}};
    const auto distribution = read_distribution(in, kMostLog, kWeights.size());
    if (!distribution) return false;
    FseTable table;
    table.build(*distribution, kWeights);
    BackwardBits bits(in);
    bits.refill();
    const FseTable::State* state = table.first(bits);
    const FseTable::State* other = table.first(bits);
    if (bits.is_overrun()) return false;
    for (symbols_ = 0; !bits.is_overrun(); std::swap(state, other)) {
      if (symbols_ + 2 > kMaxWrittenWeights) return false;
      weights_[symbols_++] = static_cast<uint8_t>(state->baseline);
      bits.refill();
      state = table.next(state, bits);
    }
    weights_[symbols_++] = static_cast<uint8_t>(state->baseline);
    return true;
  }

  // A symbol of weight w takes 2^(w - 1) cells, and the last one takes those that are left.
  bool build() {
    std::array<unsigned, 16> cells_of_weight{};
    unsigned cells = 0;
    for (size_t symbol = 0; symbol < symbols_; ++symbol) {
      cells_of_weight[weights_[symbol]] += 1U << weights_[symbol] >> 1;
      cells += 1U << weights_[symbol] >> 1;
    }
    log_ = std::bit_width(cells);
    const unsigned rest = (1U << log_) - cells;
    if (cells == 0 || log_ > kMaxLog || !std::has_single_bit(rest)) return false;
    weights_[symbols_] = static_cast<uint8_t>(std::bit_width(rest));
    cells_of_weight[weights_[symbols_++]] += rest;
    if (cells_of_weight[1] == 0) return false;

    std::array<unsigned, kMaxLog + 2> next_cell{};
    for (unsigned weight = 1; weight <= kMaxLog; ++weight)
      next_cell[weight + 1] = next_cell[weight] + cells_of_weight[weight];
    for (size_t symbol = 0; symbol < symbols_; ++symbol) {
      const unsigned weight = weights_[symbol];
      if (weight == 0) continue;
      const Cell cell{static_cast<uint8_t>(log_ + 1 - weight), static_cast<uint8_t>(symbol)};
      std::fill_n(&cells_[next_cell[weight]], 1U << weight >> 1, cell);
      next_cell[weight] += 1U << weight >> 1;
    }
    return true;
  }

  uint8_t decode(BackwardBits& in, unsigned shift) const {
    const Cell cell = cells_[in.window() >> shift];
    in.skip(cell.bits);
    return cell.symbol;
  }

  bool finish(BackwardBits in, std::span<uint8_t> out) const {
    for (uint8_t& symbol : out) {
      in.refill();
      symbol = decode(in, 64 - log_);
    }
    return in.is_used_up();
  }

  unsigned log_ = 0;
  size_t symbols_ = 0;
  std::array<uint8_t, kMaxWrittenWeights + 1> weights_;
  std::array<Cell, 1 << kMaxLog> cells_;
};

}  // namespace toruscast::zstd
