// The first frame on a link: who I am, and where I think this cable goes.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "wire/codec.h"
#include "wire/hash.h"
#include "wire/release.h"

namespace toruscast {

// The version of the handshake. Releases that differ in it cannot be rolled, so it is meant to
// stay. A Hello grows by extensions, and a new format of a frame or an entry takes a Level.
constexpr uint32_t kProtocolVersion = 19;

// It travels inside TLS, under keys that the manifest pins, so nobody on the path can alter it.
struct Hello {
  uint32_t protocol_version = kProtocolVersion;
  uint32_t tree_rule_version = 0;
  std::string cluster;
  uint64_t epoch = 0;
  std::string shape;
  Digest trees{};  // of what the rule gives, in case it changes and its version does not
  NodeId from;
  Port port;  // the sender's
  NodeId to;
  uint64_t run = 0;            // drawn at each start
  ManifestVersion manifest{};  // the sender's newest
  LevelRange levels = supported_levels();
  std::string release{toruscast::release()};
  // How many links the sender has up that its neighbours have dialled. A second copy of a node, at
  // an address that they do not know, has none.
  Extension<1, uint8_t> answered_links;

  bool is_compatible() const { return protocol_version == kProtocolVersion; }
  bool operator==(const Hello&) const = default;
};

Bytes encode_hello(const Hello& hello);
// Of a Hello that is not compatible, only the version is read.
std::optional<Hello> decode_hello(ByteSpan bytes);

// A peer's text, made fit for a log line.
std::string printable(std::string_view text, size_t max_size);

}  // namespace toruscast
