// What neighbours say to each other. Spans point into the bytes that a frame was decoded from.
#pragma once

#include <optional>
#include <tuple>
#include <variant>

#include "wire/broadcast_frames.h"
#include "wire/consensus_frames.h"
#include "wire/roll_call_frames.h"
#include "wire/state_frames.h"

namespace toruscast {

// A frame of a service that keeps its kinds to itself, as encode_as_frame() gives it. The links
// carry it unread, so a new kind changes nothing that includes this header.
struct ServiceFrame {
  static constexpr FrameRange kRange{kStateRange.last + 1, UINT8_MAX};
  ByteSpan bytes;  // the type and the fields
  auto fields() { return std::tie(bytes); }
};

template <class... Kinds>
std::variant<Kinds..., ServiceFrame> frame_of(std::tuple<Kinds...>);

// Any frame that a link can send. A kind's place in the variant has no meaning on the wire.
using Frame = decltype(frame_of(std::tuple_cat(BroadcastFrames::Tuple(), ConsensusFrames::Tuple(),
                                               RollCallFrames::Tuple(), StateFrames::Tuple())));

template <class Function>
void with_fields(const ServiceFrame& frame, Function&& function) {
  function(Verbatim{frame.bytes});
}

// Calls `function` with all that the frame is encoded from.
template <class Function>
void visit_fields(const Frame& frame, Function function) {
  std::visit([&](const auto& kind) { with_fields(kind, function); }, frame);
}

void encode_frame(const Frame& frame, Bytes& out);  // appends
// A ServiceFrame is told by its first byte alone. decode_as() checks the rest.
std::optional<Frame> decode_frame(ByteSpan bytes);

}  // namespace toruscast
