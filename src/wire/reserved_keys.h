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
constexpr uint8_t kCopyNumbers = 10;  // whose tags are the digits
// After these two comes the slot of a key or of a copy. See wire/approval_tree.h.
constexpr char kApprovalTag = '!';
constexpr char kCopyApprovalTag = '"';
// After this one comes a term. Such a key is only ever deleted: see standby/hand_over.h.
constexpr char kHandOverTag = '^';
// After this comes a version of the manifest, in decimal. See state/approval_trees.h.
constexpr char kBarrierTag = '$';
// It holds a controller's standby::TermRecord, and no client is ever given it.
constexpr std::string_view kTermKey{"\0rollout\0@", 10};
// These two announce a change before it is made. See standby/write_intent.h.
constexpr std::string_view kIntentKey{"\0rollout\0?", 10};
constexpr std::string_view kIntentValueKey{"\0rollout\0>", 10};
// It holds a standby::VouchedKeys.
constexpr std::string_view kVouchedKeysKey{"\0rollout\0=", 10};

// A program that took such a key for one of its own would install a value that is still on trial.
// So the daemon gives them only to a client that asks for them.
inline bool is_reserved_key(std::string_view key) {
  return key.size() >= kReservedKeyOverheadBytes && key.starts_with(kReservedKeyPrefix);
}

// 0 for a user's key.
inline char tag_of(std::string_view key) {
  return is_reserved_key(key) ? key[kReservedKeyPrefix.size()] : '\0';
}

inline bool is_record_key(std::string_view key) { return tag_of(key) == kRecordTag; }
inline bool is_approval_key(std::string_view key) { return tag_of(key) == kApprovalTag; }
inline bool is_copy_approval_key(std::string_view key) { return tag_of(key) == kCopyApprovalTag; }
inline bool is_intent_key(std::string_view key) {
  return key == kIntentKey || key == kIntentValueKey;
}
inline bool is_copy_key(std::string_view key) {
  return tag_of(key) >= '0' && tag_of(key) < '0' + kCopyNumbers;
}

inline std::string approval_key(std::string_view slot) {
  return std::string(kReservedKeyPrefix) + kApprovalTag + std::string(slot);
}

inline std::string copy_approval_key(std::string_view slot) {
  return std::string(kReservedKeyPrefix) + kCopyApprovalTag + std::string(slot);
}

inline std::string barrier_key(uint32_t version) {
  return std::string(kReservedKeyPrefix) + kBarrierTag + std::to_string(version);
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
