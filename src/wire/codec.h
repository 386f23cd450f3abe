// Little-endian fields, for every format in the system.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <concepts>
#include <cstring>
#include <string>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"

namespace toruscast {

static_assert(std::endian::native == std::endian::little);

// An optional field, which a format may gain without a new version. Extensions follow all the fixed
// fields, by rising tag, each as its u8 tag and then its value as a byte string. One that has its
// default value is left out. A tag is never given a second meaning within its format.
template <uint8_t kTag, class T>
struct Extension {
  static_assert(kTag > 0);
  // Such a value is the extension's whole byte string, and needs no length of its own.
  static constexpr bool kIsBytes = std::same_as<T, ByteSpan> || std::same_as<T, std::string_view>;

  T value{};

  bool is_set() const {
    if constexpr (std::same_as<T, ByteSpan>) {
      return !value.empty();
    } else {
      return value != T{};
    }
  }
  bool operator==(const Extension&) const = default;
};

// Stands for a field that is written seven bits to a byte, lowest first, as in LEB128. Only the
// shortest spelling is well formed.
struct Varint {
  uint64_t& value;
  bool operator==(const Varint& other) const { return value == other.value; }
};

// Bytes that are written as they are, without a length.
struct Verbatim {
  ByteSpan bytes;
};

// A vector of single bytes is a byte string instead.
template <class T>
concept ListItem = !std::same_as<T, uint8_t>;

// A struct whose `fields()` ties its members, as an item of a list.
template <class T>
concept Tied = requires(T& item) {
  item.fields();
};

template <class... Fields>
size_t encoded_bytes(const Fields&... fields);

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
  template <uint8_t kTag, class T>
  void put(const Extension<kTag, T>& extension) {
    if (!extension.is_set()) return;
    put(kTag);
    if constexpr (!Extension<kTag, T>::kIsBytes) {
      put(static_cast<uint32_t>(encoded_bytes(extension.value)));
    }
    put(extension.value);
  }
  void put(Varint number) {
    uint64_t rest = number.value;
    for (; rest >= 0x80; rest >>= 7) put(static_cast<uint8_t>(rest | 0x80));
    put(static_cast<uint8_t>(rest));
  }
  void put(Verbatim verbatim) { raw(verbatim.bytes); }
  template <class First, class Second>
  void put(const std::pair<First, Second>& pair) {
    (*this)(pair.first, pair.second);
  }
  template <Tied T>
  void put(const T& item) {
    std::apply(*this, const_cast<T&>(item).fields());  // nothing is written through it
  }
  // A list follows its count, a u32.
  template <ListItem T>
  void put(const std::vector<T>& items) {
    put(static_cast<uint32_t>(items.size()));
    for (const T& item : items) put(item);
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
  void operator()(Fields&&... fields) {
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
  // Whether all of the input has been read, and understood.
  bool done() const { return ok_ && rest_.empty() && !has_skipped_; }
  // The same for a format in which extensions that the reader does not know are passed over.
  bool done_but_for_extensions() {
    while (ok_ && !rest_.empty()) skip_extension();
    return ok_;
  }

 private:
  template <std::integral T>
  void get(T& value) {
    std::array<uint8_t, sizeof(T)> bytes;
    get(bytes);
    value = std::bit_cast<T>(bytes);
  }
  void get(Varint number) {
    number.value = 0;
    uint8_t byte = 0x80;
    for (unsigned shift = 0; byte >= 0x80 && ok_; shift += 7) {
      get(byte);
      ok_ = ok_ && (byte != 0 || shift == 0) && (shift < 63 || byte == 1);
      number.value |= uint64_t{byte & 0x7fU} << shift;
    }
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
  template <uint8_t kTag, class T>
  void get(Extension<kTag, T>& extension) {
    extension = {};
    while (!rest_.empty() && rest_[0] < kTag) skip_extension();
    if (rest_.empty() || rest_[0] != kTag) return;
    Reader in(take_extension());
    if constexpr (std::same_as<T, ByteSpan>) {
      extension.value = in.raw(in.rest().size());
    } else if constexpr (std::same_as<T, std::string_view>) {
      extension.value = as_text(in.raw(in.rest().size()));
    } else {
      in(extension.value);
    }
    // A default that is spelt out is malformed, so that each value has one encoding.
    ok_ = ok_ && in.done() && extension.is_set();
  }
  template <class First, class Second>
  void get(std::pair<First, Second>& pair) {
    (*this)(pair.first, pair.second);
  }
  template <Tied T>
  void get(T& item) {
    std::apply(*this, item.fields());
  }
  // The count is only a claim, so items are allocated as their bytes turn up.
  template <ListItem T>
  void get(std::vector<T>& items) {
    uint32_t count;
    get(count);
    items.clear();
    while (items.size() < count && ok_) get(items.emplace_back());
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
  void get(Bytes& bytes) {
    ByteSpan span;
    get(span);
    bytes.assign(span.begin(), span.end());
  }
  void get(std::string_view& text) {
    ByteSpan bytes;
    get(bytes);
    text = as_text(bytes);
  }
  void get(std::string& text) {
    std::string_view view;
    get(view);
    text = view;
  }

  ByteSpan take_extension() {
    uint8_t tag;
    ByteSpan value;
    (*this)(tag, value);
    ok_ = ok_ && tag > last_tag_;
    last_tag_ = tag;
    return value;
  }
  void skip_extension() {
    take_extension();
    has_skipped_ = true;
  }

  ByteSpan rest_;
  bool ok_ = true;
  bool has_skipped_ = false;
  uint8_t last_tag_ = 0;
};

}  // namespace toruscast
