// The body of the entry with which a controller ends its recovery: its stamp, which may be empty,
// and a random number. Two starts from one backup may agree in all else, and a sentinel's word on
// the entry of one must not count for the other.
#pragma once

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast {

inline Bytes closing_body(ByteSpan stamp, uint64_t nonce) {
  Bytes body;
  Writer{body}(stamp, nonce);
  return body;
}

// False if it is no such body. The stamp points into it.
inline bool read_closing_body(ByteSpan body, ByteSpan& stamp) {
  Reader in(body);
  ByteSpan found;
  uint64_t nonce = 0;
  in(found, nonce);
  if (!in.done() || found.size() > kMaxStampBytes) return false;
  stamp = found;
  return true;
}

}  // namespace toruscast
