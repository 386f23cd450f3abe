// The client protocol's frames for reading many keys at once. See
// docs/reference/client-protocol.md.
#pragma once

#include "wire/codec.h"
#include "wire/entry.h"

namespace toruscast {

constexpr size_t kMaxNamedKeys = 1024;

// A value that a client has been given, and the first entry that its topic was then kept from.
struct HeldValue {
  Seq seq;
  Index kept_from;

  bool operator==(const HeldValue&) const = default;
  auto fields() { return std::tie(seq, kept_from); }
};

namespace request {

// Answered by a Delivery for each key, and then by KeysRead. A key that changes meanwhile comes
// again, perhaps as a deletion, so its last Delivery from each source counts.
struct ReadKeys {
  static constexpr uint8_t kType = 56;
  std::string_view topic;
  bool names_source = false;
  Source source;
  bool with_data = false;
  std::string_view prefix;
  std::vector<std::string_view> keys;   // if there are any, only these
  Extension<1, bool> names_withheld{};  // Without data, it also gives the keys that are withheld.
  auto fields() {
    return std::tie(topic, names_source, source, with_data, prefix, keys, names_withheld);
  }
};

}  // namespace request

namespace reply {

// What has been sent adds up to the state at one moment, which is settled.
struct KeysRead {
  static constexpr uint8_t kType = 56;
  std::string_view warning;  // why a key that is missing may yet have been published; or empty
  auto fields() { return std::tie(warning); }
};

}  // namespace reply
}  // namespace toruscast
