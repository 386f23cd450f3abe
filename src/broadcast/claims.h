#pragma once

#include <algorithm>
#include <array>

#include "base/limits.h"

namespace toruscast {

// One number from each of several trees or neighbours, some of which may lie.
template <class T>
class Claims {
 public:
  void add(T claim) { claims_[size_++] = claim; }
  size_t size() const { return size_; }

  // The highest value that `count` of the claims reach, or zero if there are too few. With one
  // more than the fault budget, an honest claim is at least as high.
  // For so few, counting is quicker than sorting, whose branches cannot be predicted.
  T reached_by(size_t count) const {
    T highest{};
    for (size_t i = 0; i < size_; ++i) {
      size_t reaching = 0;
      for (size_t j = 0; j < size_; ++j) reaching += claims_[j] >= claims_[i];
      highest = std::max(highest, reaching >= count ? claims_[i] : T{});
    }
    return highest;
  }

 private:
  std::array<T, kMaxLinks> claims_{};
  size_t size_ = 0;
};

}  // namespace toruscast
