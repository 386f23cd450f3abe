// The frames with which a node fetches the state that it lacks.
#pragma once

#include "wire/frame_set.h"
#include "wire/hash.h"

namespace toruscast {

// The current state, between any two neighbours. A slot is the hash of a topic and a key.

// Send me a page of your table, from the first slot past this one.
struct RowsWanted {
  static constexpr uint8_t kType = 80;
  Source source;
  Digest after{};
  auto fields() { return std::tie(source, after); }
};

struct RowsSent {
  static constexpr uint8_t kType = 81;
  Source source;
  ByteSpan rows;
  // If some are not yet in my table: a bit for my port to the neighbour whose table has them.
  uint8_t heard_on = 0;
  // A row up to this seq that the page lacks has been deleted. It is 0 if my table is not whole.
  Seq complete_until{};
  auto fields() { return std::tie(source, rows, heard_on, complete_until); }
};

struct ValueWanted {
  static constexpr uint8_t kType = 82;
  Source source;
  Digest slot{};
  auto fields() { return std::tie(source, slot); }
};

struct ValueSent {
  static constexpr uint8_t kType = 83;
  Source source;
  ByteSpan value;  // empty if I lack it
  auto fields() { return std::tie(source, value); }
};

using StateFrames = FrameSet<kStateRange, RowsWanted, RowsSent, ValueWanted, ValueSent>;

}  // namespace toruscast
