#include "state/value.h"

#include "wire/codec.h"

namespace toruscast::state {

Slot slot_of(std::string_view topic, std::string_view key) {
  Bytes bytes;
  bytes.reserve(2 * sizeof(uint32_t) + topic.size() + key.size());
  Writer{bytes}(topic, key);
  return sha256(bytes);
}

Bytes encode_value(const Value& value) {
  Bytes bytes;
  bytes.reserve(sizeof value.index + sizeof value.seq + encoded_size(value.message));
  Writer{bytes}(value.index, value.seq);
  append_stored(bytes, value.message);
  return bytes;
}

std::optional<Value> decode_value(ByteSpan bytes) {
  Value value;
  Reader in(bytes);
  in(value.index, value.seq);
  value.message = read_stored(in);
  return in.done() && is_within_limits(value.message) ? std::optional(value) : std::nullopt;
}

}  // namespace toruscast::state
