#include "wire/frames.h"

#include "wire/codec.h"

namespace toruscast {
namespace {

template <size_t kPlace = 0>
std::optional<Frame> decode_fields(size_t place, Reader& in) {
  if constexpr (kPlace == std::variant_size_v<Frame>) {
    return std::nullopt;
  } else {
    if (place != kPlace) return decode_fields<kPlace + 1>(place, in);
    std::variant_alternative_t<kPlace, Frame> frame;
    std::apply(in, frame.fields());
    if (!in.done()) return std::nullopt;
    return frame;
  }
}

}  // namespace

void encode_frame(Frame frame, Bytes& out) {
  Writer writer(out);
  writer(static_cast<uint8_t>(frame.index() + 1));
  std::visit([&](auto& kind) { std::apply(writer, kind.fields()); }, frame);
}

std::optional<Frame> decode_frame(ByteSpan bytes) {
  Reader in(bytes);
  uint8_t type;
  in(type);
  return decode_fields(type - 1, in);
}

}  // namespace toruscast
