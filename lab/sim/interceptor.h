#pragma once

#include <functional>

#include "wire/frames.h"

namespace toruscast::lab {

// Lets a test play a Byzantine node by hand. A filter that returns false swallows the frame.
struct Interceptor {
  std::function<bool(Port, const Frame&)> on_send;
  std::function<bool(Port, const Frame&)> on_receive;
  std::function<void()> before_step;
};

}  // namespace toruscast::lab
