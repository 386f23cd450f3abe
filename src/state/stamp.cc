#include "state/stamp.h"

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast::state {

static_assert(sizeof(Digest) + kMaxStateTopics * (4 + kMaxTopicBytes + 8) <= kMaxStampBytes);

Bytes encode_stamp(const Stamp& stamp) {
  Bytes bytes;
  Writer out(bytes);
  out(stamp.fingerprint);
  for (const auto& [topic, since] : stamp.topics) out(std::string_view(topic), since);
  return bytes;
}

Stamp decode_stamp(ByteSpan bytes) {
  Stamp stamp;
  Reader in(bytes);
  in(stamp.fingerprint);
  while (in.ok() && !in.done()) {
    std::string_view topic;
    Index since;
    in(topic, since);
    stamp.topics.emplace(topic, since);
  }
  return in.ok() && stamp.topics.size() <= kMaxStateTopics ? stamp : Stamp{};
}

}  // namespace toruscast::state
