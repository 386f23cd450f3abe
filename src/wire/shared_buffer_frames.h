// Replies that reach a subscriber through shared memory. See docs/reference/client-protocol.md.
#pragma once

#include "wire/codec.h"

namespace toruscast {

// The buffer begins with a u64, its round. The daemon raises that before it overwrites anything.
constexpr size_t kSharedBufferHeaderBytes = 64;

// These belong to the connection, which hands neither of them to its caller.
namespace reply {

// The buffer's descriptor comes with this frame. It can only be read.
struct SharedBufferOpened {
  static constexpr uint8_t kType = 50;
  uint32_t bytes = 0;
  auto fields() { return std::tie(bytes); }
};
// Stands for the whole frames that lie there. They stay until the client has taken this frame out
// of its socket, or the connection has ended.
struct InSharedBuffer {
  static constexpr uint8_t kType = 51;
  uint64_t round = 0;
  uint32_t offset = 0;
  uint32_t bytes = 0;
  auto fields() { return std::tie(round, offset, bytes); }
};

}  // namespace reply
}  // namespace toruscast
