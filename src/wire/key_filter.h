// The keys that one program takes, as with `apply --key` and `--prefix`.
#pragma once

#include <algorithm>
#include <string>
#include <tuple>
#include <vector>

#include "wire/reserved_keys.h"

namespace toruscast {

struct KeyFilter {
  // A node keeps one for each program, and holds each message of a subscription against it.
  static constexpr size_t kMostBytes = 4096;
  static constexpr size_t kBytesPerName = 32;
  static constexpr std::string_view kTooLarge =
      "the keys and prefixes may have 4096 bytes together, with 32 more for each";

  std::vector<std::string> keys;
  std::vector<std::string> prefixes;

  bool takes_all() const { return keys.empty() && prefixes.empty(); }

  // What a rollout keeps about a key goes with that key.
  bool takes(std::string_view key) const {
    if (takes_all()) return true;
    if (is_reserved_key(key)) key = users_key(key);
    return std::ranges::find(keys, key) != keys.end() ||
           std::ranges::any_of(prefixes,
                               [key](const std::string& each) { return key.starts_with(each); });
  }

  size_t bytes() const {
    size_t sum = 0;
    for (const auto* names : {&keys, &prefixes}) {
      for (const std::string& name : *names) sum += kBytesPerName + name.size();
    }
    return sum;
  }

  bool operator==(const KeyFilter&) const = default;
  auto fields() { return std::tie(keys, prefixes); }
};

}  // namespace toruscast
