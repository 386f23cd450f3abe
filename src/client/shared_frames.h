#pragma once

#include <memory>
#include <optional>

#include "base/fd.h"
#include "wire/shared_buffer_frames.h"

namespace toruscast::client {

// The client's end of the daemon's SharedBuffer.
class SharedFrames {
 public:
  // Null if the file cannot be mapped.
  static std::unique_ptr<SharedFrames> map(const Fd& file, size_t bytes);
  explicit SharedFrames(ByteSpan mapping) : mapping_(mapping) {}
  SharedFrames(const SharedFrames&) = delete;
  ~SharedFrames();

  // False if that place is not in the buffer.
  bool turn_to(const reply::InSharedBuffer& place);
  bool has_more() const { return !unread_.empty(); }
  // A copy of the next frame, without its length, which is valid until the next call. There is none
  // if the daemon has used the memory again, as it may once it has ended the connection.
  std::optional<ByteSpan> take();

 private:
  ByteSpan mapping_;
  ByteSpan unread_;
  uint64_t round_ = 0;
  Bytes copy_;
};

}  // namespace toruscast::client
