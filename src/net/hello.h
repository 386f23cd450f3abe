// The first frame on a link: who I am, and where I think this cable goes.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "wire/hash.h"

namespace toruscast {

// This release speaks the versions from the oldest to the newest, and a link uses the newest that
// both ends speak. Raise the newest whenever a frame or an entry changes its layout or its meaning.
// A new extension or ignorable frame needs no new version.
constexpr uint32_t kProtocolVersion = 18;
constexpr uint32_t kOldestProtocolVersion = 18;

struct Hello {
  uint32_t protocol_version = kProtocolVersion;  // the newest that the sender speaks
  uint32_t tree_rule_version = 0;
  std::string cluster;
  uint64_t epoch = 0;
  std::string shape;
  Digest trees{};  // of what the rule gives, in case it changes and its version does not
  NodeId from;
  Port port;  // the sender's
  NodeId to;
  uint64_t run = 0;  // drawn at each start
  uint32_t oldest_protocol_version = kOldestProtocolVersion;
  ManifestVersion manifest{};  // the sender's newest

  // Whether the sender and this release have a protocol version in common.
  bool is_compatible() const {
    return protocol_version >= kOldestProtocolVersion &&
           oldest_protocol_version <= kProtocolVersion;
  }
  bool operator==(const Hello&) const = default;
};

Bytes encode_hello(const Hello& hello);
// Of a Hello that is not compatible, only the versions are read.
std::optional<Hello> decode_hello(ByteSpan bytes);

// A peer's text, made fit for a log line.
std::string printable(std::string_view text, size_t max_size);

}  // namespace toruscast
