#include "wire/frames.h"

#include "wire/codec.h"

namespace toruscast {
namespace {

// The frame is built in the caller's result, and only its own fields are touched.
template <size_t kPlace>
[[gnu::flatten]] std::optional<Frame> decode_fields(ByteSpan bytes) {
  std::optional<Frame> frame(std::in_place, std::in_place_index<kPlace>);
  Reader in(bytes);
  std::apply(in, std::get<kPlace>(*frame).fields());
  if (!in.done()) frame.reset();
  return frame;
}

constexpr auto kDecoders = []<size_t... kPlaces>(std::index_sequence<kPlaces...>) {
  return std::array{decode_fields<kPlaces>...};
}
(std::make_index_sequence<std::variant_size_v<Frame>>());

}  // namespace

void encode_frame(const Frame& frame, Bytes& out) { visit_fields(frame, Writer(out)); }

std::optional<Frame> decode_frame(ByteSpan bytes) {
  if (bytes.empty() || bytes[0] == 0 || bytes[0] > kDecoders.size()) return std::nullopt;
  return kDecoders[bytes[0] - 1](bytes.subspan(1));
}

}  // namespace toruscast
