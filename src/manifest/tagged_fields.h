// Records whose fields have explicit tags, so that a later release can add some.
//
// A record is a byte string that holds its fields by rising tag, each as a u8 tag and its value. A
// field that is zero or empty is left out. A type becomes a record through an overload of
// `tagged_fields(io, record)`, which calls `io(tag, field)` for each field.
#pragma once

#include <optional>

#include "torus/shape.h"
#include "wire/codec.h"

namespace toruscast {

class TaggedWriter;

template <class T>
concept TaggedRecord = requires(TaggedWriter& io, T& record) {
  tagged_fields(io, record);
};

class TaggedWriter {
 public:
  template <TaggedRecord T>
  static Bytes encode(const T& record) {
    TaggedWriter writer;
    tagged_fields(writer, const_cast<T&>(record));  // nothing is written through it
    return std::move(writer.bytes_);
  }

  // A nested record is always written, so that no default in its struct is part of the format.
  template <class T>
  void operator()(uint8_t tag, const T& field) {
    if (!TaggedRecord<T> && field == T{}) return;
    put(tag);
    put(field);
  }

 private:
  template <class T>
  void put(const T& value) {
    if constexpr (TaggedRecord<T>) {
      put(ByteSpan(encode(value)));
    } else if constexpr (std::is_enum_v<T>) {
      put(static_cast<std::underlying_type_t<T>>(value));
    } else {
      Writer{bytes_}(value);
    }
  }
  template <class T>
  void put(const std::optional<T>& value) {
    put(*value);
  }
  template <class T>
  void put(const std::vector<T>& items) {
    put(static_cast<uint32_t>(items.size()));
    for (const T& item : items) put(item);
  }
  void put(const Shape& shape) { put(shape.to_string()); }

  Bytes bytes_;
};

class TaggedReader {
 public:
  // Fails on an unknown tag, and on all but the one encoding that TaggedWriter gives.
  template <TaggedRecord T>
  static std::optional<T> decode(ByteSpan bytes) {
    T record;
    if (!read(bytes, record) || !same_bytes(TaggedWriter::encode(record), bytes)) return {};
    return record;
  }

  template <class T>
  void operator()(uint8_t tag, T& field) {
    field = T{};
    if (in_.rest().empty() || in_.rest().front() != tag) return;
    in_.raw(1);
    get(field);
  }

 private:
  explicit TaggedReader(ByteSpan bytes) : in_(bytes) {}

  template <class T>
  static bool read(ByteSpan bytes, T& record) {
    TaggedReader reader(bytes);
    tagged_fields(reader, record);
    return reader.ok_ && reader.in_.done();
  }
  template <class T>
  void get(T& value) {
    if constexpr (TaggedRecord<T>) {
      ByteSpan bytes;
      in_(bytes);
      ok_ = ok_ && read(bytes, value);
    } else if constexpr (std::is_enum_v<T>) {
      std::underlying_type_t<T> number;
      in_(number);
      value = static_cast<T>(number);
    } else {
      in_(value);
    }
  }
  template <class T>
  void get(std::optional<T>& value) {
    get(value.emplace());
  }
  // The count is only a claim, so items are allocated as their bytes turn up.
  template <class T>
  void get(std::vector<T>& items) {
    uint32_t count;
    in_(count);
    while (items.size() < count && ok_ && in_.ok()) get(items.emplace_back());
  }
  void get(Shape& shape) {
    std::string_view text;
    in_(text);
    const Result<Shape> parsed = Shape::parse(text);
    ok_ = ok_ && parsed;
    shape = parsed.value_or(Shape());
  }

  Reader in_;
  bool ok_ = true;
};

}  // namespace toruscast
