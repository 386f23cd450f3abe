#include "net/frame_decoder.h"

#include <utility>

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast {

constexpr size_t kLengthBytes = sizeof(uint32_t);

std::optional<ByteSpan> FrameDecoder::next(ByteSpan& input) {
  if (broken_) return std::nullopt;
  if (std::exchange(held_was_returned_, false)) held_.clear();

  if (held_.empty() && input.size() >= kLengthBytes) {
    if (const auto end = frame_end(input); end && *end <= input.size()) {
      return std::exchange(input, input.subspan(*end)).first(*end).subspan(kLengthBytes);
    }
  }

  if (!fill_to(held_, kLengthBytes, input)) return std::nullopt;
  if (const auto end = frame_end(held_); !end || !fill_to(held_, *end, input)) return std::nullopt;
  held_was_returned_ = true;
  return ByteSpan(held_).subspan(kLengthBytes);
}

std::optional<size_t> FrameDecoder::frame_end(ByteSpan start) {
  uint32_t length;
  Reader{start}(length);
  broken_ = length > kMaxFrameBytes;
  if (broken_) return std::nullopt;
  return kLengthBytes + length;
}

}  // namespace toruscast
