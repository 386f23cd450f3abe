// The client protocol's frames for the manifest. See docs/reference/client-protocol.md.
#pragma once

#include "wire/codec.h"

namespace toruscast {
namespace request {

// Answered at once, by ChangeProgress or Refused. Repeat it until the change is in force.
struct PushChange {
  static constexpr uint8_t kType = 80;
  ByteSpan change;
  auto fields() { return std::tie(change); }
};
struct ReadManifest {
  static constexpr uint8_t kType = 81;
  auto fields() { return std::tie(); }
};

}  // namespace request

namespace reply {

struct ChangeProgress {
  static constexpr uint8_t kType = 80;
  bool is_certified = false;
  bool is_in_force = false;
  ManifestVersion version;    // this node's
  std::string_view obstacle;  // what the change waits for
  auto fields() { return std::tie(is_certified, is_in_force, version, obstacle); }
};
struct ManifestFile {
  static constexpr uint8_t kType = 81;
  bool is_confirmed = false;  // A quorum has lately had no later version.
  std::string_view text;      // every version, as in a host's manifest file
  auto fields() { return std::tie(is_confirmed, text); }
};

}  // namespace reply
}  // namespace toruscast
