// A kept message with its place in the stream: what is hashed, saved and sent.
#pragma once

#include "wire/entry.h"

namespace toruscast::state {

// Stands for a topic and a key, so that long keys take no memory.
using Slot = Digest;
Slot slot_of(std::string_view topic, std::string_view key);

struct Value {
  Index index;
  Seq seq;
  StoredMessage message;
};

Bytes encode_value(const Value& value);
// The result points into `bytes`.
std::optional<Value> decode_value(ByteSpan bytes);

}  // namespace toruscast::state
