#include "state/stamp.h"

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast::state {

static_assert(sizeof(Digest) + (kMaxStateTopics + 1) * (4 + kMaxTopicBytes + 8) <= kMaxStampBytes);

Bytes encode_stamp(const Stamp& stamp) {
  Bytes bytes;
  Writer out(bytes);
  out(stamp.fingerprint);
  for (const auto& [topic, since] : stamp.topics) out(std::string_view(topic), since);
  if (!stamp.dropped.empty()) out(std::string_view(), Index());
  for (const auto& [topic, last] : stamp.dropped) out(std::string_view(topic), last);
  return bytes;
}

Stamp decode_stamp(ByteSpan bytes) {
  Stamp stamp;
  Reader in(bytes);
  in(stamp.fingerprint);
  for (bool is_dropped = false; in.ok() && !in.done();) {
    std::string_view topic;
    uint64_t place = 0;
    in(topic, place);
    if (topic.empty()) {
      is_dropped = true;
    } else if (is_dropped) {
      stamp.dropped.emplace(topic, place);
    } else {
      stamp.topics.emplace(topic, place);
    }
  }
  return in.ok() && stamp.topics.size() + stamp.dropped.size() <= kMaxStateTopics ? stamp : Stamp{};
}

}  // namespace toruscast::state
