#include "wire/frames.h"

namespace toruscast {

void encode_frame(const Frame& frame, Bytes& out) { visit_fields(frame, Writer(out)); }

std::optional<Frame> decode_frame(ByteSpan bytes) {
  if (!bytes.empty() && ServiceFrame::kRange.contains(bytes[0])) return ServiceFrame{bytes};
  std::optional<Frame> frame;
  const auto keep = [&](const auto& kind) {
    frame.emplace(kind);
    return true;
  };
  (void)(BroadcastFrames::dispatch(bytes, keep) || ConsensusFrames::dispatch(bytes, keep) ||
         RollCallFrames::dispatch(bytes, keep) || StateFrames::dispatch(bytes, keep));
  return frame;
}

}  // namespace toruscast
