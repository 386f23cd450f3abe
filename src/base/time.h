#pragma once

#include <chrono>

namespace toruscast {

using namespace std::chrono_literals;

// Monotonic. The protocol and the log are told the time, and never read a clock.
using Time = std::chrono::steady_clock::time_point;
using Duration = std::chrono::steady_clock::duration;
using WallTime = std::chrono::system_clock::time_point;

}  // namespace toruscast
