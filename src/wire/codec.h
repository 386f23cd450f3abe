// Little-endian fields, for every format in the system.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <concepts>
#include <cstring>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"

namespace toruscast {

static_assert(std::endian::native == std::endian::little);

// A number that may only be the last field, and takes no bytes if it is 0.
using TrailingNumber = Number<struct TrailingTag, uint64_t>;
// The same, but it may follow a TrailingNumber, from which its size tells it apart.
using TrailingShort = Number<struct TrailingTag, uint16_t>;

// Appends fields to Bytes, or to anything that has `append(ByteSpan)`. `out(a, b, c)` writes three.
template <class Sink>
class BasicWriter {
 public:
  explicit BasicWriter(Sink& out) : out_(out) {}

  template <class... Fields>
  void operator()(const Fields&... fields) {
    (put(fields), ...);
  }
  void raw(ByteSpan bytes) {
    if constexpr (std::same_as<Sink, Bytes>) {
      out_.insert(out_.end(), bytes.begin(), bytes.end());
    } else {
      out_.append(bytes);
    }
  }

 private:
  template <std::integral T>
  void put(T value) {
    raw({reinterpret_cast<const uint8_t*>(&value), sizeof value});
  }
  template <class Tag, class T>
  void put(Number<Tag, T> number) {
    put(number.value);
  }
  template <class T>
  void put(Number<TrailingTag, T> number) {
    if (number.value != 0) put(number.value);
  }
  template <size_t N>
  void put(const std::array<uint8_t, N>& fixed) {
    raw(fixed);
  }
  template <size_t N>
  void put(const std::array<ByteSpan, N>& list) {
    for (ByteSpan bytes : list) put(bytes);
  }
  // Byte strings follow their length, a u32.
  void put(ByteSpan bytes) {
    put(static_cast<uint32_t>(bytes.size()));
    raw(bytes);
  }
  void put(std::string_view text) { put(as_bytes(text)); }

  Sink& out_;
};

using Writer = BasicWriter<Bytes>;

// A sink for a few fields of bounded size, which allocates nothing.
template <size_t kCapacity>
class FixedBuffer {
 public:
  template <class... Fields>
  explicit FixedBuffer(const Fields&... fields) {
    BasicWriter{*this}(fields...);
  }
  void append(ByteSpan bytes) {
    INVARIANT(bytes.size() <= kCapacity - size_);
    copy_bytes(bytes, bytes_.data() + size_);
    size_ += bytes.size();
  }
  ByteSpan bytes() const { return {bytes_.data(), size_}; }

 private:
  size_t size_ = 0;
  std::array<uint8_t, kCapacity> bytes_;
};

// How many bytes a Writer would append for these fields.
template <class... Fields>
size_t encoded_bytes(const Fields&... fields) {
  struct {
    void append(ByteSpan bytes) { count += bytes.size(); }
    size_t count = 0;
  } counter;
  BasicWriter{counter}(fields...);
  return counter.count;
}

// Reads what a Writer wrote. Past the end it gives zeros and remembers the failure, so a parser
// reads all its fields and then asks once. Spans and views point into the input.
class Reader {
 public:
  explicit Reader(ByteSpan in) : rest_(in) {}

  template <class... Fields>
  void operator()(Fields&... fields) {
    (get(fields), ...);
  }
  ByteSpan raw(size_t size) {
    if (size > rest_.size()) {
      ok_ = false;
      rest_ = {};
      return {};
    }
    const ByteSpan taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }

  ByteSpan rest() const { return rest_; }
  bool ok() const { return ok_; }
  bool done() const { return ok_ && rest_.empty(); }

 private:
  template <std::integral T>
  void get(T& value) {
    std::array<uint8_t, sizeof(T)> bytes;
    get(bytes);
    value = std::bit_cast<T>(bytes);
  }
  void get(bool& flag) {
    uint8_t byte;
    get(byte);
    ok_ = ok_ && byte <= 1;
    flag = byte == 1;
  }
  template <class Tag, class T>
  void get(Number<Tag, T>& number) {
    get(number.value);
  }
  template <class T>
  void get(Number<TrailingTag, T>& number) {
    number = {};
    if (rest_.size() < sizeof(T)) return;
    get(number.value);
    ok_ = ok_ && number.value != 0;
  }
  template <size_t N>
  void get(std::array<uint8_t, N>& fixed) {
    // The size of the copy is a constant, so that it compiles to a move or two.
    if (const ByteSpan bytes = raw(N); bytes.size() == N) {
      std::memcpy(fixed.data(), bytes.data(), N);
    } else {
      fixed = {};
    }
  }
  template <size_t N>
  void get(std::array<ByteSpan, N>& list) {
    for (ByteSpan& bytes : list) get(bytes);
  }
  void get(ByteSpan& bytes) {
    uint32_t size;
    get(size);
    bytes = raw(size);
  }
  void get(std::string_view& text) {
    ByteSpan bytes;
    get(bytes);
    text = as_text(bytes);
  }

  ByteSpan rest_;
  bool ok_ = true;
};

}  // namespace toruscast
