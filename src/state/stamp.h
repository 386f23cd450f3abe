// What a controller that keeps state writes at the end of each entry. See docs/current-state.md.
#pragma once

#include <map>
#include <string>

#include "base/ids.h"
#include "wire/hash.h"

namespace toruscast::state {

// The topics that are kept, each with the index of the first entry that counts towards it.
using Topics = std::map<std::string, Index, std::less<>>;

struct Stamp {
  Topics topics;
  Digest fingerprint{};  // of the controller's table, with this entry in it
};

Bytes encode_stamp(const Stamp& stamp);
// What is empty, malformed or has too many topics keeps no topic.
Stamp decode_stamp(ByteSpan bytes);

}  // namespace toruscast::state
