#include "lab/fleet/wait_codec.h"

#include "lab/check/wait_sample.h"
#include "lab/scenario/scenario.h"

namespace toruscast::lab {
namespace {

constexpr std::string_view kDigits =
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
// A digit holds five bits, the lowest first, and a sixth that says whether another follows.
constexpr uint32_t kMore = 32;

// All that a wait may be rounded to, in order.
const std::vector<RunTime>& steps() {
  static const std::vector<RunTime> all = [] {
    std::vector<RunTime> made = {kNoWait};
    for (RunTime wait{}; wait < 2 * kLongestRun; wait += std::max(100us, wait / 10'000 * 100)) {
      made.push_back(wait);
    }
    made.push_back(kNever);
    return made;
  }();
  return all;
}

}  // namespace

std::string encode_waits(std::span<const RunTime> waits) {
  std::string text;
  int64_t previous = 0;
  for (RunTime wait : waits) {
    const int64_t step = std::ranges::lower_bound(steps(), wait) - steps().begin();
    const int64_t change = step - std::exchange(previous, step);
    uint64_t bits = 2 * std::abs(change) + (change < 0);
    for (; bits >= kMore; bits /= kMore) text += kDigits[kMore + bits % kMore];
    text += kDigits[bits];
  }
  return text;
}

Result<std::vector<RunTime>> decode_waits(std::string_view text) {
  std::vector<RunTime> waits;
  uint64_t step = 0, bits = 0, weight = 1;
  for (char letter : text) {
    const size_t digit = kDigits.find(letter);
    if (digit == kDigits.npos) return fail("a wait has a digit that is not base64");
    bits += digit % kMore * weight;
    weight *= kMore;
    if (digit >= kMore) continue;
    step = bits % 2 == 0 ? step + bits / 2 : step - bits / 2;
    if (step >= steps().size()) return fail("a wait is out of range");
    waits.push_back(steps()[step]);
    bits = 0;
    weight = 1;
  }
  return waits;
}

}  // namespace toruscast::lab
