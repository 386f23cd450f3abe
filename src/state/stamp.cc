#include "state/stamp.h"

#include <optional>

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast::state {
namespace {

constexpr size_t kItemBytes = 4 + 8;  // beside its name
// The numbers of the items with an empty name, which begin the later lists.
constexpr uint64_t kDroppedFollow = 0;
constexpr uint64_t kUnkeptFollow = 1;

static_assert(sizeof(Digest) + (kMaxStateTopics + 1) * (kItemBytes + kMaxTopicBytes) <=
              kMaxStampBytes);

}  // namespace

Bytes encode_stamp(const Stamp& stamp) {
  Bytes bytes;
  Writer out(bytes);
  out(stamp.fingerprint);
  for (const auto& [topic, since] : stamp.topics) out(std::string_view(topic), since);
  if (!stamp.dropped.empty()) out(std::string_view(), kDroppedFollow);
  for (const auto& [topic, last] : stamp.dropped) out(std::string_view(topic), last);
  if (!stamp.unkept.empty() && bytes.size() + kItemBytes <= kMaxStampBytes)
    out(std::string_view(), kUnkeptFollow);
  for (const std::string& topic : stamp.unkept) {
    if (bytes.size() + kItemBytes + topic.size() <= kMaxStampBytes)
      out(std::string_view(topic), uint64_t{0});
  }
  return bytes;
}

Stamp decode_stamp(ByteSpan bytes) {
  Stamp stamp;
  Reader in(bytes);
  in(stamp.fingerprint);
  for (std::optional<uint64_t> list; in.ok() && !in.done();) {
    std::string_view topic;
    uint64_t place = 0;
    in(topic, place);
    if (topic.empty()) {
      list = place;
    } else if (list == kUnkeptFollow) {
      stamp.unkept.emplace(topic);
    } else if (list) {
      stamp.dropped.emplace(topic, place);
    } else {
      stamp.topics.emplace(topic, place);
    }
  }
  return in.ok() && stamp.topics.size() + stamp.dropped.size() <= kMaxStateTopics ? stamp : Stamp{};
}

}  // namespace toruscast::state
