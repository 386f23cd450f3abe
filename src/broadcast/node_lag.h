// How far this node as a whole is behind. See docs/design/flow-control.md.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace toruscast {

// One stream may be late on every node, as when its controller is slow. So the node's lag is one
// that most of its moving streams have, and each counts only if the trees have long decided what
// the node lacks. Liars cannot cause that.
class NodeLag {
 public:
  // From this lag on, a node does what costs least, and no longer what is quickest.
  static constexpr Duration kBehind = 400ms;
  // A starved node may go this long without a turn for some stream.
  static constexpr Duration kMemory = 3s;

  // The stream's next entry has been known for `lag`, and the node is what holds it up.
  void note_held_up(Source source, Duration lag, Time now) {
    if (lag < kBehind / 2) return note_level(source);
    const auto found = std::ranges::find(late_, source, &Late::source);
    (found == late_.end() ? late_.emplace_back() : *found) = {source, lag, now};
  }
  void note_level(Source source) {
    std::erase_if(late_, [source](const Late& late) { return late.source == source; });
  }

  // `count_moving` tells how many streams have decided an entry since a time.
  void review(Time now, const auto& count_moving) {
    if (now < next_review_) return;
    next_review_ = now + kBehind / 4;
    std::erase_if(late_, [now](const Late& late) { return now > late.noted_at + kMemory; });
    const size_t moving = late_.empty() ? 0 : count_moving(now - kMemory);
    std::ranges::sort(late_, std::greater(), &Late::lag);
    lag_ = moving / 2 < late_.size() ? late_[moving / 2].lag : Duration();
    is_behind_ = lag_ >= (is_behind_ ? kBehind / 2 : kBehind);
  }

  bool is_behind() const { return is_behind_; }
  // Zero unless it is behind.
  Duration value() const { return is_behind_ ? lag_ : Duration(); }

 private:
  struct Late {
    Source source;
    Duration lag{};
    Time noted_at;
  };

  std::vector<Late> late_;
  Duration lag_{};
  bool is_behind_ = false;
  Time next_review_;
};

}  // namespace toruscast
