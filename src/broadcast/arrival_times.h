// When a node first heard of each entry that it still lacks. Entries carry no time of their own.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace toruscast {

// It keeps a bounded number of samples of the stream's head, and interpolates between them. The
// samples are spaced by a part of the lag, so that is also the most by which an answer is wrong.
class ArrivalTimes {
 public:
  static constexpr size_t kMaxSamples = 32;

  // The node lacks the entries from `next` up to `head`. There must be at least one.
  void track(Index next, Index head, Time now) {
    if (!samples_.empty() && head < samples_.back().head) clear();
    if (samples_.empty()) samples_ = {{next - 1, now}, {head, now}};
    while (samples_.size() > 2 && samples_[1].head < next) samples_.erase(samples_.begin());
    const Duration spacing = std::max(kLeastSpacing, (now - samples_.front().time) / kParts);
    const Sample last = samples_.back();
    if (samples_.size() > 2 && last.time - samples_.end()[-2].time < spacing) samples_.pop_back();
    if (samples_.size() == kMaxSamples) drop_most_crowded();
    samples_.push_back({head, now});
  }

  void clear() { samples_.clear(); }

  // Call it only after track(), for an entry that was then lacking.
  Time of(Index index) const {
    const auto after = std::ranges::lower_bound(samples_, index, {}, &Sample::head);
    if (after == samples_.begin()) return after->time;
    const Sample& before = after[-1];
    const double part = 1.0 * (index - before.head) / (after->head - before.head);
    return before.time + std::chrono::duration_cast<Duration>(part * (after->time - before.time));
  }

 private:
  static constexpr Duration kLeastSpacing = 20ms;
  static constexpr int kParts = kMaxSamples;

  struct Sample {
    Index head;
    Time time;
  };

  void drop_most_crowded() {
    const auto span = [](auto sample) { return sample[1].time - sample[-1].time; };
    auto crowded = samples_.begin() + 1;
    for (auto each = crowded; each + 1 != samples_.end(); ++each) {
      if (span(each) < span(crowded)) crowded = each;
    }
    samples_.erase(crowded);
  }

  std::vector<Sample> samples_;  // Both fields rise. The last sample is that of the latest call.
};

}  // namespace toruscast
