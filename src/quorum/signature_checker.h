#pragma once

#include "base/rate_limit.h"
#include "quorum/statement.h"
#include "quorum/tuning.h"

namespace toruscast::quorum {

// Checks the sentinels' signatures, and bounds the work that a neighbour can cause with bad ones.
// The bound is for each sentinel, so one key that two versions disagree on silences no other.
class SignatureChecker {
 public:
  explicit SignatureChecker(const Settings& settings)
      : settings_(settings),
        failures_(settings.sentinels.size() * kMaxLinks,
                  RateLimit::per_second(kBadSignaturesPerS, kBadSignatureBurst)) {}

  void set_time(Time now) { now_ = now; }
  // If not, drop the frame unread.
  bool may_check(Port port, SentinelId sentinel) const {
    return failures_[place(port, sentinel)].available_at() <= now_;
  }
  bool check(Port port, SentinelId sentinel, ByteSpan text, ByteSpan signature) {
    if (verify(sentinel, text, signature)) return true;
    failures_[place(port, sentinel)].spend(1, now_);
    return false;
  }
  bool verify(SentinelId sentinel, ByteSpan text, ByteSpan signature) {
    for (const auto& key : settings_.sentinels[sentinel].keys) {
      ++checks_;
      if (key->verify(text, signature)) return true;
    }
    return false;
  }
  // With a new manifest, what has failed may pass.
  void forget_failures() {
    for (RateLimit& limit : failures_) limit.refund(kBadSignatureBurst);
  }
  uint64_t checks() const { return checks_; }

 private:
  static size_t place(Port port, SentinelId sentinel) { return sentinel * kMaxLinks + port.value; }

  const Settings& settings_;
  std::vector<RateLimit> failures_;
  Time now_;
  uint64_t checks_ = 0;
};

}  // namespace toruscast::quorum
