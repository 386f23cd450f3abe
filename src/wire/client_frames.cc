#include "wire/client_frames.h"

#include "wire/codec.h"

namespace toruscast {
namespace {

// One list of fields serves both directions: `io` is a Writer or a Reader.
template <class T, class Frame>
concept Is = std::same_as<std::remove_const_t<T>, Frame>;

void fields(auto& io, Is<std::string_view> auto& text) { io(text); }
void fields(Writer& out, const std::string& text) { out(std::string_view(text)); }
void fields(Reader& in, std::string& text) {
  std::string_view view;
  in(view);
  text = view;
}
void fields(auto& io, Is<std::pair<Source, Seq>> auto& place) { io(place.first, place.second); }
void fields(auto& io, Is<std::pair<Seq, Digest>> auto& key) { io(key.first, key.second); }

template <class T>
void list(Writer& out, const std::vector<T>& items) {
  out(static_cast<uint32_t>(items.size()));
  for (const T& item : items) fields(out, item);
}

// The count is only a claim, so items are allocated as their bytes turn up.
template <class T>
void list(Reader& in, std::vector<T>& items) {
  uint32_t count = 0;
  in(count);
  while (items.size() < count && in.ok()) fields(in, items.emplace_back());
}

void message_fields(auto& io, auto& message) {
  io(message.topic, message.key, message.publish_id, message.expires_unix_ms, message.data);
}

void fields(auto& io, Is<request::Publish> auto& frame) { message_fields(io, frame.message); }
void fields(auto& io, Is<request::Subscribe> auto& frame) {
  io(frame.from_start, frame.with_data);
  list(io, frame.after);
  list(io, frame.topics);
}
void fields(auto& io, Is<request::Follow> auto& frame) { fields(io, frame.subscription); }
void fields(auto&, Is<request::Status> auto&) {}
void fields(auto&, Is<request::SkipGaps> auto&) {}
void fields(auto&, Is<request::ForgetIds> auto&) {}
void fields(auto&, Is<request::ForceRecovery> auto&) {}
void fields(auto& io, Is<request::ForceRecoveryOf> auto& frame) { io(frame.source); }
void fields(auto& io, Is<request::LimitWait> auto& frame) { io(frame.milliseconds); }
void fields(auto& io, Is<request::CallRoll> auto& frame) { io(frame.seq); }
void fields(auto& io, Is<request::Get> auto& frame) {
  io(frame.topic, frame.key, frame.names_source, frame.source);
}
void fields(auto& io, Is<request::ListKeys> auto& frame) {
  io(frame.topic, frame.source, frame.after);
}
void fields(auto& io, Is<request::GetSlot> auto& frame) {
  io(frame.topic, frame.source, frame.slot);
}
void fields(auto& io, Is<request::FindEntry> auto& frame) {
  io(frame.source, frame.index, frame.seq);
}

void fields(auto& io, Is<reply::Acknowledged> auto& frame) { io(frame.source, frame.seq); }
void fields(auto& io, Is<reply::Refused> auto& frame) { io(frame.reason); }
void fields(auto& io, Is<reply::Unknown> auto& frame) { io(frame.reason); }
void fields(auto&, Is<reply::Done> auto&) {}
void fields(auto& io, Is<reply::Delivery> auto& frame) {
  io(frame.source, frame.seq, frame.gap, frame.durable_unix_ns);
  message_fields(io, frame.message);
}
void fields(auto& io, Is<reply::Status> auto& frame) { io(frame.json); }
void fields(auto& io, Is<reply::Goodbye> auto& frame) { io(frame.reason); }
void fields(auto& io, Is<reply::Roll> auto& frame) { io(frame.answers); }
void fields(auto& io, Is<reply::Keys> auto& frame) { list(io, frame.keys); }
void fields(auto& io, Is<reply::Following> auto& frame) { list(io, frame.after); }
void fields(auto& io, Is<reply::Gap> auto& frame) { io(frame.source, frame.first, frame.last); }
void fields(auto& io, Is<reply::FoundEntry> auto& frame) {
  io(frame.index, frame.first_seq, frame.digest, frame.previous);
  list(io, frame.state_topics);
}

template <class Variant>
void append_frame(Bytes& bytes, const Variant& variant) {
  const size_t start = bytes.size();
  Writer out(bytes);
  out(uint32_t{0}, static_cast<uint8_t>(variant.index() + 1));
  std::visit([&](const auto& frame) { fields(out, frame); }, variant);
  const auto length = static_cast<uint32_t>(bytes.size() - start - kLengthBytes);
  std::memcpy(&bytes[start], &length, kLengthBytes);
}

template <class Variant, size_t kIndex = 0>
std::optional<Variant> decode_fields(uint8_t type, Reader& in) {
  if constexpr (kIndex == std::variant_size_v<Variant>) {
    return std::nullopt;
  } else {
    if (type != kIndex + 1) return decode_fields<Variant, kIndex + 1>(type, in);
    std::variant_alternative_t<kIndex, Variant> frame;
    fields(in, frame);
    return in.done() ? std::optional<Variant>(std::move(frame)) : std::nullopt;
  }
}

template <class Variant>
std::optional<Variant> decode_frame(ByteSpan frame) {
  Reader in(frame);
  uint8_t type = 0;
  in(type);
  return decode_fields<Variant>(type, in);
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

std::optional<Request> decode_request(ByteSpan frame) { return decode_frame<Request>(frame); }
std::optional<Reply> decode_reply(ByteSpan frame) { return decode_frame<Reply>(frame); }

bool may_have_publish_id(ByteSpan frame_start) {
  Reader in(frame_start);
  uint8_t type = 0;
  MessageView message;
  in(type, message.topic, message.key, message.publish_id);
  return !in.ok() || !message.publish_id.empty();
}

bool is_publish(ByteSpan frame_start) {
  return !frame_start.empty() && frame_start[0] == Request(request::Publish{}).index() + 1;
}

}  // namespace toruscast
