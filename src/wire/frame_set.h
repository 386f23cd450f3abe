// How frames are numbered, encoded and dispatched. See docs/reference/wire-format.md.
//
// A kind of frame is a struct with a constant `kType`, which is its first byte, and a function
// `fields()`, which ties the fields that follow that byte. A number is never used again.
#pragma once

#include <optional>
#include <tuple>
#include <variant>

#include "wire/codec.h"

namespace toruscast {

struct FrameRange {
  uint8_t first;
  uint8_t last;
  constexpr bool contains(uint8_t type) const { return first <= type && type <= last; }
};

// Each feature numbers its frames within its own range. The types from 160 to 191 are unassigned.
constexpr FrameRange kBroadcastRange{1, 31};
constexpr FrameRange kConsensusRange{32, 63};
constexpr FrameRange kRollCallRange{64, 79};
constexpr FrameRange kStateRange{80, 95};
constexpr FrameRange kQuorumRange{96, 111};
constexpr FrameRange kResultsRange{112, 127};
constexpr FrameRange kBlobsRange{128, 143};
constexpr FrameRange kManifestRange{144, 159};
// A node drops a frame in this range that it does not know, and does not count it against the link.
// A feature that neighbours can do without takes its range out of this one, and needs no new
// protocol version.
constexpr FrameRange kIgnorableRange{192, 255};

template <class... Kinds>
constexpr bool have_distinct_types() {
  std::array<uint8_t, sizeof...(Kinds)> types{Kinds::kType...};
  std::ranges::sort(types);
  return std::ranges::adjacent_find(types) == types.end();
}

// By its first byte alone: the rest may be malformed.
template <class... Kinds>
bool is_frame(ByteSpan bytes) {
  return !bytes.empty() && ((bytes[0] == Kinds::kType) || ...);
}

// Calls `function` with all that the frame is encoded from: its type, and then its fields.
template <class Kind, class Function>
void with_fields(const Kind& frame, Function&& function) {
  // fields() is not const because decoding writes through it. Nothing is written here.
  std::apply([&](const auto&... fields) { function(Kind::kType, fields...); },
             const_cast<Kind&>(frame).fields());
}

template <class Kind>
Bytes encode_as_frame(const Kind& frame) {
  Bytes bytes;
  with_fields(frame, [&](const auto&... fields) {
    bytes.reserve(encoded_bytes(fields...));
    Writer{bytes}(fields...);
  });
  return bytes;
}

// Any bytes at all are safe. Spans point into them.
template <class Kind>
[[gnu::flatten]] std::optional<Kind> decode_as(ByteSpan bytes) {
  std::optional<Kind> frame;
  if (!is_frame<Kind>(bytes)) return frame;
  Reader in(bytes.subspan(1));
  std::apply(in, frame.emplace().fields());
  if (!in.done_but_for_extensions()) frame.reset();
  return frame;
}

// The frames of one feature.
template <FrameRange kItsRange, class... Kinds>
struct FrameSet {
  static_assert(have_distinct_types<Kinds...>(), "two kinds of frame have the same kType");
  static_assert((kItsRange.contains(Kinds::kType) && ...),
                "a kType is outside its feature's range");

  static constexpr FrameRange kRange = kItsRange;
  using Tuple = std::tuple<Kinds...>;

  // Decodes the frame and returns `handler(frame)`, which must compile for every kind. False means
  // that the frame counts against its link: it is malformed, unknown, or refused by the handler.
  template <class Handler>
  static bool dispatch(ByteSpan bytes, Handler handler) {
    if (bytes.empty()) return false;
    const uint8_t type = bytes[0];
    bool is_sound = kIgnorableRange.contains(type);
    (void)((type == Kinds::kType && (is_sound = handle<Kinds>(bytes, handler), true)) || ...);
    return is_sound;
  }

 private:
  template <class Kind, class Handler>
  static bool handle(ByteSpan bytes, Handler& handler) {
    const std::optional<Kind> frame = decode_as<Kind>(bytes);
    return frame && handler(*frame);
  }
};

}  // namespace toruscast
