// What a decoder may leave out of a frame.
#pragma once

#include "wire/codec.h"

namespace toruscast::fuzz {

// Whether `whole` is a list of extensions, and `known` is that list less some of them.
inline bool is_selection_of_extensions(ByteSpan known, ByteSpan whole) {
  uint8_t last_tag = 0;
  for (Reader in(whole); !in.rest().empty();) {
    const ByteSpan start = in.rest();
    uint8_t tag = 0;
    ByteSpan value;
    in(tag, value);
    if (!in.ok() || tag <= std::exchange(last_tag, tag)) return false;
    const ByteSpan extension = start.first(start.size() - in.rest().size());
    if (known.size() >= extension.size() && same_bytes(known.first(extension.size()), extension))
      known = known.subspan(extension.size());
  }
  return known.empty();
}

// Whether `again` is `frame`, less whole extensions. The fixed fields may end wherever both agree.
inline bool is_same_but_for_extensions(ByteSpan again, ByteSpan frame) {
  const size_t common = std::ranges::mismatch(again, frame).in1 - again.begin();
  for (size_t fixed = common; fixed > 0; --fixed) {
    if (is_selection_of_extensions(again.subspan(fixed), frame.subspan(fixed))) return true;
  }
  return false;
}

}  // namespace toruscast::fuzz
