#pragma once

#include <optional>

#include "base/bytes.h"

namespace toruscast {

// Cuts a stream into frames, each of which follows its length, a u32. Only a frame that straddles
// two inputs is copied.
class FrameDecoder {
 public:
  // Takes the next whole frame from the front of `input`; it is valid until the next call. If
  // there is none, keeps what is left of `input` for next time.
  std::optional<ByteSpan> next(ByteSpan& input);

  // A length was over kMaxFrameBytes. No more frames will come.
  bool is_broken() const { return broken_; }

  void release_memory() { held_.shrink_to_fit(); }

 private:
  std::optional<size_t> frame_end(ByteSpan start);

  Bytes held_;
  bool held_was_returned_ = false;
  bool broken_ = false;
};

}  // namespace toruscast
