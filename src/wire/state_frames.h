// The frames with which a node fetches the state that it lacks.
#pragma once

#include <tuple>

#include "wire/codec.h"
#include "wire/hash.h"

namespace toruscast {

// The current state, between any two neighbours. A slot is the hash of a topic and a key.

// Send me a page of your table, from the first slot past this one.
struct RowsWanted {
  Source source;
  Digest after{};
  auto fields() { return std::tie(source, after); }
};

struct RowsSent {
  Source source;
  ByteSpan rows;
  // If some are not yet in my table: a bit for my port to the neighbour whose table has them.
  uint8_t heard_on = 0;
  auto fields() { return std::tie(source, rows, heard_on); }
};

struct ValueWanted {
  Source source;
  Digest slot{};
  auto fields() { return std::tie(source, slot); }
};

struct ValueSent {
  Source source;
  ByteSpan value;  // empty if I lack it
  auto fields() { return std::tie(source, value); }
};

}  // namespace toruscast
