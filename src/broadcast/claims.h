#pragma once

#include <algorithm>
#include <array>
#include <functional>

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
  T reached_by(size_t count) {
    if (count > size_) return T{};
    std::sort(claims_.begin(), claims_.begin() + size_, std::greater<>());
    return claims_[count - 1];
  }

 private:
  std::array<T, kMaxLinks> claims_{};
  size_t size_ = 0;
};

}  // namespace toruscast
