// The client protocol's frames for large values. See docs/reference/client-protocol.md.
#pragma once

#include "wire/blob_ref.h"

namespace toruscast {

constexpr std::string_view kNeedsNewerClient =
    "the value is large, and this client has not said that it takes such values; upgrade it";

// A large value follows its Publish as a frame of this type, which has no answer. So even if the
// Publish is refused unread, the value's bytes are never taken for requests.
constexpr uint8_t kValueFrameType = 49;

// All of that frame but the value.
inline Bytes value_frame_header(uint64_t size) {
  Bytes header;
  Writer{header}(static_cast<uint32_t>(size + sizeof kValueFrameType), kValueFrameType);
  return header;
}

namespace request {

// Asks for the file of a large value that a Delivery has named.
struct OpenValue {
  static constexpr uint8_t kType = 48;
  Source source;
  BlobRef blob;
  uint32_t patience_ms = 0;  // for a value that the node is still fetching
  auto fields() { return std::tie(source, blob, patience_ms); }
};

}  // namespace request

namespace reply {

// A descriptor comes with this frame, from which the value can be read. The node has just verified
// all of it.
struct ValueOpened {
  static constexpr uint8_t kType = 48;
  auto fields() { return std::tie(); }
};
// Any number of these may come before the answer to the publish of a large value.
struct ValueProgress {
  static constexpr uint8_t kType = 49;
  uint64_t sent_bytes = 0;  // that a majority of the controller's neighbours have
  uint64_t size = 0;
  auto fields() { return std::tie(sent_bytes, size); }
};

}  // namespace reply
}  // namespace toruscast
