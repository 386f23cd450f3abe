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

// A frame's first byte is its place in this list, counted from 1. Add only at the end.
using Frame =
    std::variant<Copy, Window, RangeAdvert, Prepare, Fetch, Lead, Accept, Promise, Fetched,
                 Accepted, RollCall, RollAnswer, Bid, Noted, RowsWanted, RowsSent, ValueWanted,
                 ValueSent, IdsWanted, IdsSent, BackfillRequest, BackfillReply, Certificate,
                 Progress, Locked, Query, Disowned, Release, Detour, SealMacs, Ping, Pong, Retract,
                 Pull, Pulled, Poll, Recheck, Rechecked, UnknownSources>;

// Calls `function` with all that the frame is encoded from: its first byte, and then its fields.
template <class Function>
void visit_fields(const Frame& frame, Function function) {
  const uint8_t first_byte = frame.index() + 1;
  const auto call = [&](const auto&... fields) { function(first_byte, fields...); };
  // fields() is not const because decoding writes through it. Nothing is written here.
  std::visit([&](auto& kind) { std::apply(call, kind.fields()); }, const_cast<Frame&>(frame));
}

void encode_frame(const Frame& frame, Bytes& out);  // appends
std::optional<Frame> decode_frame(ByteSpan bytes);

// By its first byte alone: the rest may be malformed.
template <class... Kinds>
bool is_frame(ByteSpan bytes) {
  return !bytes.empty() && ((bytes[0] == Frame(Kinds{}).index() + 1) || ...);
}

}  // namespace toruscast
