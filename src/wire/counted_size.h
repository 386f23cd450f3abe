// What a message counts as against the size of an entry, before it is compressed.
#pragma once

#include <algorithm>

#include "wire/entry.h"

namespace toruscast {

inline size_t counted_size(const MessageView& message) {
  const size_t hash_bytes = message.publish_id.empty() ? 0 : sizeof(StoredMessage::content_hash);
  return std::max(encoded_size(uncompressed(message)) + hash_bytes, kLeastMessageBytes);
}

}  // namespace toruscast
