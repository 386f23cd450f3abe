#include "wire/client_frames.h"

#include "wire/frame_set.h"

// With a sanitizer's checks, GCC takes many minutes over a function that has every kind inlined.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#define FLATTEN
#else
#define FLATTEN [[gnu::flatten]]
#endif

namespace toruscast {
namespace {

template <class... Kinds>
void append_frame(Bytes& bytes, const std::variant<Kinds...>& variant) {
  const size_t start = bytes.size();
  Writer out(bytes);
  out(uint32_t{0});
  std::visit([&](const auto& frame) { with_fields(frame, out); }, variant);
  const auto length = static_cast<uint32_t>(bytes.size() - start - kLengthBytes);
  std::memcpy(&bytes[start], &length, kLengthBytes);
}

// Reads the type and that kind's fields. `frame` stays empty if the type is unknown.
template <class... Kinds>
void read_frame(Reader& in, std::optional<std::variant<Kinds...>>& frame) {
  static_assert(have_distinct_types<Kinds...>(), "two kinds of frame have the same kType");
  uint8_t type = 0;
  in(type);
  const auto read_if = [&]<class Kind>(std::in_place_type_t<Kind> kind) {
    if (type == Kind::kType) std::apply(in, std::get<Kind>(frame.emplace(kind)).fields());
    return frame.has_value();
  };
  (void)(read_if(std::in_place_type<Kinds>) || ...);
}

}  // namespace

void append_request(Bytes& out, const Request& request) { append_frame(out, request); }
void append_reply(Bytes& out, const Reply& reply) { append_frame(out, reply); }

std::optional<size_t> peek_length(ByteSpan stream) {
  Reader in(stream);
  uint32_t length = 0;
  in(length);
  return in.ok() ? std::optional<size_t>(length) : std::nullopt;
}

FLATTEN std::optional<Request> decode_request(ByteSpan frame) {
  Reader in(frame);
  std::optional<Request> request;
  read_frame(in, request);
  if (!in.done()) request.reset();
  return request;
}

FLATTEN std::optional<Reply> decode_reply(ByteSpan frame) {
  Reader in(frame);
  std::optional<Reply> reply;
  read_frame(in, reply);
  if (!in.done_but_for_extensions()) reply.reset();
  return reply;
}

bool may_have_publish_id(ByteSpan frame_start) {
  Reader in(frame_start);
  uint8_t type = 0;
  MessageView message;
  in(type, message.topic, message.key, message.publish_id);
  return !in.ok() || !message.publish_id.empty();
}

bool is_publish(ByteSpan frame_start) { return is_frame<request::Publish>(frame_start); }

}  // namespace toruscast
