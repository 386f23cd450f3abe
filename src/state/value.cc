#include "state/value.h"

#include "wire/codec.h"

namespace toruscast::state {
namespace {

void fields(auto& io, auto& value) {
  io(value.index, value.seq);
  stored_message_fields(io, value.message);
}

}  // namespace

Slot slot_of(std::string_view topic, std::string_view key) {
  Bytes bytes;
  Writer{bytes}(topic, key);
  return sha256(bytes);
}

Bytes encode_value(const Value& value) {
  Bytes bytes;
  bytes.reserve(sizeof value.index + sizeof value.seq + encoded_size(value.message));
  Writer out(bytes);
  fields(out, value);
  return bytes;
}

std::optional<Value> decode_value(ByteSpan bytes) {
  Value value;
  Reader in(bytes);
  fields(in, value);
  return in.done() && is_within_limits(value.message) ? std::optional(value) : std::nullopt;
}

}  // namespace toruscast::state
