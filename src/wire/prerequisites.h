// The messages that a node must have applied before it runs an order. See
// docs/guide/waiting-for-a-table.md.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "wire/codec.h"

namespace toruscast {

using MessageName = std::pair<Source, Seq>;

constexpr size_t kMaxPrerequisites = 16;
constexpr size_t kPrerequisiteBytes = sizeof(Source) + sizeof(Seq);

constexpr std::string_view kMalformedPrerequisites =
    "an order can wait for at most 16 messages, each with a seq of 1 or more";

// They lie end to end, sorted and without repeats, so that a retry may name them in any order.
inline Bytes encode_prerequisites(std::vector<MessageName> names) {
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  Bytes bytes;
  for (const MessageName& name : names) Writer{bytes}(name);
  return bytes;
}

// Any bytes at all are safe. Nothing if they are too many, or not as encode_prerequisites() gives.
inline std::optional<std::vector<MessageName>> decode_prerequisites(ByteSpan bytes) {
  if (bytes.size() > kMaxPrerequisites * kPrerequisiteBytes) return std::nullopt;
  std::vector<MessageName> names;
  for (Reader in(bytes); !in.rest().empty();) {
    MessageName name;
    in(name);
    if (!in.ok() || name.second == Seq() || (!names.empty() && name <= names.back()))
      return std::nullopt;
    names.push_back(name);
  }
  return names;
}

}  // namespace toruscast
