// The first frame on a link: who I am, and where I think this cable goes.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "wire/hash.h"

namespace toruscast {

// Raise it whenever a frame or an entry changes its layout or its meaning.
constexpr uint32_t kProtocolVersion = 15;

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
  uint64_t run = 0;  // drawn at each start

  bool operator==(const Hello&) const = default;
};

Bytes encode_hello(const Hello& hello);
// Of another protocol version's Hello, only that field is read.
std::optional<Hello> decode_hello(ByteSpan bytes);

// A peer's text, made fit for a log line.
std::string printable(std::string_view text, size_t max_size);

}  // namespace toruscast
