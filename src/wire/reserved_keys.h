// The keys of a state topic in which rollouts and standby controllers keep their own data. See
// docs/guide/rollouts.md and docs/guide/standby.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace toruscast {

// The prefix is followed by one byte that says what the key holds, and then by the user's key.
constexpr std::string_view kReservedKeyPrefix{"\0rollout\0", 9};
constexpr size_t kReservedKeyOverheadBytes = kReservedKeyPrefix.size() + 1;
constexpr char kRecordTag = '#';
// It holds a controller's standby::TermRecord, and no client is ever given it.
constexpr std::string_view kTermKey{"\0rollout\0@", 10};

// A program that took such a key for one of its own would install a value that is still on trial.
// So the daemon gives them only to a client that asks for them.
inline bool is_reserved_key(std::string_view key) {
  return key.size() >= kReservedKeyOverheadBytes && key.starts_with(kReservedKeyPrefix);
}

inline bool is_record_key(std::string_view key) {
  return is_reserved_key(key) && key[kReservedKeyPrefix.size()] == kRecordTag;
}

// It holds the key's trial and its history.
inline std::string record_key(std::string_view key) {
  return std::string(kReservedKeyPrefix) + kRecordTag + std::string(key);
}

// It holds one saved value of the key.
inline std::string copy_key(std::string_view key, uint8_t copy) {
  return std::string(kReservedKeyPrefix) + static_cast<char>('0' + copy) + std::string(key);
}

inline std::string_view users_key(std::string_view reserved_key) {
  return reserved_key.substr(kReservedKeyOverheadBytes);
}

}  // namespace toruscast
