// The client protocol's frames for standby controllers. See docs/reference/client-protocol.md.
#pragma once

#include "wire/codec.h"

namespace toruscast {

// Whose table holds the keys of a topic that has standbys.
struct TopicOwner {
  std::string topic;
  std::string obstacle;  // why the node knows of no owner just now. The rest then means nothing.
  Source source;
  Seq copied_after;  // The owner's messages up to this seq are not of its present keys.
  // Each of these sources' values after that seq has come down to the owner. So a key of theirs
  // that the owner lacks has been deleted.
  std::vector<std::pair<Source, Seq>> inherits_after{};

  bool operator==(const TopicOwner&) const = default;
  auto fields() { return std::tie(topic, obstacle, source, copied_after, inherits_after); }
};

namespace request {

// Answered by TookOver or Refused, or by Unknown if the takeover is still under way at the timeout.
struct TakeOver {
  static constexpr uint8_t kType = 88;
  std::string_view topic;
  bool accepts_risk = false;
  uint32_t timeout_ms = 0;
  auto fields() { return std::tie(topic, accepts_risk, timeout_ms); }
};

}  // namespace request

namespace reply {

struct TookOver {
  static constexpr uint8_t kType = 88;
  Source source;
  bool was_owner = false;
  bool may_lack_keys = false;
  auto fields() { return std::tie(source, was_owner, may_lack_keys); }
};

}  // namespace reply
}  // namespace toruscast
