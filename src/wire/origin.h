// Who has published a message, and when. The controller's signature covers it with the message.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <tuple>

namespace toruscast {

struct Origin {
  // No user has this id. It stands for one whom the kernel could not name to the controller.
  static constexpr uint32_t kUnknownUser = UINT32_MAX;
  // A stored message has 48 bits for the time, which last past the year 10000.
  static constexpr uint64_t kLatestUnixMs = (uint64_t{1} << 48) - 1;

  uint32_t uid = kUnknownUser;  // on the controller's host
  uint64_t unix_ms = 0;         // by the controller's clock; 0 if the message has no origin

  static Origin at(std::chrono::system_clock::time_point time, std::optional<uint32_t> user) {
    const int64_t unix_ms = time.time_since_epoch() / std::chrono::milliseconds(1);
    return {user.value_or(kUnknownUser), uint64_t(std::clamp<int64_t>(unix_ms, 1, kLatestUnixMs))};
  }

  explicit operator bool() const { return unix_ms != 0; }
  std::optional<uint32_t> user() const {
    return uid == kUnknownUser ? std::nullopt : std::optional(uid);
  }
  bool operator==(const Origin&) const = default;
  auto fields() { return std::tie(uid, unix_ms); }
};

}  // namespace toruscast
